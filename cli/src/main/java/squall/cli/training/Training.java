package squall.cli.training;

import io.grpc.Server;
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
    Server plain = StandIn.builder().build().start();
    Files.writeString(
        dir.resolve("cluster.json"),
        "{\"token\": \"t\", \"servers\": [{\"url\": \"http://127.0.0.1:%d\"}]}"
            .formatted(plain.getPort()));
    COMMANDS.forEach(command -> run(command, Map.of("SQUALL_CLUSTER", dir.toString())));
    System.exit(0);
  }

  private static void run(String command, Map<String, String> environment) {
    Terminal terminal =
        new Terminal(
            new ByteArrayInputStream("a,b\n1,2\n".getBytes(StandardCharsets.UTF_8)),
            OutputStream.nullOutputStream(),
            System.err,
            environment,
            false,
            false);
    Main.run(terminal, command.split(" "));
  }
}
