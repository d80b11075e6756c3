package squall.core.replay;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.StartedChunk;
import squall.core.proto.StoredStarted;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;
import squall.core.state.running.Attempts;
import squall.core.state.running.Column;
import squall.core.state.running.Started;
import squall.core.state.running.StartedJobs;

/** The started jobs of an image up to format 9. They are read once, and go with the next save. */
public final class OldStartedImage {
  private final Store store;
  private int chunks;

  public OldStartedImage(Store store, int chunks) {
    this.store = store;
    this.chunks = chunks;
  }

  public void restore(
      StartedJobs started, LongFunction<Batch> batches, Consumer<Started> restored) {
    for (int number = 0; number < chunks; number++) {
      byte[] chunk = Objects.requireNonNull(store.get(TableKeys.oldStartedChunk(number)));
      for (StoredStarted stored : Codecs.parse(StartedChunk.parser(), chunk).getJobsList()) {
        Started job = started.add(batches.apply(stored.getBatch()), stored.getIndex());
        restore(job, stored);
        restored.accept(job);
      }
    }
  }

  public void delete() {
    while (chunks > 0) {
      store.delete(TableKeys.oldStartedChunk(--chunks));
    }
  }

  public static void restore(Started job, StoredStarted stored) {
    job.setWorker(stored.getWorker());
    job.setPhase(stored.getPhase());
    job.setDeadlineMs(stored.getDeadlineMs());
    job.setAttempts(
        stored.getEarlierCount() + stored.getStoredAttempts(),
        stored.getEarlierCount() == 0 ? null : Attempts.encode(stored.getEarlierList()));
    job.set(Column.EPOCH, stored.getEpoch());
    job.set(Column.PRIORITY, stored.getPriority());
    job.set(Column.HELD, stored.getHeld());
    job.setSize(stored.getSlots(), stored.getMemoryMib());
    job.set(Column.SLICED, stored.getSliced());
    job.set(Column.HAS_NEWS, stored.getReprioritized());
    job.set(Column.BRANCH, stored.getBranch());
    job.set(Column.SKIPPED_EPOCHS, stored.getSkippedEpochs());
    job.set(Column.STARTED_WALL_MS, stored.getStartedWallMs());
    job.set(Column.STARTED_CLOCK_MS, stored.getStartedClockMs());
    job.set(Column.CONFIRMED, stored.getConfirmed());
    job.set(Column.SHIPMENT, stored.getShipment());
    job.set(Column.PROVISIONAL_RESULT, stored.getProvisionalResult());
    job.set(Column.PROGRESSED, stored.getProgressed());
    job.set(Column.HELD_BEFORE_MS, stored.getHeldBeforeMs());
    job.set(Column.LOSSES, stored.getLosses());
    job.set(Column.FAILURES, stored.getFailures());
    job.set(Column.EXCUSES, stored.getExcuses());
    job.set(Column.CHECKPOINT_SEQUENCE, stored.getCheckpointSequence());
    job.set(Column.CHECKPOINT_SIZE, stored.getCheckpointSize());
    job.set(Column.CHECKPOINT_CRC, stored.getCheckpointCrc32C());
    job.set(Column.CHECKPOINT_ENTRY, stored.getCheckpointEntry());
    job.set(Column.CHECKPOINT_OFFSET, stored.getCheckpointOffset());
    job.set(Column.CHECKPOINT_STORED, stored.getCheckpointStored());
    job.set(Column.CHECKPOINT_WALL_MS, stored.getCheckpointWallMs());
  }
}
