package squall.platform.real;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartTest {
  @Test
  void aRestartKeepsTheProcessIdAndArgumentsAndTakesTheLockAndThePortAgain(@TempDir Path folder)
      throws IOException, InterruptedException {
    Process process = startTwice(folder);

    String output = output(process);

    assertThat(output).containsSubsequence("first " + process.pid(), "second " + process.pid());
  }

  @Test
  void aRestartFromABackgroundLoopKeepsThePriority(@TempDir Path folder)
      throws IOException, InterruptedException {
    String output = output(startTwice(folder));

    String own = "niceness " + niceness();
    assertThat(output.lines().filter(line -> line.startsWith("niceness")))
        .containsExactly(own, own);
  }

  private static Process startTwice(Path folder) throws IOException {
    return new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Twice.class.getName(),
            folder.resolve("data folder").toString(),
            "",
            Loopback.freeAddress())
        .redirectErrorStream(true)
        .start();
  }

  private static String output(Process process) throws IOException, InterruptedException {
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private static String niceness() throws IOException {
    String stat = Files.readString(Path.of("/proc/self/stat"));
    return Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')'))).get(17);
  }

  /** Its arguments are a folder, an empty word and an address. */
  static final class Twice {
    private Twice() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      var peers = new PeerSettings("cluster", "secret", 1, arguments[2], arguments[2], null);
      try (RealPlatform platform = new RealPlatform(Path.of(arguments[0]), peers)) {
        boolean first = !platform.disk().list().contains("started");
        System.out.println((first ? "first " : "second ") + ProcessHandle.current().pid());
        System.out.println("niceness " + niceness());
        if (first) {
          platform.disk().open("started").close();
          platform
              .newBackgroundLoop("store")
              .execute(
                  () -> platform.restart("It is the first start", new IllegalStateException()));
          Thread.sleep(Duration.ofMinutes(1));
        }
      }
    }
  }
}
