package squall.cli.submit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import squall.api.AsIsGlobs;
import squall.api.File;
import squall.api.FileTimes;
import squall.api.FolderTimes;
import squall.api.Limits;
import squall.api.TextFiles;
import squall.cli.CliException;
import squall.cli.output.Text;

/**
 * Gathers what --file names. A path below the current folder keeps its place in the job's folder;
 * any other arrives under its last name.
 */
public final class ShippedFiles {
  @Option(
      names = "--file",
      paramLabel = "PATH",
      order = 122,
      description = "Ship a file or a folder into each job's folder; 1 MiB in all.")
  private List<Path> checked = new ArrayList<>();

  @Option(
      names = "--file-as-is",
      paramLabel = "GLOB",
      order = 122,
      description =
          "Text files that are meant to have Windows line ends, or another scheduler's directives"
              + " or variables. A PATH is shipped too, and a glob such as 'data/**.csv' chooses"
              + " among those of --file.")
  private List<String> asIs = new ArrayList<>();

  private final NavigableMap<String, File> byPath = new TreeMap<>();
  private final Map<String, Path> sources = new HashMap<>();
  private final NavigableMap<String, Long> folders = new TreeMap<>();
  private long bytes;

  public squall.api.Files read() throws IOException {
    return read(_ -> false);
  }

  /**
   * A folder is listed only if nothing is in it.
   *
   * @param understood the files of this machine that need no option to go as they are
   */
  squall.api.Files read(Predicate<Path> understood) throws IOException {
    List<String> globs = new ArrayList<>();
    for (String word : asIs) {
      if (Files.exists(Path.of(word)) || !word.matches("(?s).*[*?{].*")) {
        addTree(Path.of(word));
      } else {
        globs.add(word);
      }
    }
    Set<String> named = Set.copyOf(byPath.keySet());
    for (Path path : checked) {
      addTree(path);
    }
    for (String glob : globs) {
      if (byPath.keySet().stream().noneMatch(new AsIsGlobs(List.of(glob)))) {
        throw CliException.usage(
            "--file-as-is '%s' matches none of the files that --file ships.", glob);
      }
    }
    Predicate<String> isChosen = new AsIsGlobs(globs).or(named::contains);
    var all = squall.api.Files.newBuilder();
    for (File file : byPath.values()) {
      // The mark is part of a key's digest, so a sound table does not get it.
      boolean isTable =
          understood.test(requireNonNull(sources.get(file.getPath())))
              && TextFiles.of(List.of(file)).haveFaults();
      all.addFiles(file.toBuilder().setAsIs(isTable || isChosen.test(file.getPath())));
    }
    for (String folder : folders.keySet()) {
      if (byPath.containsKey(folder)) {
        throw clash(folder);
      }
      if (hasNoneIn(folders.navigableKeySet(), folder)
          && hasNoneIn(byPath.navigableKeySet(), folder)) {
        all.addFolders(folder);
      }
    }
    return all.addAllFolderTimes(FolderTimes.list(folders)).build();
  }

  private static boolean hasNoneIn(NavigableSet<String> paths, String folder) {
    String next = paths.ceiling(folder + "/");
    return next == null || !next.startsWith(folder + "/");
  }

  /** It reads by the path as given, in which ".." after a link leads elsewhere than it seems to. */
  private void addTree(Path root) throws IOException {
    Path plain = root.normalize();
    boolean below = !plain.isAbsolute() && !plain.startsWith("..");
    Path name = below ? plain : plain.toAbsolutePath().normalize().getFileName();
    try (Stream<Path> tree = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      for (var files = tree.iterator(); files.hasNext(); ) {
        Path file = files.next();
        check(file);
        String path = (name == null ? Path.of("") : name).resolve(root.relativize(file)).toString();
        if (!Files.isDirectory(file)) {
          add(file, path);
        } else if (!path.isEmpty()) {
          folders.put(path, writtenNs(file));
        }
      }
    }
    for (Path above = below ? plain.getParent() : null; above != null; above = above.getParent()) {
      if (Files.isDirectory(above)) {
        folders.put(above.toString(), writtenNs(above));
      }
    }
  }

  private static long writtenNs(Path path) throws IOException {
    return FileTimes.toNs(Files.getLastModifiedTime(path));
  }

  private static void check(Path file) {
    if (!Files.isRegularFile(file) && !Files.isDirectory(file)) {
      throw CliException.usage(
          "%s is %s, so the job would lack it. Remove it, or name the other files with --file.",
          file, Files.exists(file) ? "not an ordinary file" : "a broken link");
    }
    if (!Path.of(file.toString()).equals(file)) {
      throw CliException.usage("The name of %s is not UTF-8. Rename it.", file);
    }
  }

  private void add(Path source, String path) throws IOException {
    bytes += byPath.containsKey(path) ? 0 : Files.size(source);
    if (bytes > Limits.FILES_BYTES || Files.size(source) > Limits.FILES_BYTES) {
      throw CliException.usage(
          "With %s, the files pass the limit of %s. Give large ones with --input.",
          source, Text.bytes(Limits.FILES_BYTES));
    }
    sources.put(path, source);
    put(
        File.newBuilder()
            .setPath(path)
            .setData(ByteString.copyFrom(Files.readAllBytes(source)))
            .setExecutable(Files.isExecutable(source))
            .setWrittenNs(writtenNs(source))
            .build());
  }

  private void put(File file) {
    File earlier = byPath.put(file.getPath(), file);
    if (earlier != null
        && !earlier.toBuilder().setWrittenNs(file.getWrittenNs()).build().equals(file)) {
      throw clash(file.getPath());
    }
  }

  private static CliException clash(String path) {
    return CliException.usage("Two different files would both arrive as %s. Rename one.", path);
  }
}
