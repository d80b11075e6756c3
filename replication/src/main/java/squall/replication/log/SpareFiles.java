package squall.replication.log;

import java.io.IOException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;
import squall.platform.Disk;

/**
 * The files of dropped segments, which wait to be written over. That takes no new blocks or pages,
 * and a sync then has no size to record. The log's loop takes them, and one other adds and frees.
 */
final class SpareFiles {
  /** For a new file. It is never listed as a spare, since it may be made again at any time. */
  private static final String NEW = "next-log";

  private static final String PREFIX = NEW + "-";

  /** A disk that is told of more unused blocks at once may stall the whole machine. */
  private static final long FREED_AT_ONCE = 4 << 20;

  record Spare(String name, long sinceMs) {}

  private final Disk disk;

  /** Oldest first. */
  private final Deque<Spare> spares = new ConcurrentLinkedDeque<>();

  private @Nullable Spare renamed;

  /** It has lost its name, and is being freed. */
  private Disk.@Nullable File deleted;

  SpareFiles(Disk disk) {
    this.disk = disk;
  }

  /** At a start. */
  void find(long nowMs) throws IOException {
    for (String name : disk.list()) {
      if (name.startsWith(PREFIX)) {
        spares.add(new Spare(name, nowMs));
      }
    }
  }

  void retire(Segment segment, long nowMs) throws IOException {
    settle();
    Spare spare = new Spare(PREFIX + Long.toHexString(segment.salt), nowMs);
    disk.rename(Segment.name(segment.number()), spare.name());
    renamed = spare;
  }

  /**
   * Makes the last new name last. Before that a power loss could bring back the old one, over new
   * bytes or beyond a gap.
   */
  void settle() throws IOException {
    if (renamed != null) {
      disk.syncNames();
      spares.add(renamed);
      renamed = null;
    }
  }

  void putBack(Spare spare) {
    if (!spare.name().equals(NEW)) {
      spares.add(spare);
    }
  }

  /**
   * The newest, whose pages are the likeliest to be cached, or else a file that is yet to be made.
   */
  Spare take(long nowMs) {
    Spare newest = spares.pollLast();
    return newest != null ? newest : new Spare(NEW, nowMs);
  }

  /** Frees a little of those that were spare by then, and returns false if none is left. */
  boolean freeSome(long spareByMs) throws IOException {
    settle();
    Disk.File file = deleted != null ? deleted : deleteOldest(spareByMs);
    if (file == null) {
      return false;
    }
    deleted = null;
    try {
      if (file.size() > FREED_AT_ONCE) {
        file.truncate(file.size() - FREED_AT_ONCE);
        deleted = file;
      }
    } finally {
      if (deleted == null) {
        file.close();
      }
    }
    return true;
  }

  private Disk.@Nullable File deleteOldest(long spareByMs) throws IOException {
    Spare oldest = spares.peekFirst();
    if (oldest == null || oldest.sinceMs() > spareByMs || !spares.remove(oldest)) {
      return null;
    }
    Disk.File file = null;
    try {
      file = disk.open(oldest.name());
      disk.delete(oldest.name());
      return file;
    } catch (IOException e) {
      spares.addFirst(oldest);
      if (file != null) {
        file.close();
      }
      throw e;
    }
  }
}
