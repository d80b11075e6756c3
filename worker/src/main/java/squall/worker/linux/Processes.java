package squall.worker.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.StringTokenizer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What /proc says of processes. One that has gone has no children, mark or memory. */
public final class Processes {
  public static final long UNREADABLE_MARK = 0;

  /** The kernel hands orphans to our first thread, which starts no process of its own. */
  private static final String ORPHANS = childList(Self.PID, String.valueOf(Self.PID));

  private static final int LONGEST_SCRIPT = 1 << 20;
  private static final int LONGEST_LIBRARY = 1 << 16;
  private static final int FIRST_DESCRIPTORS = 256;

  private static final Pattern SCRIPT_FOLDER =
      Pattern.compile("[^\\x00]*+\\x00(?![-+])(?:([^\\x00]*)/)?[^/\\x00]++\\x00");

  /** Where each shell keeps its script open. */
  private static final Map<String, Integer> SCRIPT_DESCRIPTORS = Map.of("bash", 255, "dash", 10);

  /** A program, and options up to one with a c. Some of them take a word, as in -o pipefail. */
  private static final Pattern SCRIPT_IN_ARGUMENTS =
      Pattern.compile("[^\0]*\0([-+][-\\w]*\0|(?<=[oO]\0)\\w+\0){0,16}?-[a-zA-Z]*c[a-zA-Z]*\0");

  private Processes() {}

  /** A process's resident memory, now and at its highest. */
  public record Memory(long nowKib, long peakKib) {}

  /** The processes that became our children when their parents ended. */
  public static List<Integer> orphans() {
    List<Integer> pids = new ArrayList<>();
    addNumbers(read(ORPHANS), pids);
    return pids;
  }

  /** These processes and all their descendants, parents first. */
  public static List<Integer> withDescendants(List<Integer> roots) {
    List<Integer> pids = new ArrayList<>(roots);
    for (int i = 0; i < pids.size(); i++) {
      String[] threads = new File("/proc/" + pids.get(i) + "/task").list();
      for (String thread : threads == null ? new String[0] : threads) {
        addNumbers(read(childList(pids.get(i), thread)), pids);
      }
    }
    return pids;
  }

  /** The mark that {@link Spawner} gave it or an ancestor. */
  public static long mark(int pid) {
    String limit = field(read("/proc/" + pid + "/limits"), "Max file locks");
    return Character.isDigit(limit.charAt(0)) ? Long.parseUnsignedLong(limit) : Spawner.UNMARKED;
  }

  public static Memory memory(int pid) {
    String status = read("/proc/" + pid + "/status");
    return new Memory(number(status, "VmRSS:"), number(status, "VmHWM:"));
  }

  /** What the worker and the processes that it has reaped have written, or 0 if none counts. */
  public static long ownWrittenBytes() {
    return number(read("/proc/self/io"), "wchar:");
  }

  /** How many processes the kernel has killed for want of memory since it booted. */
  public static long outOfMemoryKills() {
    return number(read("/proc/vmstat"), "oom_kill ");
  }

  public static boolean hasHandler(int pid, Signal signal) {
    return lists(pid, "SigCgt:", signal);
  }

  public static boolean ignores(int pid, Signal signal) {
    return lists(pid, "SigIgn:", signal);
  }

  /** Whether its first thread blocks it, or is in sigwait, which hides what it blocks. */
  public static boolean blocks(int pid, Signal signal) {
    String process = "/proc/" + pid;
    return Self.asOwnerOf(process, () -> read(process + "/wchan")).contains("sigtimedwait")
        || lists(pid, "SigBlk:", signal);
  }

  private static boolean lists(int pid, String name, Signal signal) {
    long signals = Long.parseUnsignedLong(field(read("/proc/" + pid + "/status"), name), 16);
    return (signals & (1L << (signal.number() - 1))) != 0;
  }

  /** The ID of a thread that still runs, if the first has left. Only such a one shows memory. */
  public static int livingThread(int pid) {
    String[] threads = new File("/proc/" + pid + "/task").list();
    return Stream.of(threads == null ? new String[0] : threads)
        .map(Integer::valueOf)
        .filter(thread -> memory(thread).nowKib() > 0)
        .findFirst()
        .orElse(pid);
  }

  /**
   * The script that a bash or a dash runs, or its arguments if they hold that, or "". This waits
   * for the storage that holds the script.
   */
  public static String shellScript(int pid) {
    Integer descriptor = SCRIPT_DESCRIPTORS.get(shellName(pid));
    return Self.asOwnerOf(
        "/proc/" + pid,
        () -> {
          try {
            return descriptor == null ? "" : shellScript(pid, descriptor);
          } catch (IOException _) {
            return "";
          }
        });
  }

  public static boolean isShell(int pid) {
    return SCRIPT_DESCRIPTORS.containsKey(shellName(pid));
  }

  public static boolean isBash(int pid) {
    return shellName(pid).equals("bash");
  }

  /** Its file may have a version in its name, or have been replaced by an upgrade. */
  private static String shellName(int pid) {
    return programName(pid).replaceFirst("(-?[0-9][0-9.]*|-static)?( \\(deleted\\))?$", "");
  }

  /** The name of the file that it runs, or "". */
  public static String programName(int pid) {
    String process = "/proc/" + pid;
    return Self.asOwnerOf(
        process,
        () -> {
          try {
            return String.valueOf(Files.readSymbolicLink(Path.of(process, "exe")).getFileName());
          } catch (IOException _) {
            return "";
          }
        });
  }

  /** Whether one of its first descriptors is an epoll or a signalfd. */
  public static boolean hasEventLoop(int pid) {
    String process = "/proc/" + pid;
    return Self.asOwnerOf(
        process,
        () -> {
          try (Stream<Path> descriptors = Files.list(Path.of(process, "fd"))) {
            return descriptors.limit(FIRST_DESCRIPTORS).anyMatch(Processes::deliversEvents);
          } catch (IOException | UncheckedIOException _) {
            return false;
          }
        });
  }

  private static boolean deliversEvents(Path descriptor) {
    try {
      String kind = Files.readSymbolicLink(descriptor).toString();
      return kind.equals("anon_inode:[eventpoll]") || kind.equals("anon_inode:[signalfd]");
    } catch (IOException _) {
      return false;
    }
  }

  public static long threads(int pid) {
    return number(read("/proc/" + pid + "/status"), "Threads:");
  }

  /** Though its parent may not have asked yet. */
  public static boolean hasEnded(int pid) {
    String status = read("/proc/" + pid + "/status");
    return status.isEmpty()
        || (field(status, "State:").equals("Z") && number(status, "Threads:") <= 1);
  }

  /** The name that its last exec gave it, which it keeps until it is collected. */
  public static String name(int pid) {
    return read("/proc/" + pid + "/comm").strip();
  }

  /** Whether it is known to have collected no child, as the page faults of one would show. */
  public static boolean hasWaitedForNone(int pid) {
    String stat = read("/proc/" + pid + "/stat");
    List<String> fields = List.of(stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", -1));
    return fields.size() > 8 && !fields.get(7).equals("0") && fields.get(8).equals("0");
  }

  public static int parent(int pid) {
    return (int) number(read("/proc/" + pid + "/status"), "PPid:");
  }

  /** Its parent, if it is a copy of that, as a subshell is. */
  public static OptionalInt original(int pid) {
    String arguments = read("/proc/" + pid + "/cmdline");
    int parent = parent(pid);
    boolean isCopy = !arguments.isEmpty() && arguments.equals(read("/proc/" + parent + "/cmdline"));
    return isCopy ? OptionalInt.of(parent) : OptionalInt.empty();
  }

  /** A subshell has closed the script, which the shell that it is a copy of still has open. */
  private static String shellScript(int pid, int descriptor) throws IOException {
    String arguments = read("/proc/" + pid + "/cmdline");
    if (SCRIPT_IN_ARGUMENTS.matcher(arguments).lookingAt()) {
      return arguments.replace('\0', '\n');
    }
    Path script = Path.of("/proc/" + pid + "/fd/" + descriptor);
    if (Files.isRegularFile(script)) {
      return Files.size(script) <= LONGEST_SCRIPT ? read(script.toString()) : "";
    }
    OptionalInt parent = original(pid);
    return parent.isPresent() ? shellScript(parent.getAsInt(), descriptor) : "";
  }

  /** What {@code dirname "$0"} gives in a shell, if its first argument is its script. */
  public static Optional<String> scriptFolder(int pid) {
    Matcher script = SCRIPT_FOLDER.matcher(read("/proc/" + pid + "/cmdline"));
    return script.lookingAt()
        ? Optional.of(Objects.requireNonNullElse(script.group(1), "."))
        : Optional.empty();
  }

  /** The text of a plain file, as a process would find it. This waits for the file's storage. */
  public static Optional<String> shellLibrary(int pid, String path) {
    String process = "/proc/" + pid;
    File file = new File(process + (path.startsWith("/") ? "/root" : "/cwd/") + path);
    return Self.asOwnerOf(
        process,
        () ->
            Optional.of(file)
                .filter(it -> it.isFile() && it.length() <= LONGEST_LIBRARY)
                .map(it -> read(it.getPath()))
                .filter(text -> !text.isEmpty()));
  }

  static int ownOomScore() {
    String score = read("/proc/self/oom_score_adj").strip();
    return score.isEmpty() ? 0 : Integer.parseInt(score);
  }

  /** More than the number of any descriptor that the worker has open. */
  static long ownDescriptorRoom() throws IOException {
    return number(Files.readString(Path.of("/proc/self/status"), ISO_8859_1), "FDSize:");
  }

  static void requireChildLists() throws IOException {
    if (!new File(ORPHANS).exists()) {
      throw new IOException("A worker needs /proc, and a kernel built with CONFIG_PROC_CHILDREN.");
    }
  }

  private static String childList(int pid, String thread) {
    return "/proc/" + pid + "/task/" + thread + "/children";
  }

  private static void addNumbers(String text, List<Integer> numbers) {
    for (StringTokenizer words = new StringTokenizer(text); words.hasMoreTokens(); ) {
      numbers.add(Integer.valueOf(words.nextToken()));
    }
  }

  static long number(String text, String name) {
    return Long.parseLong(field(text, name));
  }

  /** The word after a name that starts a line, or "0". */
  private static String field(String text, String name) {
    int at = text.indexOf("\n" + name);
    return at < 0 ? "0" : new StringTokenizer(text.substring(at + 1 + name.length())).nextToken();
  }

  static String read(String path) {
    try (InputStream file = new FileInputStream(path)) {
      return new String(file.readAllBytes(), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
