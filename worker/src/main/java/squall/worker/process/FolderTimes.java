package squall.worker.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The times in a tree of folders, without those on other file systems.
 *
 * @param written the earliest of its files, or {@link #NEVER} if it has none
 * @param read the same
 * @param namesChanged when one of its folders last changed, or NEVER if not all were looked at
 */
record FolderTimes(FileTime written, FileTime read, FileTime namesChanged) {
  private static final FileTime NEVER = FileTime.fromMillis(Long.MAX_VALUE);

  static final FolderTimes NO_FILES = new FolderTimes(NEVER, NEVER, FileTime.fromMillis(0));

  /** Each level takes a descriptor. */
  private static final int DEEPEST = 64;

  /** The ratio of two ages that are far apart. */
  private static final double MUCH = 1.1;

  static FolderTimes of(Path root) {
    return of(root, Long.MAX_VALUE);
  }

  static FolderTimes of(Path root, long mostNames) {
    return byKind(root, mostNames).files();
  }

  /** A cleaner may take plain files and spare symbolic links, or the other way round. */
  record Kinds(FolderTimes files, FolderTimes links) {}

  static Kinds byKind(Path root, long mostNames) {
    try {
      Walk walk = new Walk(Files.getAttribute(root, "unix:dev"), mostNames);
      Files.walkFileTree(root, Set.of(), DEEPEST, walk);
      return new Kinds(walk.ages, walk.links);
    } catch (IOException _) {
      return new Kinds(Walk.UNFINISHED, Walk.UNFINISHED);
    }
  }

  static FolderTimes ofFile(Path file) {
    try {
      return of(Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS));
    } catch (IOException _) {
      return NO_FILES;
    }
  }

  private static FolderTimes of(BasicFileAttributes facts) {
    return new FolderTimes(facts.lastModifiedTime(), facts.lastAccessTime(), NO_FILES.namesChanged);
  }

  FolderTimes with(FolderTimes other) {
    return new FolderTimes(
        Comparators.min(written, other.written),
        Comparators.min(read, other.read),
        Comparators.max(namesChanged, other.namesChanged));
  }

  FolderTimes later(long ms) {
    return hasFiles() ? new FolderTimes(later(written, ms), later(read, ms), namesChanged) : this;
  }

  private static FileTime later(FileTime time, long ms) {
    return FileTime.fromMillis(LongMath.saturatedAdd(time.toMillis(), ms));
  }

  boolean hasFiles() {
    return !written.equals(NEVER);
  }

  boolean hasOlderFileThan(FolderTimes other) {
    return written.compareTo(other.written) < 0 || read.compareTo(other.read) < 0;
  }

  boolean isMuchOlderThan(FolderTimes other, long nowMs) {
    return isMuchOlder(written, other.written, nowMs) || isMuchOlder(read, other.read, nowMs);
  }

  private static boolean isMuchOlder(FileTime time, FileTime other, long nowMs) {
    double now = (double) nowMs;
    return time.compareTo(other) < 0 && now - time.toMillis() > MUCH * (now - other.toMillis());
  }

  /** Makes a file as old as the tree's oldest, so that a cleaner that goes by age takes it too. */
  void date(Path file) throws IOException {
    if (hasFiles()) {
      Files.getFileAttributeView(file, BasicFileAttributeView.class, NOFOLLOW_LINKS)
          .setTimes(written, read, null);
    }
  }

  private static final class Walk extends SimpleFileVisitor<Path> {
    static final FolderTimes UNFINISHED = new FolderTimes(NEVER, NEVER, NEVER);

    private final Object device;
    private long namesLeft;
    private FolderTimes ages = NO_FILES;
    private FolderTimes links = NO_FILES;

    Walk(Object device, long mostNames) {
      this.device = device;
      namesLeft = mostNames;
    }

    @Override
    public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes facts) {
      try {
        return device.equals(Files.getAttribute(path, "unix:dev", NOFOLLOW_LINKS))
            ? add(new FolderTimes(NEVER, NEVER, (FileTime) Files.getAttribute(path, "unix:ctime")))
            : FileVisitResult.SKIP_SUBTREE;
      } catch (IOException _) {
        return FileVisitResult.SKIP_SUBTREE;
      }
    }

    @Override
    public FileVisitResult visitFile(Path path, BasicFileAttributes facts) {
      if (facts.isSymbolicLink()) {
        links = links.with(of(facts));
      }
      return add(facts.isRegularFile() ? of(facts) : NO_FILES);
    }

    @Override
    public FileVisitResult visitFileFailed(Path path, IOException e) {
      return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult postVisitDirectory(Path path, @Nullable IOException e) {
      return FileVisitResult.CONTINUE;
    }

    private FileVisitResult add(FolderTimes one) {
      ages = ages.with(--namesLeft < 0 ? UNFINISHED : one);
      return namesLeft < 0 ? FileVisitResult.TERMINATE : FileVisitResult.CONTINUE;
    }
  }
}
