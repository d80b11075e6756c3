package squall.worker.linux;

import java.io.File;
import java.util.stream.Stream;

/**
 * Tells when {@code ulimit -u} may have refused a user a process or a thread. The kernel does not
 * count such refusals. But it counts the machine's forks, and the user cannot have had more tasks
 * than at the last count plus the forks since. So no peak is missed, however short.
 */
public final class ProcessLimit {
  private final int userId;
  private final long limit;
  private long tasks;
  private long forksAtCount;

  /** For a user whose processes inherit the worker's limit. */
  public ProcessLimit(int userId) {
    this.userId = userId;
    limit = userId == 0 ? Long.MAX_VALUE : Processes.limit(Self.PID, "Max processes");
    if (limit != Long.MAX_VALUE) {
      count();
    }
  }

  /** Whether it may have been reached since the last call. */
  public boolean mayHaveBeenReached() {
    if (limit == Long.MAX_VALUE) {
      return false;
    }
    long most = tasks + forks() - forksAtCount;
    // A count reads a file for each process, so it waits until the bound is of little use.
    if (most >= limit / 2) {
      count();
    }
    return most >= limit;
  }

  private void count() {
    forksAtCount = forks();
    String[] names = new File("/proc").list();
    tasks =
        Stream.of(names == null ? new String[0] : names)
            .filter(name -> Character.isDigit(name.charAt(0)))
            .map(pid -> Processes.read("/proc/" + pid + "/status"))
            .filter(status -> (int) Processes.number(status, "Uid:") == userId)
            .mapToLong(status -> Processes.number(status, "Threads:"))
            .sum();
  }

  private static long forks() {
    return Processes.number(Processes.read("/proc/stat"), "processes ");
  }
}
