package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import squall.api.ActRequest;
import squall.api.Action;
import squall.api.ListActionsRequest;
import squall.api.Verb;

/** A sweep's list of actions, which its export holds, has those on its queue that changed it. */
final class ListedActionsTest {
  private final Desk desk = new Desk();

  @Test
  void aCancelIsListedForASweepThatCameBeforeItsRepeat() {
    assertThat(listedAfterARepeatedCancel(() -> {})).containsExactly("cancel");
  }

  @ParameterizedTest
  @CsvSource({"VERB_CANCEL, other", "VERB_HOLD, other", "VERB_HOLD, q"})
  void alsoIfAnotherActionPassedMeanwhile(Verb verb, String queue) {
    assertThat(listedAfterARepeatedCancel(() -> desk.act(verb, queue(queue))))
        .containsExactly("cancel");
  }

  @ParameterizedTest
  @EnumSource(names = {"VERB_CANCEL", "VERB_HOLD"})
  void alsoIfPartitionZeroHadLostOthers(Verb verb) {
    Runnable back = desk.cluster.partition(0).copy();
    desk.act(Verb.VERB_CANCEL, queue("q"));
    desk.act(Verb.VERB_CANCEL, queue("q"));
    back.run();
    desk.cluster.advance(10_000);
    List<String> before = sweeps();

    desk.act(verb, queue("q"));

    assertThat(before).allSatisfy(sweep -> assertThat(listed(sweep)).hasSize(1));
    assertThat(sweeps()).allSatisfy(sweep -> assertThat(listed(sweep)).isEmpty());
  }

  @Test
  void alsoForASpreadSweepThatOvertookItInOnePartition() {
    var cancel = ActRequest.newBuilder().setVerb(Verb.VERB_CANCEL).setSelector(queue("q"));
    desk.cluster.partition(3).setCommitMs(2_000);
    var slow = desk.start(JobsService::act, cancel.build());
    desk.cluster.advance(100);
    desk.cluster.partition(3).setCommitMs(0);
    List<String> spread = spreadSweeps();
    desk.cluster.await(slow);

    assertThat(spread).allMatch(sweep -> desk.count(id(sweep).putWhere("state", "cancelled")) > 0);
    assertThat(spread).allSatisfy(sweep -> assertThat(listed(sweep)).containsExactly("cancel"));
    assertThat(spreadSweeps()).allSatisfy(sweep -> assertThat(listed(sweep)).isEmpty());
  }

  @Test
  void butNotForOneThatFollowedItInEveryPartition() {
    var cancel = ActRequest.newBuilder().setVerb(Verb.VERB_CANCEL).setSelector(queue("q"));
    desk.cluster.partition(3).setCommitMs(2_000);
    var slow = desk.start(JobsService::act, cancel.build());
    desk.cluster.advance(100);
    desk.cluster.partition(3).setCommitMs(0);
    desk.act(Verb.VERB_CANCEL, queue("other"));
    desk.cluster.await(slow);

    assertThat(spreadSweeps()).allSatisfy(sweep -> assertThat(listed(sweep)).isEmpty());
  }

  private List<String> spreadSweeps() {
    return Stream.generate(() -> desk.submit(array("1-1100").setJob(job("test").setQueue("q"))))
        .limit(12)
        .toList();
  }

  /** Enough to have several homes. */
  private List<String> sweeps() {
    return Stream.generate(this::sweep).limit(12).toList();
  }

  private String sweep() {
    return desk.submit(array("1-5").setJob(job("test").setQueue("q")));
  }

  private List<String> listedAfterARepeatedCancel(Runnable meanwhile) {
    var cancel =
        ActRequest.newBuilder().setVerb(Verb.VERB_CANCEL).setSelector(queue("q")).setKey("once");
    desk.cluster.partition(3).setDown(true);
    assertRefused(503, () -> desk.act(cancel));
    desk.cluster.partition(3).setDown(false);
    meanwhile.run();
    String sweep = sweep();

    assertThat(desk.act(cancel)).isEqualTo(5);

    assertThat(listed(sweep())).isEmpty();
    return listed(sweep);
  }

  private List<String> listed(String sweep) {
    var request = ListActionsRequest.newBuilder().setSelector(id(sweep)).build();
    return desk.call(JobsService::listActions, request).getActionsList().stream()
        .map(Action::getWhat)
        .toList();
  }
}
