package squall.worker.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import squall.worker.linux.EventLoop;
import squall.worker.linux.Processes;

/**
 * Finds checkpoints that lie in a container's own files, where no save can reach the worker. Lives
 * on the event loop. See journal/bugs/container-loses-saves.md.
 */
final class StraySaves {
  private static final long LOOK_MS = 1_000;
  private static final long RAREST_LOOK_MS = 10_000;

  /** On a machine with many containers, looking takes one part in so many of a thread's time. */
  private static final long SHARE = 100;

  private final EventLoop loop;
  private final Supervisor supervisor;
  private final Map<JobFolder, Runnable> watched = new HashMap<>();
  private boolean looking;

  StraySaves(Supervisor supervisor) {
    this.supervisor = supervisor;
    loop = supervisor.loop;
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
          List<String> roots = Processes.roots();
          return folders.stream().filter(it -> hasStraySave(it, roots)).toList();
        },
        found -> {
          found.stream().map(watched::remove).filter(Objects::nonNull).forEach(Runnable::run);
          lookIn(Math.clamp(SHARE * (loop.nowMs() - beganMs), LOOK_MS, RAREST_LOOK_MS));
        });
  }

  private static boolean hasStraySave(JobFolder own, List<String> roots) {
    return roots.stream().anyMatch(it -> isStray(own, new JobFolder(Path.of(it + own.root()))));
  }

  /** A job that has a checkpoint may carry its container's saves out by itself. */
  private static boolean isStray(JobFolder own, JobFolder seen) {
    try {
      return Files.exists(seen.checkpoint())
          && !Files.isSameFile(seen.exchange(), own.exchange())
          && !Files.exists(own.checkpoint());
    } catch (IOException _) {
      return false;
    }
  }
}
