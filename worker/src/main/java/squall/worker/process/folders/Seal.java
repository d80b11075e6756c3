package squall.worker.process.folders;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;

/**
 * An empty file and a link to it, which show by their absence that a cleaner has been at a folder.
 * Both are dated 1970, so one that goes by age takes them if it takes anything.
 */
final class Seal {
  private static final FileTime LONG_AGO = FileTime.from(1, TimeUnit.DAYS);

  private final Path file;
  private final Path link;
  private long breaks;
  private boolean isMade;

  Seal(Path folder) {
    file = folder.resolve("seal");
    link = folder.resolve("seal-link");
  }

  /** How often it has been found broken. It is made again each time. */
  long breaks() {
    if (!link.toFile().exists()) {
      breaks += isMade ? 1 : 0;
      isMade = false;
      try {
        remove();
        backdate(Files.createFile(file));
        backdate(Files.createSymbolicLink(link, file));
        isMade = true;
      } catch (IOException _) {
        // The folder is gone or its disk is full, so no job can start in it either.
      }
    }
    return breaks;
  }

  void remove() {
    link.toFile().delete();
    file.toFile().delete();
  }

  private static void backdate(Path path) throws IOException {
    Files.getFileAttributeView(path, BasicFileAttributeView.class, NOFOLLOW_LINKS)
        .setTimes(LONG_AGO, LONG_AGO, null);
  }
}
