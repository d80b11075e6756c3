package squall.worker.process.confinement;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import squall.worker.linux.FolderEvents;
import squall.worker.linux.Namespaces;
import squall.worker.linux.Processes;
import squall.worker.linux.Views;
import squall.worker.process.tree.ProcessTree;
import squall.worker.process.tree.Supervisor;

/**
 * Hides from running jobs what has come since they began: a new cluster, a store that was set or
 * mounted, or a file that took a hidden one's place. Lives on the event loop.
 */
public final class NewlyHiddenPaths {
  private static final long EVERY_MS = 500;

  /** A look may wait for a mount that hangs. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("squall-covers").daemon().factory());

  private record Version(Path realPath, Object key) {}

  /** These trees see none of these. */
  private record Covered(Set<Version> versions, Set<ProcessTree> trees) {}

  private final Supplier<List<Path>> hidden;
  private final Supervisor supervisor;
  private Covered covered = new Covered(Set.of(), Set.of());
  private boolean looking;

  private NewlyHiddenPaths(Supplier<List<Path>> hidden, Supervisor supervisor) {
    this.hidden = hidden;
    this.supervisor = supervisor;
  }

  /** {@code hidden} gives real paths, none of which holds a job's own folders. */
  public static void keep(Supplier<List<Path>> hidden, Supervisor supervisor, FolderEvents events) {
    NewlyHiddenPaths newlyHidden = new NewlyHiddenPaths(hidden, supervisor);
    for (Path file : hidden.get().stream().filter(Files::isRegularFile).toList()) {
      try {
        events.watchNewNames(file.resolveSibling(""), newlyHidden::look);
      } catch (IOException _) {
        // The next regular look finds its successor.
      }
    }
    supervisor.loop.execute(newlyHidden::lookRegularly);
  }

  private void lookRegularly() {
    supervisor.loop.schedule(EVERY_MS, this::lookRegularly);
    look();
  }

  private void look() {
    List<ProcessTree> trees = supervisor.trees();
    if (looking || trees.isEmpty()) {
      return;
    }
    Covered before = covered;
    try {
      THREADS.execute(
          () -> {
            Covered after = cover(trees, before);
            supervisor.loop.execute(
                () -> {
                  covered = after;
                  looking = false;
                });
          });
      looking = true;
    } catch (OutOfMemoryError _) {
      // The machine has no room for a thread just now.
    }
  }

  private Covered cover(List<ProcessTree> trees, Covered before) {
    Set<Version> versions = versions();
    Set<ProcessTree> done = new HashSet<>();
    for (ProcessTree tree : trees) {
      if ((versions.equals(before.versions) && before.trees.contains(tree))
          || hide(versions, tree.commandPid())) {
        done.add(tree);
      }
    }
    return new Covered(versions, done);
  }

  private static boolean hide(Set<Version> versions, int pid) {
    boolean all = true;
    for (Version version : versions) {
      // If it has ended, its ID may be a stranger's by now.
      if (Views.shows(pid, version.realPath)
          && Processes.parent(pid) == ProcessHandle.current().pid()) {
        try {
          Namespaces.hideFrom(pid, version.realPath);
        } catch (IOException _) {
          all = false;
        }
      }
    }
    return all;
  }

  private Set<Version> versions() {
    Set<Version> versions = new HashSet<>();
    // A folder that is mounted again is the same, but has lost its cover.
    String mounts = Views.ownMounts();
    for (Path path : hidden.get()) {
      try {
        BasicFileAttributes facts = Files.readAttributes(path, BasicFileAttributes.class);
        // A new file may get the number of the one that it follows.
        versions.add(new Version(path, List.of(facts.fileKey(), facts.creationTime(), mounts)));
      } catch (IOException _) {
        // Its successor is not there yet.
      }
    }
    return versions;
  }
}
