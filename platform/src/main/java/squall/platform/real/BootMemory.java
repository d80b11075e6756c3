package squall.platform.real;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A mapped file for each data folder, in {@code /dev/shm} or in the runtime directory that systemd
 * names. The boot's ID is part of its name, so no later boot reads it, wherever it lies.
 */
final class BootMemory implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(BootMemory.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");

  /** Beside each file is a link to its data folder, which shows when that has been deleted. */
  private static final String LINK = ".data";

  private static final Duration KEPT_WITHOUT_DATA = Duration.ofMinutes(10);

  private final Path data;
  private final String clusterId;
  private @Nullable FileChannel file;
  private String boot = "";
  private String mapped = "";

  BootMemory(Path data, String clusterId) {
    this.data = data.toAbsolutePath().normalize();
    this.clusterId = clusterId;
  }

  /** If there is no such memory to be had, what it returns ends with the process. */
  ByteBuffer map(String name, int bytes) {
    try {
      boot = Files.readString(BOOT_ID);
      Path folder = privateFolder();
      Path path = folder.resolve(name + "-" + hash(boot)).toAbsolutePath();
      ByteBuffer memory = map(path, bytes);
      mapped = path.toString();
      deleteAbandoned(folder);
      return memory;
    } catch (IOException e) {
      LOG.warn(
          "No memory outlives this process ({}), so its next start will count as a reboot."
              + " Set RUNTIME_DIRECTORY to a folder in memory that it may write.",
          e.toString());
      return ByteBuffer.allocate(bytes);
    }
  }

  BootPlace place() {
    return BootPlace.here(boot, mapped);
  }

  /**
   * Whether a place is this machine's, in any boot, for a data folder of this name, and may have
   * been used since that folder was made.
   */
  boolean isOwn(String place, FileTime made) throws IOException {
    BootPlace other = BootPlace.parse(place).orElse(null);
    if (other == null || !other.machine().equals(place().machine())) {
      return false;
    }
    return other.file().isEmpty()
        || (other.file().endsWith(hash(other.boot() + "\n")) && !wasLastMappedBefore(other, made));
  }

  private static boolean wasLastMappedBefore(BootPlace place, FileTime time) throws IOException {
    Path link = Path.of(place.file() + LINK);
    return Files.exists(link, NOFOLLOW_LINKS)
        && Files.getLastModifiedTime(link, NOFOLLOW_LINKS).compareTo(time) < 0;
  }

  private String hash(String bootLine) {
    String key = String.join("\n", bootLine, clusterId, data.toString());
    return Hashing.sha256().hashString(key, UTF_8).toString().substring(0, 32);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private ByteBuffer map(Path path, int bytes) throws IOException {
    FileChannel opened = FileChannel.open(path, CREATE, READ, WRITE);
    file = opened;
    if (!lock(opened)) {
      throw new IOException("another process is using " + path);
    }
    // Written rather than left sparse, or a full file system would crash a later store.
    while (opened.size() < bytes) {
      opened.write(ByteBuffer.allocate(bytes - (int) opened.size()), opened.size());
    }
    Path link = path.resolveSibling(path.getFileName() + LINK);
    Files.deleteIfExists(link);
    Files.createSymbolicLink(link, data);
    return opened.map(FileChannel.MapMode.READ_WRITE, 0, bytes);
  }

  private static Path privateFolder() throws IOException {
    String parent = Objects.requireNonNullElse(System.getenv("RUNTIME_DIRECTORY"), "/dev/shm");
    Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path folder = Path.of(parent, "squall-" + user);
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(PRIVATE));
    if (!user.equals(Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS))
        || !PRIVATE.equals(Files.getPosixFilePermissions(folder, NOFOLLOW_LINKS))) {
      throw new IOException(folder + " is not private to this user");
    }
    return folder;
  }

  private static void deleteAbandoned(Path folder) {
    Instant old = Instant.now().minus(KEPT_WITHOUT_DATA);
    try (DirectoryStream<Path> links = Files.newDirectoryStream(folder, "*" + LINK)) {
      for (Path link : links) {
        if (Files.notExists(link)
            && Files.getLastModifiedTime(link, NOFOLLOW_LINKS).toInstant().isBefore(old)) {
          deleteUnlessInUse(link);
        }
      }
    } catch (IOException e) {
      LOG.debug("Files of deleted data folders are left in {}.", folder, e);
    }
  }

  private static void deleteUnlessInUse(Path link) throws IOException {
    Path path = link.resolveSibling(link.getFileName().toString().replace(LINK, ""));
    try (FileChannel unused = FileChannel.open(path, CREATE, WRITE)) {
      if (lock(unused)) {
        Files.delete(path);
        Files.delete(link);
      }
    }
  }

  private static boolean lock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}
