package squall.worker.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import squall.worker.linux.FolderEvents;
import squall.worker.linux.Namespaces;

/**
 * Hides a token's file from running jobs again when it is replaced, since what hid the old file
 * goes with it. Lives on the event loop.
 */
final class TokenFiles {
  private record Version(Path realPath, Object key) {}

  private final List<Path> files;
  private final Supervisor supervisor;
  private Set<Version> hidden;
  private long replacedAtMs = Long.MIN_VALUE;

  private TokenFiles(List<Path> files, Supervisor supervisor) {
    this.files = files;
    this.supervisor = supervisor;
    hidden = versions();
  }

  static void keepHidden(List<Path> paths, Supervisor supervisor, FolderEvents events) {
    var files = new TokenFiles(paths.stream().filter(Files::isRegularFile).toList(), supervisor);
    supervisor.onEachStart(files::hideIfReplacedSince);
    Set<Path> folders = new HashSet<>();
    files.files.forEach(file -> folders.add(file.resolveSibling("")));
    files.hidden.forEach(version -> folders.add(version.realPath().resolveSibling("")));
    for (Path folder : folders) {
      try {
        events.watchNewNames(folder, files::hideNewVersions);
      } catch (IOException _) {
        // With no watch left no job starts either, and each that does later gets its own cover.
      }
    }
  }

  private void hideNewVersions() {
    Set<Version> before = hidden;
    hidden = versions();
    for (Version version : hidden) {
      if (!before.contains(version)) {
        replacedAtMs = supervisor.loop.nowMs();
        supervisor.trees().forEach(tree -> hide(version.realPath(), tree));
      }
    }
  }

  private void hideIfReplacedSince(ProcessTree tree, long startMs) {
    if (replacedAtMs >= startMs) {
      hidden.forEach(version -> hide(version.realPath(), tree));
    }
  }

  private static void hide(Path file, ProcessTree tree) {
    for (int pid : tree.members()) {
      try {
        Namespaces.hideFileFrom(pid, file);
        return;
      } catch (IOException _) {
        // That process has ended, or the file's whole folder is hidden from it.
      }
    }
  }

  private Set<Version> versions() {
    Set<Version> versions = new HashSet<>();
    for (Path file : files) {
      try {
        Path real = file.toRealPath();
        BasicFileAttributes facts = Files.readAttributes(real, BasicFileAttributes.class);
        // A new file may get the number of the one that it follows.
        versions.add(new Version(real, List.of(facts.fileKey(), facts.creationTime())));
      } catch (IOException _) {
        // Its successor is not there yet.
      }
    }
    return versions;
  }
}
