package squall.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import squall.api.Columns;
import squall.api.FileTimes;
import squall.api.Input;
import squall.api.Limits;
import squall.api.TextFiles;

/**
 * The files of this machine that one input stands for. Links are followed. Whatever keeps them from
 * being uploaded is found here, and thrown as an IllegalArgumentException or an IOException.
 */
public final class LocalInput {
  private final Input input;
  private final String template;
  private final NavigableMap<String, LocalFile> byPath = new TreeMap<>();
  private final Map<String, Path> sources = new HashMap<>();
  private final Map<String, Long> folderTimes = new HashMap<>();
  private final Set<String> places = new HashSet<>();
  private String history = "";
  private long bytes;

  private LocalInput(String name, String place, String template) {
    input = Input.newBuilder().setName(name).setPath(place).build();
    this.template = template;
  }

  /** A file or a folder that is the same for every job. */
  public static LocalInput of(String name, Path source) throws IOException {
    String fileName = String.valueOf(source.getFileName());
    String place = Files.isDirectory(source) ? "" : fileName.replace('{', '(').replace('}', ')');
    LocalInput local = new LocalInput(name, place, "");
    local.addTree(place, source);
    return local;
  }

  /** One whose path holds "{index}" or a "{column}". Give it every row with {@link #addRow}. */
  public static LocalInput byRow(String name, String template) {
    String varying = template.substring(template.lastIndexOf('/', template.indexOf('{')) + 1);
    return new LocalInput(name, FileSets.placeOf(varying), template);
  }

  /** Adds what one job wants. */
  public void addRow(int index, Map<String, String> row) throws IOException {
    String place = InputFiles.path(input, true, index, row);
    if (place.isEmpty()) {
      throw new IllegalArgumentException(
          "Job %d has no path for the input %s.".formatted(index, input.getName()));
    }
    if (places.add(place)) {
      addTree(place, Path.of(Columns.fill(template, index, row)));
    }
  }

  /**
   * Reads its text files.
   *
   * @param asIs which to pass over, by their paths in a job's folder
   * @param understood more to pass over, by their paths on this machine
   */
  public TextFiles texts(Predicate<String> asIs, Predicate<Path> understood) throws IOException {
    TextFiles texts = new TextFiles();
    for (Map.Entry<String, LocalFile> placed : inJobFolder()) {
      LocalFile file = placed.getValue();
      if (file.bytes() > 0
          && !asIs.test(placed.getKey())
          && !understood.test(requireNonNull(sources.get(file.path())))) {
        texts.add(placed.getKey(), startOf(file));
      }
    }
    return texts;
  }

  /** By their paths there. Several have the same one if each row finds another file there. */
  private List<Map.Entry<String, LocalFile>> inJobFolder() {
    List<Map.Entry<String, LocalFile>> files = new ArrayList<>();
    for (String place : places.isEmpty() ? Set.of(input.getPath()) : places) {
      String folder = place.isEmpty() ? "" : place + "/";
      if (byPath.containsKey(place)) {
        files.add(Map.entry(input.getName(), byPath.get(place)));
      }
      byPath
          .subMap(folder, folder + Character.MAX_VALUE)
          .forEach(
              (path, file) -> {
                if (!path.endsWith("/")) {
                  files.add(
                      Map.entry(input.getName() + "/" + path.substring(folder.length()), file));
                }
              });
    }
    return files;
  }

  /** Whether its jobs would get a file at that path of a set. */
  public boolean covers(String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      if (places.contains(path.substring(0, end))) {
        return true;
      }
    }
    return places.isEmpty();
  }

  private static ByteString startOf(LocalFile file) throws IOException {
    try (InputStream in = Channels.newInputStream(file.source().open())) {
      ByteString head = UnsafeByteOperations.unsafeWrap(in.readNBytes(TextFiles.HEAD_BYTES));
      int rest = TextFiles.isText(head) ? TextFiles.BYTES_READ - head.size() : 0;
      return head.concat(UnsafeByteOperations.unsafeWrap(in.readNBytes(rest)));
    }
  }

  /** Differs if any of their files is another, or has been touched. */
  static String identity(List<LocalInput> inputs) {
    return Sha256.of(inputs.stream().map(it -> it.history).toList().toString().getBytes(UTF_8));
  }

  /** It has no files yet. */
  Input input() {
    return input;
  }

  /** A folder is listed only if nothing is in it. */
  List<LocalFile> files() {
    return List.copyOf(byPath.values());
  }

  Map<String, Long> folderTimes() {
    return folderTimes;
  }

  private void addTree(String place, Path root) throws IOException {
    try (Stream<Path> tree = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : (Iterable<Path>) tree::iterator) {
        check(file);
        String path =
            FileSets.placeOf((place + "/" + root.relativize(file)).replaceFirst("^/", ""));
        LocalFile found = LocalFile.of(path, file);
        if (found.path().endsWith("/")) {
          folderTimes.put(path, FileTimes.toNs(found.written()));
        }
        if (!path.isEmpty()) {
          add(found);
          sources.put(path, file);
          note(path, file);
        }
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof FileSystemLoopException loop) {
        throw new IllegalArgumentException(
            loop.getFile() + " is a link to a folder above it. Remove it, or pack the input.", e);
      }
      throw e.getCause();
    }
  }

  /** A program can set the time of a file's last write, but not that of its last change. */
  private void note(String path, Path file) throws IOException {
    boolean isUnix = file.getFileSystem().supportedFileAttributeViews().contains("unix");
    String facts = isUnix ? "unix:dev,ino,size,ctime" : "size,lastModifiedTime,creationTime";
    history =
        Sha256.of(
            (history + path + new TreeMap<>(Files.readAttributes(file, facts))).getBytes(UTF_8));
  }

  private static void check(Path file) {
    if (!Files.isRegularFile(file) && !Files.isDirectory(file)) {
      throw new IllegalArgumentException(
          "%s is %s, so the job would lack it. Remove it, or pack the input."
              .formatted(file, Files.exists(file) ? "not an ordinary file" : "a broken link"));
    }
    if (!Path.of(file.toString()).equals(file)) {
      throw new IllegalArgumentException("The name of " + file + " is not UTF-8. Rename it.");
    }
  }

  private void add(LocalFile file) {
    String path = file.path();
    String next = byPath.higherKey(path);
    if (path.endsWith("/") && next != null && next.startsWith(path)) {
      return;
    }
    byPath.remove(path.substring(0, path.lastIndexOf('/', path.length() - 2) + 1));
    if (byPath.put(path, file) == null) {
      bytes += file.bytes();
    }
    if (byPath.size() > Limits.STORED_FILES || bytes > Limits.STORED_BYTES) {
      throw new IllegalArgumentException(
          "The input %s passes the limit of %,d files or %d TiB. Pack it, or split the sweep."
              .formatted(input.getName(), Limits.STORED_FILES, Limits.STORED_BYTES >> 40));
    }
  }
}
