package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Case;
import squall.api.CaseState;
import squall.api.Checkpoint;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.OwedCase.Standing;
import squall.api.OwedCases;
import squall.worker.AttemptResult;

/** What real jobs' saves carry. ReportWatchTest has the kinds of report. */
class ResumedReportsTest extends Bench {
  /** What the job that was stopped last has sent. */
  private OwedCases owed = OwedCases.getDefaultInstance();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          echo 1..1; echo ok - adc          | crc
          echo 1..1; echo 'ok - crc # SKIP' | crc
          exit 77                           | crc
          echo 1..1; echo not ok - adc      | adc crc
          echo 1..1; echo not ok - crc      | crc
          echo 1..1; printf 'ok - crc'      |
          """)
  void aCaseThatFailedBeforeASaveStandsUntilItRunsAgain(String rest, @Nullable String failed)
      throws Exception {
    Checkpoint saved = stopped(job("tap:-", "echo not ok - crc; save 1"));

    AttemptResult end = run(job("tap:-", rest).setCheckpoint(saved).setOwed(owed));

    assertThat(saved.getData().toStringUtf8()).isEqualTo("1");
    assertThat(end.succeeded()).isEqualTo(failed == null);
    assertThat(
            end.stored().getReport().getCasesList().stream()
                .filter(it -> it.getState() == CaseState.CASE_STATE_FAILED)
                .map(Case::getName))
        .containsExactly(failed == null ? new String[0] : failed.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ok - crc\\n        | ok - adc        | false | true
          ok - crc\\n        | ok - crc # SKIP | false | true
          ok - crc\\n        | ok - adc        | true  | false
          ok - crc\\n        | not ok - crc    | false | false
          ok - crc          | ok - adc        | false | false
          ok - crc # SKIP\\n | ok - adc        | false | false
          """)
  void aRerunsPassBeforeASaveAnswersOnlyEarlierFailures(
      String before, String after, boolean failedSince, boolean passes) throws Exception {
    OwedCases.Builder crc = OwedCases.newBuilder();
    crc.addCasesBuilder()
        .addIds(1)
        .setStanding(Standing.STANDING_RECORDED)
        .getFailedBuilder()
        .setName("crc");
    Checkpoint saved = stopped(job("tap:r", "printf '" + before + "' > r; save 1").setOwed(crc));
    Lease.Builder next = job("tap:r", "printf '1..2\\nok - bus\\n" + after + "' > r");
    if (failedSince) {
      crc.getCasesBuilder(0).addIds(2);
    }

    assertThat(run(next.setOwed(crc).setCheckpoint(saved)).succeeded()).isEqualTo(passes);
  }

  @Test
  void soDoThousandsOfPasses() throws Exception {
    String cases = "seq %d %d | sed 's/^/%s - the drive survives a power cut at block /' >> r";
    Job first = start(job("tap:r", "echo 1..9000 > r; " + cases.formatted(1, 9000, "not ok")));
    first.end();
    OwedCases all = first.owed.recorded();
    String most = cases.formatted(1, 8000, "ok") + "; save 1";
    Checkpoint saved = stopped(job("tap:r", most).setOwed(all));

    for (int left : List.of(1000, 999)) {
      String rest = "echo 1.." + left + " > r; " + cases.formatted(8001, 8000 + left, "ok");
      Lease.Builder next = job("tap:r", rest).setOwed(all).setCheckpoint(saved);
      assertThat(run(next).succeeded()).isEqualTo(left == 1000);
    }
  }

  /** A sound suite that writes its report only at its end leaves the same files. */
  @Test
  void aFailureThatNoReportEverShowsIsTheJobsOwnToRemember() throws Exception {
    String suite =
        """
        [ -e $SQUALL_CHECKPOINT ] || { crc='not ok - crc'; save 1; echo up >&2; sleep 60 & wait; }
        printf '1..2\\n%s\\nok - adc\\n' "${crc:-ok - crc # SKIP done before}" > r; exit\
        """;
    Checkpoint saved = stopped(job("tap:r", suite));

    AttemptResult end = run(job("tap:r", suite).setCheckpoint(saved));

    assertThat(end.succeeded()).isTrue();
  }

  /** It has the same save, report and exit code as the job above. */
  @Test
  void aSoundSuiteThatWritesItsReportAtItsEndResumesAndPasses() throws Exception {
    String suite =
        """
        [ -e $SQUALL_CHECKPOINT ] || { save 1; echo up >&2; sleep 60 & wait; }
        printf '1..2\\nok - crc # SKIP done before\\nok - adc\\n' > r; exit\
        """;
    Checkpoint saved = stopped(job("tap:r", suite));

    assertThat(run(job("tap:r", suite).setCheckpoint(saved)).succeeded()).isTrue();
  }

  /** It may have saved past its last program, or its next program may be missing. */
  @Test
  void aSuiteThatResumesAndReportsNothingFails() throws Exception {
    AttemptResult end = run(job("tap:r", "exit").setCheckpoint(afterOneProgram()));

    assertThat(end.succeeded()).isFalse();
  }

  /** It has the same save and exit code as the job above. */
  @Test
  void aResumedSuiteWhoseNextProgramNeverRunsFailsAndSaysWhy() throws Exception {
    Lease.Builder next = job("tap:r", "./absent 2> /dev/null || true");

    AttemptResult end = run(next.setCheckpoint(afterOneProgram()));

    assertThat(end.succeeded()).isFalse();
    assertThat(end.stored().getReport().getProblem())
        .contains("wrote no report", "must not save past its last test");
  }

  private Checkpoint afterOneProgram() throws Exception {
    return stopped(job("tap:r", "printf '1..1\\nok - crc\\n' > r; save 1"));
  }

  @ParameterizedTest
  @CsvSource({"ok 1 - crc # SKIP, false", "ok 1 - adc, false", "ok 1 - crc, true"})
  void aCaseThatFailedBeforeAHandBackStandsToo(String line, boolean passes) throws Exception {
    String text =
        "trap 'echo not ok - killed; exit' TERM; echo not ok - crc; echo up; sleep 60 & wait";
    Job job = start(job("tap:-", text));
    job.saying("up").run.stop(Outcome.OUTCOME_RELEASED);
    Lease.Builder next = job("tap:-", "echo 1..2; echo '" + line + "'; echo ok 2 - soak");
    job.end();

    assertThat(run(next.setOwed(job.owed.asSent())).succeeded()).isEqualTo(passes);
  }

  @Test
  void aFailureIsSentWhileItsJobRuns() throws Exception {
    Job job = start(job("tap:r", "echo not ok - crc > r; sleep 60"));

    eventually(() -> job.owed.names().equals(List.of("crc")));
    assertThat(job.owed.asSent().getCases(0).getStanding()).isEqualTo(Standing.STANDING_SHOWN);
    job.run.stop(Outcome.OUTCOME_CANCELLED);
    job.end();
  }

  @ParameterizedTest
  @ValueSource(strings = {"OUTCOME_RELEASED", "OUTCOME_CANCELLED"})
  void whatFollowsOurSignalIsSentInDoubt(Outcome stop) throws Exception {
    String text =
        "trap 'echo not ok - killed; exit' TERM; echo not ok - crc; echo up; sleep 60 & wait";
    Job job = start(job("tap:-", text));
    job.saying("up").run.stop(stop);
    job.end();

    assertThat(job.owed.names()).containsExactly("crc", "killed");
    assertThat(job.owed.asSent().getCasesList())
        .map(OwedCase::getStanding)
        .containsExactly(Standing.STANDING_SHOWN, Standing.STANDING_UNSPECIFIED);
  }

  @Test
  void aSaveInTheStoreCarriesThemToo() throws Exception {
    store.set(dir.resolve("store"));
    String large = "head -c 2000000 /dev/zero > new; mv new $SQUALL_CHECKPOINT";

    Checkpoint saved = stopped(job("tap:r", "echo not ok - crc > r; " + large));

    assertThat(saved.getObject().getBytes()).isEqualTo(2_000_000);
    assertThat(owed.getCases(0).getStanding()).isEqualTo(Standing.STANDING_SHOWN);
  }

  @ParameterizedTest
  @CsvSource({"tap:-, :", "tap:r, exec > r"})
  void noSaveConfirmsAFailureThatTheStopHasCaused(String report, String first) throws Exception {
    String text = "; trap 'echo not ok - killed; exit' TERM; echo ok - adc; save 1";

    stopped(job(report, first + text));

    assertThat(owed.getCasesList())
        .map(OwedCase::getStanding)
        .containsExactly(Standing.STANDING_UNSPECIFIED);
  }

  @Test
  void secretsAreMaskedInThem() throws Exception {
    Lease.Builder lease = job("tap:r", "printf \"not ok $LICENCE\\n# $LICENCE\\n\" > r; save 1");
    lease.getSpecBuilder().addSecrets("LICENCE");

    stopped(lease);

    assertThat(owed.toString()).contains("***").doesNotContain(SECRET);
  }

  private Checkpoint stopped(Lease.Builder lease) throws Exception {
    Job job = start(lease.setCommand(2, lease.getCommand(2) + "; echo up >&2; sleep 60 & wait"));
    job.saying("up").run.stop(Outcome.OUTCOME_RELEASED);
    job.end();
    assertThat(job.saves.size() + job.stored.size()).isOne();
    owed = job.owed.asSent();
    return job.latest.toBuilder().setSequence(1).build();
  }

  private static Lease.Builder job(String report, String text) {
    return script(SAVE + text).setSpec(JobSpec.newBuilder().addReports(report).addSkipOn(77));
  }
}
