package squall.core;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Where a partition keeps what does not fit in memory: an ordered map whose writes last, all
 * together, from the next {@link Partition#save}; and the log entries that it has not yet released.
 */
public interface Store {
  byte @Nullable [] get(byte[] key);

  /** Visits the keys in [from, to) until the visitor, which must not write, says false. */
  void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  void deleteRange(byte[] from, byte[] to);

  byte[] readEntry(long index, int offset, int length);

  /** Reports that what was read from an entry failed its checksum. */
  RuntimeException damagedEntry(long index);
}
