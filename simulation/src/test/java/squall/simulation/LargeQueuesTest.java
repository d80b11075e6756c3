package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Counts;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.JobSpec;
import squall.api.Selector;
import squall.api.Verb;
import squall.platform.sim.Host.Crash;
import squall.simulation.client.Follower;
import squall.simulation.client.Script;
import squall.simulation.client.Submission;
import squall.simulation.cluster.Setup;

/** Acts on a queue of so many submissions that its partition takes them in one step. */
final class LargeQueuesTest {
  private static final int JOBS = 4_000;
  private static final Selector QUEUE = Selector.newBuilder().setQueue("default").build();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aCancelOutlastsAPowerCutAndEveryJobIsFollowedOnce(int seed) {
    Lab lab = new Lab(seed, Setup.standard(1));
    List<String> ids = fill(lab);
    lab.workers(3, 2);
    Follower follower = new Follower(lab.stage, lab.sim.wire());
    lab.sim.runFor(2_000);

    lab.stage.history().mayBeCancelled(ids);
    act(lab, Verb.VERB_CANCEL);
    lab.stage.history().cancelled(ids);
    lab.stage.after(
        lab.stage.between(0, 300),
        () -> lab.servers().forEach(server -> server.crash(Crash.POWER_LOSS, 1_000)));

    lab.sim.runFor(500);
    Counts counts = lab.sim.<Counts>ask((front, to) -> front.jobs().count(QUEUE, to)).value();
    assertThat(counts.getCancelled() + counts.getSucceeded()).isEqualTo(JOBS);
    lab.sim.await("every job to be followed", () -> follower.seen() == JOBS);
    lab.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyJobRunsAtItsNewPriorityThoughTheLeaderDies(int seed) {
    Lab lab = new Lab(seed, Setup.standard(1));
    List<String> ids = fill(lab);

    assertThat(act(lab, Verb.VERB_PRIORITIZE)).isEqualTo(JOBS);
    lab.workers(10, 20);
    lab.sim.runFor(lab.stage.between(0, 500));
    lab.leaderOf(0).crash(Crash.POWER_LOSS, 5_000);

    lab.finish();
    assertThat(ids).allMatch(id -> lab.truth.job(id).getSpec().getPriority() == 7);
  }

  @Test
  void aFollowerIsNotToldThatNothingEndedWhileACancelIsBeingListed() {
    Lab lab = new Lab(1);
    List<String> ids = fill(lab);
    lab.stage.history().mayBeCancelled(ids);

    act(lab, Verb.VERB_CANCEL);

    FollowReply early = follow(lab, ids.getLast());
    assertThat(early.getJobsCount()).isZero();
    assertThat(early.getBehind()).isTrue();
    FollowReply later = follow(lab, ids.getLast());
    assertThat(later.getJobsCount()).isEqualTo(1);
    assertThat(later.getBehind()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueueIsTakenInOneStepEvenWithAServerAway(boolean oneIsAway) {
    Lab lab = new Lab(1);
    fill(lab);
    if (oneIsAway) {
      lab.anyBut(lab.leaderOf(0)).crash(Crash.KILL, 20_000);
    }

    assertThat(act(lab, Verb.VERB_PRIORITIZE)).isEqualTo(JOBS);

    assertThat(lab.stage.trace().tallies().count("acts at once")).isEqualTo(1);
  }

  private static List<String> fill(Lab lab) {
    IntStream.range(0, JOBS).forEach(_ -> submitBatchOfOne(lab));
    lab.sim.await("the submissions", lab.sim.submitter()::isIdle);
    return lab.sim.submitter().receipts().stream().flatMap(each -> each.ids().stream()).toList();
  }

  /** A job that keeps its checkpoint joins no open batch. */
  private static void submitBatchOfOne(Lab lab) {
    int number = lab.sim.submitter().nextNumber();
    JobSpec job = Script.lasting(100).job(number, "0").setKeepCheckpoint(true).build();
    lab.sim.submitter().submit(Submission.plain(number, List.of(job)), _ -> {});
  }

  private static long act(Lab lab, Verb verb) {
    ActRequest request =
        ActRequest.newBuilder().setVerb(verb).setSelector(QUEUE).setPriority(7).setKey("k").build();
    return lab.sim.<ActReply>ask((front, to) -> front.jobs().act(request, to)).value().getChanged();
  }

  private static FollowReply follow(Lab lab, String id) {
    FollowRequest request =
        FollowRequest.newBuilder().setSelector(Selector.newBuilder().setId(id)).build();
    return lab.sim.<FollowReply>ask((front, to) -> front.jobs().follow(request, to)).value();
  }
}
