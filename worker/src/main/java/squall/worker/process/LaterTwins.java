package squall.worker.process;

import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import squall.worker.linux.Disk;

/**
 * Makes {@link Twins} for the files of a running job. Those whose names differ only in digits share
 * one, which is as large as the largest. None is removed, shrunk or made again, so only a cleaner
 * explains its loss. For one thread at a time, and not the event loop.
 */
final class LaterTwins {
  private static final int MOST_TWINS = 1_000;

  /** Past so many twins, names with the same ending share one. */
  private static final int MOST_BY_NAME = 250;

  private static final int MOST_VISITS = 20_000;
  private static final int DEEPEST = 12;

  private record Twin(Path path, long bytes) {}

  private final JobFolder job;
  private final Path folder;
  private final Consumer<Path> onMade;
  private final Map<String, Twin> byKind = new HashMap<>();

  /** The {@code folder} for the twins is made when the first is. */
  LaterTwins(JobFolder job, Path folder, Consumer<Path> onMade) {
    this.job = job;
    this.folder = folder;
    this.onMade = onMade;
  }

  /** Returns how many files it looked at. */
  int catchUp() {
    Look look = new Look();
    for (Path top : List.of(job.work(), job.tmp())) {
      try {
        Files.walkFileTree(top, Set.of(), DEEPEST, look);
      } catch (IOException _) {
        // The job has changed a folder under us. The next look sees what is left.
      }
    }
    return look.visits;
  }

  private void match(Path file, long bytes) throws IOException {
    String kind = kindOf(file);
    Twin twin = byKind.get(kind);
    if (twin == null && byKind.size() < MOST_TWINS) {
      Path path = folder.resolve(job.root().relativize(file));
      makeFolders(path.resolveSibling(""));
      twin = new Twin(Files.createFile(path), 0);
      byKind.put(kind, twin);
      onMade.accept(path);
    }
    if (twin != null && bytes > twin.bytes()) {
      try (FileChannel hollow = FileChannel.open(twin.path(), WRITE, TRUNCATE_EXISTING)) {
        hollow.write(ByteBuffer.allocate(1), bytes - 1);
      }
      byKind.put(kind, new Twin(twin.path(), bytes));
    }
  }

  private String kindOf(Path file) {
    String name =
        CharMatcher.inRange('0', '9').collapseFrom(String.valueOf(file.getFileName()), '0');
    return byKind.size() < MOST_BY_NAME || byKind.containsKey(name)
        ? name
        : "/" + name.substring(name.lastIndexOf('.') + 1);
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

    private int visits;

    @Override
    public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes facts) {
      return next();
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes facts) {
      try {
        if (!facts.isDirectory()) {
          match(file, keepsSizes ? facts.size() : 0);
        }
      } catch (IOException _) {
        // The disk may be full, and the next look tries again.
      }
      return next();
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
