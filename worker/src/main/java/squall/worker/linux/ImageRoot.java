package squall.worker.linux;

import static squall.worker.linux.ChildSteps.AT_FDCWD;
import static squall.worker.linux.Namespaces.EEXIST;
import static squall.worker.linux.Namespaces.GONE;
import static squall.worker.linux.Namespaces.MS_BIND;
import static squall.worker.linux.Namespaces.MS_RDONLY;
import static squall.worker.linux.Namespaces.MS_REC;
import static squall.worker.linux.Namespaces.MS_REMOUNT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An unpacked image as a process's root folder. It is read-only, and of the machine's files it
 * shows only the kernel's, those that resolve host names, and the process's own folders.
 */
public final class ImageRoot {
  /** Each process gets this empty, and the machine cannot see what it writes there. */
  public static final Path IN_MEMORY = Path.of("/dev/shm");

  /** Each process gets these empty too. A job's command has them in its attempt's folder. */
  public static final List<Path> TEMPORARY = paths("/tmp", "/var/tmp");

  private static final List<Path> KERNELS = paths("/dev", "/proc", "/sys");
  private static final List<Path> NAMES = paths("/etc/hosts", "/etc/resolv.conf");
  private static final int MS_NOSUID_NODEV = 2 | 4;
  private static final int MNT_DETACH = 2;
  private static final int PLAIN_FILE = 0100644;
  private static final int MOST_LINKS = 40;

  private final Path root;
  private final List<Path> own;
  private final @Nullable Path temporaries;

  /** The {@code own} folders are seen at the paths that they have on the machine. */
  public ImageRoot(Path root, List<Path> own) {
    this(root, own, null);
  }

  /**
   * @param temporaries from {@link #makeTemporaries}, or null to have those folders in memory
   */
  public ImageRoot(Path root, List<Path> own, @Nullable Path temporaries) {
    this.root = root;
    this.own = own;
    this.temporaries = temporaries;
  }

  /** The folder in an attempt's that holds its {@link #TEMPORARY} ones, each at its own path. */
  public static Path temporariesOf(Path attempt) {
    return attempt.resolve("image");
  }

  /** Makes that folder. No job may have run there, since mount points will be made in it. */
  public static Path makeTemporaries(Path attempt) throws IOException {
    Path top = Files.createDirectory(temporariesOf(attempt));
    for (Path folder : TEMPORARY) {
      Files.setAttribute(
          Files.createDirectories(Path.of(top + folder.toString())), "unix:mode", 01777);
    }
    return top;
  }

  /** Where the worker finds what the process sees at this absolute path. */
  public Path onMachine(Path path) throws IOException {
    return resolve(path, own);
  }

  /** Follows links as the process would, so that none of the image's leads out of it. */
  private Path resolve(Path path, List<Path> mounted) throws IOException {
    Deque<Path> names = new ArrayDeque<>();
    path.forEach(names::add);
    Path found = Path.of("/");
    int links = 0;
    while (!names.isEmpty()) {
      Path rest = names.stream().reduce(found, Path::resolve);
      Path folder = mounted.stream().filter(rest::startsWith).findFirst().orElse(null);
      if (folder != null && found.getNameCount() < folder.getNameCount()) {
        for (int i = found.getNameCount(); i < folder.getNameCount(); i++) {
          names.remove();
        }
        found = folder;
        continue;
      }
      Path next = found.resolve(names.remove()).normalize();
      Path real = place(next, mounted);
      if (!Files.isSymbolicLink(real)) {
        found = next;
      } else if (++links > MOST_LINKS) {
        throw new Spawner.CannotRun(path + " is a loop of links in the image");
      } else {
        Path target = found.resolve(Files.readSymbolicLink(real));
        Deque<Path> after = names;
        names = new ArrayDeque<>();
        target.forEach(names::add);
        names.addAll(after);
        found = Path.of("/");
      }
    }
    return place(found, mounted);
  }

  private Path place(Path path, List<Path> mounted) {
    return mounted.stream().anyMatch(path::startsWith) ? path : Path.of(root + path.toString());
  }

  private Path point(Path path) throws IOException {
    return resolve(path, List.of());
  }

  /**
   * Adds the steps that enter it, from a new mount namespace. Every mount point is made before any
   * of the machine's folders is mounted, so that no image can have one made there.
   */
  void enter(ChildSteps steps) throws IOException {
    bind(steps, root, root);
    for (Path folder : KERNELS) {
      makeFolders(steps, point(folder));
    }
    for (Path folder : TEMPORARY) {
      if (temporaries == null) {
        mountEmpty(steps, point(folder), "mode=1777");
      } else {
        makeFolders(steps, point(folder));
        bind(steps, Path.of(temporaries + folder.toString()), point(folder));
      }
    }
    for (Path file : NAMES) {
      Path point = point(file);
      makeFolders(steps, point.resolveSibling(""));
      steps.addTolerating(EEXIST, SystemCall.MKNODAT, AT_FDCWD, text(steps, point), PLAIN_FILE);
    }
    for (Path above : own.stream().map(folder -> folder.resolveSibling("")).distinct().toList()) {
      mountEmpty(steps, point(above), "mode=755");
      for (Path folder : own.stream().filter(it -> above.equals(it.getParent())).toList()) {
        makeFolders(steps, point(folder));
      }
      makeReadOnly(steps, point(above));
    }
    makeReadOnly(steps, root);
    for (Path path : Stream.of(own, NAMES, KERNELS).flatMap(List::stream).toList()) {
      if (Files.exists(path)) {
        bind(steps, path, point(path));
      }
    }
    steps.add(SystemCall.CHDIR, text(steps, root));
    long here = steps.text(".");
    steps.add(SystemCall.PIVOT_ROOT, here, here);
    steps.add(SystemCall.UMOUNT2, here, MNT_DETACH);
    long tmpfs = steps.text("tmpfs");
    steps.addTolerating(
        GONE, SystemCall.MOUNT, tmpfs, steps.text("/dev/shm"), tmpfs, MS_NOSUID_NODEV);
  }

  private void mountEmpty(ChildSteps steps, Path point, String options) throws IOException {
    makeFolders(steps, point);
    long tmpfs = steps.text("tmpfs");
    steps.add(
        SystemCall.MOUNT, tmpfs, text(steps, point), tmpfs, MS_NOSUID_NODEV, steps.text(options));
  }

  /** Whatever the umask, every user may pass through them. Temporary ones stay open to all. */
  private void makeFolders(ChildSteps steps, Path folder) throws IOException {
    for (int depth = root.getNameCount() + 1; depth <= folder.getNameCount(); depth++) {
      Path path = Path.of("/").resolve(folder.subpath(0, depth));
      boolean isTemporary = false;
      for (Path temporary : TEMPORARY) {
        isTemporary |= point(temporary).equals(path);
      }
      steps.addTolerating(EEXIST, SystemCall.MKDIRAT, AT_FDCWD, text(steps, path), 0755);
      steps.add(SystemCall.FCHMODAT, AT_FDCWD, text(steps, path), isTemporary ? 01777 : 0755);
    }
  }

  static void bind(ChildSteps steps, Path source, Path point) throws IOException {
    steps.add(SystemCall.MOUNT, text(steps, source), text(steps, point), 0, MS_BIND | MS_REC);
  }

  static void makeReadOnly(ChildSteps steps, Path point) throws IOException {
    int flags = MS_REMOUNT | MS_BIND | MS_RDONLY | MS_NOSUID_NODEV;
    steps.add(SystemCall.MOUNT, 0, text(steps, point), 0, flags);
  }

  private static long text(ChildSteps steps, Path path) throws IOException {
    return steps.text(path.toString());
  }

  private static List<Path> paths(String... paths) {
    return Stream.of(paths).map(Path::of).toList();
  }
}
