package squall.core.failures;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessagesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "cannot open /tmp/job-17/a.bin: 2 | cannot open <path>: <n>",
        "src/uart.c:41: bad at 0x7fA0 | <path>:<n>: bad at <n>",
        "I/O error on ./x after 1.25s | I/O error on <path> after <n>s",
        "run 3fa85f64-5717-4562-b3fc-2c963f66afa6 defaced | run <n> defaced"
      })
  void numbersAndPathsAreMasked(String line, String masked) {
    assertThat(FailureMessages.mask(line)).isEqualTo(masked);
  }

  @Test
  void theCauseIsPreferredToWhatFollowsIt() {
    assertThat(
            FailureMessages.tellingLine(
                "a.c:1: error: no x\nusing defaults\nmake: *** [all] Error 2\n"))
        .isEqualTo("a.c:1: error: no x");
    assertThat(
            FailureMessages.tellingLine(
                "\u001b[31mIOException: gone\u001b[0m\r\n\tat A.fail(A.java:3)\r\n"))
        .isEqualTo("IOException: gone");
  }

  /** Each file is the end of what that runner printed for a failing test. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "cpython-buffer | AttributeError: 'numpy.ndarray' object has no attribute 'tostring'",
        "cpython-threading | Exception: threading is already imported",
        "unittest | AssertionError: 1 != 2",
        "pytest | KeyError: 'port'",
        "cargo | assertion `left == right` failed",
        "ctest | checksum mismatch at 0x40",
        "node | error: '1 == 2'"
      })
  void aRunnersSummaryIsPassedOver(String runner, String cause) throws IOException {
    String output = Resources.toString(Resources.getResource("failures/" + runner + ".txt"), UTF_8);

    assertThat(FailureMessages.tellingLine(output)).isEqualTo(cause);
  }

  @Test
  void aShortCauseIsNotTakenForASummary() {
    assertThat(
            FailureMessages.tellingLine("error count reset\ncalibration failed\n1 test failed\n"))
        .isEqualTo("calibration failed");
    assertThat(FailureMessages.tellingLine("booting\nE_NO_DEVICE\n")).isEqualTo("E_NO_DEVICE");
    assertThat(FailureMessages.tellingLine("booting\nerror 17\n")).isEqualTo("error 17");
  }

  @Test
  void withNoAlarmTheLastWordsAreTaken() {
    assertThat(FailureMessages.tellingLine("one\n10%\rexpected 3, got 4\n\nFAILED\n"))
        .isEqualTo("expected 3, got 4");
    assertThat(FailureMessages.tellingLine("FAILED")).isEqualTo("FAILED");
    assertThat(FailureMessages.tellingLine("\n")).isEmpty();
  }
}
