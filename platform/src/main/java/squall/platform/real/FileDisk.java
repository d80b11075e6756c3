package squall.platform.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import squall.platform.Disk;
import squall.platform.UnreadableException;

/** The plain files of a real folder. Subfolders and names that start with a dot are not listed. */
public final class FileDisk implements Disk {
  /** The JDK copies a heap buffer through a native one of the same size, which it then keeps. */
  private static final int MAX_CALL_BYTES = 1 << 20;

  private final Path folder;
  private final UnaryOperator<IOException> explain;

  /** Creates the folder if need be. */
  public FileDisk(Path folder) throws IOException {
    this.folder = folder.toAbsolutePath();
    this.explain = UnaryOperator.identity();
    createLasting(this.folder);
  }

  FileDisk(PinnedFolder pinned) {
    this.folder = pinned.path();
    this.explain = pinned::explain;
  }

  @Override
  public List<String> list() throws IOException {
    return names(BasicFileAttributes::isRegularFile, name -> !name.startsWith("."));
  }

  /** The subfolders whose names end so. */
  List<String> folders(String ending) throws IOException {
    return names(BasicFileAttributes::isDirectory, name -> name.endsWith(ending));
  }

  @Override
  public File open(String name) throws IOException {
    try {
      return new OpenFile(name, FileChannel.open(folder.resolve(name), CREATE, READ, WRITE));
    } catch (IOException e) {
      throw explain.apply(e);
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    try {
      Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw explain.apply(e);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    try {
      Files.deleteIfExists(folder.resolve(name));
    } catch (IOException e) {
      throw explain.apply(e);
    }
  }

  void deleteFolder(String name) throws IOException {
    try {
      OwnFolders.delete(folder.resolve(name));
    } catch (IOException e) {
      throw explain.apply(e);
    }
  }

  @Override
  public void syncNames() throws IOException {
    try {
      sync(folder);
    } catch (IOException e) {
      throw explain.apply(e);
    }
  }

  @Override
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  @Override
  public long totalBytes() {
    return folder.toFile().getTotalSpace();
  }

  private List<String> names(Predicate<BasicFileAttributes> kind, Predicate<String> wanted)
      throws IOException {
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(folder)) {
      for (Path path : paths) {
        String name = path.getFileName().toString();
        if (wanted.test(name) && examine(path).filter(kind).isPresent()) {
          names.add(name);
        }
      }
    } catch (DirectoryIteratorException e) {
      throw explain.apply(requireNonNull(e.getCause()));
    } catch (IOException e) {
      throw explain.apply(e);
    }
    return names.stream().sorted().toList();
  }

  /** Empty only if there is certainly no such file. The JDK's own tests say that of any error. */
  static Optional<BasicFileAttributes> examine(Path path) throws IOException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  static void createLasting(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createLasting(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
  }

  static void sync(Path folder) throws IOException {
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
        int count = readSome(nextPart(into), at);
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

    private int readSome(ByteBuffer into, long at) throws IOException {
      try {
        return channel.read(into, at);
      } catch (ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        throw new UnreadableException(
            "%s cannot be read from byte %d: %s".formatted(name, at, e.getMessage()), e);
      }
    }

    private static ByteBuffer nextPart(ByteBuffer buffer) {
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_CALL_BYTES));
    }
  }
}
