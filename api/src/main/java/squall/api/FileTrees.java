package squall.api;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a tree of files, and nothing that is mounted in it or that a link in it points to.
 *
 * <p>It works through open folders, not paths, so a mount or a link that appears meanwhile cannot
 * lead it elsewhere. See journal/clean-up.md.
 */
public final class FileTrees {
  /** Deeper folders are first moved to the top, which bounds open files and the length of paths. */
  private static final int DEEPEST = 14;

  private static final Set<PosixFilePermission> OPEN = PosixFilePermissions.fromString("rwx------");
  private static final Path SELF = Path.of(".");

  private record Folder(SecureDirectoryStream<Path> open, Path path) {}

  private final Queue<Path> movedToTop = new ArrayDeque<>();
  private @Nullable IOException firstFailure;

  private FileTrees() {}

  /**
   * Deletes all that it can of a tree, which need not exist, even where that is read-only.
   *
   * @throws IOException if anything is left, such as a mount point
   */
  public static void delete(Path tree) throws IOException {
    Path path = tree.toAbsolutePath();
    Path parent = path.resolveSibling("");
    FileTrees deletion = new FileTrees();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(parent)) {
      if (!(stream instanceof SecureDirectoryStream<Path> open)) {
        throw new IOException(path + " was left, as this system cannot delete it safely.");
      }
      deletion.deleteEntry(new Folder(open, parent), path.getFileName(), null, 0);
    } catch (NoSuchFileException e) {
      return;
    }
    if (deletion.firstFailure != null) {
      throw deletion.firstFailure;
    }
  }

  /** For a shell that must delete the tree that it names. */
  public static void main(String[] arguments) throws IOException {
    delete(Path.of(arguments[0]));
  }

  private void deleteEntry(Folder parent, Path name, @Nullable Folder top, int depth) {
    try {
      if (deleteUnlessFilled(parent, name)) {
        return;
      }
      try {
        deleteFilled(parent, name, top, depth);
      } catch (AccessDeniedException e) {
        // This change of mode needs a path. Nothing can be mounted on a name that nobody knows.
        Path unknown = rename(parent, name, parent);
        Files.setPosixFilePermissions(parent.path.resolve(unknown), OPEN);
        deleteFilled(parent, unknown, top, depth);
      }
    } catch (NoSuchFileException e) {
      // Someone else has deleted it.
    } catch (IOException | DirectoryIteratorException e) {
      if (firstFailure == null) {
        String why = e instanceof FileSystemException f ? f.getReason() : null;
        firstFailure =
            new IOException(
                "%s was left (%s). If something is mounted there, unmount it."
                    .formatted(parent.path.resolve(name), why != null ? why : e),
                e);
      }
    }
  }

  /** Returns false for a folder with something in it. The kernel refuses a mount point. */
  private static boolean deleteUnlessFilled(Folder parent, Path name) throws IOException {
    try {
      parent.open.deleteFile(name);
    } catch (FileSystemException notAFile) {
      try {
        parent.open.deleteDirectory(name);
      } catch (DirectoryNotEmptyException e) {
        return false;
      }
    }
    return true;
  }

  private void deleteFilled(Folder parent, Path name, @Nullable Folder top, int depth)
      throws IOException {
    try (SecureDirectoryStream<Path> open = parent.open.newDirectoryStream(name, NOFOLLOW_LINKS)) {
      requireOneMount(parent.open, open);
      makeWritable(open);
      if (top != null && depth == DEEPEST) {
        movedToTop.add(rename(parent, name, top));
        return;
      }
      Folder folder = new Folder(open, parent.path.resolve(name));
      for (Path entry : open) {
        deleteEntry(folder, entry.getFileName(), top != null ? top : folder, depth + 1);
      }
      while (top == null && !movedToTop.isEmpty()) {
        deleteEntry(folder, movedToTop.remove(), folder, 1);
      }
    }
    parent.open.deleteDirectory(name);
  }

  /**
   * Device numbers do not tell a bind mount, but rename does: it refuses to cross mounts before it
   * looks at the names, and "." can never be renamed.
   */
  private static void requireOneMount(
      SecureDirectoryStream<Path> parent, SecureDirectoryStream<Path> child) throws IOException {
    try {
      child.move(SELF, parent, SELF);
    } catch (AtomicMoveNotSupportedException | AccessDeniedException e) {
      throw e;
    } catch (FileSystemException e) {
      // It was refused for its name, so the mount is the same.
    }
  }

  private static void makeWritable(SecureDirectoryStream<Path> folder) {
    try {
      folder.getFileAttributeView(PosixFileAttributeView.class).setPermissions(OPEN);
    } catch (IOException e) {
      // It is another user's, and may be writable as it is.
    }
  }

  private static Path rename(Folder from, Path name, Folder to) throws IOException {
    Path fresh = Path.of(UUID.randomUUID().toString());
    from.open.move(name, to.open, fresh);
    return fresh;
  }
}
