package squall.worker.process.folders;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.Set;
import squall.worker.linux.Descriptor;
import squall.worker.linux.Self;

/**
 * Makes a worker's folder, whose lock shows that the worker lives.
 *
 * @param folder lies in one that all of this user's workers share
 */
record LockedFolder(Path folder, boolean sharedWithJobUser) {
  private static final int MOST_TRIES = 10;
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");
  private static final Set<PosixFilePermission> PASSABLE =
      PosixFilePermissions.fromString("rwx--x--x");

  private Path sharedFolder() {
    return folder.resolveSibling("");
  }

  /** Makes the folder, and returns its lock. */
  Descriptor make() throws IOException {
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
    makeMissing(workDir, sharedWithJobUser);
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
  static void makeMissing(Path path, boolean sharedWithJobUser) throws IOException {
    if (!Files.isDirectory(path)) {
      makeMissing(path.resolveSibling(""), sharedWithJobUser);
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
}
