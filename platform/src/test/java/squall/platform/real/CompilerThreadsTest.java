package squall.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilerThreadsTest {
  @Test
  void onlyTheOptimisingCompilersGiveWay() throws IOException {
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:CICompilerCount=6",
                "-XX:-UseDynamicNumberOfCompilerThreads",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                CompilerThreadsTest.class.getName())
            .start();
    List<String> lines = java.inputReader().lines().toList();

    assertThat(lines).hasSize(2);
    assertThat(lines.getLast()).isEqualTo(lines.getFirst());
  }

  /** Prints each compiler's niceness as it should become, and as it does. */
  public static void main(String[] args) {
    int own = new OwnThread((int) ProcessHandle.current().pid()).status().niceness();
    int lower = Math.min(19, own + CompilerThreads.STEPS);
    System.out.println(List.of(own, own) + " " + List.of(lower, lower, lower, lower));
    CompilerThreads.lowerOptimising();
    System.out.println(niceness("C1 CompilerThre") + " " + niceness(CompilerThreads.OPTIMISING));
  }

  private static List<Integer> niceness(String name) {
    return OwnThread.named(name).stream().map(thread -> thread.status().niceness()).toList();
  }
}
