package squall.worker.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What other processes find at a real path, as far as this one may look into them. */
public final class Views {
  /** A mark has nineteen digits, unlike any limit that a person would set. */
  private static final long LEAST_MARK = 1_000_000_000_000_000_000L;

  private Views() {}

  /** Whether it finds there what this process does. */
  public static boolean shows(long pid, Path path) {
    try {
      return Files.isSameFile(path, seenBy(pid, path));
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether it finds another folder there. */
  public static boolean covers(long pid, Path folder) {
    return Files.isDirectory(seenBy(pid, folder)) && !shows(pid, folder);
  }

  public static boolean isOfAJob(int pid) throws IOException {
    return Processes.mark(pid) >= LEAST_MARK;
  }

  /** Hides a path from a process of any worker's, if it can. One with no mark is left alone. */
  public static void hideFromJob(int pid, Path path) {
    try {
      if (isOfAJob(pid) && shows(pid, path)) {
        Namespaces.hideFrom(pid, path);
      }
    } catch (IOException _) {
      // It has ended, or it still shows the path.
    }
  }

  /** A text that changes with the machine's mounts. */
  public static String ownMounts() {
    return Processes.read("/proc/self/mountinfo");
  }

  private static Path seenBy(long pid, Path path) {
    return Path.of("/proc/" + pid + "/root", path.toString());
  }
}
