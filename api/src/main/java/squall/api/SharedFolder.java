package squall.api;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A store that is a folder. Many users write and delete in it, so what one makes gets the access of
 * the folder, whatever that user's umask.
 *
 * @param model the folder whose mode, group and owner are handed on
 */
public record SharedFolder(Path model) {
  /** Without the sticky bit, which would keep servers from deleting what workers wrote. */
  private static final int FOLDER_BITS = 0b010_111_111_111;

  private static final int FILE_BITS = 0b110_110_110;

  /** Makes a folder, and those above it. */
  public Path makeFolders(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      makeFolders(folder.resolveSibling(""));
      try {
        share(Files.createDirectory(folder));
      } catch (FileAlreadyExistsException e) {
        // Another writer was first.
      }
    }
    return folder;
  }

  /** For a file or a folder that this user has just made. */
  public Path share(Path made) throws IOException {
    if (!model.getFileSystem().supportedFileAttributeViews().contains("unix")) {
      return made;
    }
    Map<String, Object> wanted = new HashMap<>(Files.readAttributes(model, "unix:uid,gid,mode"));
    int bits = Files.isDirectory(made, NOFOLLOW_LINKS) ? FOLDER_BITS : FILE_BITS;
    wanted.computeIfPresent("mode", (key, mode) -> (int) mode & bits);
    Map<String, Object> found =
        new HashMap<>(Files.readAttributes(made, "unix:uid,gid,mode", NOFOLLOW_LINKS));
    found.computeIfPresent("mode", (key, mode) -> (int) mode & FOLDER_BITS);
    for (String key : List.of("gid", "mode", "uid")) {
      try {
        if (!Objects.equals(found.get(key), wanted.get(key))) {
          Files.setAttribute(made, "unix:" + key, wanted.get(key), NOFOLLOW_LINKS);
        }
      } catch (IOException e) {
        // Only root may give a file away, and some file systems have no modes.
      }
    }
    return made;
  }
}
