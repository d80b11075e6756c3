package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts processes, each in a session of its own, with default signal handling, three descriptors
 * and a <em>mark</em>. None leads its group, since {@code setsid} would then fork and exit with 0.
 *
 * <p>The mark is a number stored as the process's limit on file locks, which Linux has not enforced
 * since 2.4. Every descendant inherits it and anyone can read it, whatever becomes of that
 * process's parent, session, user or environment. See journal/no-orphans.md.
 */
public final class Spawner {
  /** The mark of a process that belongs to no job. */
  public static final long UNMARKED = -1;

  private static final int RLIMIT_LOCKS = 10;
  private static final long UNLIMITED = -1;
  private static final int SIGNALS = 64;
  private static final int X_OK = 1;
  private static final int SIG_SETMASK = 2;
  private static final int ENOENT = 2;
  private static final int EIO = 5;
  private static final int ENOEXEC = 8;
  private static final int EACCES = 13;
  private static final int ENOTDIR = 20;

  /** From Linux 5.9, unless a container forbids it. The range asked for here is empty. */
  private static final boolean CLOSES_RANGES =
      Libc.SYSCALL.call(SystemCall.CLOSE_RANGE.number(), Integer.MAX_VALUE, Integer.MAX_VALUE) == 0;

  /** When memory runs out, the kernel kills a process with this score before the worker. */
  private static final String OOM_SCORE =
      String.valueOf(Math.clamp(Processes.ownOomScore() + 500L, 500, 1_000));

  private static final String OOM_FILE = "/proc/self/oom_score_adj";
  private static final boolean SETS_OOM_SCORE = new File(OOM_FILE).canWrite();

  /** The command itself is at fault. Any other failure to start it may be the machine's. */
  public static final class CannotRun extends IOException {
    private static final long serialVersionUID = 1;

    public CannotRun(String why) {
      super(why);
    }
  }

  /** A failing disk and a program that was cut short give the same error. */
  public static final class Unreadable extends IOException {
    private static final long serialVersionUID = 1;

    private Unreadable(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** The process was killed, but only after its command may have begun. */
  public static final class CutShort extends IOException {
    private static final long serialVersionUID = 1;

    private CutShort(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private Spawner() {}

  /** Starts a command that reads {@code input} and writes to {@code output}. */
  public static Child spawn(SpawnRequest command, long mark, Descriptor input, Descriptor output)
      throws IOException {
    return spawn(command, mark, input, output, output);
  }

  /** The same, with a standard error of its own. */
  public static Child spawn(
      SpawnRequest command, long mark, Descriptor input, Descriptor output, Descriptor errors)
      throws IOException {
    return spawn(command, mark, input, output, errors, new ArrayList<>());
  }

  private static Child spawn(
      SpawnRequest command,
      long mark,
      Descriptor input,
      Descriptor output,
      Descriptor errors,
      List<Path> refused)
      throws IOException {
    Path program = command.program(refused);
    try (ChildSteps steps = new ChildSteps()) {
      // The mark comes first: the watchdog cannot act while the child still holds its pipe.
      if (mark != UNMARKED) {
        steps.add(SystemCall.PRLIMIT64, 0, RLIMIT_LOCKS, steps.words(mark, UNLIMITED));
      }
      steps.add(SystemCall.SETSID);
      steps.add(SystemCall.DUP3, input.number(), 0);
      steps.add(SystemCall.DUP3, output.number(), 1);
      for (Restriction restriction : command.restrictions()) {
        restriction.lendTo(steps);
      }
      int errorsNumber = errors.equals(output) ? 1 : errors.number();
      closeOthers(steps, errorsNumber);
      steps.addHandOver();
      if (mark != UNMARKED && SETS_OOM_SCORE) {
        steps.addWrite(OOM_FILE, OOM_SCORE);
      }
      for (Restriction restriction : command.restrictions()) {
        restriction.addTo(steps);
      }
      steps.add(SystemCall.DUP3, errorsNumber, 2);
      steps.add(SystemCall.CHDIR, steps.text(command.folder().toString()));
      resetSignals(steps);
      if (!refused.contains(program)) {
        // The errors of execve cannot tell a program out of reach from a missing interpreter.
        steps.add(SystemCall.FACCESSAT, ChildSteps.AT_FDCWD, steps.text(program.toString()), X_OK);
      }
      exec(steps, program.toString(), command);
      return watch(steps.run());
    } catch (ChildSteps.Failure e) {
      if (e.call == SystemCall.FACCESSAT && (e.errno == EACCES || e.errno == ENOENT)) {
        refused.add(program);
        return spawn(command, mark, input, output, errors, refused);
      }
      if (e.call == SystemCall.CLONE && e.errno == Libc.EINTR) {
        throw new CutShort(e);
      }
      if (e.errno == EIO
          && (e.call == SystemCall.EXECVE
              || e.call == SystemCall.FACCESSAT
              || e.call == SystemCall.CHDIR)) {
        throw new Unreadable(e);
      }
      if (Libc.isMachineError(e.errno)) {
        throw e;
      }
      boolean inImage = !command.onMachine(Path.of("/")).equals(Path.of("/"));
      if (e.call == SystemCall.EXECVE && e.errno == ENOENT && !refused.contains(program)) {
        Path file = command.onMachine(program);
        throw new CannotRun(
            Interpreters.explainMissing(file, inImage ? "its image" : "this machine"));
      }
      throw switch (e.call) {
        case FACCESSAT, EXECVE -> new CannotRun(Libc.describe(e.errno));
        case CHDIR -> new CannotRun(command.folder() + ": " + Libc.describe(e.errno));
        case MKDIRAT, MKNODAT, MOUNT ->
            e.errno == ENOTDIR && inImage
                ? new CannotRun("its image has a file where a folder must be")
                : e;
        default -> e;
      };
    }
  }

  /**
   * Writes a file while no process is being started. One that is would hold it open for a moment,
   * during which it could not be run ("Text file busy") or count as closed.
   */
  public static void writeNew(Path file, ByteString data) throws IOException {
    Starts.runApart(
        () -> {
          try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
            data.writeTo(out);
          }
        });
  }

  /** Returns once no process that is being started can still hold a file that we have closed. */
  public static void awaitStarts() throws IOException {
    Starts.runApart(() -> {});
  }

  static void requireMarks() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment limit = arena.allocate(JAVA_LONG, 2);
      Libc.GETRLIMIT.checked(RLIMIT_LOCKS, limit.address());
      if (limit.getAtIndex(JAVA_LONG, 1) != UNLIMITED) {
        throw new IOException("A worker's limit on file locks (ulimit -Hx) must be unlimited.");
      }
    }
  }

  /** The one that is kept goes at the exec. Java holds the lowest numbers, so steps have those. */
  private static void closeOthers(ChildSteps steps, int kept) throws IOException {
    if (CLOSES_RANGES) {
      if (kept > ChildSteps.FIRST_FREE) {
        steps.add(SystemCall.CLOSE_RANGE, ChildSteps.FIRST_FREE, kept - 1L);
      }
      steps.add(
          SystemCall.CLOSE_RANGE, Math.max(ChildSteps.FIRST_FREE, kept + 1), Integer.MAX_VALUE);
      return;
    }
    for (long number = Processes.ownDescriptorRoom(); number >= ChildSteps.FIRST_FREE; number--) {
      if (number != kept) {
        steps.addTolerating(Libc.EBADF, SystemCall.CLOSE, number);
      }
    }
  }

  private static void resetSignals(ChildSteps steps) {
    // Zeros are both the default action and the empty set.
    long zeros = steps.words(0, 0, 0, 0);
    for (int signal = 1; signal <= SIGNALS; signal++) {
      // KILL and STOP are refused.
      steps.addTolerating(Libc.EINVAL, SystemCall.RT_SIGACTION, signal, zeros, 0, Long.BYTES);
    }
    steps.add(SystemCall.RT_SIGPROCMASK, SIG_SETMASK, zeros, 0, Long.BYTES);
  }

  private static void exec(ChildSteps steps, String program, SpawnRequest command)
      throws IOException {
    List<String> variables = new ArrayList<>();
    command.environment().forEach((name, value) -> variables.add(name + "=" + value));
    long environment = steps.texts(variables);
    List<String> arguments = new ArrayList<>(command.arguments());
    steps.addTolerating(
        ENOEXEC, SystemCall.EXECVE, steps.text(program), steps.texts(arguments), environment);
    // Like a shell, take a file with no "#!" line for a shell script.
    arguments.set(0, program);
    arguments.addFirst("sh");
    steps.add(SystemCall.EXECVE, steps.text("/bin/sh"), steps.texts(arguments), environment);
  }

  private static Child watch(int pid) throws IOException {
    try {
      return new Child(pid, new Descriptor(Child.openPidFd(pid)));
    } catch (IOException e) {
      Child.killGroupOf(pid);
      Libc.WAIT4.call(pid);
      throw new CutShort(e);
    }
  }
}
