package squall.replication;

import java.util.function.Supplier;
import squall.platform.OrderedReads;

/**
 * One replica's ordered map. Reads see all earlier writes. Writes stay in memory until the next
 * {@link ReplicatedStateMachine#save}, and then reach the disk atomically with the index of the
 * last command applied. The caller gives up the arrays that it passes.
 */
public interface Keyspace extends OrderedReads {
  void put(byte[] key, byte[] value);

  /**
   * Puts a value that is made when it is needed: on any thread, and perhaps more than once. Only a
   * save or a release may, since the value's size counts toward no limit.
   */
  default void putLater(byte[] key, Supplier<byte[]> value) {
    put(key, value.get());
  }

  void delete(byte[] key);

  /** Deletes the keys in [from, to). */
  void deleteRange(byte[] from, byte[] to);
}
