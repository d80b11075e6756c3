package squall.worker.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What this machine, or the container that we are in, has to offer. */
public final class Hardware {
  private static final Path CGROUPS = Path.of("/sys/fs/cgroup");

  private Hardware() {}

  public static String hostName() throws IOException {
    return Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst();
  }

  /** Names the running kernel, which the containers on a machine share. */
  public static String bootId() throws IOException {
    return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst();
  }

  /** The machine's memory, or the lowest limit among the control groups that hold us. */
  public static long memoryBytes() throws IOException {
    String total = Files.readAllLines(Path.of("/proc/meminfo")).getFirst();
    long bytes = Long.parseLong(total.replaceAll("\\D", "")) << 10;
    return Math.min(bytes, memoryLimit(CGROUPS, lines(Path.of("/proc/self/cgroup"))));
  }

  /** The lowest limit on the groups that these lines of /proc/PID/cgroup name, or above them. */
  static long memoryLimit(Path cgroups, List<String> memberships) throws IOException {
    long bytes = Long.MAX_VALUE;
    for (String line : memberships) {
      String[] fields = line.split(":", 3);
      if (fields[1].isEmpty()) {
        bytes = Math.min(bytes, lowestLimit(cgroups, fields[2], "memory.max"));
      } else if (List.of(fields[1].split(",", -1)).contains("memory")) {
        Path mount = cgroups.resolve("memory");
        bytes = Math.min(bytes, lowestLimit(mount, fields[2], "memory.limit_in_bytes"));
      }
    }
    return bytes;
  }

  /** The files with one of these names in the control groups that hold us. */
  public static List<Path> groupFiles(String... names) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String line : lines(Path.of("/proc/self/cgroup"))) {
      String[] fields = line.split(":", 3);
      Path folder = folder(CGROUPS.resolve(fields[1]), fields[2]);
      Stream.of(names).map(folder::resolve).filter(Files::isReadable).forEach(files::add);
    }
    return files;
  }

  /** The sum of a counter, such as "oom_kill", over such files. */
  public static long count(List<Path> groupFiles, String counter) {
    return groupFiles.stream()
        .mapToLong(file -> Processes.number("\n" + Processes.read(file.toString()), counter + " "))
        .sum();
  }

  private static Path folder(Path mount, String group) {
    // A container may have only its own part of the tree mounted, which drops the path's start.
    List<String> names = List.of(group.substring(1).split("/", -1));
    Path folder = mount;
    for (int dropped = 0; dropped < names.size() && folder.equals(mount); dropped++) {
      Path guess = mount.resolve(String.join("/", names.subList(dropped, names.size())));
      folder = Files.isDirectory(guess) ? guess : mount;
    }
    return folder;
  }

  private static long lowestLimit(Path mount, String group, String file) throws IOException {
    long bytes = Long.MAX_VALUE;
    for (Path folder = folder(mount, group);
        folder != null && folder.startsWith(mount);
        folder = folder.getParent()) {
      bytes = Math.min(bytes, limit(folder.resolve(file)));
    }
    return bytes;
  }

  private static long limit(Path file) throws IOException {
    String text = String.join("", lines(file));
    return text.matches("\\d{1,18}") ? Long.parseLong(text) : Long.MAX_VALUE;
  }

  private static List<String> lines(Path file) throws IOException {
    return Files.isReadable(file) ? Files.readAllLines(file) : List.of();
  }
}
