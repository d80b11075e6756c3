package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** An open file descriptor. Closing it twice is harmless. */
public final class Descriptor implements AutoCloseable {
  /** What {@link #read} returns when there is nothing to read yet. */
  public static final int NOT_YET = -1;

  public static final int CHUNK_BYTES = 64 << 10;

  private static final int O_RDONLY = 0;
  private static final int O_WRONLY = 1;
  private static final int O_NOFOLLOW = Libc.IS_ARM ? 0x8000 : 0x20000;
  private static final int O_PATH = 0x200000;
  private static final int RLIMIT_NOFILE = 7;
  private static final int F_GETFD = 1;
  private static final int F_SETFL = 4;
  private static final int F_SETOWN = 8;
  private static final int F_SETSIG = 10;
  private static final int F_NOTIFY = 1026;
  private static final int DN_CREATE_MULTISHOT = 0x80000004;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int LOCK_EX_NB = 2 | 4;
  private static final int EACCES = 13;

  private static final ThreadLocal<MemorySegment> CHUNK =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(CHUNK_BYTES, 8));

  private int number;

  Descriptor(int number) {
    this.number = number;
  }

  /** The machine could not open a file just now, and may be able to later. */
  public static final class Unavailable extends IOException {
    private static final long serialVersionUID = 1;

    Unavailable(String why) {
      super(why);
    }
  }

  /** A pipe's two ends. */
  public record Pipe(Descriptor reader, Descriptor writer) {
    public static Pipe open() throws IOException {
      MemorySegment ends = CHUNK.get();
      Libc.PIPE2.checked(ends.address(), Libc.O_CLOEXEC);
      return new Pipe(new Descriptor(ends.get(JAVA_INT, 0)), new Descriptor(ends.get(JAVA_INT, 4)));
    }
  }

  /** Fails unless more than {@code reserve} descriptors could still be opened. */
  public static void requireSpare(int reserve) throws IOException {
    MemorySegment limit = CHUNK.get();
    Libc.GETRLIMIT.checked(RLIMIT_NOFILE, limit.address());
    long most = limit.get(JAVA_LONG, 0);
    if (!areFreeBelow(most, reserve + 1)) {
      throw new IOException(
          "the worker is near its limit of %d open files. Raise ulimit -n".formatted(most));
    }
  }

  /** The kernel gives the lowest free number, so the search starts at the top. It opens nothing. */
  static boolean areFreeBelow(long limit, int count) {
    int free = 0;
    for (long number = limit - 1; number >= 0 && free < count; number--) {
      free += Libc.FCNTL.call(number, F_GETFD) < 0 ? 1 : 0;
    }
    return free == count;
  }

  /** Opens a file or folder to read. It follows no link, and does not wait if that is a pipe. */
  public static Descriptor open(Path path) throws IOException {
    return open(path, O_NOFOLLOW);
  }

  /** Holds whatever has that name, even a link, without opening it. */
  static Descriptor locate(Path path) throws IOException {
    return open(path, O_PATH | O_NOFOLLOW);
  }

  /** Opens its file once more, whatever has become of its name. Leases and locks are not shared. */
  public Descriptor again() throws IOException {
    return open(path(), O_RDONLY);
  }

  /** A link to its file, for as long as it is open. */
  public Path path() {
    return Path.of("/proc/self/fd/" + number);
  }

  private static Descriptor open(Path path, int flags) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(path.toString()).address();
      int number = Libc.OPEN.call(name, flags | Libc.O_NONBLOCK | Libc.O_CLOEXEC);
      if (number < 0) {
        int errno = Libc.errno();
        String why = "open: " + Libc.describe(errno);
        throw Libc.isMachineError(errno) ? new Unavailable(why) : new IOException(why);
      }
      return new Descriptor(number);
    }
  }

  /**
   * Opens the pipes that are a process's standard streams, at the ends that it has. Until these are
   * closed, those at the other ends cannot tell that it has ended.
   */
  public static List<Descriptor> pipesOf(int pid) {
    String process = "/proc/" + pid;
    return Self.asOwnerOf(
        process,
        () ->
            IntStream.of(0, 1, 2)
                .mapToObj(it -> openIfPipe(process + "/fd/" + it, it == 0 ? O_RDONLY : O_WRONLY))
                .filter(Descriptor::isOpen)
                .toList());
  }

  private static Descriptor openIfPipe(String link, int mode) {
    try (Arena arena = Arena.ofConfined()) {
      boolean isPipe = Files.readSymbolicLink(Path.of(link)).toString().startsWith("pipe:");
      long name = arena.allocateFrom(link).address();
      return new Descriptor(
          isPipe ? Libc.OPEN.call(name, mode | Libc.O_NONBLOCK | Libc.O_CLOEXEC) : -1);
    } catch (IOException _) {
      return new Descriptor(-1);
    }
  }

  /** Returns the bytes read, 0 at the end, or {@link #NOT_YET}. */
  public int read(byte[] into) {
    MemorySegment chunk = CHUNK.get();
    int count = Libc.READ.call(number, chunk.address(), Math.min(into.length, CHUNK_BYTES));
    if (count < 0) {
      return Libc.errno() == Libc.EAGAIN || Libc.errno() == Libc.EINTR ? NOT_YET : 0;
    }
    MemorySegment.copy(chunk, JAVA_BYTE, 0, into, 0, count);
    return count;
  }

  /** Returns how many bytes were written, 0 if nobody will read them, or {@link #NOT_YET}. */
  public int write(ByteString bytes) {
    int size = Math.min(bytes.size(), CHUNK_BYTES);
    MemorySegment chunk = CHUNK.get();
    bytes.substring(0, size).copyTo(chunk.asByteBuffer());
    int count = Libc.WRITE.call(number, chunk.address(), size);
    if (count < 0) {
      return Libc.errno() == Libc.EAGAIN || Libc.errno() == Libc.EINTR ? NOT_YET : 0;
    }
    return count;
  }

  public void neverBlock() {
    Libc.FCNTL.call(number, F_SETFL, Libc.O_NONBLOCK);
  }

  /** Lets a job of another user open this pipe again, as /dev/stdout. */
  public void allowAnyUser() {
    Libc.FCHMOD.call(number, 0666);
  }

  /** Takes a lock that lasts until this is closed, or its process dies. */
  public boolean tryLock() {
    return Libc.FLOCK.call(number, LOCK_EX_NB) == 0;
  }

  /**
   * Keeps writers out until this is closed. Returns false if one has the file open now. Where the
   * file system cannot tell, it returns true.
   */
  public boolean excludeWriters() {
    // A writer that is kept waiting signals us, by default with SIGIO, which would kill us.
    Libc.FCNTL.call(number, F_SETSIG, Signal.URG.number());
    String link = path().toString();
    int errno = lease();
    if (errno == EACCES) {
      errno = Self.asOwnerOf(link, this::lease);
    }
    // NFS and SMB give the same answer whenever their server has not delegated the file.
    return errno != Libc.EAGAIN || Disk.isShared(Path.of(link));
  }

  /**
   * Until this folder is closed, has the kernel stop a process and its group whenever a name
   * appears in it, before the call that made the name returns. A kernel that cannot does nothing.
   */
  public void stopAtNewNames(int pid) {
    int group = Libc.GETPGID.call(pid);
    // With no owner, the signal would come to us.
    if (Libc.FCNTL.call(number, F_SETOWN, group > 1 ? -group : pid) == 0
        && Libc.FCNTL.call(number, F_SETSIG, Signal.STOP.number()) == 0) {
      Libc.FCNTL.call(number, F_NOTIFY, DN_CREATE_MULTISHOT);
    }
  }

  /** Returns the error, or 0. */
  private int lease() {
    return Libc.FCNTL.call(number, F_SETLEASE, F_RDLCK) == 0 ? 0 : Libc.errno();
  }

  public boolean isOpen() {
    return number >= 0;
  }

  int number() {
    return number;
  }

  @Override
  public void close() {
    if (isOpen()) {
      Libc.CLOSE.call(number);
      number = -1;
    }
  }
}
