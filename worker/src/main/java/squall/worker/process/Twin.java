package squall.worker.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A bait that is kept at the greatest age that a file of its kind has been seen to reach. A cleaner
 * that takes it would have taken that file too. It grows no older while the script keeps its files
 * fresh, and never much younger, as a cleaner may be on its way from the folder to it.
 */
final class Twin {
  private final Path path;

  /**
   * The path itself, or what it links to: some cleaners go by the age of that. It lies a folder
   * below, so that one which walks from the top comes to the link first.
   */
  private final Path file;

  private FolderTimes own = FolderTimes.NO_FILES;
  private FolderTimes lastSeen = FolderTimes.NO_FILES;

  /** The dates that gave the greatest ages at the last look. */
  private FolderTimes greatest = FolderTimes.NO_FILES;

  private long lookedAtMs;

  Twin(Path path, boolean isLink) {
    this.path = path;
    file = isLink ? Path.of(path + ".to", "file") : path;
  }

  boolean isTaken() {
    return own.hasFiles() && !Files.exists(path, NOFOLLOW_LINKS);
  }

  void remove() {
    path.toFile().delete();
    if (!file.equals(path)) {
      file.toFile().delete();
      file.resolveSibling("").toFile().delete();
    }
  }

  void age(FolderTimes seen, long nowMs) {
    // What the last look saw may have stayed until just now.
    greatest = greatest.later(nowMs - lookedAtMs).with(lastSeen).with(seen);
    lastSeen = seen;
    lookedAtMs = nowMs;
    if (!greatest.hasOlderFileThan(own) && !own.isMuchOlderThan(greatest, nowMs)) {
      return;
    }
    try {
      if (!own.hasFiles() && !Files.exists(path, NOFOLLOW_LINKS)) {
        lay();
      }
      greatest.date(path);
      if (!file.equals(path)) {
        makeFile();
        greatest.date(file);
      }
      own = greatest;
    } catch (IOException _) {
      // The next look tries again, or finds it gone.
    }
  }

  private void lay() throws IOException {
    if (file.equals(path)) {
      Files.createFile(path);
    } else {
      makeFile();
      Files.createSymbolicLink(path, file.toAbsolutePath());
    }
  }

  private void makeFile() throws IOException {
    file.resolveSibling("").toFile().mkdir();
    file.toFile().createNewFile();
  }
}
