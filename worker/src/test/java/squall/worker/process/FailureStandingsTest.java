package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.OwedCase.Standing.STANDING_SHOWN;
import static squall.api.OwedCase.Standing.STANDING_UNSPECIFIED;

import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.worker.AttemptResult;

/** A failure stands by when it appeared, however its attempt ends. */
class FailureStandingsTest extends Bench {
  private static final String AWAIT_GO = "until [ -e $DIR/go ]; do sleep 0.05; done; ";
  private static final String HANG = "sleep 600 & wait";
  private static final String IGNORED = "did not save on its checkpoint signal";

  @ParameterizedTest
  @CsvSource({"'not ', false", "'o', true"})
  void aNoteSplitsNoLineOfTap(String start, boolean passes) throws Exception {
    String rest = passes ? "k 1 - crc" : "ok 1 - crc";
    Job job = start(sliced("printf '1..1\\n" + start + "'; " + AWAIT_GO + "echo '" + rest + "'"));

    job.saying("1..1\n" + start).run.askToSaveOrRunOn(0, /* mayFailLater= */ true);
    job.saying(IGNORED);
    go();

    assertThat(job.end().succeeded()).isEqualTo(passes);
    assertThat(job.end().stored().getReport().getCounts().getTotal()).isOne();
  }

  @Test
  void norDoesItUnmaskASecret() throws Exception {
    Lease.Builder lease = sliced("printf 'up hunter2'; " + AWAIT_GO + "echo -licence");
    lease.getSpecBuilder().addSecrets("LICENCE");
    Job job = start(lease);

    job.saying("up ").run.askToSaveOrRunOn(0, /* mayFailLater= */ true);
    job.saying(IGNORED);
    go();

    assertThat(job.end().output()).contains("***").doesNotContain("hunter2");
  }

  @Test
  void anOnTimeoutScriptPrintsNoCase() throws Exception {
    Lease.Builder lease = suite("echo 1..1; " + HANG);
    lease.getSpecBuilder().setOnTimeoutScript("echo not ok - from a log");

    Job job = stoppedAs(Outcome.OUTCOME_TIMEOUT, lease, "1..1");

    assertThat(job.end().output()).contains("not ok - from a log");
    assertThat(run(suite("echo 1..1; echo ok - crc").setOwed(job.owed.recorded())).succeeded())
        .isTrue();
  }

  @Test
  void theTimeoutAndEachFailureAreToldWhileThatScriptRuns() throws Exception {
    Lease.Builder lease = suite("echo not ok - adc; " + AWAIT_GO + "echo not ok - crc; " + HANG);
    lease.getSpecBuilder().setOnTimeoutScript("touch $DIR/go; sleep 600");
    Job job = start(lease);

    job.saying("adc").run.fail(Outcome.OUTCOME_TIMEOUT, "silent");

    eventually(() -> job.owed.names().equals(List.of("adc", "crc")));
    assertThat(standings(job)).containsOnly(STANDING_SHOWN);
    assertThat(job.ifLost).matches(it -> it.outcome() == Outcome.OUTCOME_TIMEOUT);
    job.run.hurry();
    job.end();
  }

  @ParameterizedTest
  @CsvSource({
    "OUTCOME_TIMEOUT, ok - crc;ok - adc, true",
    "OUTCOME_ABORTED, ok - crc;ok - adc, true",
    "OUTCOME_TIMEOUT, ok - bus;ok - adc, false",
    "OUTCOME_ABORTED, ok - bus;ok - adc, false"
  })
  void aLaterRunMustPassWhatFailedBeforeOurTermButNotWhatFailedAfterIt(
      Outcome how, String later, boolean passes) throws Exception {
    String text = "trap 'echo not ok - killed; echo 1..2; exit 1' TERM; echo not ok - crc; " + HANG;

    Job job = stoppedAs(how, suite(text), "crc");

    assertThat(run(printing(later).setOwed(job.owed.recorded())).succeeded()).isEqualTo(passes);
  }

  @ParameterizedTest
  @CsvSource({
    "OUTCOME_TIMEOUT, ok - usb # SKIP;ok - crc;ok - adc, true",
    "OUTCOME_TIMEOUT, ok - usb # SKIP;ok - crc # SKIP;ok - adc, false",
    "OUTCOME_ABORTED, ok - usb # SKIP;ok - crc # SKIP;ok - adc, false"
  })
  void itMayRepeatOnlyTheSkipsFromBeforeThatTerm(Outcome how, String later, boolean passes)
      throws Exception {
    String text = "trap 'echo ok - crc \\# SKIP; exit 1' TERM; echo 'ok - usb # SKIP'; " + HANG;

    Job job = stoppedAs(how, suite(text), "usb");

    assertThat(run(printing(later).setOwed(job.owed.recorded())).succeeded()).isEqualTo(passes);
  }

  @ParameterizedTest
  @CsvSource({
    "1..2;ok 1 - adc;not ok 2 - cr, kill -SEGV $$, true",
    "1..3;ok 1 - adc;not ok 2 - cr, exit 1, true",
    "1..2;ok 1 - adc;not ok 2 - cr, exit 1, false",
    "1..2;ok 1 - adc;not ok 2 - cr;, kill -SEGV $$, false"
  })
  void halfALineThatACrashLeavesIsNoCase(String printed, String end, boolean passes)
      throws Exception {
    Job job = start(suite("printf '" + printed.replace(";", "\\n") + "'; " + end));
    job.end();

    Lease.Builder retry = printing("ok - adc;ok - crc").setOwed(job.owed.recorded());

    assertThat(run(retry).succeeded()).isEqualTo(passes);
  }

  @ParameterizedTest
  @CsvSource({"ok - adc, false", "ok - adc;ok - crc, true"})
  void afterItsOwnExitTheNextRunMustGetPastThatLine(String later, boolean passes) throws Exception {
    Job job = start(suite("printf 'ok 1 - adc\\nnot ok 2 - cr'; exit 1"));
    job.end();

    assertThat(run(printing(later).setOwed(job.owed.recorded())).succeeded()).isEqualTo(passes);
  }

  @Test
  void aCaseThatFailedBeforeAKillForMemoryIsOwed() throws Exception {
    Lease.Builder lease = suite("echo not ok - crc; head -c 200M /dev/zero | tail | sleep 600");
    lease.getSpecBuilder().setMemoryMib(20).setMemoryUpToMib(400);
    Job job = start(lease);

    assertThat(job.end().outcome()).isEqualTo(Outcome.OUTCOME_RELEASED);
    assertThat(standings(job)).containsExactly(STANDING_SHOWN);
  }

  @Test
  void soIsOneAtTheEndOfAnAttemptThatMetTrouble() throws Exception {
    Lease.Builder lease = suite("echo 1..1; echo not ok - crc; rm -r $SQUALL_JOB_DIR; exit 1");
    Job job = start(lease);

    assertThat(job.end().trouble()).isNotNull();
    assertThat(standings(job)).containsExactly(STANDING_SHOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAnIgnoredSignalAFailedCaseFailsTheJobWhateverItsExitCode(boolean fails)
      throws Exception {
    Job job = ignoringItsSignal("echo " + (fails ? "not ok" : "ok") + " - crc");

    AttemptResult end = job.end();

    assertThat(end.stored().getReport().getCounts().getFailed()).isEqualTo(fails ? 1 : 0);
    assertThat(job.decided != null).as("its end counts").isEqualTo(fails);
  }

  @Test
  void andItIsOwedInFullIfTheJobIsStoppedLater() throws Exception {
    Job job = ignoringItsSignal("trap 'echo not ok - killed' TERM; echo not ok - crc; " + HANG);

    job.saying("crc").run.stop(Outcome.OUTCOME_RELEASED);
    job.end();

    assertThat(standings(job)).containsExactly(STANDING_SHOWN, STANDING_UNSPECIFIED);
  }

  private Job ignoringItsSignal(String then) throws Exception {
    Job job = start(sliced("trap : USR1; echo $$ > $SQUALL_SAVER; echo 1..1; " + AWAIT_GO + then));
    job.saying("1..1").run.askToSaveOrRunOn(0, /* mayFailLater= */ true);
    job.saying(IGNORED);
    go();
    return job;
  }

  private Job stoppedAs(Outcome how, Lease.Builder lease, String onceSaid) throws Exception {
    Job job = start(lease);
    job.saying(onceSaid).run.fail(how, "it hangs");
    assertThat(job.end().outcome()).isEqualTo(how);
    return job;
  }

  private void go() throws Exception {
    Files.createFile(dir.resolve("go"));
  }

  private static List<OwedCase.Standing> standings(Job job) {
    return job.owed.asSent().getCasesList().stream().map(OwedCase::getStanding).toList();
  }

  private static Lease.Builder printing(String lines) {
    int count = lines.split(";", -1).length;
    return suite("printf '1.." + count + "\\n" + lines.replace(";", "\\n") + "\\n'");
  }

  private static Lease.Builder sliced(String text) {
    Lease.Builder lease = suite(text);
    lease.getSpecBuilder().setCheckpointSignal("USR1");
    return lease;
  }

  private static Lease.Builder suite(String text) {
    return script(text).setSpec(JobSpec.newBuilder().addReports("tap:-"));
  }
}
