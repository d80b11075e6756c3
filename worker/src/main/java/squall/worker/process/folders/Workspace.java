package squall.worker.process.folders;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import squall.api.FileTrees;
import squall.worker.linux.Child;
import squall.worker.linux.Descriptor;
import squall.worker.linux.Disk;
import squall.worker.linux.Hardware;
import squall.worker.linux.Mounts;
import squall.worker.linux.Self;
import squall.worker.linux.SpawnRequest;
import squall.worker.linux.Spawner;
import squall.worker.process.tree.ProcessTags;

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
 *
 * <p>With a {@link WorkDir.Protected}, the folder is a mount of a read-only one there. A link
 * beneath the mount names that one, so whoever clears up can remove both.
 */
public final class Workspace {
  private static final long CLEAR_UP_MS = 10_000;

  /** Starts the name of a protected folder. Workers of 0.5.0 leave such a one alone. */
  private static final String PROTECTED = "p-";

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
      java=$3 classes=$4 remover=$5
      remove() {
        [ ! -e "$1" ] || rmdir -- "$1" ||
          LC_ALL=C.UTF-8 "$java" -XX:+UseSerialGC -XX:-UsePerfData -cp "$classes" "$remover" "$1"
        rmdir -- "${1%/*}"
      }
      rmdir -- "$1" || umount -l -- "$1"
      if stored=$(readlink -- "$1/stored") && [ "${stored##*/}" = "p-$2" ]; then
        umount -l -- "$stored"
        remove "$stored"
        rm -- "$1/stored"
      fi
      remove "$1"
      """;

  private final Path folder;
  private final boolean sharedWithJobUser;
  private final Watchdog watchdog;
  private final Seal seal;
  private final boolean keepsWholeSeconds;
  private Descriptor lock;
  private Object identity;
  private final AtomicLong made = new AtomicLong();

  /** Null unless the folder is protected. */
  private @Nullable Stored stored;

  /** The folder in a protected --work-dir. */
  private record Stored(Path folder, Descriptor lock) {}

  /** Clears up after dead workers in {@code workDir}, and makes a folder there. */
  public Workspace(WorkDir workDir, ProcessTags tags, boolean sharedWithJobUser)
      throws IOException, InterruptedException {
    this.sharedWithJobUser = sharedWithJobUser;
    Path home =
        real(
            switch (workDir) {
              case WorkDir.Standard it -> it.path();
              case WorkDir.NotCleaned it -> it.path();
              case WorkDir.Protected it -> it.standard();
            });
    String namePrefix = namePrefixIn(home);
    folder = sharedFolderIn(home).resolve(namePrefix + tags.prefix());
    seal = new Seal(folder);
    lock = new LockedFolder(folder, sharedWithJobUser).make();
    watchdog = Watchdog.start(folder);
    try {
      clearUpAfterDeadWorkers(sharedFolder(), namePrefix);
      if (workDir instanceof WorkDir.Protected) {
        protectIn(real(workDir.path()), tags);
      }
      keepsWholeSeconds = dropsFractionsOfTimes(newPath("clock"));
    } catch (IOException e) {
      watchdog.unleash();
      throw e;
    }
    identity = identity();
  }

  private static boolean dropsFractionsOfTimes(Path trial) throws IOException {
    FileTime time = FileTime.from(1_700_000_000_000_001L, TimeUnit.MICROSECONDS);
    Files.setLastModifiedTime(Files.createFile(trial), time);
    boolean isKept = Files.getLastModifiedTime(trial).equals(time);
    Files.delete(trial);
    return !isKept;
  }

  /** Whether its disk gives files no finer times. */
  public boolean keepsWholeSeconds() {
    return keepsWholeSeconds;
  }

  private Path real(Path workDir) throws IOException {
    LockedFolder.makeMissing(workDir.toAbsolutePath(), sharedWithJobUser);
    return workDir.toRealPath();
  }

  private void protectIn(Path workDir, ProcessTags tags) throws IOException, InterruptedException {
    if (Disk.isShared(workDir)) {
      throw WorkFolders.cannotProtect(workDir, "other machines can reach its disk");
    }
    if (!SpawnRequest.isOnChoresPath("umount")) {
      throw WorkFolders.cannotProtect(workDir, "this machine lacks the program umount");
    }
    Path place = sharedFolderIn(workDir).resolve(PROTECTED + tags.prefix());
    Files.createSymbolicLink(folder.resolve("stored"), place);
    Descriptor itsLock = new LockedFolder(place, sharedWithJobUser).make();
    stored = new Stored(place, itsLock);
    if (Mounts.isOnOneWayCopy(itsLock)) {
      throw WorkFolders.cannotProtect(workDir, "it runs in a sandbox that its mounts do not leave");
    }
    try {
      Mounts.moveAccess(place, itsLock, folder);
    } catch (IOException e) {
      throw WorkFolders.cannotProtect(workDir, "it may not mount (%s)".formatted(e.getMessage()));
    }
    clearUpAfterDeadWorkers(sharedFolderIn(workDir), "");
  }

  /**
   * The lock on a folder may show only on the machine that holds it. So on shared storage a name
   * says whose the folder is, and other machines leave it alone.
   */
  private static String namePrefixIn(Path workDir) throws IOException {
    return Disk.isShared(workDir) ? Hardware.bootId().substring(0, 8) + "-" : "";
  }

  public static Path sharedFolderIn(Path workDir) {
    return workDir.resolve("sq-" + Integer.toUnsignedString(Self.userId()));
  }

  public Path sharedFolder() {
    return folder.resolveSibling("");
  }

  /** That one, and the one in a protected --work-dir, which leads to the same files. */
  public List<Path> sharedFolders() {
    return stored == null
        ? List.of(sharedFolder())
        : List.of(sharedFolder(), stored.folder.resolveSibling(""));
  }

  /** Makes the folder again if it has gone. */
  public void restore() throws IOException {
    if (!Files.isDirectory(folder, NOFOLLOW_LINKS) || !identity.equals(identity())) {
      if (stored != null) {
        throw new IOException(folder + " was unmounted. Start the worker again.");
      }
      Descriptor fresh = new LockedFolder(folder, sharedWithJobUser).make();
      lock.close();
      lock = fresh;
      identity = identity();
    }
  }

  /** Rises once files have been removed behind our back. */
  public long cleanings() {
    return seal.breaks();
  }

  private Object identity() throws IOException {
    return Files.readAttributes(folder, BasicFileAttributes.class, NOFOLLOW_LINKS).fileKey();
  }

  /** A path inside the folder that has not been used. For any thread. */
  public Path newPath(String kind) {
    return folder.resolve(kind + "-" + made.incrementAndGet());
  }

  /** Kills whatever still runs, and removes the folder. */
  public void close() throws InterruptedException {
    seal.remove();
    watchdog.unleash();
    lock.close();
    if (stored != null) {
      stored.lock.close();
    }
  }

  private void clearUpAfterDeadWorkers(Path shared, String namePrefix)
      throws IOException, InterruptedException {
    String name = "(%s|%s)%s".formatted(namePrefix, PROTECTED, ProcessTags.PREFIX_PATTERN);
    try (DirectoryStream<Path> folders =
        Files.newDirectoryStream(shared, it -> String.valueOf(it.getFileName()).matches(name))) {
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
