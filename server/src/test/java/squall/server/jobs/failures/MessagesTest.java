package squall.server.jobs.failures;

import static org.assertj.core.api.Assertions.assertThat;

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
    assertThat(Messages.mask(line)).isEqualTo(masked);
  }

  @Test
  void theCauseIsPreferredToWhatFollowsIt() {
    assertThat(
            Messages.tellingLine("a.c:1: error: no x\nusing defaults\nmake: *** [all] Error 2\n"))
        .isEqualTo("a.c:1: error: no x");
    assertThat(
            Messages.tellingLine(
                "\u001b[31mIOException: gone\u001b[0m\r\n\tat A.fail(A.java:3)\r\n"))
        .isEqualTo("IOException: gone");
  }

  @Test
  void withNoAlarmTheLastWordsAreTaken() {
    assertThat(Messages.tellingLine("one\n10%\rexpected 3, got 4\n\nFAILED\n"))
        .isEqualTo("expected 3, got 4");
    assertThat(Messages.tellingLine("FAILED")).isEqualTo("FAILED");
    assertThat(Messages.tellingLine("\n")).isEmpty();
  }
}
