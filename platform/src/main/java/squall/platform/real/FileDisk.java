package squall.platform.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import squall.platform.Disk;

/** The plain files of a real folder. Subfolders and names that start with a dot are not listed. */
public final class FileDisk implements Disk {
  /** The JDK copies a heap buffer through a native one of the same size, which it then keeps. */
  private static final int MAX_CALL_BYTES = 1 << 20;

  private final Path folder;

  /** Creates the folder if need be. */
  public FileDisk(Path folder) throws IOException {
    this.folder = folder.toAbsolutePath();
    createLasting(this.folder);
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths
          .filter(Files::isRegularFile)
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.startsWith("."))
          .sorted()
          .toList();
    }
  }

  @Override
  public File open(String name) throws IOException {
    return new OpenFile(name, FileChannel.open(folder.resolve(name), CREATE, READ, WRITE));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name));
  }

  @Override
  public void syncNames() throws IOException {
    sync(folder);
  }

  @Override
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  @Override
  public long totalBytes() {
    return folder.toFile().getTotalSpace();
  }

  private static void createLasting(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createLasting(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel names = FileChannel.open(folder, READ)) {
      names.force(true);
    }
  }

  private record OpenFile(String name, FileChannel channel) implements File {
    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
      for (long at = position; into.hasRemaining(); ) {
        int count = channel.read(nextPart(into), at);
        if (count < 0) {
          throw new EOFException(name + " ends before byte " + at);
        }
        into.position(into.position() + count);
        at += count;
      }
    }

    @Override
    public void write(long position, ByteBuffer from) throws IOException {
      for (long at = position; from.hasRemaining(); ) {
        int count = channel.write(nextPart(from), at);
        from.position(from.position() + count);
        at += count;
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    private static ByteBuffer nextPart(ByteBuffer buffer) {
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_CALL_BYTES));
    }
  }
}
