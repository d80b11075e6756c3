package squall.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openjdk.jol.info.GraphLayout;
import squall.api.Attempt;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Row;
import squall.core.MemoryStore;
import squall.core.Partition;
import squall.core.TestPartition;
import squall.core.model.EntryLayout;
import squall.core.model.JobId;
import squall.core.proto.Commands;
import squall.core.proto.Grant;
import squall.core.proto.Order;
import squall.core.proto.SweepDefinition;

/** What a running job keeps in memory does not depend on its settings or its past. */
final class MemoryTest {
  private static final int JOBS = 1_500;

  private final MemoryStore store = new MemoryStore();
  private final Partition partition = Partition.open(0, 1, store);

  @Test
  void aRunningSingleJobTakesLessThan350BytesWhateverItsSettings() {

    run(1); // This fills the caches.

    long before = liveBytes();
    run(3);
    long perJob = (liveBytes() - before) / JOBS;

    assertThat(perJob).isBetween(100L, 350L);
    assertThat(partition.memory().getStartedBytes()).isGreaterThan(2 * JOBS * perJob);
  }

  @Test
  void attemptsWithOutputAreStoredUntilTheJobEnds() {
    TestPartition testPartition = new TestPartition();
    JobId job = testPartition.submitOne(spec().setRetries(30));
    for (int attempt = 0; attempt < 25; attempt++) {
      testPartition.complete(testPartition.lease(), 1, attempt + "x".repeat(500));
      testPartition.advance(61_000);
    }
    byte[] key = TableKeys.attempts(job.batch(), job.index());
    assertThat(testPartition.steady.store.get(key)).isNotNull();

    Lease last = testPartition.lease();
    testPartition.complete(last, 0, "");

    List<String> kept = IntStream.range(6, 25).mapToObj(i -> i + "x".repeat(500)).toList();
    assertThat(last.getAttemptsList()).map(Attempt::getDetail).isEqualTo(kept);
    assertThat(testPartition.job(job).getAttemptsList().subList(0, 19))
        .isEqualTo(last.getAttemptsList());
    assertThat(testPartition.steady.store.get(key)).isNull();
  }

  @Test
  void oneEntryStartsOnlyAFewSweepsOfScatteredIndexes() {
    TestPartition scattered = new TestPartition();
    scattered.fidgets = false;
    for (int sweep = 0; sweep < 6; sweep++) {
      scattered.submit(
          TestPartition.sweep(
              TestPartition.spec(), SweepDefinition.newBuilder().setIndexes("0-2000000000:65536")));
    }
    Commands.Builder round = Commands.newBuilder();
    scattered
        .hints()
        .getLanesList()
        .forEach(lane -> round.addGrantsBuilder().setLane(lane.getId()).setCount(1));

    assertThat(scattered.apply(round).getGrantsList())
        .filteredOn(granted -> granted.getLeasesCount() > 0)
        .hasSize(3);
    assertThat(scattered.apply(round).getGrantsList())
        .allMatch(granted -> granted.getLeasesCount() > 0);
  }

  @Test
  void eachOfManyPartitionsStartsFewerAndSaysWhatTheyTake() {
    TestPartition scattered = new TestPartition(0, 12);
    scattered.fidgets = false;
    var sweep = SweepDefinition.newBuilder().setIndexes("0-2000000000:65536");
    IntStream.range(0, 3).forEach(_ -> scattered.submit(TestPartition.sweep(spec(), sweep)));
    Commands.Builder round = Commands.newBuilder();
    scattered
        .hints()
        .getLanesList()
        .forEach(lane -> round.addGrantsBuilder().setLane(lane.getId()).setCount(1));

    assertThat(scattered.apply(round).getGrantsList())
        .filteredOn(granted -> granted.getLeasesCount() > 0)
        .hasSize(1);
    assertThat(scattered.memory().getStartedBytes())
        .as("two sets, with two objects of 24 bytes for each index")
        .isGreaterThan(2 * 30_000 * 48);
  }

  /** Submits and leases jobs that each have a name and 80 variables, in this entry and the next. */
  private void run(int entry) {
    JobSpec.Builder spec = spec();
    IntStream.range(0, 80).forEach(i -> spec.putEnv("VARIABLE_" + i, "v".repeat(50)));
    Commands.Builder submit = Commands.newBuilder().setHintsSince(0);
    IntStream.range(0, JOBS).forEach(i -> submit.addOrders(withLongCommand(spec.setName("t" + i))));
    long lane =
        partition
            .apply(entry, EntryLayout.encode(submit.build(), List.of()), true)
            .getFirst()
            .getHints()
            .getLanes(0)
            .getId();
    Commands.Builder grant = Commands.newBuilder().setLeaseMs(TestPartition.LEASE_MS);
    grant.addGrants(Grant.newBuilder().setLane(lane).setCount(JOBS).setWorker("w"));
    while (partition
            .apply(entry + 1, EntryLayout.encode(grant.setHintsSince(0).build(), List.of()), true)
            .getFirst()
            .getHints()
            .getLanesCount()
        > 0) {}
    store.inSave(() -> partition.save(entry + 1));
  }

  private static Order.Builder withLongCommand(JobSpec.Builder spec) {
    Order.Builder order = TestPartition.jobs(spec, 1);
    Row command = Row.newBuilder().addValues("x".repeat(2_000)).build();
    order
        .getSubmitBuilder()
        .getBatchesBuilder(0)
        .clearPages()
        .addAllPages(TestPartition.pages(List.of(command)));
    return order;
  }

  private long liveBytes() {
    System.setProperty("jol.magicFieldOffset", "true"); // It cannot look into records otherwise.
    System.setProperty("jol.skipHotspotSAAttach", "true");
    store.inSave(() -> {}); // Lets go of the copies that the last save made.
    return GraphLayout.parseInstance(partition).totalSize()
        - GraphLayout.parseInstance(store).totalSize();
  }
}
