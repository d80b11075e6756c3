package squall.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import squall.api.Attempt;
import squall.api.Limits;
import squall.core.MemoryStore;
import squall.core.model.JobId;
import squall.core.proto.BatchHeader;
import squall.core.proto.BatchProgress;
import squall.core.proto.Phase;
import squall.core.proto.StoredStarted;

/** The table of started jobs, against a plain map. */
final class StartedJobsTest {
  private final Random random = new Random(1);
  private final StartedJobs table = new StartedJobs();
  private final Map<JobId, StoredStarted> expected = new HashMap<>();
  private final List<Batch> batches = LongStream.rangeClosed(1, 20).mapToObj(this::batch).toList();

  @Test
  void everyJobIsFoundAloneAndInItsBatchAsTheTableGrowsAndShrinks() {
    for (int percentKept : new int[] {90, 50, 2, 70, 0}) {
      changeAtRandom(20_000, percentKept);

      assertThat(table.size()).isEqualTo(expected.size());
      expected.forEach(
          (id, job) ->
              assertThat(
                      Objects.requireNonNull(table.find(id.batch(), id.index())).encode().build())
                  .isEqualTo(job));
      Map<JobId, StoredStarted> listed = new HashMap<>();
      batches.forEach(batch -> batch.started().forEach(job -> note(listed, job)));
      assertThat(listed).isEqualTo(expected);
    }
  }

  @Test
  void anotherThreadReadsFrozenPagesAsTheyWereWhateverChangesMeanwhile() {
    List<Runnable> later = new ArrayList<>();
    for (int round = 0; round < 30; round++) {
      Map<JobId, StoredStarted> then = Map.copyOf(expected);
      List<Supplier<StartedPage>> frozen = table.freeze();
      Runnable check =
          () -> {
            Map<JobId, StoredStarted> read = new HashMap<>();
            frozen.forEach(page -> page.get().forEach(job -> note(read, job)));
            assertThat(read).isEqualTo(then);
          };
      CompletableFuture<Void> reading = CompletableFuture.runAsync(check);
      changeAtRandom(round % 3 == 0 ? 2_000 : 5, 60);
      reading.join();
      later.add(check);
    }
    later.forEach(Runnable::run);
  }

  private void changeAtRandom(int changes, int percentKept) {
    for (int i = 0; i < changes; i++) {
      Batch batch = batches.get(random.nextInt(batches.size()));
      JobId id = new JobId(batch.id, random.nextInt(100));
      Started job = batch.started(id.index());
      assertThat(job != null).isEqualTo(expected.containsKey(id));
      if (random.nextInt(100) < percentKept) {
        StoredStarted values = randomValues(id);
        (job == null ? table.add(batch, id.index()) : job).restore(values);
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
        .setCheckpointOffset(random.nextInt())
        .setCheckpointStored(random.nextBoolean())
        .build();
  }

  private static void note(Map<JobId, StoredStarted> jobs, Started job) {
    assertThat(jobs.put(new JobId(job.batch.id, job.index), job.encode().build())).isNull();
  }

  private Batch batch(long id) {
    return new Batch(
        id,
        BatchHeader.getDefaultInstance(),
        BatchProgress.getDefaultInstance(),
        new SettingsCache(new MemoryStore(), 1 << 20),
        table);
  }
}
