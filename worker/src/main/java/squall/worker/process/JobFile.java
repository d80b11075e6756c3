package squall.worker.process;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Optional;
import squall.api.Limits;
import squall.worker.files.HeldFile;
import squall.worker.linux.Descriptor;
import squall.worker.process.saves.SaveData;

/** Reads a small file that a job wrote, trusting nothing about it. */
public final class JobFile {
  private interface Reader<T> {
    T read(Descriptor file) throws IOException;
  }

  private JobFile() {}

  /**
   * Returns the file's content, which is longer than {@code limit} if the file is; or nothing while
   * a process has it open for writing.
   */
  public static Optional<ByteString> read(Path path, int limit, byte[] chunk) throws IOException {
    return read(path, file -> content(file, limit, chunk));
  }

  /**
   * The same for a checkpoint, which is only held open if it is large.
   *
   * @param onRead run while writers are still kept out
   */
  public static Optional<SaveData> readSave(Path path, byte[] chunk, Runnable onRead)
      throws IOException {
    return read(
        path,
        file -> {
          SaveData save =
              Files.size(file.path()) > Limits.CHECKPOINT_BYTES
                  ? new SaveData.Large(new HeldFile(file, "the checkpoint"))
                  : new SaveData.Small(content(file, Limits.CHECKPOINT_BYTES, chunk));
          onRead.run();
          return save;
        });
  }

  private static <T> Optional<T> read(Path path, Reader<T> reader) throws IOException {
    try (Descriptor file = Descriptor.open(path)) {
      requirePlain(path);
      if (!file.excludeWriters()) {
        return Optional.empty();
      }
      return Optional.of(reader.read(file));
    }
  }

  private static void requirePlain(Path path) throws IOException {
    if (!Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
      throw new IOException("it is not a plain file");
    }
  }

  private static ByteString content(Descriptor file, int limit, byte[] chunk) throws IOException {
    ByteString content = ByteString.EMPTY;
    for (int count; content.size() <= limit && (count = file.read(chunk)) > 0; ) {
      content = content.concat(ByteString.copyFrom(chunk, 0, count));
    }
    return content;
  }
}
