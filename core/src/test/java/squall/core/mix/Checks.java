package squall.core.mix;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.mix.Feature.AT_ONCE;
import static squall.core.mix.Feature.POOLS;
import static squall.core.mix.Feature.QUERIES;

import java.util.ArrayList;
import java.util.List;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.Verb;
import squall.core.mix.Mix.Known;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.model.PoolKeys;
import squall.core.model.TeamKeys;
import squall.core.proto.Act;
import squall.core.proto.FollowQuery;
import squall.core.proto.Hints;
import squall.core.proto.LaneHint;
import squall.core.proto.LaneRoom;
import squall.core.proto.LendPermits;
import squall.core.proto.Order;
import squall.core.proto.PartsQuery;
import squall.core.proto.PreviewQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.QueueHint;
import squall.core.proto.ScanQuery;
import squall.core.proto.Scope;
import squall.core.proto.SetPolicy;
import squall.core.proto.StragglersQuery;
import squall.core.proto.SweepsQuery;
import squall.core.proto.UsageQuery;
import squall.core.replay.OldAvoidances;

/** What must hold whatever has happened. */
final class Checks {
  /** Each lets a minute pass, and a job may wait for a second run or through many pauses. */
  private static final int MOST_ROUNDS = 250;

  private final Mix mix;
  private final Dice dice;
  private final Workers workers;
  private final Acts acts;

  Checks(Mix mix, Workers workers, Acts acts) {
    this.mix = mix;
    dice = mix.dice;
    this.workers = workers;
    this.acts = acts;
  }

  void ask(int at) {
    if (!dice.has(QUERIES) || mix.known.isEmpty()) {
      return;
    }
    Known batch = dice.recent(mix.known, 8);
    Scope.Builder scope = Scope.newBuilder().setFilter(mix.filter());
    if (BatchIds.isSweep(batch.id()) && !dice.oneIn(3)) {
      scope.setBatch(batch.id());
    } else {
      scope.setQueue(dice.oneIn(3) ? "" : mix.queue());
    }
    ScanQuery.Builder scan = ScanQuery.newBuilder().setScope(scope).setLimit(20);
    JobId job =
        mix.leases.isEmpty() || dice.oneIn(2)
            ? new JobId(batch.id(), mix.anyIndex(batch))
            : mix.id(dice.recent(mix.leases, 9));
    mix.query(at, Query.newBuilder().setList(scan));
    mix.query(at, Query.newBuilder().setCount(scan));
    mix.query(at, Query.newBuilder().setOldest(scan));
    mix.query(
        at, Query.newBuilder().setFollow(FollowQuery.newBuilder().setScope(scope).setLimit(20)));
    mix.query(
        at,
        Query.newBuilder()
            .setParts(
                PartsQuery.newBuilder().addBatches(batch.id()).setDetail(true).setHeader(true)));
    mix.query(
        at,
        Query.newBuilder()
            .setSweeps(SweepsQuery.newBuilder().setLimit(9).setUnfinished(dice.oneIn(2))));
    mix.query(
        at,
        Query.newBuilder()
            .setUsage(UsageQuery.newBuilder().setByQueue(dice.oneIn(2)).setInDays(dice.oneIn(2))));
    mix.query(job.partition(mix.partitions), Query.newBuilder().setPlace(job.toRef()));
    mix.query(job.partition(mix.partitions), Query.newBuilder().setCheckpoint(job.toRef()));
    mix.query(
        at,
        Query.newBuilder()
            .setPreview(
                PreviewQuery.newBuilder()
                    .setScan(scan)
                    .setVerbValue(dice.of(1, 2, 3, 4, 6, 8, 9, 10))));
    if (scope.getBatch() != 0) {
      mix.query(
          at,
          Query.newBuilder()
              .setStragglers(StragglersQuery.newBuilder().setSweep(batch.id()).setLimit(5)));
      mix.query(at, Query.newBuilder().setMarks(scan));
    }
  }

  Counts checkCounts(int at) {
    assertThat(mix.shard(at).check()).as("whether hashes agree").doesNotContain(false);
    Counts counts =
        mix.query(at, Query.newBuilder().setCount(ScanQuery.getDefaultInstance())).getCounts();
    assertThat(gist(counts))
        .as("tallies beside a scan")
        .isEqualTo(gist(mix.shard(at).countByScan("")));
    Hints hints = mix.hints(at);
    List<QueueHint> real =
        hints.getQueuesList().stream()
            .filter(it -> !PoolKeys.isPool(it.getName()) && !TeamKeys.isTeam(it.getName()))
            .toList();
    assertThat(real.stream().mapToLong(QueueHint::getRunning).sum()).isEqualTo(counts.getRunning());
    assertThat(real.stream().mapToLong(QueueHint::getUnfinished).sum())
        .isEqualTo(counts.getQueued() + counts.getRunning());
    if (mix.format() > OldAvoidances.LAST_FORMAT) {
      assertThat(hints.getLanesList()).allMatch(lane -> lane.getWaiting() >= 0);
      assertThat(hints.getLanesList().stream().mapToLong(LaneHint::getWaiting).sum())
          .isLessThanOrEqualTo(counts.getQueued());
    }
    for (QueueHint queue : hints.getQueuesList()) {
      assertThat((long) queue.getRunning()).isBetween(0L, queue.getRunningSlots());
      if (queue.getRunning() == 0) {
        assertThat(queue.getRunningSlots()).isZero();
        assertThat(queue.getInUseList()).isEmpty();
      }
    }
    return counts;
  }

  private static Counts gist(Counts counts) {
    return counts.toBuilder()
        .clearSkippedFailure()
        .clearFilteredByState()
        .clearDeleteMark()
        .build();
  }

  /** Lifts every hold and limit, and lets sound workers run all that is left. */
  void checkThatEveryJobEnds() {
    long unfinished = 1;
    for (int round = 0; unfinished > 0; round++) {
      if (round == MOST_ROUNDS) {
        assertThat(mix.shards.stream().flatMap(shard -> shard.jobs().stream()))
            .allMatch(JobCounts::hasEnded);
      }
      for (int at = 0; at < mix.partitions; at++) {
        mix.deliverAll(at);
      }
      if (round < 3) {
        liftLimits();
      }
      unfinished = 0;
      for (int at = 0; at < mix.partitions; at++) {
        if (dice.has(POOLS) && at > 0) {
          mix.order(
              0,
              Order.newBuilder()
                  .setLend(
                      LendPermits.newBuilder()
                          .setQueue(PoolKeys.of("pool"))
                          .setTo(at)
                          .setCount(500)));
          mix.deliverAll(0);
        }
        workers.passAll(at);
        Counts counts = checkCounts(at);
        unfinished += counts.getQueued() + counts.getRunning();
        mix.tick(at, counts.getQueued() + counts.getRunning() > 0 ? 61_000 : 1_000);
      }
    }
    for (int at = 0; at < mix.partitions; at++) {
      mix.tick(at, 30_000);
      assertThat(mix.hints(at).getLanesList()).isEmpty();
    }
  }

  private void liftLimits() {
    mix.order(0, Order.newBuilder().setSetBraked(false));
    mix.policy(PoolKeys.of("pool"), 100_000, SetPolicy.newBuilder());
    List.of("x", "y")
        .forEach(
            team -> mix.policy(TeamKeys.of(team), -1, SetPolicy.newBuilder().setQueuePrefix("")));
    mix.queues.forEach(queue -> mix.policy(queue, 0, SetPolicy.newBuilder().setHeld(false)));
    mix.deliverAll(0);
    for (int at = 0; at < mix.partitions; at++) {
      mix.order(at, Order.newBuilder().setLaneRoom(LaneRoom.LANE_ROOM_FOR_ALL));
      for (String queue : mix.queues) {
        acts.onQueue(at, queue, Act.newBuilder().setVerb(Verb.VERB_RELEASE), dice.has(AT_ONCE));
        acts.onQueue(at, queue, Act.newBuilder().setVerb(Verb.VERB_WAIVE_LOSS), false);
      }
    }
  }

  void checkThatEveryJobIsFollowedOnce(int at) {
    List<String> followed = new ArrayList<>();
    QueryReply reply = QueryReply.getDefaultInstance();
    for (int pages = 0; !reply.getCaughtUp(); pages++) {
      assertThat(pages).isLessThan(300);
      mix.tick(at, 200);
      reply =
          mix.query(
              at,
              Query.newBuilder()
                  .setFollow(
                      FollowQuery.newBuilder()
                          .setPosition(reply.getPosition())
                          .setBranchTag(reply.getBranchTag())
                          .setLimit(500)
                          .setBrief(true)));
      reply.getJobsList().forEach(job -> followed.add(job.getId()));
    }
    assertThat(followed.stream().sorted().toList())
        .isEqualTo(mix.shard(at).jobs().stream().map(Job::getId).sorted().toList());
  }
}
