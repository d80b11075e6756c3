package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import squall.cli.testing.TestCluster;

/** Compiles the examples of docs/java-client.md as Java 17, and runs them on a real cluster. */
@Timeout(180)
class JavaExamplesTest {
  private static final Pattern JAVA_BLOCK = Pattern.compile("(?s)```java\n(.*?)```");

  /** What the examples take for granted. Each %s is one of them, in the page's order. */
  private static String program(Object[] examples) {
    return """
    import com.google.common.primitives.Ints;
    import java.nio.file.Path;
    import java.time.Duration;
    import java.util.List;
    import squall.api.*;
    import squall.client.*;
    import squall.client.files.*;

    class Examples {
      record Case(String test, String seed) {}

      JobSpec job = JobSpec.newBuilder().addCommand("true").setQueue("nightly").build();
      boolean running = true;
      String savedCursor = "";

      public static void main(String[] args) throws Exception {
        %s
        try (SquallClient client = SquallClient.connect(ConnectionSettings.fromEnvironment())) {
          Examples examples = new Examples();
          examples.harness(client, List.of(examples.job));
          examples.table(client, List.of(new Case("boot", "1"), new Case("usb", "2")));
          examples.files(client, Path.of("Examples.java"));
          examples.insideAJob(3);
        }
      }

      void harness(SquallClient client, List<JobSpec> jobs) { %s }
      void table(SquallClient client, List<Case> cases) throws Exception { %s }
      void files(SquallClient client, Path firmware) throws Exception { %s }
      void insideAJob(int steps) throws Exception { %s }

      void record(JobSpec job, String id, Throwable failure) {}
      void handle(Job ended) { System.out.println("followed " + ended.getState()); running = false; }
      void work(int step) { System.out.println("step " + step); }
    }
    """
        .formatted(examples);
  }

  @Test
  void theyRunAsThePageSays(@TempDir Path clusterDir, @TempDir Path desk) throws Exception {
    String page = Files.readString(Path.of("../docs/java-client.md"));
    Object[] examples = JAVA_BLOCK.matcher(page).results().map(block -> block.group(1)).toArray();
    assertThat(examples).hasSize(5);
    Path source = Files.writeString(desk.resolve("Examples.java"), program(examples));

    try (var cluster = TestCluster.start(clusterDir, "--server-count", "1", "--workers", "1")) {
      Process run = java(source, cluster).directory(desk.toFile()).start();
      String output = run.inputReader().readAllAsString();

      assertThat(run.waitFor()).as(output).isZero();
      assertThat(output)
          .contains("0 failed\ntest 1\n", "test 100\n", "followed JOB_STATE_SUCCEEDED", "step 2");
      assertThat(desk.resolve("fetched/out")).hasSameBinaryContentAs(source);
      assertThat(cluster.squall("wait", "--queue", "nightly").ok()).endsWith("3 succeeded");
    }
  }

  private static ProcessBuilder java(Path source, TestCluster cluster) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder builder = new ProcessBuilder(java, "--source", "17", source.toString());
    builder
        .environment()
        .putAll(
            Map.of(
                "CLASSPATH", System.getProperty("java.class.path"),
                "SQUALL_SERVERS", cluster.file().urls(),
                "SQUALL_TOKEN", cluster.file().token()));
    return builder.redirectErrorStream(true);
  }
}
