package squall.server.jobs;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Verb.VERB_CANCEL;
import static squall.api.Verb.VERB_DELETE;
import static squall.api.Verb.VERB_HOLD;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.jobs;
import static squall.server.jobs.Desk.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.Counts;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.RerunRequest;
import squall.api.Row;
import squall.api.RowSet;
import squall.api.Selector;
import squall.api.StageRowsRequest;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.server.jobs.input.IdempotencyKeys;

/** What a repeat, a delete or an outage does between the steps of a call. */
class DecideOnceTest {
  private static final int PARTITIONS = 4;

  private final Desk desk = new Desk();

  @ParameterizedTest
  @ValueSource(ints = {5, 2_000})
  void aRepeatOfAQueuesDeleteGetsTheFirstAnswerAndSparesLaterWork(int size) {
    ActRequest.Builder delete =
        act(VERB_DELETE, queue("default")).setOlderThanMs(0).setKey("monday");
    String unfinished = desk.submit(array("1-" + size));
    desk.act(VERB_CANCEL, id(unfinished).setIndexes("1-" + (size - 1)));
    desk.act(VERB_CANCEL, id(desk.submit(array("1-" + size))));
    assertThat(desk.act(delete)).isEqualTo(size);

    desk.submit(array("1-" + size));
    desk.act(VERB_CANCEL, queue("default"));

    assertThat(desk.act(delete)).isEqualTo(size);
    assertThat(desk.count(queue("default"))).isEqualTo(2L * size);
  }

  @Test
  void aRepeatGetsTheFirstCountHoweverMuchHasHappenedSince() {
    String sweep = desk.submit(array("1-2000"));
    ActRequest.Builder hold = act(VERB_HOLD, id(sweep)).setKey("k");
    assertThat(desk.act(hold)).isEqualTo(2_000);

    IntStream.range(0, 300).forEach(_ -> desk.act(VERB_HOLD, id(sweep)));

    assertThat(desk.act(hold)).isEqualTo(2_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2_000})
  void whatComesAfterASuccessRunsThoughThatIsDeletedAtOnce(int size) {
    for (int round = 0; round < 4; round++) {
      String build = desk.submit(array("1-" + size));
      String test = desk.submit(job("test").setAfter(build));

      desk.end(desk.lease(size), _ -> "");
      desk.act(VERB_DELETE, id(build));

      List<Lease> next = desk.lease(1);
      assertThat(next).map(Lease::getJobId).containsExactly(test);
      desk.end(next, _ -> "");
    }
  }

  @Test
  void jobsThatWaitCostNothingWhileOthersComeAndGo() {
    SubmitRequest.Builder tests = SubmitRequest.newBuilder();
    desk.submit(jobs(50, "builds")).forEach(build -> tests.addJobs(job("test").setAfter(build)));
    int before = queriesDuringTwentySubmissions();
    desk.submit(tests);
    desk.cluster.advance(1_000);

    assertThat(queriesDuringTwentySubmissions()).isLessThan(before + 20);
  }

  private int queriesDuringTwentySubmissions() {
    int before = queries();
    for (int i = 0; i < 20; i++) {
      desk.submit(job("other"));
      desk.cluster.advance(200);
    }
    return queries() - before;
  }

  private int queries() {
    return IntStream.range(0, PARTITIONS).map(p -> desk.cluster.partition(p).queries()).sum();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1_100})
  void aRepeatThatRacesTheDeleteOfItsSweepNeverMakesOneWithoutRows(int size) {
    for (int leadMs = -20; leadMs < 40; leadMs++) {
      SubmitSweepRequest sweep = stage("key " + leadMs, size);
      String first = desk.submit(sweep.toBuilder());
      desk.act(VERB_CANCEL, id(first));

      List<CompletableFuture<SubmitSweepReply>> repeats = new ArrayList<>();
      if (leadMs < 0) {
        repeats.add(desk.start(JobsService::submitSweep, sweep));
        desk.cluster.advance(-leadMs / 2);
      }
      var _ = desk.start(JobsService::act, act(VERB_DELETE, id(first)).build());
      desk.cluster.advance(Math.max(0, leadMs / 2));
      repeats.add(desk.start(JobsService::submitSweep, sweep));
      desk.cluster.advance(500);

      assertThat(repeats)
          .filteredOn(repeat -> !repeat.isCompletedExceptionally())
          .allMatch(repeat -> repeat.resultNow().getId().equals(first));
    }
  }

  @Test
  void rowsCanBeStagedAgainAfterTheirSweepIsDeleted() {
    String first = desk.submit(stage("key", 1_100).toBuilder());
    desk.act(VERB_CANCEL, id(first));
    desk.act(VERB_DELETE, id(first));

    String second = desk.submit(stage("key", 1_100).toBuilder());

    assertThat(desk.get(second + ":1099").getSpec().getCommandList()).endsWith("path 1099");
  }

  @Test
  void aLateCopyOfASubmissionBringsNoDeletedJobBack() {
    var call = SubmitRequest.newBuilder().setKey("key").setCallId("1").addJobs(job("flash"));
    String first = desk.submit(call).getFirst();
    desk.run(_ -> 0);
    desk.act(VERB_DELETE, id(first));

    assertThat(desk.submit(call).getFirst()).isEqualTo(first);
    assertThat(desk.lease(1)).isEmpty();

    String anew = desk.submit(call.setCallId("2")).getFirst();
    assertThat(desk.lease(2)).map(Lease::getJobId).containsExactly(anew).doesNotContain(first);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 2_000})
  void aLateCopyOfASweepBringsNoDeletedSweepBack(int size) {
    var call = stage("key", size).toBuilder().setCallId("1");
    String first = desk.submit(call);
    desk.act(VERB_CANCEL, id(first));
    desk.act(VERB_DELETE, id(first));

    assertThat(desk.submit(call)).isEqualTo(first);
    assertThat(desk.lease(1)).isEmpty();

    assertThat(desk.submit(stage("key", size).toBuilder().setCallId("2"))).isNotEqualTo(first);
    assertThat(desk.lease(1)).hasSize(1);
  }

  @Test
  void norDoesOneOfARepeatThatWasAnsweredWhileSubmissionsWereRefused() {
    var call = SubmitRequest.newBuilder().setKey("key").addJobs(job("flash"));
    String first = desk.submit(call.setCallId("1")).getFirst();
    desk.run(_ -> 0);
    IntStream.range(0, PARTITIONS).forEach(each -> desk.cluster.setCramped(each, true));
    desk.cluster.advance(2_000);
    assertRefused(429, () -> desk.submit(job("another")));
    assertThat(desk.submit(call.setCallId("2"))).containsExactly(first);
    IntStream.range(0, PARTITIONS).forEach(each -> desk.cluster.setCramped(each, false));
    desk.cluster.advance(2_000);
    desk.act(VERB_DELETE, id(first));

    assertThat(desk.submit(call)).containsExactly(first);
    assertThat(desk.lease(1)).isEmpty();
  }

  @Test
  void norDoesOneWhoseKeyHasMadeNewJobsSince() {
    var call = SubmitRequest.newBuilder().setKey("key").addJobs(job("flash"));
    for (String callId : List.of("1", "2")) {
      String job = desk.submit(call.setCallId(callId)).getFirst();
      desk.run(_ -> 0);
      desk.act(VERB_DELETE, id(job));
    }

    desk.submit(call.setCallId("1"));

    assertThat(desk.lease(1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoCountsDifferAfterADeleteAndASubmission(boolean filtered) {
    var all = filtered ? queue("default").putWhere("name", "step") : queue("default");
    List<Counts> counts = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      String step = desk.submit(job("step").setName("step"));
      desk.submit(job("other").setQueue("other"));
      desk.run(_ -> 0);
      counts.add(desk.call(JobsService::count, all.build()));
      desk.deleteQueue("other");
      assertThat(desk.call(JobsService::count, all.build())).isEqualTo(counts.getLast());
      desk.act(VERB_DELETE, id(step));
    }

    assertThat(counts).allMatch(one -> one.getTotal() == 1).doesNotHaveDuplicates();
  }

  /** The rerun's one job is away from its sweep's home, which alone decides on the delete. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRerunThatRacesADeleteIsRefusedOrKeepsItsOriginal(boolean ofQueue) {
    for (int lead = -12; lead <= 12; lead++) {
      String tests = desk.submit(array("1-1100").setJob(job("test").setQueue("tests")));
      desk.act(VERB_CANCEL, id(tests));
      var delete =
          ofQueue
              ? act(VERB_DELETE, queue("tests")).setOlderThanMs(0)
              : act(VERB_DELETE, id(tests));
      var again = id(tests).setIndexes("100").putWhere("state", "cancelled");
      JobsService jobs = desk.cluster.front(0).jobs();
      CompletableFuture<?> deleted =
          lead < 0 ? desk.cluster.start(jobs::act, delete.build()) : null;
      desk.cluster.advance(Math.max(0, -lead));
      CompletableFuture<SubmitSweepReply> rerun =
          desk.cluster.start(jobs::rerun, RerunRequest.newBuilder().setSelector(again).build());
      desk.cluster.advance(Math.max(0, lead));
      deleted = deleted == null ? desk.cluster.start(jobs::act, delete.build()) : deleted;
      desk.cluster.advance(1_000);

      assertThat(List.of(deleted, rerun)).allMatch(CompletableFuture::isDone);
      if (!rerun.isCompletedExceptionally()) {
        assertThat(desk.sweep(tests).getRerunsList()).containsExactly(rerun.join().getId());
      }
      desk.act(VERB_CANCEL, queue("tests"));
    }
  }

  private SubmitSweepRequest stage(String key, int size) {
    RowSet rows = RowSet.newBuilder().addColumns("path").setCount(size).setDigest("d").build();
    StageRowsRequest.Builder request = StageRowsRequest.newBuilder().setKey(key).setRowSet(rows);
    IntStream.rangeClosed(1, size)
        .forEach(row -> request.addRows(Row.newBuilder().addValues("path " + row)));
    desk.call(JobsService::stageRows, request.build());
    return SubmitSweepRequest.newBuilder()
        .setKey(key)
        .setRows(rows)
        .setJob(job("test", "{path}"))
        .build();
  }

  @Test
  void followingFromNowLeavesOutALargeCancelThatIsStillBeingListed() {
    SubmitRequest.Builder many = SubmitRequest.newBuilder();
    IntStream.range(0, 3_000).forEach(i -> many.addJobs(job("x").setName("n" + i)));
    desk.submit(many);
    desk.act(VERB_CANCEL, queue("default"));
    FollowRequest.Builder follow = FollowRequest.newBuilder().setFromNow(true);
    List<Job> seen = new ArrayList<>();
    Runnable next =
        () -> {
          FollowReply page = desk.call(JobsService::follow, follow.build());
          seen.addAll(page.getJobsList());
          follow.setCursor(page.getCursor());
        };
    next.run();

    String later = desk.submit(job("later"));
    desk.end(desk.lease(1), _ -> "");
    for (int i = 0; i < 20; i++) {
      desk.cluster.advance(200);
      next.run();
    }

    assertThat(seen).map(Job::getId).containsExactly(later);
  }

  @Test
  void noticesToHealthyPartitionsPassThoseForOneThatIsDown() {
    String sweep = desk.submit(array("1-2000"));
    int down = awayFromHome(sweep);
    desk.cluster.partition(down).setDown(true);

    assertRefused(503, () -> desk.act(VERB_CANCEL, id(sweep).setIndexes("1-1000")));
    assertRefused(503, () -> desk.act(VERB_CANCEL, id(sweep).setIndexes("1001-2000")));
    assertCancelledOutside(down, sweep);

    desk.cluster.partition(down).setDown(false);
    desk.cluster.advance(5_000);
    assertThat(desk.sweep(sweep).getCancelled()).isEqualTo(2_000);
  }

  @Test
  void aSweepThatItsHomeHasSavedIsNotCalledUnsaved() {
    String key =
        IntStream.range(0, 100)
            .mapToObj(i -> "k" + i)
            .filter(it -> IdempotencyKeys.home(IdempotencyKeys.hash("submit", it), PARTITIONS) == 1)
            .findFirst()
            .orElseThrow();
    desk.cluster.partition(2).setDown(true);

    assertRefused(503, () -> desk.submit(array("1-2000").setKey(key))).contains("may or may not");

    desk.cluster.partition(2).setDown(false);
    desk.cluster.advance(10_000);
    assertThat(desk.count(queue("default"))).isEqualTo(2_000);
  }

  @Test
  void aQueuesCancelReachesTheHealthyPartitionsAndItsRepeatTheRest() {
    String sweep = desk.submit(array("1-2000"));
    int down = awayFromHome(sweep);
    ActRequest.Builder cancel = act(VERB_CANCEL, queue("default")).setKey("k");
    desk.cluster.partition(down).setDown(true);

    assertRefused(503, () -> desk.act(cancel));
    desk.cluster.advance(100);
    assertCancelledOutside(down, sweep);

    desk.cluster.partition(down).setDown(false);
    desk.cluster.advance(10_000);
    assertThat(desk.act(cancel)).isEqualTo(2_000);
    assertThat(desk.sweep(sweep).getCancelled()).isEqualTo(2_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"VERB_CANCEL", "VERB_RELEASE", "VERB_PRIORITIZE"})
  void aRepeatOnAQueueCountsWhatItsFailedAttemptsChanged(Verb verb) {
    desk.submit(array("1-2000"));
    SubmitRequest.Builder severalSlices = SubmitRequest.newBuilder();
    IntStream.range(0, 2_500).forEach(i -> severalSlices.addJobs(job("x").setName("n" + i)));
    JobId first = requireNonNull(JobId.parse(desk.submit(severalSlices).getFirst(), PARTITIONS));
    int down = first.partition(PARTITIONS) == 1 ? 2 : 1;
    desk.act(VERB_HOLD, queue("default").putWhere("state", "queued"));
    ActRequest.Builder action = act(verb, queue("default"));
    action.setKey("k").setPriority(verb == Verb.VERB_PRIORITIZE ? 5 : 0);

    desk.cluster.partition(down).setDown(true);
    for (int attempt = 0; attempt < 3; attempt++) {
      assertRefused(503, () -> desk.act(action));
      desk.cluster.advance(100);
    }
    desk.cluster.partition(down).setDown(false);
    desk.cluster.advance(10_000);

    assertThat(desk.act(action)).isEqualTo(4_500);
    desk.submit(job("later"));
    assertThat(desk.act(action)).isEqualTo(4_500);
  }

  /** Not partition 0 either, which records actions on queues. */
  private static int awayFromHome(String sweep) {
    return BatchIds.home(batch(sweep)) == 1 ? 2 : 1;
  }

  private static long batch(String sweep) {
    return BatchIds.parseSweep(sweep, PARTITIONS).orElseThrow();
  }

  private void assertCancelledOutside(int down, String sweep) {
    for (int index = 1; index <= 2_000; index += 64) {
      if (new JobId(batch(sweep), index).partition(PARTITIONS) != down) {
        assertThat(desk.get(sweep + ":" + index).getState())
            .isEqualTo(JobState.JOB_STATE_CANCELLED);
      }
    }
  }

  private static ActRequest.Builder act(Verb verb, Selector.Builder selector) {
    return ActRequest.newBuilder().setVerb(verb).setSelector(selector);
  }
}
