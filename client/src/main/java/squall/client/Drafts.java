package squall.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Files that are written under another name first, so that they appear whole or not at all. */
public final class Drafts {
  private static final int MAX_LINKS = 40;

  private Drafts() {}

  /** The file that a name stands for, past any links. It is a plain one, or does not exist yet. */
  public static Path target(Path given) throws IOException {
    if (Files.exists(given) && !Files.isRegularFile(given)) {
      throw new IOException(given + " is not a plain file. Give a file's name.");
    }
    Path file = given.toAbsolutePath();
    for (int links = 0; Files.isSymbolicLink(file); links++) {
      if (links == MAX_LINKS) {
        throw new IOException(given + " is a loop of links. Give a file's name.");
      }
      file = file.resolveSibling(Files.readSymbolicLink(file));
    }
    return file.resolveSibling("").toRealPath().resolve(file.getFileName());
  }

  /**
   * Makes an empty draft beside a {@link #target}, under a name that nothing else has. It has that
   * file's permissions, or else those of any new file.
   */
  public static Path beside(Path file) throws IOException {
    Path folder = file.resolveSibling("");
    if (!Files.exists(file)) {
      var beforeUmask = PosixFilePermissions.fromString("rw-rw-rw-");
      return Files.createTempFile(
          folder, "squall-", ".partial", PosixFilePermissions.asFileAttribute(beforeUmask));
    }
    if (!Files.isWritable(file)) {
      throw new AccessDeniedException(file.toString());
    }
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
    Path draft = Files.createTempFile(folder, "squall-", ".partial");
    // Some mounted shares give every file the same permissions, and refuse any change.
    return Files.getPosixFilePermissions(draft).equals(permissions)
        ? draft
        : Files.setPosixFilePermissions(draft, permissions);
  }

  /** Gives a draft the file's name, and returns once that would outlast a loss of power. */
  public static void publish(Path draft, Path file) throws IOException {
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.toAbsolutePath().resolveSibling("."));
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
