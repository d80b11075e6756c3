package squall.core;

import java.util.ArrayDeque;
import java.util.Objects;
import squall.core.proto.LaneEntry;
import squall.core.proto.LaneHint;
import squall.core.proto.LaneKey;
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
  private long farFirst;
  private long farEnd;

  Lane(Store store, StoredLane stored) {
    this.store = store;
    id = stored.getId();
    key = stored.getKey();
    waiting = stored.getWaiting();
    room = stored.getRoom();
    near = new ArrayDeque<>(stored.getNearList());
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
    if (farFirst == farEnd && near.size() < NEAR) {
      near.addLast(entry(batch));
    } else {
      store.put(Keys.laneEntry(id, farEnd++), entry(batch).toByteArray());
    }
  }

  /** A lane with jobs waiting always has one. */
  long firstBatch() {
    return near.getFirst().getBatch();
  }

  void removeFirst() {
    near.removeFirst();
    if (near.isEmpty() && farFirst < farEnd) {
      byte[] next = Keys.laneEntry(id, farFirst++);
      near.add(Codecs.parse(LaneEntry.parser(), Objects.requireNonNull(store.get(next))));
      store.delete(next);
    }
  }

  /** Drops the entries that are left, once no jobs are. */
  void discard() {
    if (farEnd - farFirst > DELETED_ONE_BY_ONE) {
      store.deleteRange(Keys.laneEntry(id, farFirst), Keys.laneEntry(id, farEnd));
    } else {
      for (long position = farFirst; position < farEnd; position++) {
        store.delete(Keys.laneEntry(id, position));
      }
    }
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

  private static LaneEntry entry(Batch batch) {
    return LaneEntry.newBuilder()
        .setBatch(batch.id)
        .setSubmittedMs(batch.header.getSubmittedMs())
        .build();
  }
}
