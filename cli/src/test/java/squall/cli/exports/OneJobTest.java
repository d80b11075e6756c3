package squall.cli.exports;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Outcome;
import squall.core.filter.Conditions;
import squall.core.filter.Fold;
import squall.core.proto.Filter;

class OneJobTest {
  @Test
  void anExportedJobWhoseRowWasLostCountsForEveryValue() {
    Conditions firmware = new Conditions(Filter.newBuilder().putWhere("fw", "4.2").build());
    Job.Builder job = Job.newBuilder().setIndex(1).setState(JobState.JOB_STATE_CANCELLED);

    assertThat(new OneJob(job.build(), List.of("fw")).passes(firmware)).isTrue();
    assertThat(new OneJob(job.putParams("fw", "4.1").build(), List.of("fw")).passes(firmware))
        .isFalse();
  }

  @Test
  void anExportedJobIsFoundByItsFailedFinallyScript() {
    Conditions lost =
        new Conditions(Filter.newBuilder().putWhere("state", "finally_failed").build());
    Job.Builder job = Job.newBuilder().setState(JobState.JOB_STATE_SUCCEEDED);
    assertThat(new OneJob(job.build()).passes(lost)).isFalse();

    job.getResultBuilder().setFinallyFailed(true);

    assertThat(new OneJob(job.build()).passes(lost)).isTrue();
  }

  @Test
  void anExportedFailureStandsOverAPassThatCameBeforeIt() {
    Job.Builder slow = Job.newBuilder().setId("s2:0").setState(JobState.JOB_STATE_FAILED);
    slow.getResultBuilder().addFailedAfter("s3");
    OneJob failed = new OneJob(slow.build());
    OneJob passed =
        new OneJob(Job.newBuilder().setId("s3:0").setState(JobState.JOB_STATE_SUCCEEDED).build());

    assertThat(Fold.of(List.of(failed, passed), failed.all()))
        .map(Fold.Standing::member)
        .containsExactly(failed);
  }

  @Test
  void anExportedRunWhoseRecordWasLostStandsOverAnEarlierPass() {
    OneJob passed = new OneJob(Job.newBuilder().setState(JobState.JOB_STATE_SUCCEEDED).build());
    Job.Builder rerun = Job.newBuilder().setState(JobState.JOB_STATE_CANCELLED);
    OneJob cancelled = new OneJob(rerun.setCancelReason("not needed").build());
    OneJob lost = new OneJob(rerun.setCancelReason("its record was lost with a server").build());

    assertThat(Fold.of(List.of(passed, cancelled), passed.all()))
        .map(Fold.Standing::member)
        .containsExactly(passed);
    assertThat(Fold.of(List.of(passed, lost), passed.all()))
        .map(Fold.Standing::member)
        .containsExactly(lost);
  }

  @Test
  void anExportOfAnOlderReleaseShowsAFailureBeforeACancelByItsAttempts() {
    Job.Builder cut = Job.newBuilder().setId("s2:0").setState(JobState.JOB_STATE_CANCELLED);
    cut.addAttemptsBuilder().setOutcome(Outcome.OUTCOME_LOST);
    OneJob lost = new OneJob(cut.build());
    cut.addAttemptsBuilder().setOutcome(Outcome.OUTCOME_TIMEOUT);
    OneJob failed = new OneJob(cut.build());

    assertThat(lost.cancelledAfterFailure(lost.all()).toArray()).isEmpty();
    assertThat(failed.cancelledAfterFailure(failed.all()).toArray()).hasSize(1);
  }

  @Test
  void anExportedRunThatWasCancelledAfterAFailureStandsLikeOne() {
    Job.Builder pass = Job.newBuilder().setState(JobState.JOB_STATE_SUCCEEDED);
    Job.Builder cut = Job.newBuilder().setId("s2:0").setState(JobState.JOB_STATE_CANCELLED);
    cut.getFailureBeforeCancelBuilder().addFailedAfter("s3");
    List<OneJob> runs =
        List.of(
            new OneJob(pass.setId("s1:0").build()),
            new OneJob(cut.build()),
            new OneJob(pass.setId("s3:0").build()));

    assertThat(Fold.of(runs, runs.getFirst().all()))
        .map(Fold.Standing::member)
        .containsExactly(runs.get(1));
  }
}
