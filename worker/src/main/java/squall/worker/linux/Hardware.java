package squall.worker.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What this machine, or the container that we are in, has to offer. */
public final class Hardware {
  private static final Path CGROUPS = Path.of("/sys/fs/cgroup");

  private Hardware() {}

  public static String hostName() throws IOException {
    return Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst();
  }

  /** The machine's memory, or the lowest limit among the control groups that hold us. */
  public static long memoryBytes() throws IOException {
    String total = Files.readAllLines(Path.of("/proc/meminfo")).getFirst();
    long bytes = Long.parseLong(total.replaceAll("\\D", "")) << 10;
    bytes = Math.min(bytes, limit(CGROUPS.resolve("memory/memory.limit_in_bytes")));
    for (String line : lines(Path.of("/proc/self/cgroup"))) {
      Path group = line.startsWith("0::/") ? CGROUPS.resolve(line.substring(4)) : null;
      for (; group != null && group.startsWith(CGROUPS); group = group.getParent()) {
        bytes = Math.min(bytes, limit(group.resolve("memory.max")));
      }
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
