package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.Supplier;

/** Makes a child of root, or for a moment one of its threads, another user. */
public final class Account extends Restriction {
  private final int uid;
  private final int gid;
  private final int[] groups;

  public Account(int uid, int gid, int[] groups) {
    this.uid = uid;
    this.gid = gid;
    this.groups = groups.clone();
  }

  /**
   * Does something on this thread with this account's rights to files, and with no group of the
   * worker's. The calls are raw, since libc's would change every thread.
   */
  <T> T actFor(Supplier<T> action) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int count = Libc.SYSCALL.checked(SystemCall.GETGROUPS.number(), 0);
      MemorySegment own = arena.allocate(JAVA_INT, count);
      Libc.SYSCALL.checked(SystemCall.GETGROUPS.number(), count, own.address());
      setGroups(arena.allocateFrom(JAVA_INT, groups));
      try {
        return Self.withFileIds(uid, gid, action);
      } finally {
        setGroups(own);
      }
    }
  }

  private static void setGroups(MemorySegment groups) throws IOException {
    Libc.SYSCALL.checked(
        SystemCall.SETGROUPS.number(), groups.byteSize() / Integer.BYTES, groups.address());
  }

  @Override
  void addTo(ChildSteps steps) {
    steps.add(SystemCall.SETGROUPS, groups.length, steps.integers(groups));
    steps.add(SystemCall.SETRESGID, gid, gid, gid);
    steps.add(SystemCall.SETRESUID, uid, uid, uid);
  }
}
