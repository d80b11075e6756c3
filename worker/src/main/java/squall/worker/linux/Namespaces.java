package squall.worker.linux;

import static squall.worker.linux.ChildSteps.AT_FDCWD;
import static squall.worker.linux.ChildSteps.FIRST_FREE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a process a mount namespace in which some paths are empty, and a user namespace in which it
 * keeps its IDs but can neither undo those mounts nor look into any process outside. Process IDs
 * and the network stay the machine's. See journal/confinement.md.
 */
public final class Namespaces extends Restriction {
  static final int CLONE_NEWNS = 0x20000;
  static final int CLONE_NEWUSER = 0x10000000;
  static final int MS_RDONLY = 1;
  static final int MS_NOSUID_NODEV_NOEXEC = 2 | 4 | 8;
  static final int MS_REMOUNT = 0x20;
  static final int MS_BIND = 0x1000;
  static final int MS_REC = 0x4000;
  private static final int MS_SLAVE = 0x80000;
  private static final int O_PATH = 0x200000;

  /** ENOENT. A path that has gone since it was looked up needs no hiding. */
  static final int GONE = 2;

  static final int EEXIST = 17;
  private static final int ENOSPC = 28;

  /**
   * What a container has mounted over parts of /proc, to mask them or to give its own figures. The
   * one that hosts have there is mounted on demand, which no start should wait for.
   */
  private static final List<String> MOUNTS_IN_PROC =
      Processes.read("/proc/self/mounts")
          .lines()
          .map(line -> line.split(" ", -1)[1])
          .filter(point -> point.startsWith("/proc/") && !point.endsWith("/binfmt_misc"))
          .map(point -> point.substring("/proc".length()))
          .distinct()
          .toList();

  /** What can be had beside the mount namespace. */
  public enum Extra {
    /** Only root can do without. */
    USER_NAMESPACE,

    /** A /proc that lists only the job's own processes. It takes root, and Linux 5.8. */
    OWN_PROCESS_LIST
  }

  /** A file or folder that is seen, read-only, in the place of another. */
  public record ReadOnly(Path source, Path place) {}

  private final List<ReadOnly> readOnly;
  private final Set<Extra> extras;
  private final Supplier<List<Path>> hidden;
  private final List<Path> own;
  private final boolean staysRoot;
  private final @Nullable ImageRoot image;

  /**
   * Describes one process's view.
   *
   * @param hidden real paths that exist, none inside another. It is asked as the process starts,
   *     since others may remove them
   * @param own folders inside those that stay in view
   * @param readOnly their places lie inside {@code own}
   * @param image takes the place of the machine's files, so that nothing needs hiding
   */
  public Namespaces(
      Set<Extra> extras,
      Supplier<List<Path>> hidden,
      List<Path> own,
      List<ReadOnly> readOnly,
      boolean staysRoot,
      @Nullable ImageRoot image) {
    this.readOnly = readOnly;
    this.image = image;
    this.extras = extras;
    this.hidden = hidden;
    this.own = own;
    this.staysRoot = staysRoot;
  }

  /** Whether a process failed to start for a reason that may pass. ENOSPC is a set limit. */
  public static boolean isShortage(IOException e) {
    return e instanceof ChildSteps.Failure failure
        && Libc.isMachineError(failure.errno)
        && failure.errno != ENOSPC;
  }

  boolean has(Extra extra) {
    return extras.contains(extra);
  }

  @Override
  void lendTo(ChildSteps steps) throws IOException {
    if (Self.userId() == 0 && extras.contains(Extra.USER_NAMESPACE)) {
      steps.add(SystemCall.DUP3, userNamespaceWithAllIds(steps).number(), LENT);
    }
  }

  @Override
  void addTo(ChildSteps steps) throws IOException {
    if (Self.userId() != 0) {
      // The right to mount comes with the user namespace, and is lost again at exec.
      steps.add(SystemCall.UNSHARE, CLONE_NEWUSER | CLONE_NEWNS);
      steps.addWrite("/proc/self/setgroups", "deny");
      steps.addWrite("/proc/self/uid_map", sameId(Self.userId()));
      steps.addWrite("/proc/self/gid_map", sameId(Libc.GETEGID.call()));
      mountAll(steps);
      return;
    }
    steps.add(SystemCall.UNSHARE, CLONE_NEWNS);
    mountAll(steps);
    if (extras.contains(Extra.USER_NAMESPACE)) {
      steps.add(SystemCall.SETNS, LENT, CLONE_NEWUSER);
      if (staysRoot) {
        // Freeing a namespace is slow. Held open, this one is freed at exec, when we no longer
        // wait.
        steps.add(SystemCall.OPENAT, AT_FDCWD, steps.text("/proc/self/ns/mnt"), Libc.O_CLOEXEC);
        // In this copy it may add mounts, while the kernel locks those that it came with.
        steps.add(SystemCall.UNSHARE, CLONE_NEWNS);
      }
    }
  }

  private void mountAll(ChildSteps steps) throws IOException {
    // The machine's later mounts still arrive, and ours never leave.
    steps.add(SystemCall.MOUNT, 0, steps.text("/"), 0, MS_REC | MS_SLAVE);
    for (ReadOnly mount : readOnly) {
      ImageRoot.bind(steps, mount.source(), mount.place());
      ImageRoot.makeReadOnly(steps, mount.place());
    }
    if (image == null) {
      hideAllButOwn(steps);
    } else {
      image.enter(steps);
    }
    if (extras.contains(Extra.OWN_PROCESS_LIST)) {
      mountOwnProcessList(steps);
    }
  }

  @Override
  Path onMachine(Path path) throws IOException {
    for (ReadOnly mount : readOnly) {
      if (path.normalize().startsWith(mount.place())) {
        return mount.source().resolve(mount.place().relativize(path.normalize()));
      }
    }
    return image == null ? path : image.onMachine(path);
  }

  private void hideAllButOwn(ChildSteps steps) throws IOException {
    for (Path folder : own) {
      steps.add(SystemCall.OPENAT, AT_FDCWD, steps.text(folder.toString()), O_PATH);
    }
    for (Path path : hidden.get()) {
      hide(steps, path, own);
    }
    for (int i = 0; i < own.size(); i++) {
      long opened = steps.text("/proc/self/fd/" + (FIRST_FREE + i));
      steps.add(SystemCall.MOUNT, opened, steps.text(own.get(i).toString()), 0, MS_BIND | MS_REC);
      steps.add(SystemCall.CLOSE, FIRST_FREE + i);
    }
  }

  private static void mountOwnProcessList(ChildSteps steps) throws IOException {
    long point = steps.text("/proc");
    long proc = steps.text("proc");
    steps.add(SystemCall.OPENAT, AT_FDCWD, point, O_PATH);
    steps.add(
        SystemCall.MOUNT,
        proc,
        point,
        proc,
        MS_NOSUID_NODEV_NOEXEC,
        steps.text("hidepid=ptraceable"));
    for (String part : MOUNTS_IN_PROC) {
      long covered = steps.text("/proc/self/fd/" + FIRST_FREE + part);
      steps.addTolerating(
          GONE, SystemCall.MOUNT, covered, steps.text("/proc" + part), 0, MS_BIND | MS_REC);
    }
    steps.add(SystemCall.CLOSE, FIRST_FREE);
  }

  /** Hides one more file or folder from a confined process, and from all that share its view. */
  public static void hideFrom(int pid, Path path) throws IOException {
    Path its = Files.readSymbolicLink(Path.of("/proc/" + pid + "/ns/mnt"));
    if (its.equals(Files.readSymbolicLink(Path.of("/proc/self/ns/mnt")))) {
      return; // It is not confined, and the mount would be the machine's.
    }
    try (ChildSteps steps = new ChildSteps()) {
      steps.addTolerating(Libc.EBADF, SystemCall.CLOSE, FIRST_FREE);
      if (Self.userId() != 0) {
        join(steps, "/proc/" + pid + "/ns/user", CLONE_NEWUSER);
      }
      join(steps, "/proc/" + pid + "/ns/mnt", CLONE_NEWNS);
      hide(steps, path, List.of());
      Libc.WAIT4.call(steps.run());
    }
  }

  private static void join(ChildSteps steps, String namespace, int kind) throws IOException {
    steps.add(SystemCall.OPENAT, AT_FDCWD, steps.text(namespace));
    steps.add(SystemCall.SETNS, FIRST_FREE, kind);
    steps.add(SystemCall.CLOSE, FIRST_FREE);
  }

  private static void hide(ChildSteps steps, Path path, List<Path> own) throws IOException {
    if (Files.isDirectory(path)) {
      hideFolder(steps, path, own);
    } else {
      hideFile(steps, path);
    }
  }

  private static void hideFile(ChildSteps steps, Path file) throws IOException {
    steps.addTolerating(
        GONE, SystemCall.MOUNT, steps.text("/dev/null"), steps.text(file.toString()), 0, MS_BIND);
  }

  /** Covers it with an empty one, which is read-only so that nothing written there is lost. */
  private static void hideFolder(ChildSteps steps, Path folder, List<Path> own) throws IOException {
    long target = steps.text(folder.toString());
    long tmpfs = steps.text("tmpfs");
    steps.addTolerating(
        GONE,
        SystemCall.MOUNT,
        tmpfs,
        target,
        tmpfs,
        MS_NOSUID_NODEV_NOEXEC,
        steps.text("mode=755"));
    for (Path inside : own) {
      for (int depth = folder.getNameCount() + 1;
          inside.startsWith(folder) && depth <= inside.getNameCount();
          depth++) {
        long path = steps.text("/" + inside.subpath(0, depth));
        steps.addTolerating(EEXIST, SystemCall.MKDIRAT, AT_FDCWD, path);
        steps.add(SystemCall.FCHMODAT, AT_FDCWD, path, 0755);
      }
    }
    steps.addTolerating(
        GONE,
        SystemCall.MOUNT,
        0,
        target,
        0,
        MS_REMOUNT | MS_BIND | MS_RDONLY | MS_NOSUID_NODEV_NOEXEC);
  }

  /**
   * Only a process outside a user namespace can give it more than one ID. So another child makes it
   * and ends. That child also opens it for us, since once any child has changed its user in our
   * memory, we would need SYS_PTRACE to.
   */
  private static Descriptor userNamespaceWithAllIds(ChildSteps job) throws IOException {
    try (ChildSteps maker = new ChildSteps()) {
      maker.add(SystemCall.UNSHARE, CLONE_NEWUSER);
      maker.add(SystemCall.OPENAT, AT_FDCWD, maker.text("/proc/self/ns/user"), Libc.O_CLOEXEC);
      int pid = maker.runSharingDescriptors();
      maker.releaseLater(() -> Libc.WAIT4.call(pid));
      Descriptor namespace = new Descriptor(maker.resultOf(SystemCall.OPENAT));
      job.releaseLater(namespace::close);
      Files.writeString(Path.of("/proc/" + pid + "/uid_map"), AllIds.USERS);
      Files.writeString(Path.of("/proc/" + pid + "/gid_map"), AllIds.GROUPS);
      return namespace;
    }
  }

  private static String sameId(int id) {
    return Integer.toUnsignedString(id) + " " + Integer.toUnsignedString(id) + " 1";
  }

  /** Maps of every ID that the worker has to itself. In a container those may be few. */
  private static final class AllIds {
    static final String USERS = read("uid_map");
    static final String GROUPS = read("gid_map");

    private static String read(String map) {
      return Processes.read("/proc/self/" + map).replaceAll("(\\d+) +\\d+ +(\\d+)", "$1 $1 $2");
    }
  }
}
