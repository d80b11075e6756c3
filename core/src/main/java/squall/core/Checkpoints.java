package squall.core;

import com.google.protobuf.UnsafeByteOperations;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import squall.api.Checkpoint;
import squall.core.proto.Save;

/**
 * Where checkpoints' bytes live. They stay in the log entry that brought them, and most are
 * replaced before the log is cut. Only those that outlive their entry are copied to the store.
 */
final class Checkpoints {
  private final Store store;
  private final Now now;

  Checkpoints(Store store, Now now) {
    this.store = store;
    this.now = now;
  }

  /** The data is at this offset of the entry that is being applied. */
  void accept(Started job, Save save, int offset) {
    job.checkpointSequence = save.getSequence();
    job.checkpointSize = save.getSize();
    job.checkpointCrc = save.getCrc32C();
    job.checkpointWallMs = now.wallMs;
    job.checkpointEntry = now.index;
    job.checkpointOffset = offset;
  }

  /** The job must have one. */
  Checkpoint read(Started job) {
    return job.checkpointEntry == 0
        ? readStored(job.batch.id, job.index, job.checkpointSequence)
        : checkpoint(job.checkpointSequence, inLog(job).get());
  }

  Checkpoint readStored(long batch, int index, long sequence) {
    return checkpoint(sequence, Objects.requireNonNull(store.get(Keys.checkpoint(batch, index))));
  }

  /** For a job that ends. The bytes are copied at once, so that they bring on the next save. */
  void keep(Started job) {
    move(job, (key, data) -> store.put(key, data.get()));
  }

  /** In a save: copies the job's checkpoint to the store if it is in an entry up to this one. */
  void moveToStore(Started job, long throughEntry) {
    if (job.checkpointEntry <= throughEntry) {
      move(job, store::putLater);
    }
  }

  /** If the job's checkpoint is in the log, gives it to a store and notes that it is there. */
  void move(Started job, BiConsumer<byte[], Supplier<byte[]>> put) {
    if (job.checkpointEntry != 0) {
      put.accept(Keys.checkpoint(job.batch.id, job.index), inLog(job));
      job.checkpointEntry = 0;
      job.checkpointOffset = 0;
      job.checkpointStored = true;
    }
  }

  void drop(Started job) {
    if (job.checkpointStored) {
      store.delete(Keys.checkpoint(job.batch.id, job.index));
    }
  }

  private static Checkpoint checkpoint(long sequence, byte[] data) {
    return Checkpoint.newBuilder()
        .setSequence(sequence)
        .setData(UnsafeByteOperations.unsafeWrap(data))
        .build();
  }

  private Supplier<byte[]> inLog(Started job) {
    int offset = job.checkpointOffset;
    return job.checkpointEntry == now.index && !now.entry.isEmpty()
        ? now.entry.substring(offset, offset + job.checkpointSize)::toByteArray
        : store.excerpt(job.checkpointEntry, offset, job.checkpointSize, job.checkpointCrc);
  }
}
