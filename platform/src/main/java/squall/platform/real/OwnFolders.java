package squall.platform.real;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Deletes folders in which only the server writes, so that nothing changes them meanwhile. */
final class OwnFolders {
  private OwnFolders() {}

  /**
   * Follows no link and enters no mount: the kernel calls a mount point busy before it looks
   * whether that is empty. The path need not exist.
   */
  static void delete(Path path) throws IOException {
    try {
      Files.deleteIfExists(path);
    } catch (DirectoryNotEmptyException _) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
        for (Path entry : entries) {
          delete(entry);
        }
      }
      Files.delete(path);
    } catch (FileSystemException e) {
      throw new IOException(path + " was left. If something is mounted there, unmount it.", e);
    }
  }
}
