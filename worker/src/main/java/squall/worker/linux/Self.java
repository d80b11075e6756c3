package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;

/** The worker's own process. */
public final class Self {
  static final int PID = (int) ProcessHandle.current().pid();

  private static final int PR_SET_CHILD_SUBREAPER = 36;

  private Self() {}

  /**
   * Checks that this system can run jobs, and makes this process the parent of every descendant
   * that loses its own, so that none can slip away.
   */
  public static void adoptOrphans() throws IOException {
    Libc.requireAll();
    Libc.PRCTL.checked(PR_SET_CHILD_SUBREAPER, 1);
    Libc.CLOSE.call(Child.openPidFd(PID));
    Processes.requireChildLists();
    Spawner.requireMarks();
  }

  public static int userId() {
    return Libc.GETEUID.call();
  }

  public static int groupId() {
    return Libc.GETEGID.call();
  }

  /**
   * Does something on this thread with the file rights of a path's owner. Root in a container has
   * no right to lease another user's file or to look into their process, but may become them. It
   * keeps its own groups, so this must not decide what a job may read.
   */
  static <T> T asOwnerOf(String path, Supplier<T> action) {
    Map<String, Object> owner;
    try {
      owner = Files.readAttributes(Path.of(path), "unix:uid,gid");
    } catch (IOException _) {
      return action.get();
    }
    return withFileIds(
        (int) requireNonNull(owner.get("uid")), (int) requireNonNull(owner.get("gid")), action);
  }

  static <T> T withFileIds(int uid, int gid, Supplier<T> action) {
    int ownGid = Libc.SETFSGID.call(gid);
    int ownUid = Libc.SETFSUID.call(uid);
    try {
      return action.get();
    } finally {
      Libc.SETFSUID.call(ownUid);
      Libc.SETFSGID.call(ownGid);
    }
  }

  /** Overwrites a variable's value where other processes could read it: /proc/PID/environ. */
  public static void blot(String variable) {
    try (Arena arena = Arena.ofConfined()) {
      long value = Libc.GETENV.callLong(arena.allocateFrom(variable).address());
      if (value != 0) {
        Libc.MEMSET.call(value, '*', Libc.STRLEN.callLong(value));
      }
    }
  }

  static long peakMemoryKib() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(Child.RUSAGE_BYTES, 8);
      Libc.GETRUSAGE.call(0, usage.address());
      return usage.get(JAVA_LONG, Child.MAXRSS_OFFSET);
    }
  }
}
