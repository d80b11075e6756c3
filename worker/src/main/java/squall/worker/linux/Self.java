package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The worker's own process. */
public final class Self {
  static final int PID = (int) ProcessHandle.current().pid();

  private static final int PR_SET_CHILD_SUBREAPER = 36;
  private static final int ARG_START_FIELD = 48;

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

  /** Overwrites a variable's value where other processes could read it: /proc/PID/environ. */
  public static void blot(String variable) {
    try (Arena arena = Arena.ofConfined()) {
      long value = Libc.GETENV.callLong(arena.allocateFrom(variable).address());
      if (value != 0) {
        Libc.MEMSET.call(value, '*', Libc.STRLEN.callLong(value));
      }
    }
  }

  /** Overwrites an option's value where other processes could read it: /proc/PID/cmdline. */
  public static void blotOption(String option) {
    String line = Processes.read("/proc/self/cmdline");
    Matcher given = Pattern.compile("\\x00" + option + "[=\\x00]([^\\x00]*)").matcher(line);
    while (given.find()) {
      String stat = Processes.read("/proc/self/stat");
      // The fields after the program's name start with the third.
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      long start = Long.parseLong(fields[ARG_START_FIELD - 3]);
      if (start > 0) {
        Libc.MEMSET.call(start + given.start(1), '*', given.group(1).length());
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
