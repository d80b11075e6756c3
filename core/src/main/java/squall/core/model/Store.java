package squall.core.model;

import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a partition keeps what does not fit in memory: an ordered map whose writes last, all
 * together, from the next {@link Partition#save}; and the log entries that it has not yet released.
 */
public interface Store {
  public byte @Nullable [] get(byte[] key);

  /** Visits the keys in [from, to) until the visitor, which must not write, says false. */
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

  public void put(byte[] key, byte[] value);

  /**
   * Puts a value that is made when it is needed: on any thread, and perhaps more than once. Only a
   * save or a release may, since the value's size counts toward no limit.
   */
  public default void putLater(byte[] key, Supplier<byte[]> value) {
    put(key, value.get());
  }

  public void delete(byte[] key);

  public void deleteRange(byte[] from, byte[] to);

  /** Part of an entry, which any thread may read later. It must then have this checksum. */
  public Supplier<byte[]> excerpt(long index, int offset, int length, int crc32c);
}
