package squall.worker.process.images;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import squall.worker.linux.ImageRoot;
import squall.worker.linux.Self;
import squall.worker.process.confinement.JobUser;

/** Gives the jobs' user and group a name in an image that does not list their numbers. */
final class ImageAccounts {
  private static final long LARGEST_BYTES = 16 << 20;

  private ImageAccounts() {}

  static void add(Path root, JobUser user) throws IOException {
    switch (user) {
      case JobUser.Other other -> add(root, other.name(), other.uid(), other.gid());
      case JobUser.Same _ ->
          add(root, System.getProperty("user.name"), Self.userId(), Self.groupId());
    }
  }

  private static void add(Path root, String name, int uid, int gid) throws IOException {
    ImageRoot image = new ImageRoot(root, List.of());
    String user = Integer.toUnsignedString(uid);
    String group = Integer.toUnsignedString(gid);
    String account = "%s:x:%s:%s::/tmp:/bin/sh".formatted(name, user, group);
    addLine(image.onMachine(Path.of("/etc/passwd")), user, account);
    addLine(image.onMachine(Path.of("/etc/group")), group, "%s:x:%s:".formatted(name, group));
  }

  /** The image may have made the file read-only, or a hard link to another. */
  private static void addLine(Path file, String number, String line) throws IOException {
    boolean exists = Files.exists(file);
    if (exists && (!Files.isRegularFile(file) || Files.size(file) > LARGEST_BYTES)) {
      return;
    }
    String text = exists ? Files.readString(file, ISO_8859_1) : "";
    if (text.lines().anyMatch(it -> it.matches("[^:]*:[^:]*:" + number + ":.*"))) {
      return;
    }
    open(file.resolveSibling(""));
    Files.deleteIfExists(file);
    String end = text.isEmpty() || text.endsWith("\n") ? "" : "\n";
    Files.write(file, text.getBytes(ISO_8859_1));
    Files.writeString(file, end + line + "\n", StandardOpenOption.APPEND);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
  }

  private static void open(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      open(folder.resolveSibling(""));
      Files.createDirectory(folder);
    }
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
  }
}
