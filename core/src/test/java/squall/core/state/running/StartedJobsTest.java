package squall.core.state.running;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import squall.api.Attempt;
import squall.api.Limits;
import squall.core.MemoryStore;
import squall.core.model.JobId;
import squall.core.proto.BatchHeader;
import squall.core.proto.BatchProgress;
import squall.core.proto.Image;
import squall.core.proto.Phase;
import squall.core.proto.StoredStarted;
import squall.core.replay.OldStartedImage;
import squall.core.state.ApplyContext;
import squall.core.state.batch.Batch;
import squall.core.state.batch.SettingsCache;

/** The table of started jobs, against a plain map. */
final class StartedJobsTest {
  private final Random random = new Random(1);
  private final MemoryStore store = new MemoryStore();
  private int jobsInBatch = 300;
  private StartedJobs table = new StartedJobs();
  private final Map<JobId, StoredStarted> expected = new HashMap<>();
  private List<Batch> batches = batches();
  private StartedImage image = image(Image.getDefaultInstance());

  @Test
  void everyJobIsFoundAloneAndInItsBatchAsTheTableGrowsAndShrinks() {
    for (int percentKept : new int[] {90, 50, 2, 70, 0}) {
      changeAtRandom(20_000, percentKept);

      assertHoldsWhatIsExpected();
    }
  }

  @Test
  void savesOfChangesAreReadBackWholeAndGoOnAfterARestart() {
    for (int round = 0; round < 120; round++) {
      changeAtRandom(round % 20 == 0 ? 20_000 : 300, new int[] {90, 40, 0, 60, 3, 80}[round / 20]);
      image.save(0);
      if (random.nextInt(3) == 0) {
        restart();
        assertHoldsWhatIsExpected();
      }
      assertThat(image.partCounts()).allMatch(parts -> parts <= 8);
      assertThat(store.keys).hasSize(image.partCounts().stream().mapToInt(it -> it).sum());
    }
  }

  @Test
  void chunksThatWereWrittenAheadAreReadBackAsTheyWereAtTheSave() {
    jobsInBatch = 1_500;
    for (int round = 0; round < 24; round++) {
      int percentKept = new int[] {100, 30, 0, 90}[round / 6];
      changeAtRandom(round % 6 == 0 ? 40_000 : 300, percentKept);
      while (!image.writeAhead()) {
        changeAtRandom(2_000, percentKept);
      }
      image.save(0);
      if (random.nextInt(3) == 0) {
        restart();
        assertHoldsWhatIsExpected();
      }
      assertThat(store.keys).hasSize(image.partCounts().stream().mapToInt(it -> it).sum());
    }
  }

  @Test
  void writingAheadLeavesTheSaveOnlyItsLastSlice() {
    jobsInBatch = 1_500;
    changeAtRandom(100_000, 100);
    while (!image.writeAhead()) {}
    long aheadBytes = store.bytes();
    image.save(0);

    assertThat(store.bytes() - aheadBytes).isLessThan(aheadBytes / 2);
  }

  @Test
  void jobsAreFoundByTheirStartTheirRunTimeAndTheirShipmentAcrossChangesAndRestarts() {
    for (int round = 0; round < 60; round++) {
      changeAtRandom(2_000, 70);
      List<Started> all = batches.stream().flatMap(batch -> batch.started().stream()).toList();
      for (Started job : all) {
        if (random.nextInt(10) == 0) {
          job.set(Column.STARTED_CLOCK_MS, random.nextInt(10));
          job.set(Column.RAN_MS, random.nextInt(2));
          job.set(Column.SHIPMENT, random.nextInt(3));
        }
      }
      long afterMs = random.nextInt(-1, 10);

      assertVisits(
          visitor -> table.forEachBegunAfter(afterMs, visitor),
          job -> job.startedClockMs() > afterMs);
      assertVisits(table::forEachWithRunTime, job -> job.ranMs() > 0);
      assertVisits(
          visitor -> table.forEachShippedIn(2, visitor), job -> job.get(Column.SHIPMENT) == 2);
      if (random.nextInt(4) == 0) {
        image.save(0);
        restart();
      }
    }
  }

  private void assertVisits(Consumer<Consumer<Started>> search, Predicate<Started> wanted) {
    Map<JobId, StoredStarted> visited = new HashMap<>();
    search.accept(job -> note(visited, job));
    Map<JobId, StoredStarted> all = new HashMap<>();
    batches.forEach(batch -> batch.started().stream().filter(wanted).forEach(it -> note(all, it)));
    assertThat(visited).isEqualTo(all);
  }

  @Test
  void aSaveWritesLittleOfJobsThatHaveNotChanged() {
    changeAtRandom(20_000, 100);
    batches.forEach(batch -> batch.started().forEach(job -> job.setDeadlineMs(30_000)));
    image.save(0);
    long wholeBytes = store.bytes();
    long writtenBytes = 0;

    for (int i = 0; i < 8; i++) {
      changeAtRandom(10, 100);
      store.keys.clear();
      image.save(0);
      writtenBytes += store.bytes();
    }

    assertThat(writtenBytes).isLessThan(wholeBytes * 5 / 4);
  }

  private void assertHoldsWhatIsExpected() {
    assertThat(table.size()).isEqualTo(expected.size());
    expected.forEach(
        (id, job) ->
            assertThat(encode(Objects.requireNonNull(table.find(id.batch(), id.index()))))
                .isEqualTo(job));
    Map<JobId, StoredStarted> listed = new HashMap<>();
    batches.forEach(batch -> batch.started().forEach(job -> note(listed, job)));
    assertThat(listed).isEqualTo(expected);
  }

  private void restart() {
    Image stored = Image.newBuilder().addAllStartedParts(image.partCounts()).build();
    table = new StartedJobs();
    batches = batches();
    image = image(stored);
    image.restore(id -> batches.get((int) id - 1), _ -> {});
  }

  private StartedImage image(Image stored) {
    return new StartedImage(
        store, table, new Checkpoints(store, new ApplyContext(0, 1), table), stored);
  }

  private List<Batch> batches() {
    return LongStream.rangeClosed(1, 20).mapToObj(this::batch).toList();
  }

  private void changeAtRandom(int changes, int percentKept) {
    for (int i = 0; i < changes; i++) {
      Batch batch = batches.get(random.nextInt(batches.size()));
      JobId id = new JobId(batch.id, random.nextInt(jobsInBatch));
      Started job = batch.started(id.index());
      assertThat(job != null).isEqualTo(expected.containsKey(id));
      if (random.nextInt(100) < percentKept) {
        StoredStarted values = randomValues(id);
        OldStartedImage.restore(job == null ? table.add(batch, id.index()) : job, values);
        expected.put(id, values);
      } else if (job != null) {
        table.remove(job);
        expected.remove(id);
      }
    }
  }

  /**
   * Each over its whole range, so that a column which is too narrow, or overlaps another, shows.
   */
  private StoredStarted randomValues(JobId id) {
    long centuriesMs = 500L * 365 * 24 * 3_600_000;
    StoredStarted.Builder job =
        random.nextBoolean()
            ? StoredStarted.newBuilder().setStoredAttempts(random.nextInt(21))
            : StoredStarted.newBuilder()
                .addEarlier(Attempt.newBuilder().setEpoch(random.nextInt()));
    return job.setBatch(id.batch())
        .setIndex(id.index())
        .setEpoch(random.nextInt())
        .setPhase(Phase.forNumber(random.nextInt(3)))
        .setDeadlineMs(random.nextLong())
        .setPriority(random.nextInt())
        .setHeld(random.nextBoolean())
        .setWorker("w" + random.nextInt(9))
        .setStartedWallMs(random.nextLong(centuriesMs))
        .setStartedClockMs(random.nextLong(centuriesMs))
        .setHeldBeforeMs(random.nextLong(centuriesMs))
        .setConfirmed(random.nextBoolean())
        .setProgressed(random.nextBoolean())
        .setSliced(random.nextBoolean())
        .setReprioritized(random.nextBoolean())
        .setLosses(random.nextInt(1_000_001))
        .setFailures(random.nextInt(1_000_001))
        .setExcuses(random.nextInt(1_000_001))
        .setBranch(random.nextInt(1_000_001))
        .setSkippedEpochs(random.nextInt())
        .setShipment(random.nextLong())
        .setCheckpointSequence(random.nextLong())
        .setCheckpointSize(random.nextInt(Limits.CHECKPOINT_BYTES + 1))
        .setCheckpointWallMs(random.nextLong(centuriesMs))
        .setCheckpointCrc32C(random.nextInt())
        .setCheckpointEntry(random.nextLong(1L << 43))
        .setCheckpointOffset(random.nextInt(1 << 30))
        .setCheckpointStored(random.nextBoolean())
        .build();
  }

  private static void note(Map<JobId, StoredStarted> jobs, Started job) {
    assertThat(jobs.put(new JobId(job.batch.id, job.index), encode(job))).isNull();
  }

  private static StoredStarted encode(Started job) {
    byte[] attempts = job.attempts();
    return StoredStarted.newBuilder()
        .setBatch(job.batchId())
        .setIndex(job.index)
        .setWorker(job.worker())
        .setPhase(job.phase())
        .setEpoch(job.epoch())
        .setBranch(job.branch())
        .setSkippedEpochs(job.skippedEpochs())
        .setPriority(job.priority())
        .setHeld(job.held())
        .setSlots((int) job.get(Column.SLOTS))
        .setMemoryMib((int) job.get(Column.MEMORY_MIB))
        .setSliced(job.sliced())
        .setReprioritized(job.hasNews())
        .setDeadlineMs(job.deadlineMs())
        .setStartedWallMs(job.startedWallMs())
        .setStartedClockMs(job.startedClockMs())
        .setConfirmed(job.confirmed())
        .setShipment(job.get(Column.SHIPMENT))
        .setProgressed(job.progressed())
        .setProvisionalResult(job.hasProvisionalResult())
        .addAllEarlier(attempts == null ? List.of() : Attempts.decode(attempts))
        .setStoredAttempts(attempts == null ? job.attemptCount() : 0)
        .setHeldBeforeMs(job.heldBeforeMs())
        .setLosses(job.losses())
        .setFailures(job.failures())
        .setExcuses(job.excuses())
        .setCheckpointSequence(job.checkpointSequence())
        .setCheckpointSize(job.checkpointSize())
        .setCheckpointWallMs(job.get(Column.CHECKPOINT_WALL_MS))
        .setCheckpointCrc32C(job.checkpointCrc())
        .setCheckpointEntry(job.checkpointEntry())
        .setCheckpointOffset(job.checkpointOffset())
        .setCheckpointStored(job.checkpointStored())
        .build();
  }

  private Batch batch(long id) {
    return new Batch(
        id,
        BatchHeader.getDefaultInstance(),
        BatchProgress.getDefaultInstance(),
        new Batch.Home(new SettingsCache(new MemoryStore(), 1 << 20), table));
  }
}
