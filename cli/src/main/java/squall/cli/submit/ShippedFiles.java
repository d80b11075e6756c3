package squall.cli.submit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import squall.api.File;
import squall.api.Limits;
import squall.cli.CliException;
import squall.cli.output.Text;

/**
 * Gathers what --file names. A path below the current folder keeps its place in the job's folder;
 * any other arrives under its last name.
 */
final class ShippedFiles {
  private final Map<String, File> byPath = new TreeMap<>();
  private long bytes;

  private ShippedFiles() {}

  static List<File> read(List<Path> paths) throws IOException {
    ShippedFiles shipped = new ShippedFiles();
    for (Path path : paths) {
      shipped.addTree(path);
    }
    return List.copyOf(shipped.byPath.values());
  }

  /** It reads by the path as given, in which ".." after a link leads elsewhere than it seems to. */
  private void addTree(Path root) throws IOException {
    Path plain = root.normalize();
    boolean below = !plain.isAbsolute() && !plain.startsWith("..");
    Path name = below ? plain : plain.toAbsolutePath().normalize().getFileName();
    boolean found = false;
    try (Stream<Path> tree = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      for (var files = tree.filter(path -> !Files.isDirectory(path)).iterator();
          files.hasNext(); ) {
        Path file = files.next();
        check(file);
        add(file, (name == null ? Path.of("") : name).resolve(root.relativize(file)).toString());
        found = true;
      }
    }
    if (!found) {
      throw CliException.usage("--file %s holds no ordinary file.", root);
    }
  }

  private static void check(Path file) {
    if (!Files.isRegularFile(file)) {
      throw CliException.usage(
          "%s is %s, so the job would lack it. Remove it, or name the other files with --file.",
          file, Files.exists(file) ? "not an ordinary file" : "a broken link");
    }
    if (!Path.of(file.toString()).equals(file)) {
      throw CliException.usage("The name of %s is not UTF-8. Rename it.", file);
    }
  }

  private void add(Path source, String path) throws IOException {
    File earlier = byPath.get(path);
    bytes += earlier != null ? 0 : Files.size(source);
    if (bytes > Limits.FILES_BYTES || Files.size(source) > Limits.FILES_BYTES) {
      throw CliException.usage(
          "With %s, the files pass the limit of %s. Fetch large ones in --setup, or use --cwd.",
          source, Text.bytes(Limits.FILES_BYTES));
    }
    File file =
        File.newBuilder()
            .setPath(path)
            .setData(ByteString.copyFrom(Files.readAllBytes(source)))
            .setExecutable(Files.isExecutable(source))
            .build();
    if (earlier != null && !earlier.equals(file)) {
      throw CliException.usage("Two different files would both arrive as %s. Rename one.", path);
    }
    byPath.put(path, file);
  }
}
