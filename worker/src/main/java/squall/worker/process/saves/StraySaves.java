package squall.worker.process.saves;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import squall.api.Cause;
import squall.api.Lease;
import squall.worker.linux.EventLoop;
import squall.worker.process.folders.JobFolder;
import squall.worker.process.tree.Supervisor;

/**
 * Finds checkpoints that lie in a container's own files, where no save can reach the worker. A job
 * may yet carry those out by itself, so a find alone fails none. Lives on the event loop. See
 * journal/bugs/container-loses-saves.md.
 */
public final class StraySaves {
  /** After so many attempts have lost their saves that way, a job is not begun afresh again. */
  private static final int MOST_LOSSES = 3;

  private static final long LOOK_MS = 1_000;
  private static final long RAREST_LOOK_MS = 10_000;

  /** On a machine with many containers, looking takes one part in so many of a thread's time. */
  private static final long SHARE = 100;

  private final EventLoop loop;
  private final Supervisor supervisor;
  private final Map<JobFolder, Runnable> watched = new HashMap<>();
  private boolean looking;

  public StraySaves(EventLoop loop, Supervisor supervisor) {
    this.loop = loop;
    this.supervisor = supervisor;
  }

  /** How many of a job's attempts have ended with saves only in a container, if it has no other. */
  static long losses(Lease lease) {
    return lease.hasCheckpoint()
        ? 0
        : lease.getAttemptsList().stream()
            .filter(it -> it.getCause() == Cause.CAUSE_SAVED_IN_CONTAINER)
            .count();
  }

  static boolean wouldNeverEnd(Lease lease) {
    return losses(lease) >= MOST_LOSSES;
  }

  void watch(JobFolder folder, Runnable onFound) {
    watched.put(folder, onFound);
    if (!looking) {
      lookIn(LOOK_MS);
    }
  }

  void forget(JobFolder folder) {
    watched.remove(folder);
  }

  private void lookIn(long ms) {
    looking = !watched.isEmpty();
    if (looking) {
      loop.schedule(ms, () -> look(List.copyOf(watched.keySet()), loop.nowMs()));
    }
  }

  private void look(List<JobFolder> folders, long beganMs) {
    supervisor.inspect(
        () -> {
          Collection<String> roots = folders.isEmpty() ? List.of() : roots();
          return folders.stream().filter(it -> hasStraySave(it, roots)).toList();
        },
        found -> {
          found.stream().map(watched::remove).filter(Objects::nonNull).forEach(Runnable::run);
          lookIn(Math.clamp(SHARE * (loop.nowMs() - beganMs), LOOK_MS, RAREST_LOOK_MS));
        });
  }

  /** A way into each mount namespace of the machine, since Docker's are no job's descendants. */
  private static Collection<String> roots() {
    Map<Path, String> roots = new HashMap<>();
    String[] pids = new File("/proc").list((_, name) -> Character.isDigit(name.charAt(0)));
    for (String pid : pids == null ? new String[0] : pids) {
      try {
        roots.put(
            Files.readSymbolicLink(Path.of("/proc", pid, "ns/mnt")), "/proc/" + pid + "/root");
      } catch (IOException _) {
        // It has ended, or is another user's.
      }
    }
    return roots.values();
  }

  private static boolean hasStraySave(JobFolder own, Collection<String> roots) {
    return roots.stream().anyMatch(it -> isStray(own, new JobFolder(Path.of(it + own.root()))));
  }

  private static boolean isStray(JobFolder own, JobFolder seen) {
    try {
      return Files.exists(seen.checkpoint()) && !Files.isSameFile(seen.exchange(), own.exchange());
    } catch (IOException _) {
      return false;
    }
  }
}
