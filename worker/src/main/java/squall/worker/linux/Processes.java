package squall.worker.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.StringTokenizer;
import java.util.stream.Stream;

/** What /proc says of processes. One that has gone has no children, mark or memory. */
public final class Processes {
  public static final long UNREADABLE_MARK = 0;

  /** The kernel hands orphans to our first thread, which starts no process of its own. */
  private static final String ORPHANS = childList(Self.PID, String.valueOf(Self.PID));

  /** Its place in /proc/PID/stat, counted from the field after the name. */
  private static final int EXIT_STATUS = 49;

  private static final int FLAGS = 6;

  /** Its user and system time, and those of the children that it has waited for. */
  private static final int FIRST_TIME = 11;

  private static final int PAGE_BYTES = 4_096;
  private static final int TIMES = 4;
  private static final int TICK_MS = 10;
  private static final long FORKED_WITHOUT_EXEC = 0x40;

  private Processes() {}

  /** A process's resident memory, now and at its highest. */
  public record Memory(long nowKib, long peakKib) {}

  /** The processes that became our children when their parents ended. */
  public static List<Integer> orphans() throws Descriptor.Unavailable {
    List<Integer> pids = new ArrayList<>();
    addNumbers(readOrFail(ORPHANS), pids);
    return pids;
  }

  /** These processes and all their descendants, parents first. */
  public static List<Integer> withDescendants(List<Integer> roots) {
    List<Integer> pids = new ArrayList<>(roots);
    for (int i = 0; i < pids.size(); i++) {
      pids.addAll(children(pids.get(i)));
    }
    return pids;
  }

  public static List<Integer> children(int pid) {
    List<Integer> pids = new ArrayList<>();
    String[] threads = new File("/proc/" + pid + "/task").list();
    for (String thread : threads == null ? new String[0] : threads) {
      addNumbers(read(childList(pid, thread)), pids);
    }
    return pids;
  }

  /** The mark that {@link Spawner} gave it or an ancestor. */
  public static long mark(int pid) throws Descriptor.Unavailable {
    String limit = field(readOrFail("/proc/" + pid + "/limits"), "Max file locks");
    return Character.isDigit(limit.charAt(0)) ? Long.parseUnsignedLong(limit) : Spawner.UNMARKED;
  }

  /** A variable that it began with, or "" if it has none that we may read. */
  public static String variable(int pid, String name) {
    String all =
        "\0" + new String(read("/proc/" + pid + "/environ").getBytes(ISO_8859_1), UTF_8) + "\0";
    int at = all.indexOf("\0" + name + "=");
    return at < 0 ? "" : all.substring(at + name.length() + 2, all.indexOf(0, at + 1));
  }

  /** Where it has got to in a file that it has open, or 0 if that is not known. */
  public static long offset(int pid, int descriptor) {
    return Long.parseLong(field("\n" + read("/proc/" + pid + "/fdinfo/" + descriptor), "pos:"));
  }

  /** A name for its user namespace, which it keeps until it is collected, or else "". */
  public static String userNamespace(int pid) {
    try {
      return Files.readSymbolicLink(Path.of("/proc/" + pid + "/ns/user")).toString();
    } catch (IOException _) {
      return "";
    }
  }

  /** A soft limit, by its name in /proc. The greatest long stands for none. */
  static long limit(int pid, String name) {
    String limit = field(read("/proc/" + pid + "/limits"), name);
    return Character.isDigit(limit.charAt(0)) ? Long.parseLong(limit) : Long.MAX_VALUE;
  }

  public static Memory memory(int pid) {
    String status = read("/proc/" + pid + "/status");
    return new Memory(number(status, "VmRSS:"), number(status, "VmHWM:"));
  }

  /** With the children that it has waited for. */
  public static long cpuMs(int pid) {
    return TICK_MS
        * Stream.of(statFields(read("/proc/" + pid + "/stat")))
            .skip(FIRST_TIME)
            .limit(TIMES)
            .mapToLong(Long::parseLong)
            .sum();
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

  /** Whether its first thread does. */
  public static boolean blocks(int pid, Signal signal) {
    return lists(pid, "SigBlk:", signal);
  }

  /**
   * Whether it handles or blocks one signal, and does not block another. It looks only once, since
   * a shell blocks all signals for a moment at each fork.
   */
  public static boolean takesButDoesNotBlock(int pid, Signal taken, Signal unblocked) {
    String status = read("/proc/" + pid + "/status");
    long blocked = signals(status, "SigBlk:");
    return ((signals(status, "SigCgt:") | blocked) & bit(taken)) != 0
        && (blocked & bit(unblocked)) == 0;
  }

  /** That hides which signals it waits for. */
  public static boolean isInSigwait(int pid) {
    return sleepsIn(pid).contains("sigtimedwait");
  }

  /** Dash and timeout wait for CHLD instead of calling wait. */
  public static boolean waitsForAChild(int pid) {
    String function = sleepsIn(pid);
    return function.contains("do_wait") || function.contains("sigsuspend");
  }

  private static String sleepsIn(int pid) {
    return readAsOwner(pid, "wchan");
  }

  private static String readAsOwner(int pid, String file) {
    String process = "/proc/" + pid;
    return Self.asOwnerOf(process, () -> read(process + "/" + file));
  }

  /** Whether it is not asleep, and has run no program of its own since it was forked. */
  public static boolean isBusyFork(int pid) {
    String[] fields = statFields(read("/proc/" + pid + "/stat"));
    return fields.length > FLAGS
        && !fields[0].equals("S")
        && (Long.parseLong(fields[FLAGS]) & FORKED_WITHOUT_EXEC) != 0;
  }

  /** One that has ended runs no more either. */
  public static boolean isStopped(int pid) {
    return "TtZX0".contains(field(read("/proc/" + pid + "/status"), "State:"));
  }

  /** For a child of ours. A fatal signal stays pending until the process is collected. */
  public static boolean isSignalledOrEnded(int pid) {
    String status = read("/proc/" + pid + "/status");
    long pauses = bit(Signal.STOP) | bit(Signal.CONT) | bit(Signal.TSTP);
    return field(status, "State:").equals("Z") || (signals(status, "ShdPnd:") & ~pauses) != 0;
  }

  /** As a shell would give it, for one that has ended and is not yet collected. Otherwise -1. */
  public static int exitCode(int pid) {
    String[] fields = statFields(readAsOwner(pid, "stat"));
    if (!fields[0].equals("Z")) {
      return -1;
    }
    int status = Integer.parseInt(fields[EXIT_STATUS]);
    return (status & 0x7f) == 0 ? status >> 8 : 128 + (status & 0x7f);
  }

  /** Those after the name, which may hold anything. */
  private static String[] statFields(String stat) {
    return stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", -1);
  }

  private static boolean lists(int pid, String name, Signal signal) {
    return (signals(read("/proc/" + pid + "/status"), name) & bit(signal)) != 0;
  }

  private static long signals(String status, String name) {
    return Long.parseUnsignedLong(field(status, name), 16);
  }

  private static long bit(Signal signal) {
    return 1L << (signal.number() - 1);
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

  /** The ID by which it knows itself, in its own PID namespace. */
  public static int ownId(int pid) {
    return Stream.of(read("/proc/" + pid + "/status").split("\n", -1))
        .filter(line -> line.startsWith("NSpid:"))
        .map(line -> Integer.valueOf(line.substring(line.lastIndexOf('\t') + 1)))
        .findFirst()
        .orElse(pid);
  }

  public static int parent(int pid) {
    return (int) number(read("/proc/" + pid + "/status"), "PPid:");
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

  /** Tells a file that the machine could not open just now from one that is gone or hidden. */
  private static String readOrFail(String path) throws Descriptor.Unavailable {
    try (Descriptor file = Descriptor.open(Path.of(path))) {
      StringBuilder text = new StringBuilder();
      byte[] page = new byte[PAGE_BYTES];
      for (int count = file.read(page); count != 0; count = file.read(page)) {
        text.append(new String(page, 0, Math.max(0, count), ISO_8859_1));
      }
      return text.toString();
    } catch (Descriptor.Unavailable e) {
      throw e;
    } catch (IOException _) {
      return "";
    }
  }

  static String read(String path) {
    try (InputStream file = new FileInputStream(path)) {
      return new String(file.readAllBytes(), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
