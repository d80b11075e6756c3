package squall.platform.real;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Tells a volume from a snapshot of it, which has the same files down to their inodes. It uses only
 * names that outlast a reboot, and so no device's number or path.
 *
 * @param root where {@code proc}, {@code sys} and {@code dev} lie
 */
record Volumes(Path root) {
  private static final List<String> NAMES_OF_A_DISK =
      List.of("serial", "device/serial", "wwid", "device/wwid", "loop/backing_file");

  /** Both folders end in a slash. */
  private record Mount(String device, String folder, String point, String type, String source) {
    static Mount parse(String line) {
      List<String> words = Splitter.on(' ').splitToList(line);
      int dash = words.indexOf("-");
      return new Mount(
          words.get(2),
          asFolder(words.get(3)),
          asFolder(words.get(4)),
          words.get(dash + 1),
          words.get(dash + 2));
    }

    private static String asFolder(String word) {
      return word.equals("/") ? word : word.replace("\\040", " ") + "/";
    }
  }

  /** A real path as its file system knows it, and what that lies on, as far as Linux says. */
  String locate(Path file) throws IOException {
    String path = file.toString();
    String mounts = read(root.resolve("proc/self/mountinfo"));
    // A later mount hides an earlier one at the same point.
    Mount mount =
        Splitter.on('\n').omitEmptyStrings().splitToList(mounts).reversed().stream()
            .map(Mount::parse)
            .filter(it -> path.startsWith(it.point))
            .max(Comparator.comparingInt(it -> it.point.length()))
            .orElse(null);
    return mount == null ? "" : mount.folder + path.substring(mount.point.length()) + names(mount);
  }

  private SortedSet<String> names(Mount mount) throws IOException {
    SortedSet<String> names = new TreeSet<>();
    Path device = deviceOf(mount);
    if (Files.exists(device)) {
      names.add(read(device.resolve("dm/uuid")));
      addDisks(device.toRealPath(), names);
    } else if (mount.type.equals("zfs") || mount.type.startsWith("nfs")) {
      names.add(mount.source);
    }
    names.remove("");
    return names;
  }

  private Path deviceOf(Mount mount) throws IOException {
    // Btrfs gives its mounts numbers of no device.
    return mount.type.equals("btrfs") && Files.exists(root.resolve("." + mount.source))
        ? root.resolve(
            "sys/class/block/" + root.resolve("." + mount.source).toRealPath().getFileName())
        : root.resolve("sys/dev/block/" + mount.device);
  }

  private static void addDisks(Path device, SortedSet<String> names) throws IOException {
    Path whole = Files.exists(device.resolve("partition")) ? device.resolveSibling("") : device;
    NAMES_OF_A_DISK.forEach(name -> names.add(read(whole.resolve(name))));
    if (Files.isReadable(whole.resolve("slaves"))) {
      try (DirectoryStream<Path> below = Files.newDirectoryStream(whole.resolve("slaves"))) {
        for (Path part : below) {
          addDisks(part.toRealPath(), names);
        }
      }
    }
  }

  private static String read(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8).strip();
    } catch (IOException _) {
      return "";
    }
  }
}
