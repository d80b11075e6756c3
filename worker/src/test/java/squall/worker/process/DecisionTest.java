package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Cause;
import squall.api.Outcome;
import squall.worker.Trouble;

class DecisionTest {
  private static final int SKIPPED = 77;
  private static final Trouble LOSS = new Trouble(Cause.CAUSE_SETUP_LOST, "lost", true, true);
  private static final Trouble SHORTAGE = new Trouble("full", true);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # end   | outcome     | code | breach    | trouble    | decision
          own     | UNSPECIFIED | 0    | NONE      | none       | UNSPECIFIED 0 UNSPECIFIED
          own     | UNSPECIFIED | 3    | NONE      | none       | UNSPECIFIED 3 UNSPECIFIED
          own     | TIMEOUT     | 143  | NONE      | none       | TIMEOUT 143 UNSPECIFIED
          own     | UNSPECIFIED | 0    | NONE      | short      | UNSPECIFIED 0 UNSPECIFIED
          own     | UNSPECIFIED | 3    | NONE      | short      | UNSPECIFIED 3 SHORTAGE
          own     | UNSPECIFIED | 0    | NONE      | lost       | UNSPECIFIED 0 SETUP_LOST
          own     | UNSPECIFIED | 3    | NONE      | lost short | UNSPECIFIED 3 SETUP_LOST
          own     | UNSPECIFIED | 0    | NONE      | data       | FAILED -1 UNSPECIFIED
          own     | UNSPECIFIED | 0    | NONE      | data short | FAILED -1 SHORTAGE
          own     | UNSPECIFIED | 77   | NONE      | data       | FAILED -1 UNSPECIFIED
          own     | UNSPECIFIED | 3    | NONE      | data       | UNSPECIFIED 3 UNSPECIFIED
          own     | UNSPECIFIED | 0    | IN_PLACE  | none       | FAILED -1 UNSPECIFIED
          own     | UNSPECIFIED | 143  | IN_PLACE  | lost short | FAILED -1 UNSPECIFIED
          own     | UNSPECIFIED | 0    | TOO_LARGE | none       | CHECKPOINT_TOO_LARGE -1 UNSPECIFIED
          stopped | UNSPECIFIED | 143  | NONE      | none       | UNSPECIFIED 143 SIGNAL_UNANSWERED
          stopped | UNSPECIFIED | 143  | NONE      | short      | UNSPECIFIED 143 SIGNAL_UNANSWERED
          stopped | UNSPECIFIED | 143  | NONE      | lost       | UNSPECIFIED 0 SETUP_LOST
          """)
  void factsDecide(
      String end, String outcome, int code, Decision.Breach breach, String trouble, String wanted) {
    Decision decision =
        Decision.of(
            new Decision.Facts(
                end.equals("own"),
                Outcome.valueOf("OUTCOME_" + outcome),
                code,
                code == 0 || code == SKIPPED,
                breach,
                trouble.contains("data"),
                Cause.CAUSE_SIGNAL_UNANSWERED,
                trouble.contains("lost") ? LOSS : null,
                trouble.contains("short") ? SHORTAGE : null));

    String said = decision.outcome() + " " + decision.exitCode() + " " + decision.cause();
    assertThat(said.replaceAll("OUTCOME_|CAUSE_", "")).isEqualTo(wanted);
  }
}
