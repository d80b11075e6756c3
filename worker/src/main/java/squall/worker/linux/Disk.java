package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** The room on a file system. One that does not say has totals of 0. */
public record Disk(long bytes, long freeBytes, long inodes, long freeInodes, boolean readOnly) {
  private static final int STATVFS_WORDS = 16;
  private static final int ST_RDONLY = 1;

  /**
   * Looks at the file system that holds a path.
   *
   * @param forRoot count the room that is reserved for root
   */
  public static Disk of(Path path, boolean forRoot) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment stat = arena.allocate(JAVA_LONG, STATVFS_WORDS);
      Libc.STATVFS.call(arena.allocateFrom(path.toString()).address(), stat.address());
      long[] words = stat.toArray(JAVA_LONG);
      long blockBytes = words[1];
      return new Disk(
          words[2] * blockBytes,
          words[forRoot ? 3 : 4] * blockBytes,
          words[5],
          words[forRoot ? 6 : 7],
          (words[9] & ST_RDONLY) != 0);
    }
  }
}
