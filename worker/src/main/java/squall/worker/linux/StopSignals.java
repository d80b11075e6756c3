package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Hears TERM, INT and HUP. The JVM would start a thread for each, which it cannot while jobs have
 * used up the limit on processes, and it does not tell who sent one.
 *
 * <p>The handler reads the sender's mark at once, as a program like killall is soon gone. It puts
 * that into a spare part of the signal's record, and writes the record to a pipe.
 */
public final class StopSignals {
  private static final int RECORD_BYTES = 48;
  private static final int MARK_OFFSET = 32;

  private static final String X86_64 =
      """
      4989f0      ;     mov  r8, rsi
      418b7810    ;     mov  edi, [r8+16] (the sender)
      be0a000000  ;     mov  esi, 10 (RLIMIT_LOCKS)
      31d2        ;     xor  edx, edx
      4d8d5020    ;     lea  r10, [r8+32]
      b82e010000  ;     mov  eax, 302 (prlimit64)
      0f05        ;     syscall
      8b3d10000000;     mov  edi, [pipe]
      4c89c6      ;     mov  rsi, r8
      ba30000000  ;     mov  edx, 48
      b801000000  ;     mov  eax, 1 (write)
      0f05        ;     syscall
      c3          ;     ret
      """;

  private static final String AARCH64 =
      """
      e90301aa    ;     mov  x9, x1
      201140b9    ;     ldr  w0, [x9, 16] (the sender)
      410180d2    ;     mov  x1, 10 (RLIMIT_LOCKS)
      020080d2    ;     mov  x2, 0
      23810091    ;     add  x3, x9, 32
      a82080d2    ;     mov  x8, 261 (prlimit64)
      010000d4    ;     svc  0
      c0000018    ;     ldr  w0, pipe
      e10309aa    ;     mov  x1, x9
      020680d2    ;     mov  x2, 48
      080880d2    ;     mov  x8, 64 (write)
      010000d4    ;     svc  0
      c0035fd6    ;     ret
      """;

  private static final int SIGACTION_BYTES = 152;
  private static final int FLAGS_OFFSET = 136;
  private static final int SA_SIGINFO_RESTART = 4 | 0x10000000;
  private static final long SIG_IGN = 1;

  /** Is told on a thread of its own. */
  public interface Listener {
    void onSignal(long senderMark, boolean isInterrupt);
  }

  private StopSignals() {}

  /** Takes the signals over, except one that is ignored, as under nohup. */
  public static void listen(Listener listener) throws IOException {
    Descriptor.Pipe pipe = Descriptor.Pipe.open();
    pipe.writer().neverBlock();
    Thread.ofPlatform().name("squall-signals").daemon().start(() -> read(pipe.reader(), listener));
    long handler =
        MachineCode.load(
            (Libc.IS_ARM ? AARCH64 : X86_64)
                + "%08x; pipe".formatted(Integer.reverseBytes(pipe.writer().number())));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment old = arena.allocate(SIGACTION_BYTES, 8);
      MemorySegment action = arena.allocate(SIGACTION_BYTES, 8);
      action.set(JAVA_LONG, 0, handler);
      action.set(JAVA_INT, FLAGS_OFFSET, SA_SIGINFO_RESTART);
      for (Signal signal : List.of(Signal.TERM, Signal.INT, Signal.HUP)) {
        Libc.SIGACTION.checked(signal.number(), 0, old.address());
        if (old.get(JAVA_LONG, 0) != SIG_IGN) {
          Libc.SIGACTION.checked(signal.number(), action.address(), 0);
        }
      }
    }
  }

  private static void read(Descriptor pipe, Listener listener) {
    byte[] bytes = new byte[RECORD_BYTES];
    for (int count; (count = pipe.read(bytes)) != 0; ) {
      if (count == RECORD_BYTES) {
        ByteBuffer record = ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
        listener.onSignal(record.getLong(MARK_OFFSET), record.getInt(0) == Signal.INT.number());
      }
    }
  }
}
