package squall.platform.real;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** One of this process's threads as Linux sees it, which may be a native library's. */
record OwnThread(int id) {
  private static final Path TASKS = Path.of("/proc/self/task");
  private static final int SCHED_IDLE = 5;
  private static final int PRIO_PROCESS = 0;
  private static final int MS_IN_TICK = 10;

  // In the file "stat", counted from the field after the name.
  private static final int USER_TICKS = 11;
  private static final int SYSTEM_TICKS = 12;
  private static final int NICENESS = 16;
  private static final int POLICY = 38;

  /** One that waits for the disk is neither runnable nor asleep. */
  record Status(
      String name,
      boolean runnable,
      boolean asleep,
      long cpuMs,
      int niceness,
      boolean inIdleClass) {}

  /** None on other systems. */
  static List<OwnThread> named(String name) {
    File[] tasks = TASKS.toFile().listFiles();
    return (tasks == null ? Stream.<File>empty() : Stream.of(tasks))
        .map(task -> new OwnThread(Integer.parseInt(task.getName())))
        .filter(thread -> thread.status().name().equals(name))
        .toList();
  }

  /** A thread that has ended has no name, and is asleep. */
  Status status() {
    try {
      String stat = Files.readString(TASKS.resolve(id + "/stat"), ISO_8859_1);
      int nameEnd = stat.lastIndexOf(')');
      List<String> fields = Splitter.on(' ').splitToList(stat.substring(nameEnd + 2));
      long ticks =
          Long.parseLong(fields.get(USER_TICKS)) + Long.parseLong(fields.get(SYSTEM_TICKS));
      return new Status(
          stat.substring(stat.indexOf('(') + 1, nameEnd),
          fields.getFirst().equals("R"),
          fields.getFirst().equals("S"),
          ticks * MS_IN_TICK,
          Integer.parseInt(fields.get(NICENESS)),
          Integer.parseInt(fields.get(POLICY)) == SCHED_IDLE);
    } catch (IOException _) {
      return new Status("", false, true, 0, 0, false);
    }
  }

  /** Only a privileged process could undo it. */
  void lowerBy(int steps) {
    var signature = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
    LibC.call("setpriority", signature, PRIO_PROCESS, id, status().niceness() + steps);
  }

  /** Never for a thread that runs Java: all others would wait for it at the collector's pauses. */
  void enterIdleClass() {
    try (Arena arena = Arena.ofConfined()) {
      var signature = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);
      LibC.call("sched_setscheduler", signature, id, SCHED_IDLE, arena.allocate(JAVA_INT));
    }
  }
}
