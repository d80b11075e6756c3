package squall.client.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import squall.api.FileTimes;

/** A folder that is being filled. Neither a path nor a link that lies in it can lead outside. */
final class TargetFolder {
  private final Path root;
  private final Set<Path> checked = new HashSet<>();

  TargetFolder(Path root) throws IOException {
    this.root = (Files.isDirectory(root) ? root : Files.createDirectories(root)).toAbsolutePath();
  }

  /** Makes the folders that lead to a stored path, and returns its place. */
  Path prepare(String path) throws IOException {
    List<String> parts = Splitter.on('/').splitToList(path);
    Path place = root;
    for (String part : parts.subList(0, parts.size() - 1)) {
      place = child(place, part, path);
      if (checked.add(place) && !Files.isDirectory(place, NOFOLLOW_LINKS)) {
        if (Files.exists(place, NOFOLLOW_LINKS)) {
          throw new IOException(place + " is in the way: it is a link or a file, and no folder.");
        }
        Files.createDirectory(place);
      }
    }
    return path.endsWith("/") ? place : child(place, parts.get(parts.size() - 1), path);
  }

  /** Gives prepared folders their times, once nothing more is written into them. */
  void date(Map<String, Long> folders) throws IOException {
    for (var folder : folders.entrySet()) {
      try {
        FileTimes.restore(root.resolve(folder.getKey()), folder.getValue());
      } catch (FileSystemException e) {
        // On a share that belongs to another user, a user may write but not set times.
      }
    }
  }

  private static Path child(Path folder, String name, String path) throws IOException {
    boolean plain = !List.of("", ".", "..").contains(name) && name.indexOf('\0') < 0;
    if (!plain || !folder.equals(folder.resolve(name).getParent())) {
      throw new IOException("The stored path '" + path + "' would lie outside its folder.");
    }
    return folder.resolve(name);
  }
}
