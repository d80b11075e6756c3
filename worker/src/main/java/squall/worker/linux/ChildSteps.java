package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * A list of system calls for a new process to make, which ends at an exec or at the first failure.
 *
 * <p>This is posix_spawn with a free choice of steps. The child shares our memory, and our thread
 * waits, until it execs or exits. Java cannot run in it, so a few instructions walk the list. See
 * journal/confinement.md.
 */
final class ChildSteps implements AutoCloseable {
  /** The descriptor that a step opens, once all but the standard three are closed. */
  static final int FIRST_FREE = 3;

  static final int AT_FDCWD = -100;

  /** A step is 8 words: the call, 5 arguments, an error to pass over, and the call's result. */
  private static final int WORDS = 8;

  private static final int TOLERATED = 6;
  private static final int RESULT = 7;

  private static final String X86_64 =
      """
      4889fb    ;       mov  rbx, rdi
      488b03    ; next: mov  rax, [rbx]
      488b7b08  ;       mov  rdi, [rbx+8]
      488b7310  ;       mov  rsi, [rbx+16]
      488b5318  ;       mov  rdx, [rbx+24]
      4c8b5320  ;       mov  r10, [rbx+32]
      4c8b4328  ;       mov  r8, [rbx+40]
      0f05      ;       syscall
      48894338  ;       mov  [rbx+56], rax
      4883c340  ;       add  rbx, 64
      483b43f0  ;       cmp  rax, [rbx-16]
      74d9      ;       je   next
      4885c0    ;       test rax, rax
      74d4      ;       je   next
      7807      ;       js   end
      48837bc038;       cmp  qword [rbx-64], 56 (clone)
      75cb      ;       jne  next
      b83c000000; end:  mov  eax, 60 (exit)
      0f05      ;       syscall
      """;

  private static final String AARCH64 =
      """
      e90300aa  ;       mov  x9, x0
      280140a9  ; next: ldp  x8, x0, [x9]
      210941a9  ;       ldp  x1, x2, [x9, 16]
      231142a9  ;       ldp  x3, x4, [x9, 32]
      010000d4  ;       svc  0
      2a1940f9  ;       ldr  x10, [x9, 48]
      201d00f9  ;       str  x0, [x9, 56]
      29010191  ;       add  x9, x9, 64
      1f000aeb  ;       cmp  x0, x10
      00ffff54  ;       b.eq next
      e0feffb4  ;       cbz  x0, next
      6000f8b7  ;       tbnz x0, 63, end
      1f7103f1  ;       cmp  x8, 220 (clone)
      81feff54  ;       b.ne next
      a80b80d2  ; end:  mov  x8, 93 (exit)
      010000d4  ;       svc  0
      """;

  /** CLONE_VM, CLONE_VFORK, and SIGCHLD at its end. */
  private static final int LIKE_VFORK = 0x100 | 0x4000 | 17;

  private static final int CLONE_FILES = 0x400;
  private static final int CLONE_PARENT = 0x8000;
  private static final int CLONE_PARENT_SETTID = 0x100000;
  private static final int CLONE_CHILD_CLEARTID = 0x200000;
  private static final int SIG_SETMASK = 2;
  private static final int SIGSET_BYTES = 128;

  /** All but ILL, TRAP, BUS, FPE and SEGV, which the JVM raises in its own threads. */
  private static final long FROM_OUTSIDE = ~(1L << 3 | 1L << 4 | 1L << 6 | 1L << 7 | 1L << 10);

  private static final int O_WRONLY = 1;
  private static final long CODE = MachineCode.load(Libc.IS_ARM ? AARCH64 : X86_64);

  /** A child could not be made, or is gone because a step failed. */
  static final class Failure extends IOException {
    private static final long serialVersionUID = 1;

    final SystemCall call;
    final int errno;

    private Failure(SystemCall call, int errno) {
      super(call.name().toLowerCase(Locale.ROOT) + ": " + Libc.describe(errno));
      this.call = call;
      this.errno = errno;
    }
  }

  private final Arena arena = Arena.ofConfined();

  /** The kernel writes both, since a job that kills its group at once may kill the original too. */
  private final MemorySegment copyId = arena.allocate(JAVA_INT);

  /** Until the copy runs its program or ends. */
  private final MemorySegment copyIsHere = arena.allocateFrom(JAVA_INT, 1);

  private final List<SystemCall> calls = new ArrayList<>();
  private final List<Runnable> onClose = new ArrayList<>();
  private long[] steps = new long[128 * WORDS];

  void add(SystemCall call, long... arguments) {
    addTolerating(0, call, arguments);
  }

  void addTolerating(int errno, SystemCall call, long... arguments) {
    int at = calls.size() * WORDS;
    if (at == steps.length) {
      steps = Arrays.copyOf(steps, 2 * at);
    }
    steps[at] = call.number();
    System.arraycopy(arguments, 0, steps, at + 1, arguments.length);
    steps[at + TOLERATED] = -errno;
    calls.add(call);
  }

  /** Adds the steps that write a short text to a file, such as one in /proc. */
  void addWrite(String file, String ascii) throws IOException {
    add(SystemCall.OPENAT, AT_FDCWD, text(file), O_WRONLY);
    add(SystemCall.WRITE, FIRST_FREE, text(ascii), ascii.length());
    add(SystemCall.CLOSE, FIRST_FREE);
  }

  /**
   * Leaves the remaining steps to a copy of the process, which is our child too. The original ends,
   * so the copy leads no session or group that the original made.
   */
  void addHandOver() {
    long flags = LIKE_VFORK | CLONE_PARENT | CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID;
    // The two processors take the last address in different places.
    add(SystemCall.CLONE, flags, 0, copyId.address(), copyIsHere.address(), copyIsHere.address());
  }

  /** Keeps something that a step needs until the steps have run. */
  void releaseLater(Runnable release) {
    onClose.add(release);
  }

  long text(String text) throws IOException {
    if (text.indexOf('\0') >= 0) {
      throw new Spawner.CannotRun("an argument or variable holds a NUL character");
    }
    return arena.allocateFrom(text).address();
  }

  /** An array of texts that ends with a null pointer. */
  long texts(List<String> texts) throws IOException {
    long[] pointers = new long[texts.size() + 1];
    for (int i = 0; i < texts.size(); i++) {
      pointers[i] = text(texts.get(i));
    }
    return words(pointers);
  }

  long words(long... words) {
    return arena.allocateFrom(JAVA_LONG, words).address();
  }

  long integers(int... integers) {
    return arena.allocateFrom(JAVA_INT, integers).address();
  }

  /** Returns the child's ID. It starts with signals blocked, as our handlers must not run in it. */
  int run() throws IOException {
    return run(LIKE_VFORK);
  }

  private int run(int flags) throws IOException {
    add(SystemCall.EXIT, 0);
    MemorySegment table = arena.allocateFrom(JAVA_LONG, steps);
    int pid = startChild(table, flags);
    int copy = copyIsHere.get(JAVA_INT, 0) == 0 ? copyId.get(JAVA_INT, 0) : 0;
    steps = table.toArray(JAVA_LONG);
    for (int i = 0; i < calls.size(); i++) {
      long result = steps[i * WORDS + RESULT];
      if (result < 0 && result != steps[i * WORDS + TOLERATED]) {
        Libc.WAIT4.call(pid);
        throw new Failure(calls.get(i), (int) -result);
      }
      if (calls.get(i) == SystemCall.CLONE) {
        pid = successor(pid, copy);
      }
    }
    return pid;
  }

  /** The same for a child whose descriptors are ours, so that we keep what it opens. */
  int runSharingDescriptors() throws IOException {
    return run(LIKE_VFORK | CLONE_FILES);
  }

  /** What the last step of this kind returned. */
  int resultOf(SystemCall call) {
    return (int) steps[calls.lastIndexOf(call) * WORDS + RESULT];
  }

  /** A copy that outlived its original in our memory must end before its steps are freed. */
  private static int successor(int original, int copy) throws Failure {
    if (copy > 0) {
      Libc.WAIT4.call(original);
      return copy;
    }
    Signal.KILL.sendTo(-original);
    Libc.WAIT4.call(original);
    Libc.WAIT4.call(-original);
    throw new Failure(SystemCall.CLONE, Libc.EINTR);
  }

  @Override
  public void close() {
    onClose.forEach(Runnable::run);
    arena.close();
  }

  private int startChild(MemorySegment table, int flags) throws IOException {
    MemorySegment stack = arena.allocate(512, 16);
    MemorySegment blocked = arena.allocate(SIGSET_BYTES, 8);
    blocked.set(JAVA_LONG, 0, FROM_OUTSIDE);
    long usual = arena.allocate(SIGSET_BYTES, 8).address();
    Libc.PTHREAD_SIGMASK.call(SIG_SETMASK, blocked.address(), usual);
    Runnable ended = Starts.begin();
    try {
      int pid = Libc.CLONE.call(CODE, stack.address() + stack.byteSize(), flags, table.address());
      if (pid < 0) {
        throw new Failure(SystemCall.CLONE, Libc.errno());
      }
      return pid;
    } finally {
      ended.run();
      Libc.PTHREAD_SIGMASK.call(SIG_SETMASK, usual, 0);
    }
  }
}
