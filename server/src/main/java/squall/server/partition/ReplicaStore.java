package squall.server.partition;

import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.core.model.Store;
import squall.replication.Keyspace;
import squall.replication.ReplicatedStateMachine.CommandLog;

/** A replica's keyspace and log, as a partition's rules see them. */
record ReplicaStore(Keyspace keys, CommandLog log) implements Store {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return keys.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    keys.scan(from, to, visitor);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    keys.put(key, value);
  }

  @Override
  public void putLater(byte[] key, Supplier<byte[]> value) {
    keys.putLater(key, value);
  }

  @Override
  public void delete(byte[] key) {
    keys.delete(key);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    keys.deleteRange(from, to);
  }

  @Override
  public Supplier<byte[]> excerpt(long index, int offset, int length, int crc32c) {
    return log.excerpt(index, offset, length, crc32c);
  }
}
