package squall.worker.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import squall.api.Columns;
import squall.api.FileTimes;
import squall.api.FolderTimes;
import squall.api.Lease;
import squall.api.Limits;
import squall.client.files.LocalFile;
import squall.worker.linux.Descriptor;

/** Gathers the files that a job has left in its folder. It trusts nothing that lies there. */
public final class OutputFiles {
  /** What the job left cannot be stored, and would be no different on another machine. */
  public static final class Unfit extends IOException {
    Unfit(String why) {
      super(why);
    }
  }

  private final Path root;
  private final JobPaths view;
  private final Set<Path> inputs;
  private final boolean isForStore;
  private final UnaryOperator<String> filler;
  private final NavigableMap<String, LocalFile> byPath = new TreeMap<>();

  /** By a file's real path: that one if it was matched, or else the first of its others. */
  private final Map<Path, String> mainPaths = new HashMap<>();

  private final NavigableMap<String, Path> folders = new TreeMap<>();
  private final Map<String, OutputGlob.WayOut> waysOut = new TreeMap<>();
  private final SortedSet<String> linksOut = new TreeSet<>();
  private final SortedSet<String> unfit = new TreeSet<>();
  private long bytes;

  /** For reports, which no input can be, even behind a link. The path must be a real one. */
  public OutputFiles(Path root, Lease lease) {
    this(root, lease, Map.of(), false);
  }

  /**
   * For outputs, among which a job may put a link to an input.
   *
   * @param mounts as in {@link JobPaths}
   */
  public static OutputFiles toStore(Path root, Lease lease, Map<Object, Path> mounts) {
    return new OutputFiles(root, lease, mounts, true);
  }

  private OutputFiles(Path root, Lease lease, Map<Object, Path> mounts, boolean isForStore) {
    this.root = root;
    this.isForStore = isForStore;
    view = new JobPaths(mounts, lease.getSpec().getImage().isEmpty() ? null : root.getParent());
    inputs =
        lease.getSpec().getInputsList().stream()
            .map(input -> root.resolve(input.getName()).normalize())
            .collect(Collectors.toSet());
    filler =
        lease.hasIndex()
            ? Columns.filler(
                lease.getIndex(), Maps.transformValues(lease.getParamsMap(), OutputGlob::quote))
            : UnaryOperator.identity();
  }

  /** A plain file, which must still lie below {@code root} whenever it is opened. */
  public static LocalFile inside(Path root, Path real, String path) throws IOException {
    PosixFileAttributes facts =
        Files.readAttributes(real, PosixFileAttributes.class, NOFOLLOW_LINKS);
    LocalFile.Source source =
        new LocalFile.Source() {
          @Override
          public FileChannel open() throws IOException {
            try (Descriptor file = Descriptor.open(real)) {
              if (!Files.readSymbolicLink(file.path()).startsWith(root)
                  || !Files.isRegularFile(file.path())) {
                throw new Unfit(path + " is no plain file of the job's folder");
              }
              return FileChannel.open(file.path());
            }
          }

          @Override
          public FileTime written() throws IOException {
            return Files.getLastModifiedTime(real, NOFOLLOW_LINKS);
          }
        };
    boolean executable = facts.permissions().contains(PosixFilePermission.OWNER_EXECUTE);
    return new LocalFile(path, facts.size(), executable, facts.lastModifiedTime(), source);
  }

  /**
   * Adds what a glob matches, and returns whether that is anything. An input counts only behind a
   * link that the glob names outright.
   */
  public boolean add(String glob) throws IOException {
    var finds =
        new OutputGlob.Finds() {
          boolean any;

          @Override
          public boolean admits(Path path) {
            return inputs.stream().noneMatch(path::startsWith);
          }

          @Override
          public boolean excludes(Path real) {
            return !isForStore && !admits(real);
          }

          @Override
          public void onFile(Path path, JobPaths.Place place) throws IOException {
            any =
                any
                    || admits(place.real())
                    || Files.isSymbolicLink(root.resolve(OutputGlob.unquote(filler.apply(glob))));
            keep(root.relativize(path), place);
          }

          @Override
          public void onFolder(Path path, JobPaths.Place place) {
            if (!path.equals(root) && Path.of(path.toString()).equals(path)) {
              folders.put(root.relativize(path) + "/", place.onMachine());
            }
          }

          @Override
          public void onWayOut(Path path, OutputGlob.WayOut way) {
            waysOut.put(root.relativize(path).toString(), way);
          }

          @Override
          public void onLinkOut(Path path) {
            linksOut.add(root.relativize(path).toString());
          }
        };
    try {
      new OutputGlob(filler.apply(glob)).search(root, view, finds);
    } catch (IllegalArgumentException e) {
      throw new Unfit(String.valueOf(e.getMessage()).replaceFirst("\\.$", ""));
    }
    return finds.any;
  }

  /** Each file once, however many links lead to it. */
  public List<LocalFile> all() {
    return mainPaths.values().stream().map(path -> requireNonNull(byPath.get(path))).toList();
  }

  /** Each file at each of its paths, and the folders that none lies in. */
  public List<LocalFile> tree() throws IOException {
    List<LocalFile> tree = new ArrayList<>(byPath.values());
    for (var folder : folders.entrySet()) {
      String path = folder.getKey();
      if (Stream.of(byPath.higherKey(path), folders.higherKey(path))
          .noneMatch(next -> next != null && next.startsWith(path))) {
        tree.add(LocalFile.of(path.substring(0, path.length() - 1), folder.getValue()));
      }
    }
    requireFew(tree.size());
    return tree;
  }

  /** For the folders that these lie in, as in {@link FolderTimes}. */
  public Map<String, Long> folderTimes(List<LocalFile> tree) throws IOException {
    Map<String, Long> times = new HashMap<>();
    for (LocalFile file : tree) {
      for (String folder : FolderTimes.above(file.path())) {
        if (!folder.isEmpty() && !times.containsKey(folder)) {
          JobPaths.Place place = view.follow(root.resolve(folder));
          times.put(folder, place == null ? 0 : FileTimes.toNs(place.facts().lastModifiedTime()));
        }
      }
    }
    return times;
  }

  /**
   * The links that lead out of the folder, and that matched or have a match behind them.
   *
   * @param sinceMs an older file behind such a link is none of the job's, such as a tool's
   * @param isGiven nor is any in such a folder, by its real path
   */
  public SortedSet<String> linksOut(long sinceMs, Predicate<Path> isGiven) throws IOException {
    SortedSet<String> all = new TreeSet<>(linksOut);
    for (var way : waysOut.entrySet()) {
      if (way.getValue().mayHoldMatch(sinceMs, isGiven)) {
        all.add(way.getKey());
      }
    }
    return all;
  }

  /** The links that matched, and were left out since they lead out of the folder. */
  public SortedSet<String> linksOut() {
    return linksOut;
  }

  /** Why each file that matched, and is the job's own, is not among those to store. */
  public SortedSet<String> unfit() {
    return unfit;
  }

  /** No report may be left out, while one output is not to take the others with it. */
  private void leaveOut(String why) throws Unfit {
    if (!isForStore) {
      throw new Unfit(why);
    }
    unfit.add(why);
    requireFew(unfit.size());
  }

  private void keep(Path relative, JobPaths.Place place) throws IOException {
    Path real = place.real();
    String path = relative.toString();
    if (!Path.of(path).equals(relative)) {
      leaveOut("the name of " + path + " is not UTF-8");
      return;
    }
    if (byPath.containsKey(path)) {
      return;
    }
    if (!Files.isReadable(place.onMachine())) {
      leaveOut(path + " may not be read");
      return;
    }
    LocalFile file = inside(requireNonNullElse(place.input(), root), place.onMachine(), path);
    bytes += file.bytes();
    byPath.put(path, file);
    requireFew(byPath.size());
    String own = root.relativize(real).toString();
    mainPaths.merge(
        real,
        path,
        (old, _) -> path.equals(own) || (!old.equals(own) && path.compareTo(old) < 0) ? path : old);
  }

  private void requireFew(int files) throws Unfit {
    if (files > Limits.STORED_FILES || bytes > Limits.STORED_BYTES) {
      throw new Unfit(
          "they pass the limit of %,d files or %d TiB. Pack them, or name fewer"
              .formatted(Limits.STORED_FILES, Limits.STORED_BYTES >> 40));
    }
  }
}
