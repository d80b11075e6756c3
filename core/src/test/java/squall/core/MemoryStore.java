package squall.core;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.core.model.EntryLayout;
import squall.core.model.Store;

/** A store and a log in memory. Reading an entry that was released fails the test. */
public final class MemoryStore implements Store {
  public final TreeMap<byte[], byte[]> keys = new TreeMap<>(Arrays::compareUnsigned);
  public final TreeMap<Long, ByteString> log = new TreeMap<>();
  public long gets;
  public long bytesRead;
  private final List<Runnable> promised = new ArrayList<>();
  private boolean saving;

  @Override
  public byte @Nullable [] get(byte[] key) {
    gets++;
    byte[] value = keys.get(key);
    bytesRead += value == null ? 0 : value.length;
    return value;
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
  public void putLater(byte[] key, Supplier<byte[]> value) {
    checkState(saving, "A value of unknown size was put outside a save");
    byte[] now = value.get();
    promised.add(() -> checkState(Arrays.equals(now, value.get()), "A saved value has changed"));
    put(key, now);
  }

  /** Runs a save, once what the last one left for later is seen not to have changed since. */
  public void inSave(Runnable save) {
    promised.forEach(Runnable::run);
    promised.clear();
    saving = true;
    save.run();
    saving = false;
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
  public Supplier<byte[]> excerpt(long index, int offset, int length, int crc32c) {
    ByteString entry = Objects.requireNonNull(log.get(index), "The entry was released");
    ByteString part = entry.substring(offset, offset + length);
    checkState(EntryLayout.checksum(part) == crc32c, "Entry %s is damaged", index);
    return part::toByteArray;
  }

  public long bytes() {
    return keys.entrySet().stream().mapToLong(e -> e.getKey().length + e.getValue().length).sum();
  }
}
