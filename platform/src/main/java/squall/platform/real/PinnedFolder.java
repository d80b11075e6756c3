package squall.platform.real;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A folder that is held open, and reached through its descriptor. A volume that is mounted over it,
 * or a folder that is moved to its name, is never written to by a process that has not read it.
 */
final class PinnedFolder implements Closeable {
  private final Path name;
  private final MemorySegment handle;
  private final Path path;
  private final AtomicBoolean closed = new AtomicBoolean();

  PinnedFolder(Path folder) throws IOException {
    name = folder.toAbsolutePath();
    try (Arena arena = Arena.ofConfined()) {
      Charset ofPaths = Charset.forName(System.getProperty("sun.jnu.encoding"));
      MemorySegment text = arena.allocateFrom(name.toString(), ofPaths);
      handle = (MemorySegment) LibC.call("opendir", FunctionDescriptor.of(ADDRESS, ADDRESS), text);
    }
    if (handle.address() == 0) {
      throw new IOException(name + " cannot be opened. Check its permissions and its disk.");
    }
    Object descriptor = LibC.call("dirfd", FunctionDescriptor.of(JAVA_INT, ADDRESS), handle);
    path = Path.of("/proc/self/fd", descriptor.toString());
  }

  /** Leads to this folder, whatever becomes of its name, until it is closed. */
  Path path() {
    return path;
  }

  /** A message about files in it, with the name that people know it by. */
  String explain(String message) {
    return message.replace(path.toString(), name.toString());
  }

  IOException explain(IOException e) {
    String message = explain(String.valueOf(e.getMessage()));
    return switch (e) {
      case NoSuchFileException _ -> new NoSuchFileException(message);
      case AccessDeniedException _ -> new AccessDeniedException(message);
      default -> new IOException(message, e);
    };
  }

  @Override
  public String toString() {
    return name.toString();
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      LibC.call("closedir", FunctionDescriptor.of(JAVA_INT, ADDRESS), handle);
    }
  }
}
