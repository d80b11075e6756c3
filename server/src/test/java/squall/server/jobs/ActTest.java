package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Verb.VERB_CANCEL;
import static squall.api.Verb.VERB_DELETE;
import static squall.api.Verb.VERB_HOLD;
import static squall.api.Verb.VERB_PRIORITIZE;
import static squall.api.Verb.VERB_RELEASE;
import static squall.api.Verb.VERB_UNSPECIFIED;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.jobs;
import static squall.server.jobs.Desk.product;
import static squall.server.jobs.Desk.queue;
import static squall.server.jobs.Desk.request;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.ActRequest;
import squall.api.Condition;
import squall.api.Lease;
import squall.api.ListActionsReply;
import squall.api.ListActionsRequest;
import squall.api.Selector;
import squall.api.SubmitRequest;
import squall.api.Sweep;
import squall.api.Token;

class ActTest {
  private final Desk desk = new Desk();

  private List<String> record(Selector.Builder selector) {
    ListActionsRequest.Builder request = ListActionsRequest.newBuilder().setSelector(selector);
    List<String> lines = new ArrayList<>();
    do {
      ListActionsReply page = desk.call(JobsService::listActions, request.build());
      page.getActionsList().forEach(action -> lines.add(action.getBy() + " " + action.getWhat()));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return lines;
  }

  @Test
  void aCancelWhoseAnswerIsLostOnItsWayIsOnRecordOnce() {
    String job = desk.submit(job("x"));
    for (int partition = 0; partition < 4; partition++) {
      desk.cluster.partition(partition).loseAnswers(1);
    }

    desk.call(JobsService::cancelJob, Desk.request(job));

    assertThat(record(id(job))).containsExactly("tester cancel");
  }

  @Test
  void cancellingAJobGivesItAsItNowStands() {
    String done = desk.submit(job("x"));
    desk.end(desk.lease(1), _ -> "");
    String waiting = desk.submit(job("x"));

    assertThat(desk.call(JobsService::cancelJob, request(waiting)).getState())
        .isEqualTo(JOB_STATE_CANCELLED);
    assertThat(desk.call(JobsService::cancelJob, request(done)).getState())
        .isEqualTo(JOB_STATE_SUCCEEDED);
    assertRefused(404, () -> desk.call(JobsService::cancelJob, request(done + "1")));
  }

  @Test
  void anActionOnASweepHasReachedEveryPartitionWhenItIsAnswered() {
    String id = desk.submit(product(1_000, 12));

    assertThat(desk.act(VERB_CANCEL, id(id).putWhere("firmware", "fw7"))).isEqualTo(1_000);
    assertThat(desk.act(VERB_HOLD, id(id).setIndexes("1-1200"))).isEqualTo(1_100);
    desk.act(
        ActRequest.newBuilder()
            .setVerb(VERB_PRIORITIZE)
            .setPriority(5)
            .setSelector(id(id + ":9000")));

    assertThat(desk.sweep(id))
        .extracting(Sweep::getCancelled, Sweep::getHeld)
        .containsExactly(1_000, 1_100);
    assertThat(desk.lease(1)).extracting(Lease::getIndex).containsExactly(9_000);
  }

  @Test
  void aLateRepeatDoesNotUndoWhatCameBetween() {
    String id = desk.submit(array("1-2000"));
    for (Selector.Builder what :
        List.of(id(id), queue("default"), queue("default").putWhere("state", "queued"))) {
      ActRequest.Builder hold =
          ActRequest.newBuilder()
              .setVerb(VERB_HOLD)
              .setSelector(what)
              .setKey("k" + what.getWhereCount());
      assertThat(desk.act(hold)).isEqualTo(2_000);
      assertThat(desk.act(VERB_RELEASE, what)).isEqualTo(2_000);

      desk.act(hold);

      assertThat(desk.sweep(id).getHeld()).isZero();
      assertRefused(409, () -> desk.act(hold.setVerb(VERB_CANCEL)));
    }
  }

  @Test
  void aHeldQueueHoldsTheJobsThatJoinIt() {
    desk.act(VERB_HOLD, queue("q"));
    desk.submit(jobs(3, "q"));

    assertThat(desk.lease(3)).isEmpty();
    assertThat(desk.act(VERB_RELEASE, queue("q"))).isEqualTo(3);
    assertThat(desk.lease(3)).hasSize(3);
  }

  @Test
  void aRepeatedHoldOrReleaseOfAQueueGetsItsFirstAnswer() {
    desk.submit(jobs(3, "q"));
    var hold = ActRequest.newBuilder().setSelector(queue("q")).setVerb(VERB_HOLD).setKey("h");
    var release = hold.clone().setVerb(VERB_RELEASE).setKey("r");

    assertThat(List.of(desk.act(hold), desk.act(hold))).containsOnly(3L);
    assertThat(List.of(desk.act(release), desk.act(release))).containsOnly(3L);
    desk.submit(jobs(2, "q"));
    assertThat(desk.act(hold)).isEqualTo(3);
    assertThat(desk.lease(5)).hasSize(5);
  }

  @Test
  void cancellingAQueueTakesAllOfItsManyBatchesAndNoOthers() {
    SubmitRequest.Builder distinct = SubmitRequest.newBuilder();
    IntStream.range(0, 2_500).forEach(i -> distinct.addJobs(job("x").setName("n" + i)));
    desk.submit(distinct);
    desk.submit(array("1-5000"));
    desk.submit(jobs(3, "other"));

    assertThat(desk.act(VERB_CANCEL, queue("default"))).isEqualTo(7_500);
    assertThat(desk.count(Selector.newBuilder().putWhere("state", "queued"))).isEqualTo(3);
  }

  @Test
  void aSweepIsDeletedOnlyWhenItHasEndedEverywhere() {
    String id = desk.submit(array("1-5000"));
    ActRequest.Builder delete =
        ActRequest.newBuilder().setVerb(VERB_DELETE).setSelector(id(id)).setKey("k");
    desk.act(VERB_CANCEL, id(id).setIndexes("1-64,66-5000"));

    assertRefused(409, () -> desk.act(delete));
    assertRefused(400, () -> desk.act(VERB_DELETE, id(id).setIndexes("1-64")));
    assertRefused(400, () -> desk.act(VERB_DELETE, id(id + ":1")));
    desk.act(VERB_CANCEL, id(id));

    assertThat(desk.act(delete)).isEqualTo(desk.act(delete)).isEqualTo(5_000);
    assertRefused(404, () -> desk.sweep(id));
    assertThat(desk.count(Selector.newBuilder())).isZero();
    assertThat(record(id(id))).endsWith("tester delete");
  }

  @Test
  void noJobIsDeletedThatWasNotNamed() {
    List<String> ids = desk.submit(jobs(3, ""));
    String alone = desk.submit(job("x"));
    desk.act(VERB_CANCEL, queue("default"));
    ActRequest.Builder delete =
        ActRequest.newBuilder().setVerb(VERB_DELETE).setSelector(id(ids.get(1))).setKey("k");

    assertRefused(400, () -> desk.act(delete)).contains(ids.get(0) + " to " + ids.get(2));
    assertRefused(400, () -> desk.act(delete.addAlongWith(ids.get(0)).addAlongWith(alone)));
    assertThat(desk.count(queue("default"))).isEqualTo(4);

    delete.addAlongWith(ids.get(2));
    assertThat(desk.act(delete)).isEqualTo(desk.act(delete)).isEqualTo(3);
    assertThat(desk.act(VERB_DELETE, id(alone))).isEqualTo(1);
  }

  @Test
  void deletingAQueueLeavesWhatHasNotEnded() {
    desk.submit(jobs(5, ""));
    desk.submit(array("1-5000"));
    desk.submit(array("1-10"));
    desk.act(VERB_CANCEL, queue("default"));
    desk.act(VERB_CANCEL, id(desk.submit(array("1-2000"))).setIndexes("1-1999"));

    assertThat(desk.deleteQueue("default")).isEqualTo(5_015);
    assertThat(desk.count(queue("default"))).isEqualTo(2_000);
  }

  @Test
  void deletingFromAQueueNeedsAnAgeAndSparesWhatIsYounger() {
    for (int waitMs : new int[] {10_000, 0}) {
      desk.submit(jobs(5, ""));
      desk.submit(array("1-5000"));
      desk.submit(array("1-10"));
      desk.cluster.advance(waitMs);
    }
    desk.act(VERB_CANCEL, queue("default"));
    var delete = ActRequest.newBuilder().setVerb(VERB_DELETE).setSelector(queue("default"));

    assertRefused(400, () -> desk.act(delete)).contains("--from", "--older-than");
    assertThat(desk.act(delete.setOlderThanMs(8_000))).isEqualTo(5_015);
    assertThat(desk.count(queue("default"))).isEqualTo(5_015);
    assertRefused(400, () -> desk.act(delete.setVerb(VERB_CANCEL))).contains("only for deleting");
  }

  @Test
  void aLimitedTokenCannotTouchOrOutrankTheRelease() {
    String release = desk.submit(array("1-5"));
    String own = desk.submit(job("x").setQueue("ana"));
    desk.cluster.useToken(Token.newBuilder().setQueuePrefix("ana").setMaxPriority(1).build());

    assertRefused(403, () -> desk.act(VERB_CANCEL, id(release)));
    assertRefused(403, () -> desk.act(VERB_HOLD, queue("default")));
    assertRefused(403, () -> desk.call(JobsService::cancelJob, request(release + ":1")));
    assertRefused(
        403,
        () ->
            desk.act(
                ActRequest.newBuilder()
                    .setVerb(VERB_PRIORITIZE)
                    .setPriority(2)
                    .setSelector(id(own))));
    assertThat(desk.act(VERB_CANCEL, id(own))).isEqualTo(1);
  }

  @Test
  void anActionMustNameWhatItIsFor() {
    assertRefused(
        400, () -> desk.act(VERB_CANCEL, Selector.newBuilder().putWhere("state", "queued")));
    assertRefused(400, () -> desk.act(VERB_UNSPECIFIED, queue("q")));
  }

  @Test
  void theRecordSaysWhoDidWhatInOrder() {
    String id = desk.submit(array("1-5000"));
    desk.act(VERB_HOLD, id(id));
    desk.cluster.useToken(Token.newBuilder().setName("ana").build());
    desk.call(JobsService::cancelJob, request(id + ":65"));
    desk.act(VERB_RELEASE, queue("default"));
    desk.act(VERB_HOLD, queue("other"));

    assertThat(record(id(id))).containsExactly("tester hold", "ana cancel", "ana release");
    assertThat(record(queue("default"))).isEqualTo(record(id(id)));
    assertThat(record(id(id + ":1"))).containsExactly("tester hold", "ana release");
  }

  @Test
  void aLongRecordComesInPages() {
    desk.submit(jobs(1_200, "q")).forEach(id -> desk.call(JobsService::cancelJob, request(id)));

    assertThat(record(Selector.newBuilder())).hasSize(1_200);
  }

  private static Selector.Builder allBut(String key, String value) {
    return queue("default").addWhereNot(Condition.newBuilder().setKey(key).setValue(value));
  }

  @Test
  void aSlipInAKeyThatIsToSpareJobsDoesNotTakeTheWholeQueue() {
    assertThat(desk.act(VERB_CANCEL, allBut("keep", "yes"))).isZero();
    desk.submit(product(3, 2));
    String kept = desk.submit(job("x").putTags("Keep", "yes"));
    desk.submit(job("x").setQueue("other").putTags("kep", "yes"));

    assertRefused(409, () -> desk.act(VERB_CANCEL, allBut("kep", "yes"))).contains("'kep'");
    assertThat(record(queue("default"))).hasSize(1);
    assertThat(desk.act(VERB_HOLD, allBut("param.seed", "0"))).isEqualTo(5);
    assertThat(desk.act(VERB_RELEASE, allBut("name", "none"))).isEqualTo(5);
    ActRequest.Builder cancel =
        ActRequest.newBuilder().setVerb(VERB_CANCEL).setSelector(allBut("keep", "yes")).setKey("k");
    assertThat(desk.act(cancel)).isEqualTo(6);

    desk.act(VERB_CANCEL, id(kept));
    desk.act(VERB_DELETE, id(kept));
    assertThat(desk.act(cancel)).as("a repeat").isEqualTo(6);
  }

  @Test
  void aKeyThatSparesJobsIsFoundBehindLargeSweeps() {
    for (int i = 0; i < 8; i++) {
      desk.submit(array("1-1000"));
    }
    assertRefused(409, () -> desk.act(VERB_HOLD, allBut("keep", "yes")));
    desk.submit(job("x").putTags("keep", "yes"));

    assertThat(desk.act(VERB_HOLD, allBut("keep", "yes"))).isEqualTo(8_000);
  }
}
