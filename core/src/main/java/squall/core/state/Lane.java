package squall.core.state;

import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.LaneBlock;
import squall.core.proto.LaneEntry;
import squall.core.proto.LaneHint;
import squall.core.proto.LaneKey;
import squall.core.proto.LaneStretch;
import squall.core.proto.Shape;
import squall.core.proto.StoredLane;

/**
 * A line of batches whose startable jobs are alike. Its two ends are in memory and the rest in the
 * store, in blocks under consecutive numbers, so it is never scanned. An entry whose jobs have gone
 * elsewhere stays until it reaches the head, and is dropped there. Single jobs join with an entry
 * each, so that those of several batches keep their order.
 */
public final class Lane {
  private static final int ENTRIES_IN_BLOCK = 16;
  private static final int DELETED_ONE_BY_ONE = 64;

  final long id;
  public final LaneKey key;
  long waiting;

  /** How many more jobs its sweep's cap lets start. */
  int room;

  /** The {@linkplain Lengths class} of its next job, if its sweep shows that. */
  int length;

  /** How many jobs at its head a running job of its sweep may give way to. */
  int sliceTakers;

  /** The entry in which it was last noted as changed. */
  long notedAt;

  /** The entry that made it, or any later one. */
  private final long madeAt;

  private final Store store;
  private final ArrayDeque<LaneEntry> near;

  /** Stored blocks that come before its own: what it has taken over from other lanes. */
  private final ArrayDeque<LaneStretch> stretches;

  private long farFirst;
  private long farEnd;
  private final LaneBlock.Builder last;

  Lane(Store store, StoredLane stored, long madeAt) {
    this.madeAt = madeAt;
    this.store = store;
    id = stored.getId();
    key = stored.getKey();
    waiting = stored.getWaiting();
    room = stored.getRoom();
    length = stored.getLength();
    sliceTakers = stored.getSliceTakers();
    near = new ArrayDeque<>(stored.getNearList());
    stretches = new ArrayDeque<>(stored.getStretchesList());
    farFirst = stored.getFarFirst();
    farEnd = stored.getFarEnd();
    last = stored.getLast().toBuilder();
  }

  StoredLane encode() {
    return StoredLane.newBuilder()
        .setId(id)
        .setKey(key)
        .setWaiting(waiting)
        .setRoom(room)
        .setLength(length)
        .setSliceTakers(sliceTakers)
        .addAllNear(near)
        .addAllStretches(stretches)
        .setFarFirst(farFirst)
        .setFarEnd(farEnd)
        .setLast(last)
        .build();
  }

  public Bucket.Kind bucketKind(Batch batch) {
    Shape shape = key.getShape();
    Bucket.Kind kind =
        batch.hasRowSettings()
            ? new Bucket.Kind(
                key.getPriority(),
                false,
                shape.getSuspect(),
                shape.getSlots(),
                shape.getMemoryMib())
            : new Bucket.Kind(key.getPriority(), false, shape.getSuspect(), 0, 0)
                .withSetupKey(batch.holdsSingles() ? shape.getSetupKey() : "");
    return kind.withPlacement(shape.hasPlacement() ? shape.getPlacement() : null)
        .withStoredCheckpoint(shape.getStoredCheckpoint());
  }

  void add(LaneEntry entry, boolean atHead) {
    if (atHead) {
      near.addFirst(entry);
    } else {
      addLast(entry);
    }
  }

  /** Moves all of another lane's jobs to the back of this one, without reading its tail. */
  void takeOver(Lane other) {
    other.near.forEach(this::addLast);
    other.closeStretch();
    if (!other.stretches.isEmpty()) {
      closeStretch();
      stretches.addAll(other.stretches);
      other.stretches.clear();
    }
    waiting += other.waiting;
    room = other.room;
    length = Math.max(length, other.length);
    other.waiting = 0;
  }

  /** A lane with jobs waiting always has one. */
  public long firstBatch() {
    return near.getFirst().getBatch();
  }

  /** The bucket of the first entry's batch, unless it has none of that entry's jobs left. */
  public @Nullable Bucket firstBucket(Batch batch) {
    Bucket bucket = batch.bucket(bucketKind(batch));
    return bucket != null && firstStandsForAny(bucket) ? bucket : null;
  }

  boolean firstStandsForAny(Bucket bucket) {
    int before = near.getFirst().getBefore();
    return !bucket.jobs().isEmpty() && (before == 0 || bucket.jobs().first() < before);
  }

  public void removeFirst() {
    near.removeFirst();
    if (near.isEmpty()) {
      refill();
    }
  }

  /** Drops the entries that are left, once no jobs are. */
  void discard() {
    closeStretch();
    stretches.forEach(stretch -> delete(stretch.getLane(), stretch.getFirst(), stretch.getEnd()));
  }

  /** For a server that has the hints of that version, or with 0 none. */
  LaneHint hint(long since) {
    LaneEntry first = near.peekFirst();
    LaneHint.Builder hint = LaneHint.newBuilder();
    if (room != Integer.MAX_VALUE) {
      hint.setSweepRoom(room);
    }
    if (since == 0 || since < madeAt) {
      hint.setKey(key);
    }
    return hint.setId(id)
        .setWaiting(waiting)
        .setLength(length)
        .setSliceTakers(sliceTakers)
        .setStartable(Math.min(waiting, room))
        .setOldestMs(first == null ? 0 : first.getSubmittedMs())
        .build();
  }

  private void addLast(LaneEntry entry) {
    while (entry.getBefore() != 0 && last.getBeforeCount() <= last.getBatchesCount()) {
      last.addBefore(last.getBeforeCount() == last.getBatchesCount() ? entry.getBefore() : 0);
    }
    last.addBatches(entry.getBatch()).addSubmittedMs(entry.getSubmittedMs());
    if (near.isEmpty()) {
      refill();
    } else if (last.getBatchesCount() == ENTRIES_IN_BLOCK) {
      storeLast();
    }
  }

  private void storeLast() {
    store.put(TableKeys.laneBlock(id, farEnd++), takeLast().toByteArray());
  }

  private void refill() {
    LaneBlock block = takeNext();
    for (int i = 0; i < block.getBatchesCount(); i++) {
      // A stored LaneEntry leaves out a time of 0.
      long submittedMs = i < block.getSubmittedMsCount() ? block.getSubmittedMs(i) : 0;
      int before = i < block.getBeforeCount() ? block.getBefore(i) : 0;
      near.add(entry(block.getBatches(i), submittedMs, before));
    }
  }

  private LaneBlock takeNext() {
    if (stretches.isEmpty()) {
      return farFirst < farEnd ? takeStored(TableKeys.laneBlock(id, farFirst++)) : takeLast();
    }
    LaneStretch stretch = stretches.removeFirst();
    if (stretch.getFirst() + 1 < stretch.getEnd()) {
      stretches.addFirst(stretch.toBuilder().setFirst(stretch.getFirst() + 1).build());
    }
    return takeStored(TableKeys.laneBlock(stretch.getLane(), stretch.getFirst()));
  }

  private LaneBlock takeStored(byte[] key) {
    LaneBlock block = Codecs.parse(LaneBlock.parser(), Objects.requireNonNull(store.get(key)));
    store.delete(key);
    return block;
  }

  private LaneBlock takeLast() {
    LaneBlock block = last.build();
    last.clear();
    return block;
  }

  /** Turns its own entries behind the head, if any, into the last stretch. */
  private void closeStretch() {
    if (last.getBatchesCount() > 0) {
      storeLast();
    }
    if (farFirst < farEnd) {
      stretches.add(LaneStretch.newBuilder().setLane(id).setFirst(farFirst).setEnd(farEnd).build());
      farFirst = farEnd;
    }
  }

  private void delete(long lane, long first, long end) {
    if (end - first > DELETED_ONE_BY_ONE) {
      store.deleteRange(TableKeys.laneBlock(lane, first), TableKeys.laneBlock(lane, end));
    } else {
      for (long position = first; position < end; position++) {
        store.delete(TableKeys.laneBlock(lane, position));
      }
    }
  }

  /** It stands for all of a batch's jobs. */
  static LaneEntry entry(Batch batch) {
    return entry(batch.id, batch.header().getSubmittedMs(), 0);
  }

  static LaneEntry entry(long batch, long submittedMs, int before) {
    return LaneEntry.newBuilder()
        .setBatch(batch)
        .setSubmittedMs(submittedMs)
        .setBefore(before)
        .build();
  }

  public long waiting() {
    return waiting;
  }

  public int room() {
    return room;
  }

  public int length() {
    return length;
  }
}
