package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/**
 * A process that the worker started.
 *
 * @param exit readable once the process has ended
 */
public record Child(int pid, Descriptor exit) {
  static final int RUSAGE_BYTES = 144;
  static final int MAXRSS_OFFSET = 32;

  private static final int SYS_PIDFD_OPEN = 434;
  private static final int WNOHANG = 1;

  /**
   * How a process ended, and what it and the children that it waited for used.
   *
   * @param exitCode 128 plus the signal's number if a signal killed it
   * @param peakMemoryKib 0 if it cannot be told
   */
  public record Remains(int exitCode, long cpuMicros, long peakMemoryKib) {}

  /** Collects a child of ours that has ended. */
  public static Optional<Remains> reap(int pid) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(JAVA_INT);
      MemorySegment usage = arena.allocate(RUSAGE_BYTES, 8);
      if (Libc.WAIT4.call(pid, status.address(), WNOHANG, usage.address()) != pid) {
        return Optional.empty();
      }
      int signal = status.get(JAVA_INT, 0) & 0x7f;
      int exitCode = signal == 0 ? (status.get(JAVA_INT, 0) >> 8) & 0xff : 128 + signal;
      // Until exec a child shares our memory, so the kernel credits it with our own peak.
      long peakKib = usage.get(JAVA_LONG, MAXRSS_OFFSET);
      return Optional.of(
          new Remains(
              exitCode,
              micros(usage, 0) + micros(usage, 16),
              peakKib > Self.peakMemoryKib() * 11 / 10 ? peakKib : 0));
    }
  }

  /** Waits a while for its end, and collects it. Not for the event loop. */
  public Optional<Remains> await(long limitMs) throws InterruptedException {
    try {
      Optional<Remains> remains = reap(pid);
      for (long ms = 0; ms < limitMs && remains.isEmpty(); ms++) {
        Thread.sleep(1);
        remains = reap(pid);
      }
      return remains;
    } finally {
      exit.close();
    }
  }

  /** Kills its whole group in one stroke, which no forking can outrun. Not once it is collected. */
  public void killGroup() {
    killGroupOf(pid);
  }

  static void killGroupOf(int pid) {
    int group = Libc.GETPGID.call(pid);
    Signal.KILL.sendTo(group > 1 ? -group : pid);
  }

  static int openPidFd(int pid) throws IOException {
    int number = Libc.SYSCALL.call(SYS_PIDFD_OPEN, pid, 0);
    if (number < 0) {
      throw new IOException("pidfd_open, from Linux 5.3: " + Libc.describe(Libc.errno()));
    }
    return number;
  }

  private static long micros(MemorySegment usage, int offset) {
    return usage.get(JAVA_LONG, offset) * 1_000_000 + usage.get(JAVA_LONG, offset + 8);
  }
}
