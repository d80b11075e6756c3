package squall.cli.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.cli.Main;
import squall.server.host.config.NamedValues;

/**
 * The background processes of a local cluster. Each is known by its command line, which names the
 * cluster's folder, and never by a recorded pid: that may be stale, or a stranger's by now.
 */
public final class Processes {
  private static final long POLL_MS = 25;
  private static final Duration KILL_TAKES = Duration.ofSeconds(30);

  private static final Pattern CONFIG = Pattern.compile("\0--config[=\0]([^\0]+)");

  /** These may be meant for another cluster. */
  private static final Set<String> NOT_INHERITED =
      Set.of("SQUALL_SERVERS", "SQUALL_TOKEN", "SQUALL_CA_FILE", "SQUALL_CLUSTER", "SQUALL_CONFIG");

  private Processes() {}

  /** Starts a command in a session of its own, which outlives this terminal. */
  public static Process start(List<String> command, Path log, Map<String, String> environment)
      throws IOException {
    List<String> detached = new ArrayList<>(List.of("setsid"));
    detached.addAll(command);
    ProcessBuilder builder =
        new ProcessBuilder(detached)
            .directory(log.resolveSibling("").toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    builder.environment().clear();
    builder.environment().putAll(environment);
    builder
        .environment()
        .keySet()
        .removeIf(name -> NOT_INHERITED.contains(name) || NamedValues.isVariable(name));
    return builder.start();
  }

  /** The processes that run a part's command, whoever started them. */
  public static List<ProcessHandle> running(LocalCluster.Part part) {
    return ProcessHandle.allProcesses().filter(process -> runs(process, part)).toList();
  }

  /** Asks parts to end, kills those that take longer than the grace, and says how many ran. */
  static int stop(List<? extends LocalCluster.Part> parts, Duration grace)
      throws IOException, InterruptedException {
    List<ProcessHandle> processes = parts.stream().flatMap(part -> running(part).stream()).toList();
    for (ProcessHandle process : processes) {
      process.destroy();
      signal(process, "CONT"); // A paused process cannot act on TERM.
    }
    if (!awaitEnd(processes, grace)) {
      processes.forEach(ProcessHandle::destroyForcibly);
      if (!awaitEnd(processes, KILL_TAKES)) {
        throw new IOException("Some of the processes " + processes + " could not be ended.");
      }
    }
    return processes.size();
  }

  /** Sends a signal that Java has no call for, such as STOP or CONT. */
  public static void signal(ProcessHandle process, String name)
      throws IOException, InterruptedException {
    if (process.isAlive()) {
      new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", name, Long.toString(process.pid()))
          .redirectError(Redirect.DISCARD)
          .start()
          .waitFor();
    }
  }

  /** True also of a process whose parent has not yet collected it, which Java calls alive. */
  public static boolean hasEnded(ProcessHandle process) {
    // Its ports and locks are let go only when the last of its threads has ended.
    String[] threads = new File("/proc/" + process.pid() + "/task").list();
    return !process.isAlive()
        || threads == null
        || (threads.length == 1 && proc(process, "status").contains("State:\tZ"));
  }

  private static boolean awaitEnd(List<ProcessHandle> processes, Duration limit)
      throws InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!processes.stream().allMatch(Processes::hasEnded)) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Thread.sleep(POLL_MS);
    }
    return true;
  }

  private static boolean runs(ProcessHandle process, LocalCluster.Part part) {
    List<String> command = part.command();
    List<String> arguments = arguments(commandLine(process), command.getFirst());
    if (Collections.indexOfSubList(arguments, command.subList(1, command.size())) == 0) {
      return true;
    }
    return part instanceof LocalCluster.Server
        && arguments.indexOf("server") == 0
        && namesConfig(process, arguments, Path.of(command.getLast()));
  }

  /**
   * Empty unless it is Squall. The launcher is first a shell running its script, and then a JVM
   * running the main class.
   */
  private static List<String> arguments(List<String> line, String launcher) {
    boolean script =
        line.size() > 1 && line.getFirst().endsWith("bash") && line.get(1).equals(launcher);
    int last = script ? 1 : line.indexOf(Main.class.getName());
    return last < 0 ? List.of() : line.subList(last + 1, line.size());
  }

  /** A server that was started by hand may spell its file in any way. */
  private static boolean namesConfig(ProcessHandle process, List<String> arguments, Path config) {
    Matcher named = CONFIG.matcher(String.join("\0", arguments));
    try {
      Path folder = Path.of("/proc/" + process.pid(), "cwd");
      return named.find()
          && folder.resolve(named.group(1)).toRealPath().equals(config.toRealPath());
    } catch (IOException _) {
      return false; // It has ended, is another user's, or names a file that is not there.
    }
  }

  private static List<String> commandLine(ProcessHandle process) {
    return Splitter.on('\0').splitToList(proc(process, "cmdline"));
  }

  /** Java's own view of a command line is cut off at 4 KiB. */
  private static String proc(ProcessHandle process, String file) {
    try {
      return new String(Files.readAllBytes(Path.of("/proc/" + process.pid(), file)), UTF_8);
    } catch (IOException _) {
      return ""; // It has ended meanwhile.
    }
  }
}
