package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.LeaseRequest;
import squall.api.RenewRequest;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.api.SubmitRequest;
import squall.api.Verb;
import squall.server.TestCluster;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.config.FrontConfig;
import squall.server.config.Thresholds;

/** When a server's memory runs short, new work waits, and the work in hand goes on. */
final class MemoryShortageTest {
  private static final int HEAP_BYTES = 4 << 20;

  /** The small server has room for about 250 lanes or queues. */
  private static final double LANES_SHARE = 0.09;

  private static final int FLOOD = 1_500;

  /** Only the last server is small. It leads no partition, so it stands for a follower. */
  private final Desk desk =
      new Desk(
          new TestCluster(
              1,
              3,
              2,
              server -> server < 2 ? withHeap(TestCluster.DEFAULTS.heapBytes()) : small()));

  @Test
  void grantsAndSubmissionsWaitUntilJobsEnd() {
    String sweep = desk.submit(array("1-20000"));
    List<Lease> leases = leaseUntilRefused();

    desk.cluster.advance(100); // The other servers hear of it.
    assertThat(leases).hasSizeBetween(4_000, 6_000);
    assertRefused(429, () -> desk.submit(job("more"))).contains("Server s2 is short of memory");
    assertThat(desk.sweep(sweep).getNotesList()).anyMatch(note -> note.contains("short of memory"));
    RenewRequest.Builder renewal = RenewRequest.newBuilder();
    leases.forEach(
        lease ->
            renewal.addLeases(
                LeaseRef.newBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch())));
    assertThat(
            desk.cluster.call(desk.cluster.front(0).leases()::renew, renewal.build()).getLostList())
        .isEmpty();

    desk.end(leases.subList(0, 1_000), _ -> "");

    assertThat(desk.lease(100)).hasSize(100);
    assertThat(desk.submit(job("more"))).isNotEmpty();
  }

  @Test
  void jobsThatFilledTheMemoryRunAgainAfterTheirMachinesVanish() {
    desk.submit(array("1-20000"));
    int before = leaseUntilRefused().size();

    desk.cluster.advance(40_000);

    assertThat(leaseUntilRefused()).hasSizeBetween(before - 200, before + 200);
  }

  @Test
  void aFloodOfLanesIsRefusedWhileOthersSubmitAndRun() {
    for (int round = 0; round < 2; round++) {
      desk.submit(priorities(round * 110, 110));
      desk.cluster.advance(100);
    }

    assertRefused(429, () -> desk.submit(priorities(220, 1))).contains("so many priorities");
    assertThat(desk.submit(job("test").setQueue("bystander"))).isNotEmpty();
    assertThat(desk.lease(5)).hasSize(5);
    desk.act(Verb.VERB_CANCEL, queue("flood"));
    desk.cluster.advance(100);
    assertThat(desk.submit(priorities(220, 1))).hasSize(1);
  }

  @Test
  void aHeapOfTwoGibibytesHasRoomForAHundredThousandQueues() {
    int scale = 200;
    FrontConfig config =
        new FrontConfig(
            30_000,
            0,
            256 << 20,
            (2L << 30) / scale,
            FrontConfig.HEAVY_SAVE_BYTES_PER_SECOND,
            Thresholds.DEFAULT);
    Desk usual = new Desk(new TestCluster(1, 3, 2, config));
    for (int queue = 0; queue < 100_000 / scale; queue++) {
      assertThat(usual.submit(job("x").setQueue("firmware/branch-" + queue))).isNotEmpty();
    }
  }

  @Test
  void aQueueThatHasJobsTakesMoreWhenNewQueuesAreRefused() {
    assertRefused(
        429, () -> IntStream.range(0, FLOOD).forEach(i -> desk.submit(job("x").setQueue("q" + i))));
    desk.cluster.advance(100);

    assertThat(desk.submit(job("more").setQueue("q0"))).isNotEmpty();
  }

  @Test
  void aFloodOfDependantsGetsItsLanesAsThereIsRoom() {
    String build = desk.submit(job("build"));
    SubmitRequest.Builder tests = priorities(0, FLOOD);
    tests.getJobsBuilderList().forEach(test -> test.setAfter(build));
    List<String> ids = desk.submit(tests);

    desk.end(desk.lease(1), _ -> "");

    assertFreedAsThereIsRoom(ids);
  }

  @Test
  void aFloodOfReleasedJobsGetsItsLanesAsThereIsRoom() {
    List<String> ids = new ArrayList<>();
    for (int first = 0; first < FLOOD; first += 100) {
      List<String> some = desk.submit(priorities(first, 100));
      some.forEach(job -> desk.act(Verb.VERB_HOLD, id(job)));
      desk.cluster.advance(100);
      ids.addAll(some);
    }

    ids.forEach(job -> desk.act(Verb.VERB_RELEASE, id(job)));

    assertFreedAsThereIsRoom(ids);
  }

  @Test
  void dependantsRunEvenIfTheirQueuesAloneFillTheMemory() {
    String build = desk.submit(job("build"));
    SubmitRequest.Builder tests = SubmitRequest.newBuilder();
    IntStream.range(0, 700)
        .forEach(i -> tests.addJobs(job("test").setQueue("q" + i).setAfter(build)));
    List<String> ids = desk.submit(tests);

    runAll();

    assertThat(ids).allMatch(job -> desk.get(job).hasResult());
  }

  private void runAll() {
    for (int round = 0; round < 30; round++) {
      desk.end(desk.lease(200), _ -> "");
      desk.cluster.advance(2_000);
    }
  }

  private void assertFreedAsThereIsRoom(List<String> ids) {
    desk.cluster.advance(5_000);
    assertThat(desk.cluster.front(0).fleets().isShortForWaiting()).isTrue();
    assertThat(desk.cluster.front(0).fleets().latestSample().getWantedSlots())
        .isBetween(100L, 700L);
    var why = desk.cluster.call(desk.cluster.front(0).jobs()::explain, Desk.request(ids.getLast()));
    assertThat(why.getReason()).isEqualTo("server_memory");

    runAll();

    assertThat(ids).allMatch(job -> desk.get(job).hasResult());
    assertThat(desk.cluster.front(0).fleets().isShortForWaiting()).isFalse();
  }

  @Test
  void queuesWithSettingsAreBoundedAndLeaveRoomForJobs() {
    assertRefused(429, () -> IntStream.range(0, 1_000).forEach(this::setWeight))
        .contains("so many queues");

    assertThat(desk.submit(job("plain"))).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settingsOnQueuesThatHaveJobsLeaveRoomTooAndCanAlwaysBeChanged(boolean hold) {
    SubmitRequest.Builder each = SubmitRequest.newBuilder();
    String build = desk.submit(job("build"));
    IntStream.range(0, 400)
        .forEach(i -> each.addJobs(job("test").setQueue("q" + i).setAfter(build)));
    List<String> jobs = desk.submit(each);
    desk.cluster.advance(100);
    IntConsumer set = hold ? i -> desk.act(Verb.VERB_HOLD, queue("q" + i)) : this::setWeight;

    assertRefused(429, () -> IntStream.range(0, 400).forEach(set)).contains("so many queues");

    set.accept(0);
    jobs.forEach(job -> desk.act(Verb.VERB_CANCEL, id(job)));
    desk.cluster.advance(100);
    assertThat(desk.submit(job("plain"))).isNotEmpty();
  }

  @Test
  void aQueueThatFloodsTheMemoryCanStillBeHeld() {
    for (int round = 0; round < 2; round++) {
      desk.submit(priorities(round * 110, 110));
      desk.cluster.advance(100);
    }
    assertRefused(429, () -> desk.submit(priorities(220, 1)));

    assertThat(desk.act(Verb.VERB_HOLD, queue("flood"))).isEqualTo(220);
  }

  @Test
  void aPoolWhoseJobsFillTheMemoryCanBeMadeBesideManySettings() {
    IntStream.range(0, 30).forEach(this::setWeight);
    IntConsumer submit =
        priority -> {
          desk.submit(job("test").setPool("boards").setPriority(priority));
          desk.cluster.advance(100);
        };
    assertRefused(429, () -> IntStream.range(0, FLOOD).forEach(submit));

    sizePool("boards");

    assertThat(desk.lease(1)).hasSize(1);
  }

  @Test
  void poolsThatHaveJobsLeaveRoomToo() {
    SubmitRequest.Builder each = SubmitRequest.newBuilder();
    IntStream.range(0, 300).forEach(i -> each.addJobs(job("test").setPool("p" + i)));
    List<String> jobs = desk.submit(each);
    desk.cluster.advance(100);

    assertRefused(429, () -> IntStream.range(0, 300).forEach(i -> sizePool("p" + i)));

    jobs.forEach(job -> desk.act(Verb.VERB_CANCEL, id(job)));
    desk.cluster.advance(100);
    assertThat(desk.submit(job("plain"))).isNotEmpty();
  }

  @Test
  void poolsThatAreMadeAtOnceAreBoundedToo() {
    long made = 0;
    for (int round = 0; round < 10; round++) {
      var calls =
          IntStream.range(300 * round, 300 * round + 300)
              .mapToObj(i -> SetPoolRequest.newBuilder().setName("p" + i).setSize(1).build())
              .map(request -> desk.cluster.start(desk.cluster.front(0).fleets()::setPool, request))
              .map(call -> call.handle((_, refusal) -> refusal == null))
              .toList();
      made += Collections.frequency(desk.cluster.await(Calls.all(calls)), true);
    }

    assertThat(made).as("pools made, of which about 105 fit").isBetween(100L, 140L);
    assertRefused(429, () -> sizePool("one-more")).contains("so many queues");
    assertThat(desk.submit(job("plain"))).isNotEmpty();
  }

  @Test
  void aSettingIsAnsweredBehindManyRepeatsWithNoKey() {
    SetPoolRequest request = SetPoolRequest.newBuilder().setName("p").setSize(1).build();
    for (int repeat = 0; repeat < 5_000; repeat++) {
      var _ = desk.cluster.start(desk.cluster.front(0).fleets()::setPool, request);
    }
    desk.cluster.advance(1_000);

    var served = desk.cluster.start(desk.cluster.front(1).fleets()::setPool, request);
    desk.cluster.advance(5_000);

    assertThat(served).isCompleted();
  }

  private void sizePool(String name) {
    SetPoolRequest request = SetPoolRequest.newBuilder().setName(name).setSize(1).build();
    desk.cluster.call(desk.cluster.front(0).fleets()::setPool, request);
  }

  static FrontConfig small() {
    return withHeap(HEAP_BYTES);
  }

  private static FrontConfig withHeap(long bytes) {
    Thresholds usual = Thresholds.DEFAULT;
    return new FrontConfig(
        30_000,
        0,
        256 << 20,
        bytes,
        FrontConfig.HEAVY_SAVE_BYTES_PER_SECOND,
        new Thresholds(
            usual.manyWorkers(),
            usual.smallFleetSlots(),
            usual.jobsInFlight(),
            usual.smallQueueSlices(),
            usual.startedShare(),
            LANES_SHARE,
            usual.connections()));
  }

  private static SubmitRequest.Builder priorities(int first, int count) {
    SubmitRequest.Builder request = SubmitRequest.newBuilder();
    IntStream.range(first, first + count)
        .forEach(priority -> request.addJobs(job("test").setQueue("flood").setPriority(priority)));
    return request;
  }

  private void setWeight(int queue) {
    SetQueueRequest request =
        SetQueueRequest.newBuilder().setName("q" + queue).setWeight(2).build();
    desk.cluster.call(desk.cluster.front(0).fleets()::setQueue, request);
  }

  private List<Lease> leaseUntilRefused() {
    List<Lease> leases = new ArrayList<>();
    LeaseRequest request = LeaseRequest.newBuilder().setWorker("w").setSlots(100).build();
    try {
      for (int calls = 0; calls < 200; calls++) {
        leases.addAll(
            desk.cluster.call(desk.cluster.front(0).leases()::acquire, request).getLeasesList());
      }
    } catch (StatusRuntimeException refusal) {
      assertThat(refusal.getTrailers())
          .matches(trailers -> trailers != null && trailers.containsKey(Refusal.PUSHBACK_MS));
      return leases;
    }
    throw new AssertionError("No call was refused");
  }
}
