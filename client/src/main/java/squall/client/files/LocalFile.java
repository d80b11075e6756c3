package squall.client.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/**
 * A file to upload, as it was when it was chosen.
 *
 * @param path its place in its set, as in StoredFile
 * @param source opens it, which happens several times, on other threads
 */
public record LocalFile(
    String path, long bytes, boolean executable, FileTime written, Source source) {

  /** Where a file's bytes are. */
  public interface Source {
    FileChannel open() throws IOException;

    /** When it was last written. */
    FileTime written() throws IOException;
  }

  /** It was written while it was being uploaded, so what was stored may be a mixture. */
  public static final class Changed extends IOException {
    Changed(LocalFile file) {
      super(file.path() + " changed while it was being stored");
    }
  }

  /** A file of this machine, which is reached through any links. */
  public static LocalFile of(String path, Path file) throws IOException {
    BasicFileAttributes facts = Files.readAttributes(file, BasicFileAttributes.class);
    Source source =
        new Source() {
          @Override
          public FileChannel open() throws IOException {
            return FileChannel.open(file);
          }

          @Override
          public FileTime written() throws IOException {
            return Files.getLastModifiedTime(file);
          }
        };
    return facts.isDirectory()
        ? new LocalFile(path + "/", 0, false, facts.lastModifiedTime(), source)
        : new LocalFile(
            path, facts.size(), Files.isExecutable(file), facts.lastModifiedTime(), source);
  }

  void requireUnchanged() throws IOException {
    if (bytes > 0 && !source.written().equals(written)) {
      throw new Changed(this);
    }
  }
}
