package squall.core.state.queue;

import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.LaneEntry;
import squall.core.proto.StoredLineByAge;
import squall.core.state.TableKeys;

/** Entries that join in any order, and leave oldest first. Each has its own key in the store. */
final class LineByAge implements EntryLine {
  /** That of their keys. */
  static final Comparator<LaneEntry> ORDER =
      Comparator.comparingLong(LaneEntry::getSubmittedMs)
          .thenComparing(LaneEntry::getBatch, Long::compareUnsigned)
          .thenComparing(LaneEntry::getBefore, Integer::compareUnsigned);

  /** That of the lane that made it. */
  final long id;

  private final Store store;
  private @Nullable LaneEntry first;

  LineByAge(Store store, StoredLineByAge stored) {
    this.store = store;
    id = stored.getLane();
    first = stored.hasFirst() ? stored.getFirst() : null;
  }

  /** It must not be empty. */
  StoredLineByAge encode() {
    return StoredLineByAge.newBuilder().setLane(id).setFirst(Objects.requireNonNull(first)).build();
  }

  void add(LaneEntry entry) {
    store.put(TableKeys.entryByAge(id, entry), entry.toByteArray());
    first = first == null || ORDER.compare(entry, first) < 0 ? entry : first;
  }

  @Override
  public @Nullable LaneEntry first() {
    return first;
  }

  /** It looks on from the one that goes, so it does not pass again what has been deleted. */
  @Override
  public void removeFirst() {
    byte[] key = TableKeys.entryByAge(id, Objects.requireNonNull(first));
    store.delete(key);
    first = null;
    store.scan(
        key,
        TableKeys.entriesByAge(id + 1),
        (_, next) -> {
          first = Codecs.parse(LaneEntry.parser(), next);
          return false;
        });
  }

  /** Most have one entry left, and a deleted range slows the store's reads. */
  @Override
  public void discard() {
    if (first != null) {
      removeFirst();
    }
    if (first != null) {
      store.deleteRange(TableKeys.entryByAge(id, first), TableKeys.entriesByAge(id + 1));
      first = null;
    }
  }
}
