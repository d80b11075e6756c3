package squall.worker.linux;

import static squall.worker.linux.Processes.number;
import static squall.worker.linux.Processes.read;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The memory that only killing some processes can free. This is slow for large ones. */
public final class MemoryUse {
  /** PF_FORKNOEXEC: it has not run a program of its own yet. */
  private static final long STILL_A_COPY = 0x40;

  private static final Pattern NEXT_MAPPING = Pattern.compile("\n(?=[0-9a-f]+-[0-9a-f]+ )");

  /** Shared memory, as against a file that happens to lie on a tmpfs. */
  private static final Pattern SHARED_MEMORY =
      Pattern.compile("( \\(deleted\\)| /(dev|run)/shm/[^/]*| \\[anon_shmem:.*)$");

  private MemoryUse() {}

  /** One process's part of the sum, and all that it had mapped just before that was read. */
  private record Share(int pid, long kib, long mappedKib) {
    /** What it has let go of since may have been counted again, in the shares of the others. */
    long stillHeldKib() {
      return Math.max(0, kib - Math.max(0, mappedKib - MemoryUse.mappedKib(pid)));
    }
  }

  /** Cached files are left out, and pages that several share are divided among them. */
  public static long kib(List<Integer> pids) {
    List<Share> counted = new ArrayList<>();
    long largestClosedKib = 0;
    for (int pid : pids) {
      if (borrowsParents(pid)) {
        continue;
      }
      long mappedKib = mappedKib(pid);
      String shares = readPrivate(pid, "smaps_rollup");
      if (shares.isEmpty()) {
        // We cannot see what these share, so only the largest is certain.
        largestClosedKib = Math.max(largestClosedKib, number(status(pid), "RssAnon:"));
      } else {
        long inTmpfsKib = number(shares, "Pss_Shmem:");
        long sharedKib = inTmpfsKib == 0 ? 0 : Math.min(inTmpfsKib, sharedMemoryKib(pid));
        long ownKib = number(shares, "Pss_Anon:") + number(shares, "SwapPss:");
        counted.add(new Share(pid, ownKib + sharedKib, mappedKib));
      }
    }
    return counted.stream().mapToLong(Share::stillHeldKib).sum() + largestClosedKib;
  }

  private static long mappedKib(int pid) {
    String status = status(pid);
    return number(status, "RssAnon:") + number(status, "RssShmem:") + number(status, "VmSwap:");
  }

  /**
   * Between vfork and exec a child runs in its parent's memory, and /proc shows all of it for both.
   * A forked child starts with none of its parent's file pages, so its figures differ.
   */
  private static boolean borrowsParents(int pid) {
    String stat = read("/proc/" + pid + "/stat");
    String[] fields = stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", 8);
    if (fields.length < 8 || (Long.parseLong(fields[6]) & STILL_A_COPY) == 0) {
      return false;
    }
    int parent = Integer.parseInt(fields[1]);
    String before = status(parent);
    String own = status(pid);
    String after = status(parent);
    return Stream.of("RssAnon:", "RssFile:")
        .allMatch(name -> isBetween(number(own, name), number(before, name), number(after, name)));
  }

  private static boolean isBetween(long value, long one, long other) {
    return Math.min(one, other) <= value && value <= Math.max(one, other);
  }

  private static long sharedMemoryKib(int pid) {
    return NEXT_MAPPING
        .splitAsStream(readPrivate(pid, "smaps"))
        .filter(mapping -> SHARED_MEMORY.matcher(mapping.lines().findFirst().orElse("")).find())
        .mapToLong(mapping -> number(mapping, "Pss:"))
        .sum();
  }

  private static String status(int pid) {
    return read("/proc/" + pid + "/status");
  }

  private static String readPrivate(int pid, String name) {
    String path = "/proc/" + pid + "/" + name;
    String text = read(path);
    return text.isEmpty() ? Self.asOwnerOf("/proc/" + pid, () -> read(path)) : text;
  }
}
