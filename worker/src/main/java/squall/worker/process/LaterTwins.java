package squall.worker.process;

import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import squall.worker.linux.Disk;

/**
 * Keeps {@link Twins} for the files of a running job. Those whose names differ only in digits share
 * one, which is as large as the largest and as old as the oldest. None is made again once it is
 * lost. For one thread at a time, and not the event loop.
 */
final class LaterTwins {
  private static final int MOST_TWINS = 1_000;

  /** Past so many twins, names with the same ending share one. */
  private static final int MOST_BY_NAME = 250;

  private static final int MOST_VISITS = 20_000;
  private static final int DEEPEST = 12;

  /** The files of one kind, by the path of the first. */
  private record Kind(Path path, long bytes, FileTime written) {
    Kind and(Kind other) {
      return new Kind(path, Math.max(bytes, other.bytes), Comparators.min(written, other.written));
    }
  }

  private final JobFolder job;
  private final Path folder;
  private final Set<Path> watched;
  private final Map<String, Path> twins = new HashMap<>();
  private Map<String, Kind> lastSeen = Map.of();

  /** The {@code folder} is made when the first twin is. Each is {@code watched} while it counts. */
  LaterTwins(JobFolder job, Path folder, Set<Path> watched) {
    this.job = job;
    this.folder = folder;
    this.watched = watched;
  }

  /** Returns how many files it looked at. */
  int catchUp() {
    Look look = new Look();
    try {
      for (Path top : List.of(job.work(), job.tmp())) {
        Files.walkFileTree(top, Set.of(), DEEPEST, look);
      }
    } catch (IOException _) {
      return look.visits; // The job has changed a folder under us.
    }
    // A twin outlasts its files by one look, in which a cleaner that took those comes to it.
    twins
        .entrySet()
        .removeIf(
            it ->
                !look.seen.containsKey(it.getKey())
                    && !lastSeen.containsKey(it.getKey())
                    && retires(it.getValue()));
    look.seen.forEach(this::match);
    lastSeen = look.seen;
    return look.visits;
  }

  private boolean retires(Path twin) {
    if (Files.notExists(twin)) {
      return false;
    }
    watched.remove(twin);
    try {
      for (Path path = twin; path.startsWith(folder); path = path.resolveSibling("")) {
        Files.delete(path);
      }
    } catch (IOException _) {
      // That folder holds other twins.
    }
    return true;
  }

  private void match(String name, Kind kind) {
    Path twin = twins.get(name);
    if (twin != null && kind.equals(lastSeen.get(name))) {
      return;
    }
    try {
      if (twin == null) {
        twin = folder.resolve(job.root().relativize(kind.path()));
        makeFolders(twin.resolveSibling(""));
        twins.put(name, Files.createFile(twin));
        watched.add(twin);
      }
      try (FileChannel hollow = FileChannel.open(twin, WRITE, TRUNCATE_EXISTING)) {
        if (kind.bytes() > 0) {
          hollow.write(ByteBuffer.allocate(1), kind.bytes() - 1);
        }
      }
      Files.setLastModifiedTime(twin, kind.written());
    } catch (IOException _) {
      // The disk is full, or the twin is lost.
    }
  }

  /** Never the worker's own, whose loss must show. */
  private void makeFolders(Path path) throws IOException {
    if (path.startsWith(folder) && !Files.isDirectory(path)) {
      makeFolders(path.resolveSibling(""));
      Files.createDirectory(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
  }

  private final class Look extends SimpleFileVisitor<Path> {
    /** Shared storage may charge for a hollow file as for a full one. */
    private final boolean keepsSizes = !Disk.isShared(job.root());

    private final Map<String, Kind> seen = new HashMap<>();
    private int visits;

    @Override
    public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes facts) {
      return next();
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes facts) {
      String name = kindOf(file);
      if (!facts.isDirectory() && (seen.size() < MOST_TWINS || seen.containsKey(name))) {
        long bytes = keepsSizes ? facts.size() : 0;
        seen.merge(name, new Kind(file, bytes, facts.lastModifiedTime()), Kind::and);
      }
      return next();
    }

    private String kindOf(Path file) {
      String name =
          CharMatcher.inRange('0', '9').collapseFrom(String.valueOf(file.getFileName()), '0');
      return seen.size() < MOST_BY_NAME || twins.containsKey(name)
          ? name
          : "/" + name.substring(name.lastIndexOf('.') + 1);
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException e) {
      return next();
    }

    private FileVisitResult next() {
      return ++visits < MOST_VISITS ? FileVisitResult.CONTINUE : FileVisitResult.TERMINATE;
    }
  }
}
