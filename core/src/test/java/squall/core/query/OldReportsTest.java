package squall.core.query;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.CaseState.CASE_STATE_FAILED;
import static squall.api.CaseState.CASE_STATE_PASSED;
import static squall.api.CaseState.CASE_STATE_SKIPPED;

import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Case;
import squall.api.CaseReport;

class OldReportsTest {
  private final CaseReport.Builder report = CaseReport.newBuilder();

  @Test
  void aRerunOwesTheCasesOfAFailedSetUp() {
    report
        .addCasesBuilder()
        .setName("fw.Bus.initializationError")
        .setState(CASE_STATE_FAILED)
        .setFixture(true);
    assertThat(scopes()).containsExactly("fw.Bus");
  }

  @Test
  void andThoseOfASuiteThatNeverBegan() {
    report
        .addCasesBuilder()
        .setName("Flash.Writes")
        .setState(CASE_STATE_SKIPPED)
        .setMessage("g.cc:5");
    report
        .addCasesBuilder()
        .setName("Usb.Reads")
        .setState(CASE_STATE_SKIPPED)
        .setMessage("g.cc:9 no board");
    report.addCasesBuilder().setName("Host.A").setState(CASE_STATE_SKIPPED).setMessage("g.cc:12");
    report.addCasesBuilder().setName("Host.B").setState(CASE_STATE_PASSED);
    assertThat(scopes()).containsExactly("Flash");

    report.setProblem("the suite 'Host' failed outside its cases: no power");
    assertThat(scopes()).containsExactly("Host");

    report.setFullyNamed(true);
    assertThat(scopes()).isEmpty();
  }

  private List<String> scopes() {
    return OldReports.owed(report.build()).getCasesList().stream().map(Case::getScope).toList();
  }
}
