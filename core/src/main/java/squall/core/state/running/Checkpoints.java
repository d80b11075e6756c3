package squall.core.state.running;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import squall.api.Checkpoint;
import squall.api.CheckpointInfo;
import squall.api.ObjectRef;
import squall.api.SavedFailures;
import squall.core.model.Codecs;
import squall.core.model.EntryLayout;
import squall.core.model.FlatCheckpoints;
import squall.core.model.Store;
import squall.core.proto.WithheldSave;
import squall.core.state.ApplyContext;
import squall.core.state.TableKeys;

/**
 * Where checkpoints' bytes live. They stay in the log entry that brought them, and most are
 * replaced before the log is cut. Only those that outlive their entry are copied to the store.
 */
public final class Checkpoints {
  private static final int GROUPS_IN_SLICE = 1_024;
  private static final int MOVES_IN_SLICE = 512;

  private final Store store;
  private final ApplyContext now;
  private final StartedJobs started;

  /** No job's checkpoint is in an entry up to this one. */
  private long movedThrough;

  // The move that is under way.
  private long movingThrough;
  private int nextGroup;

  public Checkpoints(Store store, ApplyContext now, StartedJobs started) {
    this.started = started;
    this.store = store;
    this.now = now;
  }

  /** The job must have one. */
  public Checkpoint read(Started job) {
    return decode(readAsSent(job).getData(), job.checkpointByReference(), job.checkpointWrapped())
        .setSequence(job.checkpointSequence())
        .build();
  }

  /** What the job's checkpoint, if it has one, says of its cases. */
  public SavedFailures failures(Started job) {
    return job.checkpointSequence() != 0 && job.checkpointWrapped()
        ? read(job).getFailures()
        : SavedFailures.getDefaultInstance();
  }

  /** What a checkpoint's bytes stand for, by the flags of FlatCheckpoints. */
  public static Checkpoint.Builder decode(ByteString sent, boolean byReference, boolean wrapped) {
    if (wrapped) {
      return Codecs.parse(Checkpoint.parser(), sent).toBuilder();
    }
    return byReference
        ? Checkpoint.newBuilder().setObject(Codecs.parse(ObjectRef.parser(), sent))
        : Checkpoint.newBuilder().setData(sent);
  }

  /** Whether a new save holds what the job's checkpoint does. Its data is at this offset. */
  public boolean hasSame(Started job, FlatCheckpoints saves, int place, int offset) {
    if (job.checkpointSequence() == 0) {
      return false;
    }
    boolean byReference = saves.byReference(place);
    boolean sameBytes =
        saves.crc32c(place) == job.checkpointCrc() && saves.size(place) == job.checkpointSize();
    if (sameBytes || !(byReference || saves.wrapped(place) || job.checkpointWrapped())) {
      return sameBytes;
    }
    ByteString sent = now.entry.substring(offset, offset + saves.size(place));
    Checkpoint.Builder next = decode(sent, byReference, saves.wrapped(place));
    Checkpoint last = read(job);
    return next.getData().equals(last.getData())
        && next.getObject().getSha256().equals(last.getObject().getSha256());
  }

  public CheckpointInfo info(Started job) {
    if (!job.checkpointByReference()) {
      return job.checkpointWrapped()
          ? job.checkpointInfo().toBuilder().setSize(read(job).getData().size()).build()
          : job.checkpointInfo();
    }
    ObjectRef object = read(job).getObject();
    return job.checkpointInfo().toBuilder()
        .setObject(object)
        .setSize(Ints.saturatedCast(object.getBytes()))
        .build();
  }

  /** The same, with any reference or wrapping as its data. */
  public Checkpoint readAsSent(Started job) {
    return job.checkpointEntry() == 0
        ? readStored(job.batch.id, job.index, job.checkpointSequence())
        : checkpoint(job.checkpointSequence(), inLog(job).get());
  }

  public Checkpoint readStored(long batch, int index, long sequence) {
    return checkpoint(
        sequence, Objects.requireNonNull(store.get(TableKeys.checkpoint(batch, index))));
  }

  /** Its bytes came with an earlier entry, so they go straight to the store. */
  public void accept(Started job, WithheldSave save) {
    ByteString data = save.getData();
    job.acceptCheckpoint(
        save.getSequence(),
        data.size(),
        EntryLayout.checksum(data),
        save.getByReference(),
        save.getWrapped(),
        now);
    store.put(TableKeys.checkpoint(job.batchId(), job.index), data.toByteArray());
    job.noteCheckpointStored();
  }

  /**
   * For a job that ends, which keeps only its own bytes. They are copied at once, so that they
   * bring on the next save.
   */
  public CheckpointInfo keep(Started job) {
    CheckpointInfo kept = info(job);
    if (job.checkpointWrapped()) {
      store.put(TableKeys.checkpoint(job.batchId(), job.index), read(job).getData().toByteArray());
    } else {
      move(job, (key, data) -> store.put(key, data.get()));
    }
    return kept;
  }

  /** In a save: copies to the store the checkpoints that are in entries up to this one. */
  void moveToStore(long throughEntry) {
    while (!moveSome(throughEntry)) {}
  }

  /**
   * Does a slice of that, and returns whether it is all done. Entries may be applied between
   * slices, since jobs keep their rows and new checkpoints are in later entries.
   */
  public boolean moveSome(long throughEntry) {
    if (throughEntry <= movedThrough) {
      return true;
    }
    if (throughEntry != movingThrough) {
      movingThrough = throughEntry;
      nextGroup = 0;
    }
    List<Started> found = new ArrayList<>();
    int endGroup = Math.min(started.groupCount(), nextGroup + GROUPS_IN_SLICE);
    while (nextGroup < endGroup && found.size() < MOVES_IN_SLICE) {
      started.forEachWithin(nextGroup++, Column.CHECKPOINT_ENTRY, 1, throughEntry, found::add);
    }
    found.forEach(job -> move(job, store::putLater));
    if (nextGroup < started.groupCount()) {
      return false;
    }
    movedThrough = Math.min(throughEntry, now.index);
    nextGroup = 0;
    return true;
  }

  /** Gives another store all the checkpoints that are in the log. */
  void copyAll(BiConsumer<byte[], Supplier<byte[]>> put) {
    started.forEachWithin(Column.CHECKPOINT_ENTRY, 1, Long.MAX_VALUE, job -> copy(job, put));
  }

  private void move(Started job, BiConsumer<byte[], Supplier<byte[]>> put) {
    if (job.checkpointEntry() != 0) {
      copy(job, put);
      job.noteCheckpointStored();
    }
  }

  private void copy(Started job, BiConsumer<byte[], Supplier<byte[]>> put) {
    put.accept(TableKeys.checkpoint(job.batchId(), job.index), inLog(job));
  }

  public void drop(Started job) {
    if (job.checkpointStored()) {
      store.delete(TableKeys.checkpoint(job.batch.id, job.index));
    }
  }

  private static Checkpoint checkpoint(long sequence, byte[] data) {
    return Checkpoint.newBuilder()
        .setSequence(sequence)
        .setData(UnsafeByteOperations.unsafeWrap(data))
        .build();
  }

  private Supplier<byte[]> inLog(Started job) {
    int offset = job.checkpointOffset();
    return job.checkpointEntry() == now.index && !now.entry.isEmpty()
        ? now.entry.substring(offset, offset + job.checkpointSize())::toByteArray
        : store.excerpt(job.checkpointEntry(), offset, job.checkpointSize(), job.checkpointCrc());
  }
}
