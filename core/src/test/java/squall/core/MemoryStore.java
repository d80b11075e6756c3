package squall.core;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A store and a log in memory. Reading an entry that was released fails the test. */
final class MemoryStore implements Store {
  final TreeMap<byte[], byte[]> keys = new TreeMap<>(Arrays::compareUnsigned);
  final TreeMap<Long, ByteString> log = new TreeMap<>();

  @Override
  public byte @Nullable [] get(byte[] key) {
    return keys.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    for (var entry : keys.subMap(from, to).entrySet()) {
      if (!visitor.test(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    keys.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    keys.remove(key);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    keys.subMap(from, to).clear();
  }

  @Override
  public byte[] readEntry(long index, int offset, int length) {
    ByteString entry = Objects.requireNonNull(log.get(index), "The entry was released");
    return entry.substring(offset, offset + length).toByteArray();
  }

  @Override
  public RuntimeException damagedEntry(long index) {
    return new IllegalStateException("Entry " + index + " is damaged");
  }

  long bytes() {
    return keys.entrySet().stream().mapToLong(e -> e.getKey().length + e.getValue().length).sum();
  }
}
