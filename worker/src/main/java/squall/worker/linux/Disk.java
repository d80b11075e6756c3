package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Set;

/** The room on a file system. One that does not say has totals of 0. */
public record Disk(long bytes, long freeBytes, long inodes, long freeInodes, boolean readOnly) {
  private static final int STATVFS_WORDS = 16;
  private static final int ST_RDONLY = 1;
  private static final int PROC_KIND = 0x9fa0;

  /** NFS, CIFS, SMB2, Ceph, Lustre, GPFS, BeeGFS, GFS2, OCFS2, AFS, 9P and FUSE. */
  private static final Set<Integer> SHARED_KINDS =
      Set.of(
          0x6969,
          0xff534d42,
          0xfe534d42,
          0xc36400,
          0xbd00bd0,
          0x47504653,
          0x19830326,
          0x1161970,
          0x7461636f,
          0x5346414f,
          0x1021997,
          0x65735546);

  /** Whether other machines may use the file system that holds a path. */
  public static boolean isShared(Path path) {
    return SHARED_KINDS.contains(kindOf(path));
  }

  static boolean isProc(Path path) {
    return kindOf(path) == PROC_KIND;
  }

  private static int kindOf(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment stat = arena.allocate(JAVA_LONG, STATVFS_WORDS);
      Libc.STATFS.call(arena.allocateFrom(path.toString()).address(), stat.address());
      return (int) stat.get(JAVA_LONG, 0);
    }
  }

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
