package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts processes, each in a session of its own, with default signal handling, three descriptors
 * and a <em>mark</em>.
 *
 * <p>The mark is a number stored as the process's limit on file locks, which Linux has not enforced
 * since 2.4. Every descendant inherits it and anyone can read it, whatever becomes of that
 * process's parent, session, user or environment. See journal/no-orphans.md.
 */
public final class Spawner {
  /** The mark of a process that belongs to no job. */
  public static final long UNMARKED = -1;

  private static final int RLIMIT_LOCKS = 10;
  private static final int ENOEXEC = 8;

  /** POSIX_SPAWN_SETSIGDEF, POSIX_SPAWN_SETSIGMASK and POSIX_SPAWN_SETSID. */
  private static final int FLAGS = 0x04 | 0x08 | 0x80;

  /** More than any of glibc's opaque structures here needs. */
  private static final int STRUCT_BYTES = 512;

  private Spawner() {}

  /** The command itself is at fault. Any other failure to start one is the machine's. */
  public static final class CannotRun extends IOException {
    private static final long serialVersionUID = 1;

    public CannotRun(String why) {
      super(why);
    }
  }

  /** Starts a command that reads {@code input} and writes to {@code output}. */
  public static Child spawn(Command command, long mark, Descriptor input, Descriptor output)
      throws IOException {
    String program = command.program().toString();
    try (Arena arena = Arena.ofConfined()) {
      long actions = arena.allocate(STRUCT_BYTES, 8).address();
      Libc.POSIX_SPAWN_FILE_ACTIONS_INIT.call(actions);
      try {
        Libc.POSIX_SPAWN_FILE_ACTIONS_ADDDUP2.call(actions, input.number(), 0);
        Libc.POSIX_SPAWN_FILE_ACTIONS_ADDDUP2.call(actions, output.number(), 1);
        Libc.POSIX_SPAWN_FILE_ACTIONS_ADDDUP2.call(actions, output.number(), 2);
        Libc.POSIX_SPAWN_FILE_ACTIONS_ADDCLOSEFROM_NP.call(actions, 3);
        Libc.POSIX_SPAWN_FILE_ACTIONS_ADDCHDIR_NP.call(
            actions, text(arena, command.folder().toString()));
        return watch(spawnMarked(arena, program, command, actions, mark));
      } finally {
        Libc.POSIX_SPAWN_FILE_ACTIONS_DESTROY.call(actions);
      }
    }
  }

  /** A child takes its limits from the whole process, so only one may be started at a time. */
  private static synchronized int spawnMarked(
      Arena arena, String program, Command command, long actions, long mark) throws IOException {
    MemorySegment limit = arena.allocate(JAVA_LONG, 2);
    Libc.GETRLIMIT.checked(RLIMIT_LOCKS, limit.address());
    long usual = limit.get(JAVA_LONG, 0);
    setLimit(limit, mark == UNMARKED ? usual : mark);
    try {
      return spawnProgramOrScript(arena, program, command, actions);
    } finally {
      setLimit(limit, usual);
    }
  }

  private static int spawnProgramOrScript(
      Arena arena, String program, Command command, long actions) throws IOException {
    List<String> variables = new ArrayList<>();
    command.environment().forEach((name, value) -> variables.add(name + "=" + value));
    long environment = texts(arena, variables);
    long attributes = attributes(arena);
    MemorySegment pid = arena.allocate(JAVA_LONG);
    List<String> arguments = new ArrayList<>(command.arguments());
    int error =
        Libc.POSIX_SPAWN.call(
            pid.address(),
            text(arena, program),
            actions,
            attributes,
            texts(arena, arguments),
            environment);
    if (error == ENOEXEC) {
      // Like a shell, take a file with no "#!" line for a shell script.
      arguments.set(0, program);
      arguments.addFirst("sh");
      error =
          Libc.POSIX_SPAWN.call(
              pid.address(),
              text(arena, "/bin/sh"),
              actions,
              attributes,
              texts(arena, arguments),
              environment);
    }
    if (error != 0) {
      String why = Libc.describe(error);
      throw Libc.isMachineError(error) ? new IOException(why) : new CannotRun(why);
    }
    return (int) pid.get(JAVA_LONG, 0);
  }

  private static Child watch(int pid) throws IOException {
    try {
      return new Child(pid, new Descriptor(Child.openPidFd(pid)));
    } catch (IOException e) {
      Signal.KILL.sendTo(-pid);
      Libc.WAIT4.call(pid);
      throw e;
    }
  }

  private static void setLimit(MemorySegment limit, long soft) throws IOException {
    limit.set(JAVA_LONG, 0, soft);
    if (Libc.SETRLIMIT.call(RLIMIT_LOCKS, limit.address()) != 0) {
      throw new IOException("the worker's limit on file locks (ulimit -Hx) must be unlimited");
    }
  }

  private static long attributes(Arena arena) {
    long attributes = arena.allocate(STRUCT_BYTES, 8).address();
    Libc.POSIX_SPAWNATTR_INIT.call(attributes);
    Libc.POSIX_SPAWNATTR_SETFLAGS.call(attributes, FLAGS);
    long everySignal = arena.allocate(STRUCT_BYTES, 8).fill((byte) -1).address();
    Libc.POSIX_SPAWNATTR_SETSIGDEFAULT.call(attributes, everySignal);
    return attributes;
  }

  private static long texts(Arena arena, List<String> texts) throws IOException {
    MemorySegment pointers = arena.allocate(JAVA_LONG, texts.size() + 1L);
    for (int i = 0; i < texts.size(); i++) {
      pointers.setAtIndex(JAVA_LONG, i, text(arena, texts.get(i)));
    }
    return pointers.address();
  }

  private static long text(Arena arena, String text) throws IOException {
    if (text.indexOf('\0') >= 0) {
      throw new CannotRun("an argument or variable holds a NUL character");
    }
    return arena.allocateFrom(text).address();
  }
}
