package squall.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.SetQueueRequest;
import squall.api.SweepOptions;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.ActOnQueue;
import squall.core.proto.Filter;
import squall.core.proto.FollowQuery;
import squall.core.proto.Order;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.QueueHint;
import squall.core.proto.ScanQuery;
import squall.core.proto.SetPolicy;
import squall.core.proto.SweepDefinition;

/** Three partitions under random commands, repeated and reordered notices, and restarts. */
class RandomHistoryTest {
  private static final int PARTITIONS = 3;
  private static final List<Verb> VERBS =
      List.of(Verb.VERB_CANCEL, Verb.VERB_HOLD, Verb.VERB_RELEASE, Verb.VERB_PRIORITIZE);

  private final List<TestPartition> shards =
      IntStream.range(0, PARTITIONS)
          .mapToObj(number -> new TestPartition(number, PARTITIONS))
          .toList();
  private final List<Long> batches = new ArrayList<>();
  private final List<JobId> singles = new ArrayList<>();
  private final List<Lease> leases = new ArrayList<>();
  private final List<Runnable> oldDeliveries = new ArrayList<>();
  private Random random = new Random(0);
  private int submitted;
  private int cap;
  private boolean slices;
  private boolean earlierReads;

  static IntStream seeds() {
    return IntStream.range(0, 48);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void capsHoldCountsAddUpAndEveryJobEndsExactlyOnce(int seed) {
    random = new Random(seed);
    slices = seed % 32 >= 24 || seed >= 44;
    earlierReads = seed >= 32;
    for (int step = 0; step < 300; step++) {
      step(any(shards));
    }
    shards.forEach(this::deliverAll);
    setCap(0);
    for (TestPartition partition : shards) {
      batches.stream()
          .filter(batch -> BatchIds.home(batch) == shards.indexOf(partition))
          .forEach(batch -> partition.act(batch, Act.newBuilder().setUnblock(true)));
    }
    shards.forEach(this::deliverAll);
    for (TestPartition partition : shards) {
      actOnQueue(partition, "capped", Act.newBuilder().setVerb(Verb.VERB_RELEASE));
      actOnQueue(partition, "free", Act.newBuilder().setVerb(Verb.VERB_RELEASE));
      partition.advance(61_000);
      for (var more = partition.lease(1_000); !more.isEmpty(); more = partition.lease(1_000)) {
        more.forEach(lease -> partition.complete(lease, 0, ""));
      }
      assertThat(partition.hints().getLanesList()).isEmpty();
      assertThat(partition.hints().getQueuesList()).isEmpty();
    }

    assertThat(shards.stream().flatMap(partition -> followAll(partition).stream()).map(Job::getId))
        .hasSize(submitted)
        .doesNotHaveDuplicates();
  }

  private void step(TestPartition partition) {
    switch (random.nextInt(20)) {
      case 17, 18 -> submitSingles(partition);
      case 19 -> deleteSingle(partition);
      case 13 -> actAtOnce(partition);
      case 0, 14, 15 -> submit(partition);
      case 1, 2, 3 -> lease(partition);
      case 4, 5, 6, 7 -> report();
      case 8 -> partition.advance(random.nextInt(random.nextBoolean() ? 1_000 : 12_000));
      case 9 -> act(partition);
      case 10 -> deliverAll(partition);
      case 11 -> {
        if (!oldDeliveries.isEmpty()) {
          any(oldDeliveries).run();
        }
      }
      case 12 -> {
        Order.Builder lend = Order.newBuilder();
        lend.getLendBuilder().setQueue("capped").setTo(random.nextInt(PARTITIONS)).setCount(3);
        partition.order(lend);
      }
      default -> {
        if (random.nextInt(4) == 0) {
          setCap(random.nextInt(9));
        }
      }
    }
    if (earlierReads && !batches.isEmpty() && random.nextInt(6) == 0) {
      Order.Builder read = Order.newBuilder();
      read.getEarlierReadBuilder().setBatch(any(batches)).setStore("store " + random.nextInt(3));
      partition.order(read);
    }
    assertThat(partition.check()).doesNotContain(false);
    Counts counts =
        partition.query(Query.newBuilder().setCount(ScanQuery.getDefaultInstance())).getCounts();
    assertThat(counts).isEqualTo(partition.countByScan(""));
    List<QueueHint> queues = partition.hints().getQueuesList();
    assertThat(queues.stream().mapToLong(QueueHint::getRunning).sum())
        .isEqualTo(counts.getRunning());
    assertThat(queues.stream().mapToLong(QueueHint::getUnfinished).sum())
        .isEqualTo(counts.getQueued() + counts.getRunning());
  }

  private void submit(TestPartition partition) {
    JobSpec.Builder spec =
        TestPartition.spec()
            .setQueue(random.nextBoolean() ? "capped" : "free")
            .setAfter(random.nextInt(10) == 0 ? "another" : "")
            .setRetries(random.nextInt(2));
    int count = 1 + random.nextInt(random.nextInt(5) == 0 ? 150 : 6);
    SweepDefinition.Builder sweep = SweepDefinition.newBuilder().setIndexes("1-" + count);
    JobSpec.Builder ofSweep = spec.clone().setSliceMs(slices ? 1_000 : 0);
    batches.add(
        partition.submit(
            switch (random.nextInt(3)) {
              case 0 -> TestPartition.jobs(spec, count);
              case 1 -> TestPartition.sweep(ofSweep, sweep.setSpread(true));
              default ->
                  TestPartition.sweep(
                      ofSweep, sweep.setOptions(SweepOptions.newBuilder().setMaxRunning(2)));
            }));
    submitted += count;
  }

  private void submitSingles(TestPartition partition) {
    for (int left = random.nextInt(8); left > 0; left--) {
      String queue = random.nextBoolean() ? "capped" : "free";
      JobId job = partition.submitSingle(TestPartition.spec().setQueue(queue).setRetries(left % 2));
      batches.add(job.batch());
      singles.add(job);
      submitted++;
    }
  }

  private void deleteSingle(TestPartition partition) {
    for (JobId job : singles) {
      if (BatchIds.home(job.batch()) == shards.indexOf(partition) && random.nextInt(3) == 0) {
        boolean ended = JobCounts.hasEnded(partition.job(job));
        assertThat(partition.act(job, Verb.VERB_DELETE).getChanged()).isEqualTo(ended ? 1 : 0);
        submitted -= ended ? 1 : 0;
      }
    }
  }

  private void lease(TestPartition partition) {
    int before = runningUnderCap();
    leases.addAll(partition.lease(1 + random.nextInt(6)));
    if (cap > 0 && runningUnderCap() > before) {
      assertThat(runningUnderCap()).isLessThanOrEqualTo(cap);
    }
  }

  private void report() {
    if (leases.isEmpty()) {
      return;
    }
    Lease lease = any(leases.subList(Math.max(0, leases.size() - 20), leases.size()));
    TestPartition partition = shards.get(shards.getFirst().id(lease).partition(PARTITIONS));
    switch (random.nextInt(5)) {
      case 0 -> partition.renew(lease);
      case 1 -> {
        var _ =
            slices && random.nextInt(4) > 0 ? partition.endSlice(lease) : partition.release(lease);
      }
      case 2 -> partition.checkpoint(lease, 1 + random.nextInt(5), "state " + random.nextInt());
      default -> partition.complete(lease, random.nextInt(2), "output " + random.nextInt());
    }
  }

  private void act(TestPartition partition) {
    Act.Builder act =
        Act.newBuilder()
            .setVerb(any(VERBS))
            .setPriority(random.nextInt(3))
            .setFilter(
                Filter.newBuilder()
                    .setIndexes(random.nextInt(4) + "-200:" + (1 + random.nextInt(3))));
    if (batches.isEmpty() || random.nextInt(4) == 0) {
      actOnQueue(partition, "free", act);
    } else {
      long batch = any(batches);
      shards.get(BatchIds.home(batch)).act(batch, act.setUnblock(random.nextInt(4) == 0));
    }
  }

  /** Each job must come out as the act on that job alone would leave it. */
  private void actAtOnce(TestPartition partition) {
    String queue = random.nextBoolean() ? "capped" : "free";
    Verb verb = any(List.of(Verb.VERB_CANCEL, Verb.VERB_RELEASE, Verb.VERB_PRIORITIZE));
    Act.Builder act = Act.newBuilder().setVerb(verb).setPriority(random.nextInt(3));
    act.setReason("reason " + random.nextInt(3));
    List<Job> jobs = partition.jobs();
    List<Job> before = jobs.stream().map(RandomHistoryTest::gist).toList();
    List<Job> expected =
        jobs.stream()
            .map(job -> gist(job.getSpec().getQueue().equals(queue) ? after(act, job) : job))
            .toList();

    long changed = partition.actAtOnce(queue, act, random.nextInt(8)).getChanged();

    assertThat(partition.jobs()).map(RandomHistoryTest::gist).isEqualTo(expected);
    long differing =
        IntStream.range(0, jobs.size()).filter(i -> !before.get(i).equals(expected.get(i))).count();
    // A running job's hold is not shown, but its release counts.
    long unseen =
        verb == Verb.VERB_RELEASE
            ? jobs.stream().filter(job -> job.getState() == JobState.JOB_STATE_RUNNING).count()
            : 0;
    assertThat(changed).isBetween(differing, differing + unseen);
  }

  private static Job after(Act.Builder act, Job job) {
    Job.Builder after = job.toBuilder();
    if (JobCounts.hasEnded(job)) {
      return job;
    } else if (act.getVerb() == Verb.VERB_CANCEL) {
      after.setState(JobState.JOB_STATE_CANCELLED).setCancelReason(act.getReason()).clearHeld();
    } else if (act.getVerb() == Verb.VERB_RELEASE) {
      after.clearHeld();
    } else {
      after.getSpecBuilder().setPriority(act.getPriority());
    }
    return after.build();
  }

  /** What an act decides about a job. */
  private static Job gist(Job job) {
    return Job.newBuilder()
        .setId(job.getId())
        .setState(job.getState())
        .setHeld(job.getHeld())
        .setCancelReason(job.getCancelReason())
        .setSpec(
            JobSpec.newBuilder()
                .setPriority(JobCounts.hasEnded(job) ? 0 : job.getSpec().getPriority()))
        .build();
  }

  private static void actOnQueue(TestPartition partition, String queue, Act.Builder act) {
    partition.order(
        Order.newBuilder().setActOnQueue(ActOnQueue.newBuilder().setQueue(queue).setAct(act)));
  }

  private void setCap(int jobs) {
    SetQueueRequest.Builder settings =
        SetQueueRequest.newBuilder().setName("capped").setMaxRunning(jobs);
    shards
        .getFirst()
        .order(Order.newBuilder().setSetPolicy(SetPolicy.newBuilder().setSettings(settings)));
    deliverAll(shards.getFirst());
    cap = jobs;
  }

  private void deliverAll(TestPartition from) {
    for (int to = 0; to < PARTITIONS; to++) {
      TestPartition addressee = shards.get(to);
      for (Runnable again; (again = from.deliverParcel(addressee)) != null; ) {
        oldDeliveries.add(again);
      }
    }
  }

  private int runningUnderCap() {
    return shards.stream()
        .flatMap(partition -> partition.hints().getQueuesList().stream())
        .filter(queue -> queue.getName().equals("capped"))
        .mapToInt(QueueHint::getRunning)
        .sum();
  }

  private static List<Job> followAll(TestPartition partition) {
    List<Job> ended = new ArrayList<>();
    QueryReply reply = QueryReply.getDefaultInstance();
    while (!reply.getCaughtUp()) {
      FollowQuery.Builder page =
          FollowQuery.newBuilder().setPosition(reply.getPosition()).setLimit(7);
      reply = partition.query(Query.newBuilder().setFollow(page));
      ended.addAll(reply.getJobsList());
    }
    return ended;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
