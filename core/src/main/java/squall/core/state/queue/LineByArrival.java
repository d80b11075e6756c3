package squall.core.state.queue;

import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.LaneBlock;
import squall.core.proto.LaneEntry;
import squall.core.proto.LaneStretch;
import squall.core.proto.StoredLane;
import squall.core.state.TableKeys;

/**
 * Entries that join at either end. The ends are in memory and the rest in the store, in blocks
 * under consecutive numbers, so it is never scanned.
 */
final class LineByArrival implements EntryLine {
  private static final int ENTRIES_IN_BLOCK = 16;
  private static final int DELETED_ONE_BY_ONE = 64;

  /** That of the lane that made it. */
  private final long id;

  private final Store store;
  private final ArrayDeque<LaneEntry> near;

  /** Stored blocks that come before its own: what it has taken over from other lines. */
  private final ArrayDeque<LaneStretch> stretches;

  private long farFirst;
  private long farEnd;
  private final LaneBlock.Builder last;

  LineByArrival(Store store, StoredLane stored) {
    this.store = store;
    id = stored.getId();
    near = new ArrayDeque<>(stored.getNearList());
    stretches = new ArrayDeque<>(stored.getStretchesList());
    farFirst = stored.getFarFirst();
    farEnd = stored.getFarEnd();
    last = stored.getLast().toBuilder();
  }

  StoredLane.Builder encode() {
    return StoredLane.newBuilder()
        .setId(id)
        .addAllNear(near)
        .addAllStretches(stretches)
        .setFarFirst(farFirst)
        .setFarEnd(farEnd)
        .setLast(last);
  }

  @Override
  public @Nullable LaneEntry first() {
    return near.peekFirst();
  }

  @Override
  public void removeFirst() {
    near.removeFirst();
    if (near.isEmpty()) {
      refill();
    }
  }

  @Override
  public void discard() {
    closeStretch();
    stretches.forEach(stretch -> delete(stretch.getLane(), stretch.getFirst(), stretch.getEnd()));
  }

  /** Moves all of another's entries to the back, without reading its tail. */
  void append(LineByArrival other) {
    other.near.forEach(this::addLast);
    other.closeStretch();
    if (!other.stretches.isEmpty()) {
      closeStretch();
      stretches.addAll(other.stretches);
      other.stretches.clear();
    }
  }

  void addFirst(LaneEntry entry) {
    near.addFirst(entry);
  }

  void addLast(LaneEntry entry) {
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
      near.add(Lane.entry(block.getBatches(i), submittedMs, before));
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
}
