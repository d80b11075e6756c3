package squall.rig.part;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import squall.client.ConnectionSettings;
import squall.client.ServerUrl;

/** Starts, signals and measures other squall processes. None of them outlives this one. */
public final class Processes {
  private static final Set<Process> STARTED = ConcurrentHashMap.newKeySet();

  private static final List<Runnable> LAST_TASKS = new CopyOnWriteArrayList<>();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(Processes::endAll));
  }

  private Processes() {}

  /** Adds a task for the end of this process, even by Ctrl-C, once the others have been killed. */
  public static void afterEndingAll(Runnable task) {
    LAST_TASKS.add(task);
  }

  private static void endAll() {
    STARTED.forEach(Processes::kill);
    LAST_TASKS.forEach(Runnable::run);
  }

  /**
   * A squall command whose output goes to a log.
   *
   * @param cpus the cores to run it on, as taskset lists them, or "" for any
   */
  public static ProcessBuilder squall(List<String> arguments, String cpus, Path log) {
    String launcher = System.getProperty("squall.launcher");
    if (launcher == null) {
      throw new IllegalStateException("The rig must be started by the squall launcher.");
    }
    List<String> command =
        new ArrayList<>(cpus.isEmpty() ? List.of() : List.of("taskset", "-c", cpus));
    command.add(launcher);
    command.addAll(arguments);
    var toLog = ProcessBuilder.Redirect.appendTo(log.toFile());
    return new ProcessBuilder(command).redirectOutput(toLog).redirectError(toLog);
  }

  /** Points a command at a cluster, through variables that other users cannot read. */
  public static ProcessBuilder connected(ProcessBuilder command, ConnectionSettings cluster) {
    var variables = command.environment();
    variables.put(
        "SQUALL_SERVERS",
        cluster.servers().stream().map(ServerUrl::toString).collect(Collectors.joining(",")));
    variables.put("SQUALL_TOKEN", cluster.token().reveal());
    variables.put("SQUALL_CA_FILE", cluster.caFile() == null ? "" : cluster.caFile().toString());
    return command;
  }

  public static Process start(ProcessBuilder command) {
    try {
      Process process = command.start();
      STARTED.add(process);
      var _ = process.onExit().thenRun(() -> STARTED.remove(process));
      return process;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops a process and its descendants where they are. Their sockets stay open and silent. */
  public static void freeze(Process process) {
    // The parent first, so that it starts no child after they are listed.
    signal("STOP", Stream.of(process.toHandle()));
    signal("STOP", process.descendants());
  }

  public static void thaw(Process process) {
    signal("CONT", Stream.concat(process.descendants(), Stream.of(process.toHandle())));
  }

  /** Kills a process and its descendants, and waits for it to end. */
  public static void kill(Process process) {
    List<ProcessHandle> descendants = process.descendants().toList();
    process.toHandle().destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
    await(process);
  }

  /** Moves this process, and those that it starts from now on, to some cores. */
  public static void pinSelf(String cpus) {
    String pid = Long.toString(ProcessHandle.current().pid());
    if (quietly(List.of("taskset", "-a", "-c", "-p", cpus, pid)) != 0) {
      throw new IllegalArgumentException("taskset cannot use the cores '" + cpus + "'.");
    }
  }

  public static long cpuMs(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  /** 0 if the system does not say. */
  public static long rssBytes(ProcessHandle process) {
    return kibLine(Path.of("/proc", Long.toString(process.pid()), "status"), "VmRSS:");
  }

  /** 0 if the system does not say. */
  public static long availableMemoryBytes() {
    return kibLine(Path.of("/proc/meminfo"), "MemAvailable:");
  }

  private static long kibLine(Path file, String label) {
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.startsWith(label))
          .mapToLong(line -> 1024 * Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }

  private static void signal(String name, Stream<ProcessHandle> processes) {
    List<String> pids =
        processes.filter(ProcessHandle::isAlive).map(each -> Long.toString(each.pid())).toList();
    if (!pids.isEmpty()) {
      quietly(List.of("sh", "-c", "kill -" + name + " " + String.join(" ", pids)));
    }
  }

  private static int quietly(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    return await(start(builder.redirectOutput(ProcessBuilder.Redirect.DISCARD)));
  }

  private static int await(Process process) {
    return process.onExit().join().exitValue();
  }
}
