package squall.cli.training;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import squall.cli.Libraries;
import squall.cli.Main;
import squall.cli.Terminal;

/**
 * The run from which the build makes the JVM's ahead-of-time cache. Whatever is loaded here is
 * ready at once in every later command, so it goes through the everyday ones.
 */
public final class Training {
  private static final List<String> COMMANDS =
      List.of(
          "submit --wait --env A=b -- true",
          "submit --array 1-2 --timeout 1s -- true {index}",
          "submit --each - -- true {a}",
          "status s1",
          "status s1 --json",
          "status s1:1",
          "status s1:1 --json",
          "status s1 --where a=b",
          "wait s1 --timeout 1m",
          "list",
          "list s1",
          "logs s1:1",
          "failures s1",
          "explain s1:1",
          "cancel s1",
          "rerun s1",
          "results s1",
          "results s1 --format csv",
          "results s1 --format junit",
          "fleet",
          "queue",
          "status --help");

  private Training() {}

  /** Takes a scratch folder. */
  public static void main(String[] args) throws IOException {
    Libraries.prepare();
    Path dir = Path.of(args[0]);
    BufferedReader standIn = startStandIn().inputReader();
    Map<String, String> plain = localCluster(dir, standIn.readLine());
    COMMANDS.forEach(command -> run(plain, command.split(" ")));
    var tls = Map.of("SQUALL_SERVERS", standIn.readLine(), "SQUALL_TOKEN", standIn.readLine());
    run(tls, "status", "s1");
    System.exit(0);
  }

  /** In a JVM of its own, as every class in the cache is loaded at every start. */
  private static Process startStandIn() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    return new ProcessBuilder(java, "-cp", classPath, "squall.cli.training.StandIn")
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static Map<String, String> localCluster(Path dir, String url) throws IOException {
    Files.writeString(
        dir.resolve("cluster.json"),
        "{\"token\": \"t\", \"workerToken\": \"w\", \"servers\": [{\"url\": \"%s\"}]}"
            .formatted(url));
    return Map.of("SQUALL_CLUSTER", dir.toString());
  }

  private static void run(Map<String, String> environment, String... args) {
    var input = new ByteArrayInputStream("a,b\n1,2\n".getBytes(StandardCharsets.UTF_8));
    var output = OutputStream.nullOutputStream();
    Main.run(new Terminal(input, output, System.err, environment, false, false), args);
  }
}
