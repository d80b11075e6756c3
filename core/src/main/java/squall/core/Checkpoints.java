package squall.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Objects;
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
        : Checkpoint.newBuilder().setSequence(job.checkpointSequence).setData(fromLog(job)).build();
  }

  Checkpoint readStored(long batch, int index, long sequence) {
    byte[] data = Objects.requireNonNull(store.get(Keys.checkpoint(batch, index)));
    return Checkpoint.newBuilder()
        .setSequence(sequence)
        .setData(UnsafeByteOperations.unsafeWrap(data))
        .build();
  }

  /** Copies the job's checkpoint to the store if it is in an entry up to this one. */
  void moveToStore(Started job, long throughEntry) {
    if (job.checkpointEntry != 0 && job.checkpointEntry <= throughEntry) {
      store.put(Keys.checkpoint(job.batch.id, job.index), fromLog(job).toByteArray());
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

  private ByteString fromLog(Started job) {
    if (job.checkpointEntry == now.index && !now.entry.isEmpty()) {
      return now.entry.substring(job.checkpointOffset, job.checkpointOffset + job.checkpointSize);
    }
    ByteString data =
        UnsafeByteOperations.unsafeWrap(
            store.readEntry(job.checkpointEntry, job.checkpointOffset, job.checkpointSize));
    if (Entry.checksum(data) != job.checkpointCrc) {
      throw store.damagedEntry(job.checkpointEntry);
    }
    return data;
  }
}
