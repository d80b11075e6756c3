package squall.core;

import java.util.ArrayDeque;
import java.util.Objects;
import squall.core.proto.LaneEntry;
import squall.core.proto.LaneHint;
import squall.core.proto.LaneKey;
import squall.core.proto.LaneStretch;
import squall.core.proto.StoredLane;

/**
 * A line of batches whose startable jobs are alike. Its head is in memory and its tail in the
 * store, under consecutive numbers, so it is never scanned. An entry whose jobs have gone elsewhere
 * stays until it reaches the head, and is dropped there.
 */
final class Lane {
  private static final int NEAR = 4;
  private static final int DELETED_ONE_BY_ONE = 64;

  final long id;
  final LaneKey key;
  long waiting;

  /** How many more jobs its sweep's cap lets start. */
  int room;

  private final Store store;
  private final ArrayDeque<LaneEntry> near;

  /** Stored entries that come before its own: what it has taken over from other lanes. */
  private final ArrayDeque<LaneStretch> stretches;

  private long farFirst;
  private long farEnd;

  Lane(Store store, StoredLane stored) {
    this.store = store;
    id = stored.getId();
    key = stored.getKey();
    waiting = stored.getWaiting();
    room = stored.getRoom();
    near = new ArrayDeque<>(stored.getNearList());
    stretches = new ArrayDeque<>(stored.getStretchesList());
    farFirst = stored.getFarFirst();
    farEnd = stored.getFarEnd();
  }

  StoredLane encode() {
    return StoredLane.newBuilder()
        .setId(id)
        .setKey(key)
        .setWaiting(waiting)
        .setRoom(room)
        .addAllNear(near)
        .addAllStretches(stretches)
        .setFarFirst(farFirst)
        .setFarEnd(farEnd)
        .build();
  }

  Pool.Kind poolKind() {
    return new Pool.Kind(key.getPriority(), false, key.getShape().getSuspect());
  }

  void addFirst(Batch batch) {
    near.addFirst(entry(batch));
  }

  void addLast(Batch batch) {
    addLast(entry(batch));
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
    other.waiting = 0;
  }

  /** A lane with jobs waiting always has one. */
  long firstBatch() {
    return near.getFirst().getBatch();
  }

  void removeFirst() {
    near.removeFirst();
    if (near.isEmpty() && !stretches.isEmpty()) {
      LaneStretch stretch = stretches.removeFirst();
      bringNear(Keys.laneEntry(stretch.getLane(), stretch.getFirst()));
      if (stretch.getFirst() + 1 < stretch.getEnd()) {
        stretches.addFirst(stretch.toBuilder().setFirst(stretch.getFirst() + 1).build());
      }
    } else if (near.isEmpty() && farFirst < farEnd) {
      bringNear(Keys.laneEntry(id, farFirst++));
    }
  }

  /** Drops the entries that are left, once no jobs are. */
  void discard() {
    closeStretch();
    stretches.forEach(stretch -> delete(stretch.getLane(), stretch.getFirst(), stretch.getEnd()));
  }

  LaneHint hint() {
    LaneEntry first = near.peekFirst();
    return LaneHint.newBuilder()
        .setId(id)
        .setKey(key)
        .setWaiting(waiting)
        .setStartable(Math.min(waiting, room))
        .setOldestMs(first == null ? 0 : first.getSubmittedMs())
        .build();
  }

  private void addLast(LaneEntry entry) {
    if (farFirst == farEnd && stretches.isEmpty() && near.size() < NEAR) {
      near.addLast(entry);
    } else {
      store.put(Keys.laneEntry(id, farEnd++), entry.toByteArray());
    }
  }

  private void bringNear(byte[] key) {
    near.add(Codecs.parse(LaneEntry.parser(), Objects.requireNonNull(store.get(key))));
    store.delete(key);
  }

  /** Turns its own stored entries, if any, into the last stretch. */
  private void closeStretch() {
    if (farFirst < farEnd) {
      stretches.add(LaneStretch.newBuilder().setLane(id).setFirst(farFirst).setEnd(farEnd).build());
      farFirst = farEnd;
    }
  }

  private void delete(long lane, long first, long end) {
    if (end - first > DELETED_ONE_BY_ONE) {
      store.deleteRange(Keys.laneEntry(lane, first), Keys.laneEntry(lane, end));
    } else {
      for (long position = first; position < end; position++) {
        store.delete(Keys.laneEntry(lane, position));
      }
    }
  }

  private static LaneEntry entry(Batch batch) {
    return LaneEntry.newBuilder()
        .setBatch(batch.id)
        .setSubmittedMs(batch.header.getSubmittedMs())
        .build();
  }
}
