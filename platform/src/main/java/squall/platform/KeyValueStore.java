package squall.platform;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map on disk, with keys compared as unsigned bytes. It has no log of its own: after a
 * crash it holds the writes up to some point, whole and in order, and at least those before the
 * last {@link #flush}. Calls block, and any thread may make them. They throw {@link StoreException}
 * when the disk is full or damaged.
 */
public interface KeyValueStore extends OrderedReads, AutoCloseable {
  /** Applies the changes in order, atomically. */
  void write(List<Change> changes);

  /** Makes all earlier writes last. */
  void flush();

  /** About how much of the disk the keys in [from, to) take. Unflushed writes may be left out. */
  long bytesIn(byte[] from, byte[] to);

  /**
   * Gives back the disk space of what has been deleted, even where that means copying much for
   * little. It returns at once, and runs {@code done} on any thread when it has done what it can.
   */
  void reclaim(Runnable done);

  /** A view that later writes do not change. */
  Snapshot snapshot();

  @Override
  void close();

  /** One part of a write. */
  sealed interface Change {}

  /** Sets a key, or with a null value deletes it. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared; a copy of each key would be costly.
  record Put(byte[] key, byte @Nullable [] value) implements Change {}

  /** Deletes the keys in [from, to). Large ranges give their disk space back soon after. */
  @SuppressWarnings("ArrayRecordComponent")
  record DeleteRange(byte[] from, byte[] to) implements Change {}

  /** Holds disk space until it is closed. */
  interface Snapshot extends OrderedReads, AutoCloseable {
    @Override
    void close();
  }
}
