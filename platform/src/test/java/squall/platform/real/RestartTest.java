package squall.platform.real;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartTest {
  @Test
  void aRestartKeepsTheProcessIdAndArgumentsAndTakesTheLockAndThePortAgain(@TempDir Path folder)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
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

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).containsSubsequence("first " + process.pid(), "second " + process.pid());
  }

  /** Its arguments are a folder, an empty word and an address. */
  static final class Twice {
    private Twice() {}

    public static void main(String[] arguments) throws IOException {
      var peers = new PeerSettings("cluster", "secret", 1, arguments[2], arguments[2], null);
      try (RealPlatform platform = new RealPlatform(Path.of(arguments[0]), peers)) {
        boolean first = !platform.disk().list().contains("started");
        System.out.println((first ? "first " : "second ") + ProcessHandle.current().pid());
        if (first) {
          platform.disk().open("started").close();
          platform.restart("It is the first start", new IllegalStateException());
        }
      }
    }
  }
}
