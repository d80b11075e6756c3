package squall.worker.process;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import squall.api.FileTrees;
import squall.worker.linux.Child;
import squall.worker.linux.Command;
import squall.worker.linux.Descriptor;
import squall.worker.linux.Self;
import squall.worker.linux.Spawner;

/**
 * One worker's folder, and the watchdog that outlives the worker to clear up after it.
 *
 * <p>The watchdog is a shell that waits on a pipe which only the worker holds open. However the
 * worker ends, the pipe closes; the shell then kills every process with one of the worker's marks
 * and removes the folder, with {@link FileTrees}, as rm would go into mounts. If it was killed too,
 * the next worker to start finds the folder unlocked and does the same.
 */
final class Workspace {
  private static final String NAME = "squall-worker-";
  private static final long CLEAR_UP_MS = 10_000;

  /** Killed processes that nobody has reaped stay listed, so it stops when the list is steady. */
  private static final String WATCHDOG =
      """
      trap '' HUP INT TERM PIPE
      read -r _
      killed=
      while marked=$(grep -lsE "^Max file locks +$2[0-9]{10} " /proc/[0-9]*/limits)
        [ "$marked" != "$killed" ]
      do
        for file in $marked; do file=${file#/proc/}; kill -KILL "${file%/limits}"; done
        killed=$marked
      done
      rmdir -- "$1" || LC_ALL=C.UTF-8 "$3" -XX:+UseSerialGC -XX:-UsePerfData -cp "$4" "$5" "$1"
      """;

  private final Path folder;
  private final boolean sharedWithJobUser;
  private Descriptor lock;
  private final Watchdog watchdog;
  private long made;

  /** Clears up after dead workers in {@code parent}, and makes a folder there. */
  Workspace(Path parent, Marks marks, boolean sharedWithJobUser)
      throws IOException, InterruptedException {
    Path real = Files.createDirectories(parent).toRealPath();
    clearUpAfterDeadWorkers(real);
    this.sharedWithJobUser = sharedWithJobUser;
    folder = real.resolve(NAME + marks.prefix());
    lock = make();
    watchdog = Watchdog.start(folder);
  }

  /** Makes the folder again if it has gone, as when a cleaner has emptied /tmp. */
  void restore() throws IOException {
    if (!Files.isDirectory(folder, LinkOption.NOFOLLOW_LINKS)) {
      lock.close();
      lock = make();
    }
  }

  /** Makes the folder, and returns its lock. */
  private Descriptor make() throws IOException {
    // It gets its name only once locked, or a worker starting beside us would take it for dead.
    Path unnamed = folder.resolveSibling("." + folder.getFileName());
    Files.createDirectories(unnamed.getParent());
    Files.deleteIfExists(unnamed);
    Files.createDirectory(
        unnamed,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (sharedWithJobUser) {
      Files.setPosixFilePermissions(unnamed, PosixFilePermissions.fromString("rwx--x--x"));
    }
    Descriptor made = Descriptor.open(unnamed);
    try {
      made.tryLock();
      Files.move(unnamed, folder);
      return made;
    } catch (IOException e) {
      made.close();
      throw e;
    }
  }

  /** A path inside the folder that has not been used. */
  Path newPath(String kind) {
    return folder.resolve(kind + "-" + ++made);
  }

  /** Kills whatever still runs, and removes the folder. */
  void close() throws InterruptedException {
    watchdog.unleash();
    lock.close();
  }

  private static void clearUpAfterDeadWorkers(Path parent)
      throws IOException, InterruptedException {
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(parent, Workspace::isWorkspace)) {
      for (Path folder : folders) {
        try (Descriptor lock = Descriptor.open(folder)) {
          Object owner = Files.getAttribute(folder, "unix:uid", LinkOption.NOFOLLOW_LINKS);
          if (Integer.valueOf(Self.userId()).equals(owner) && lock.tryLock()) {
            Watchdog.start(folder).unleash();
          }
        } catch (IOException _) {
          // It is another user's, or its own watchdog has just removed it.
        }
      }
    }
  }

  private static boolean isWorkspace(Path path) {
    String name = String.valueOf(path.getFileName());
    return name.startsWith(NAME) && name.matches(NAME + Marks.PREFIX_PATTERN);
  }

  private record Watchdog(Child shell, Descriptor leash) {
    static Watchdog start(Path folder) throws IOException {
      String prefix = String.valueOf(folder.getFileName()).substring(NAME.length());
      Command command =
          Command.chore(
              WATCHDOG, folder.toString(), prefix, java(), classPath(), FileTrees.class.getName());
      Descriptor.Pipe leash = Descriptor.Pipe.open();
      try (Descriptor input = leash.reader();
          Descriptor nowhere = Descriptor.open(Path.of("/dev/null"))) {
        return new Watchdog(
            Spawner.spawn(command, Spawner.UNMARKED, input, nowhere), leash.writer());
      }
    }

    private static String java() {
      return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    private static String classPath() throws IOException {
      try {
        return Path.of(FileTrees.class.getProtectionDomain().getCodeSource().getLocation().toURI())
            .toString();
      } catch (URISyntaxException e) {
        throw new IOException(e);
      }
    }

    void unleash() throws InterruptedException {
      if (!leash.isOpen()) {
        return;
      }
      leash.close();
      for (long ms = 0; ms < CLEAR_UP_MS && Child.reap(shell.pid()).isEmpty(); ms += 5) {
        Thread.sleep(5);
      }
      shell.exit().close();
    }
  }
}
