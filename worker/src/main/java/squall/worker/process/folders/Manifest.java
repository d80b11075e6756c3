package squall.worker.process.folders;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.worker.process.FileVersion;

/**
 * The names in a tree of folders, to tell later whether any has gone. Names may be added. A check
 * costs one stat for each folder, and lists only those that have changed. Not for the event loop.
 */
public final class Manifest {
  /** A folder may change again within the tick of its file system's clock, and not show it. */
  private static final Duration TICK = Duration.ofSeconds(2);

  /** What a program may remove though it only reads, as SQLite does its log when it closes. */
  private static final Pattern PASSING =
      Pattern.compile("__pycache__|.*(-wal|-shm|-journal|\\.(lock|lck|pid|sock|tmp))");

  private final List<Folder> folders = new ArrayList<>();

  private Manifest() {}

  /** Leaves out the folders that it may not or cannot list, and other file systems. */
  public static Manifest of(Path root) throws IOException {
    Manifest manifest = new Manifest();
    Object device = Files.getAttribute(root, "unix:dev");
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes facts)
              throws IOException {
            if (isPassing(path) || !device.equals(Files.getAttribute(path, "unix:dev"))) {
              return FileVisitResult.SKIP_SUBTREE;
            }
            manifest.folders.add(new Folder(path, namesIn(path)));
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException e) {
            return FileVisitResult.CONTINUE;
          }
        });
    return manifest;
  }

  public synchronized boolean isWhole() {
    return folders.stream().allMatch(Folder::isWhole);
  }

  private static boolean isPassing(Path path) {
    return PASSING.matcher(String.valueOf(path.getFileName())).matches();
  }

  /** As sorted hashes. */
  private static int[] namesIn(Path folder) throws IOException {
    IntStream.Builder hashes = IntStream.builder();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(folder)) {
      for (Path path : paths) {
        if (!isPassing(path)) {
          hashes.add(path.hashCode());
        }
      }
    } catch (DirectoryIteratorException e) {
      throw new IOException(e);
    }
    return hashes.build().sorted().toArray();
  }

  private static final class Folder {
    private final Path path;
    private final int[] names;
    private @Nullable FileVersion lastWhole;
    private @Nullable FileVersion seen;
    private long seenSinceNanos;

    Folder(Path path, int[] names) {
      this.path = path;
      this.names = names;
    }

    boolean isWhole() {
      FileVersion version = FileVersion.of(path);
      if (version != null && version.equals(lastWhole)) {
        return true;
      }
      if (!Objects.equals(version, seen)) {
        seen = version;
        seenSinceNanos = System.nanoTime();
      }
      boolean settled = System.nanoTime() - seenSinceNanos > TICK.toNanos();
      try {
        if (!holdsAll(namesIn(path))) {
          return false;
        }
        lastWhole = settled ? version : null;
        return true;
      } catch (NoSuchFileException | NotDirectoryException _) {
        return false;
      } catch (IOException _) {
        // A failed read shows no loss.
        return true;
      }
    }

    /** Two names with one hash must both be there. */
    private boolean holdsAll(int[] present) {
      int found = 0;
      for (int hash : present) {
        if (found < names.length && names[found] == hash) {
          found++;
        }
      }
      return found == names.length;
    }
  }
}
