package squall.worker.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import squall.api.FileTrees;
import squall.worker.linux.Child;
import squall.worker.linux.Descriptor;
import squall.worker.linux.Disk;
import squall.worker.linux.Hardware;
import squall.worker.linux.Self;
import squall.worker.linux.SpawnRequest;
import squall.worker.linux.Spawner;

/**
 * One worker's folder, and the watchdog that outlives the worker to clear up after it.
 *
 * <p>The watchdog is a shell that waits on a pipe which only the worker holds open. However the
 * worker ends, the pipe closes; the shell then kills every process with one of the worker's marks
 * and removes the folder, with {@link FileTrees}, as rm would go into mounts. If it was killed too,
 * the next worker to start finds the folder unlocked and does the same.
 *
 * <p>The folders of one user's workers lie in one shared folder, so that hiding it from a job also
 * hides those of workers that start later. All names are short, since a socket's path in a job's
 * TMPDIR may have only 107 bytes.
 */
final class Workspace {
  private static final long CLEAR_UP_MS = 10_000;
  private static final int MOST_TRIES = 10;
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");
  private static final Set<PosixFilePermission> PASSABLE =
      PosixFilePermissions.fromString("rwx--x--x");

  /** Killed processes that nobody has reaped stay listed, so it stops when the list is steady. */
  private static final String WATCHDOG =
      """
      trap '' HUP INT TERM
      exec > /dev/null 2>&1
      printf squall-watchdog > /proc/$$/comm
      read -r _
      killed=
      while marked=$(grep -lsE "^Max file locks +$2[0-9]{10} " /proc/[0-9]*/limits)
        [ "$marked" != "$killed" ]
      do
        for file in $marked; do file=${file#/proc/}; kill -KILL "${file%/limits}"; done
        killed=$marked
      done
      rmdir -- "$1" || LC_ALL=C.UTF-8 "$3" -XX:+UseSerialGC -XX:-UsePerfData -cp "$4" "$5" "$1"
      rmdir -- "${1%/*}"
      """;

  private final String namePrefix;
  private final Path folder;
  private final boolean sharedWithJobUser;
  private final Watchdog watchdog;
  private final Seal seal;
  private Descriptor lock;
  private Object identity;
  private final AtomicLong made = new AtomicLong();

  /** Clears up after dead workers in {@code workDir}, and makes a folder there. */
  Workspace(Path workDir, ProcessTags marks, boolean sharedWithJobUser)
      throws IOException, InterruptedException {
    this.sharedWithJobUser = sharedWithJobUser;
    makeMissing(workDir.toAbsolutePath());
    namePrefix = namePrefixIn(workDir.toRealPath());
    folder = sharedFolderIn(workDir.toRealPath()).resolve(namePrefix + marks.prefix());
    seal = new Seal(folder);
    lock = make();
    identity = identity();
    watchdog = Watchdog.start(folder);
    clearUpAfterDeadWorkers();
  }

  /**
   * The lock on a folder may show only on the machine that holds it. So on shared storage a name
   * says whose the folder is, and other machines leave it alone.
   */
  private static String namePrefixIn(Path workDir) throws IOException {
    return Disk.isShared(workDir) ? Hardware.bootId().substring(0, 8) + "-" : "";
  }

  static Path sharedFolderIn(Path workDir) {
    return workDir.resolve("sq-" + Integer.toUnsignedString(Self.userId()));
  }

  Path sharedFolder() {
    return folder.resolveSibling("");
  }

  /** Makes the folder again if it has gone. */
  void restore() throws IOException {
    if (!Files.isDirectory(folder, NOFOLLOW_LINKS) || !identity.equals(identity())) {
      Descriptor fresh = make();
      lock.close();
      lock = fresh;
      identity = identity();
    }
  }

  /** Rises once files have been removed behind our back. */
  long cleanings() {
    return seal.breaks();
  }

  private Object identity() throws IOException {
    return Files.readAttributes(folder, BasicFileAttributes.class, NOFOLLOW_LINKS).fileKey();
  }

  /** Makes the folder, and returns its lock. */
  private Descriptor make() throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        makeSharedFolder();
        return makeLocked();
      } catch (NoSuchFileException e) {
        // The last worker to leave removes the shared folder, and one may just have.
        if (tries == MOST_TRIES) {
          throw e;
        }
      }
    }
  }

  private void makeSharedFolder() throws IOException {
    Path workDir = sharedFolder().resolveSibling("");
    makeMissing(workDir);
    try {
      Files.createDirectory(sharedFolder(), PosixFilePermissions.asFileAttribute(PRIVATE));
    } catch (FileAlreadyExistsException _) {
      if (Files.getPosixFilePermissions(workDir).contains(OTHERS_WRITE)
          && !isOurs(sharedFolder())) {
        throw new IOException(
            sharedFolder() + " is another user's. Remove it, or choose another --work-dir.");
      }
    }
    if (sharedWithJobUser) {
      Files.setPosixFilePermissions(sharedFolder(), PASSABLE);
    }
  }

  private Descriptor makeLocked() throws IOException {
    // It gets its name only once locked, or a worker starting beside us would take it for dead.
    Path unnamed = folder.resolveSibling("." + folder.getFileName());
    Files.deleteIfExists(unnamed);
    Files.createDirectory(unnamed, PosixFilePermissions.asFileAttribute(PRIVATE));
    if (sharedWithJobUser) {
      Files.setPosixFilePermissions(unnamed, PASSABLE);
    }
    Descriptor made = Descriptor.open(unnamed);
    try {
      made.tryLock();
      Files.move(unnamed, folder, StandardCopyOption.ATOMIC_MOVE);
      return made;
    } catch (IOException e) {
      made.close();
      throw e;
    }
  }

  /** Whatever the umask, the jobs' user may pass through the folders that this makes. */
  private void makeMissing(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      makeMissing(path.resolveSibling(""));
      Files.createDirectories(path);
      if (sharedWithJobUser) {
        Set<PosixFilePermission> wider = EnumSet.copyOf(PASSABLE);
        wider.addAll(Files.getPosixFilePermissions(path));
        Files.setPosixFilePermissions(path, wider);
      }
    }
  }

  private static boolean isOurs(Path path) throws IOException {
    return Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS).equals(Self.userId());
  }

  /** A path inside the folder that has not been used. For any thread. */
  Path newPath(String kind) {
    return folder.resolve(kind + "-" + made.incrementAndGet());
  }

  /** Kills whatever still runs, and removes the folder. */
  void close() throws InterruptedException {
    seal.remove();
    watchdog.unleash();
    lock.close();
  }

  private void clearUpAfterDeadWorkers() throws IOException, InterruptedException {
    try (DirectoryStream<Path> folders =
        Files.newDirectoryStream(sharedFolder(), this::isWorkspace)) {
      for (Path other : folders) {
        try (Descriptor itsLock = Descriptor.open(other)) {
          if (!other.equals(folder) && itsLock.tryLock()) {
            Watchdog.start(other).unleash();
          }
        } catch (IOException _) {
          // Its own watchdog has just removed it.
        }
      }
    }
  }

  private boolean isWorkspace(Path path) {
    String name = String.valueOf(path.getFileName());
    return name.startsWith(namePrefix) && name.matches(namePrefix + ProcessTags.PREFIX_PATTERN);
  }

  private record Watchdog(Child shell, Descriptor leash) {
    static Watchdog start(Path folder) throws IOException {
      String name = String.valueOf(folder.getFileName());
      String prefix = name.substring(name.lastIndexOf('-') + 1);
      SpawnRequest command =
          SpawnRequest.chore(
              WATCHDOG, folder.toString(), prefix, java(), classPath(), FileTrees.class.getName());
      Descriptor.Pipe leash = Descriptor.Pipe.open();
      try (Descriptor input = leash.reader()) {
        return new Watchdog(Spawner.spawn(command, Spawner.UNMARKED, input, input), leash.writer());
      }
    }

    private static String java() {
      return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    /** A class that came from the ahead-of-time cache does not reliably know its own jar. */
    private static String classPath() {
      return Arrays.stream(System.getProperty("java.class.path").split(":", 0))
          .map(entry -> Path.of(entry).toAbsolutePath().toString())
          .collect(Collectors.joining(":"));
    }

    void unleash() throws InterruptedException {
      if (!leash.isOpen()) {
        return;
      }
      leash.close();
      var _ = shell.await(CLEAR_UP_MS);
    }
  }
}
