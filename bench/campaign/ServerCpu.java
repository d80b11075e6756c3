import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The CPU time of some JVMs' threads at one moment, without their compilers'. */
record ServerCpu(long atNs, Map<Path, Long> threadNs) {
  static ServerCpu read(List<String> pids) throws IOException {
    Map<Path, Long> threadNs = new HashMap<>();
    for (String pid : pids) {
      try (DirectoryStream<Path> threads =
          Files.newDirectoryStream(Path.of("/proc", pid, "task"))) {
        for (Path thread : threads) {
          add(thread, threadNs);
        }
      }
    }
    return new ServerCpu(System.nanoTime(), threadNs);
  }

  private static void add(Path thread, Map<Path, Long> threadNs) throws IOException {
    try {
      if (!Files.readString(thread.resolve("comm")).contains("Compiler")) {
        threadNs.put(
            thread, Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ")[0]));
      }
    } catch (NoSuchFileException _) {
      // The thread has just ended.
    }
  }

  double coresSince(ServerCpu before) {
    long usedNs =
        threadNs.entrySet().stream()
            .mapToLong(it -> it.getValue() - before.threadNs.getOrDefault(it.getKey(), 0L))
            .sum();
    return (double) usedNs / (atNs - before.atNs);
  }
}
