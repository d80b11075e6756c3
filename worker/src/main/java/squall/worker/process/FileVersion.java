package squall.worker.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a file's attributes say of its history.
 *
 * @param identity its number and its birth, since a new file may get the number of an old one
 */
public record FileVersion(Object identity, FileTime written) {
  /** Returns null if there is no such file. */
  public static @Nullable FileVersion of(Path path) {
    try {
      Map<String, Object> facts =
          Files.readAttributes(path, "unix:fileKey,creationTime,lastModifiedTime", NOFOLLOW_LINKS);
      return new FileVersion(
          List.of(requireNonNull(facts.get("fileKey")), requireNonNull(facts.get("creationTime"))),
          (FileTime) requireNonNull(facts.get("lastModifiedTime")));
    } catch (IOException _) {
      return null;
    }
  }
}
