package squall.simulation.check;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.core.Partition;
import squall.core.model.EntryLayout;
import squall.core.model.Store;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.Replies;

/** A copy of a partition to which nothing ever happens: it keeps every entry, and never saves. */
final class Reference {
  /** A committed command, the index of the one before it, and its answer. */
  record Committed(long previous, ByteString command, List<Replies> replies) {}

  private final Map<Long, Committed> log = new HashMap<>();
  private final Partition partition;
  private long last;

  Reference(int number, int partitions) {
    partition = Partition.open(number, partitions, new Memory());
  }

  long last() {
    return last;
  }

  @Nullable Committed at(long index) {
    return log.get(index);
  }

  Committed apply(long index, ByteString command) {
    List<Replies> replies =
        partition.apply(index, command, true).stream()
            .map(each -> each.clearHints().build())
            .toList();
    Committed entry = new Committed(last, command, replies);
    log.put(index, entry);
    last = index;
    return entry;
  }

  /** Replays another's log up to an entry, and ends the leases that were live then. */
  void restore(Reference source, long through, long wallMs) {
    new TreeMap<>(source.log)
        .headMap(through, true)
        .forEach((index, entry) -> apply(index, entry.command()));
    partition.endLeases(wallMs);
  }

  /** Whether the last entry moved any job. */
  boolean justChanged() {
    return partition.hintsChangedAfter(last - 1);
  }

  QueryReply query(Query.Builder query) {
    return partition.query(query.build()).build();
  }

  private final class Memory implements Store {
    private final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);

    @Override
    public byte @Nullable [] get(byte[] key) {
      return values.get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      for (var entry : values.subMap(from, to).entrySet()) {
        if (!visitor.test(entry.getKey(), entry.getValue())) {
          return;
        }
      }
    }

    @Override
    public void put(byte[] key, byte[] value) {
      values.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      values.remove(key);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      values.subMap(from, to).clear();
    }

    @Override
    public Supplier<byte[]> excerpt(long index, int offset, int length, int crc32c) {
      ByteString part = requireNonNull(at(index)).command().substring(offset, offset + length);
      checkState(EntryLayout.checksum(part) == crc32c, "entry %s has a bad checksum", index);
      return part::toByteArray;
    }
  }
}
