package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HealthTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Killed",
        "run.sh: line 3:  4711 Killed      7z x image",
        "finished with non-zero exit value 137",
        "\"ExitCode\": 137,",
        "Exit code was 137",
        "run.sh: line 3:  4711 Killed    ./simulate",
        "g++: fatal error: Killed signal terminated program cc1plus",
        "make: *** [Makefile:2: all] Error 137",
        "simulator exited with code 137.",
        "returned non-zero exit status 137.",
        "Exit code: 137",
        "died with <Signals.SIGKILL: 9>",
        "terminated by signal 9"
      })
  void theseWordsSayThatAProcessWasKilled(String words) {
    assertThat(MachineHealth.saysKilled(words)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 failed, 137 passed",
        "error 137: bad CRC",
        "1 error, 137 passed in 2s",
        "status: 137 passed, 1 failed",
        "uart.c:137: assertion failed",
        "Ran 137 tests in 0.137s",
        "expected 136, got 137",
        "Generated 20 mutations Killed 12 (60%)",
        "no edge on signal 95"
      })
  void theseDoNot(String words) {
    assertThat(MachineHealth.saysKilled(words)).isFalse();
  }
}
