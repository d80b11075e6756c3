package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The C functions that the worker needs, each named as in glibc.
 *
 * <p>All take at most six integers or pointers, which 64-bit Linux passes in registers. So one
 * method handle serves them all, and start-up pays for linking one shape of call instead of twenty.
 */
@SuppressWarnings("restricted")
enum Libc {
  CLONE,
  CLOSE,
  EVENTFD,
  FCNTL,
  FLOCK,
  GETEGID,
  GETENV,
  GETEUID,
  GETPGID,
  GETRLIMIT,
  GETRUSAGE,
  INOTIFY_ADD_WATCH,
  INOTIFY_INIT1,
  INOTIFY_RM_WATCH,
  KILL,
  MEMSET,
  MMAP,
  MOUNT,
  MPROTECT,
  OPEN,
  PIPE2,
  POLL,
  PRCTL,
  PTHREAD_SIGMASK,
  READ,
  SETFSGID,
  SETFSUID,
  SIGACTION,
  STATFS,
  STATVFS,
  STRERROR,
  STRLEN,
  SYSCALL,
  UMOUNT2,
  FCHMOD,
  WAIT4,
  WRITE;

  static final boolean IS_ARM = "aarch64".equals(System.getProperty("os.arch"));
  static final int EINTR = 4;
  static final int EAGAIN = 11;
  static final int EBADF = 9;
  static final int EINVAL = 22;
  static final int O_NONBLOCK = 0x800;
  static final int O_CLOEXEC = 0x80000;

  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.captureCallState("errno"),
              Linker.Option.firstVariadicArg(1));

  private static final ThreadLocal<MemorySegment> ERRNO =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

  @SuppressWarnings("ImmutableEnumChecker") // The address of a function never changes.
  private final @Nullable MemorySegment address =
      Linker.nativeLinker().defaultLookup().find(symbol()).orElse(null);

  /** Calls a function that returns an int. */
  int call(long... arguments) {
    return (int) callLong(arguments);
  }

  /** Calls a function that returns an int, which is negative if it failed. */
  int checked(long... arguments) throws IOException {
    int result = call(arguments);
    if (result < 0) {
      throw new IOException(symbol() + ": " + describe(errno()));
    }
    return result;
  }

  /** Calls a function that returns a pointer or a size. */
  long callLong(long... arguments) {
    long[] a = Arrays.copyOf(arguments, 6);
    try {
      return (long) CALL.invokeExact(address, ERRNO.get(), a[0], a[1], a[2], a[3], a[4], a[5]);
    } catch (Throwable e) {
      throw new IllegalStateException("Calling " + symbol() + " failed.", e);
    }
  }

  /** The error of this thread's last call. */
  static int errno() {
    return ERRNO.get().get(JAVA_INT, 0);
  }

  /** Whether an error comes of the machine's state, and not of what was asked. */
  static boolean isMachineError(int errno) {
    return switch (errno) {
      // EIO, EAGAIN, ENOMEM, ENFILE, EMFILE, ENOSPC, ESTALE
      case 5, 11, 12, 23, 24, 28, 116 -> true;
      default -> false;
    };
  }

  static String describe(int errno) {
    long text = STRERROR.callLong(errno);
    return MemorySegment.ofAddress(text).reinterpret(STRLEN.callLong(text) + 1).getString(0);
  }

  static void requireAll() throws IOException {
    if (!IS_ARM && !"amd64".equals(System.getProperty("os.arch"))) {
      throw new IOException("A worker needs an x86-64 or AArch64 processor.");
    }
    for (Libc function : values()) {
      if (function.address == null) {
        throw new IOException(
            "A worker needs Linux with glibc 2.34 or later. This system has no %s."
                .formatted(function.symbol()));
      }
    }
  }

  private String symbol() {
    return name().toLowerCase(Locale.ROOT);
  }
}
