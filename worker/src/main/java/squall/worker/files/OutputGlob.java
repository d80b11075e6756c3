package squall.worker.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * A pattern for files below a folder. It lists only the folders that can hold a match. A folder
 * that matches stands for all that it holds.
 */
public final class OutputGlob {
  private static final String ANY_FOLDERS = "**";

  /** Links that lead to links can give a few files any number of paths. */
  private static final int MOST_BEHIND_LINKS = 1_000_000;

  /** Hears what a search finds. Each path is below the folder, as the pattern reaches it. */
  interface Finds {
    /** Whether to look at it at all. */
    boolean admits(Path path);

    /** Whether a link to this place in the folder counts as one that leads out of it. */
    boolean excludes(Path real);

    void onFile(Path path, JobPaths.Place place) throws IOException;

    void onFolder(Path path, JobPaths.Place place);

    void onLinkOut(Path path);

    /** A link to a folder outside, in which the rest of the pattern might match. */
    void onWayOut(Path path, WayOut way);
  }

  /** Looks behind a link out of the folder, at names and times only. */
  interface WayOut {
    boolean mayHoldMatch(long writtenSinceMs, Predicate<Path> isGiven) throws IOException;
  }

  private record Part(String text, PathMatcher matcher) {
    boolean isLiteral() {
      return text.chars().noneMatch(it -> "*?[{\\".indexOf(it) >= 0);
    }
  }

  private final List<Part> parts = new ArrayList<>();

  /** Throws IllegalArgumentException, with a message for the user, if it is no such pattern. */
  public OutputGlob(String text) {
    List<String> names = Splitter.on('/').omitEmptyStrings().splitToList(text);
    if (text.isEmpty() || text.startsWith("/") || names.contains("..")) {
      throw new IllegalArgumentException(
          "An output must lie in the job's folder, and '" + text + "' does not.");
    }
    try {
      for (String name : names) {
        if (name.startsWith(ANY_FOLDERS) && !name.equals(ANY_FOLDERS)) {
          add(ANY_FOLDERS);
        }
        add(name);
      }
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          "The output '%s' is no glob: %s.".formatted(text, e.getDescription()), e);
    }
  }

  private void add(String name) {
    if (!name.equals(".") && !(name.equals(ANY_FOLDERS) && endsWithAnyFolders())) {
      parts.add(new Part(name, FileSystems.getDefault().getPathMatcher("glob:" + name)));
    }
  }

  /** A pattern that matches only this text. */
  static String quote(String text) {
    return text.replaceAll("[*?\\[\\]{},\\\\]", "\\\\$0");
  }

  static String unquote(String pattern) {
    return pattern.replaceAll("\\\\(.)", "$1");
  }

  private boolean endsWithAnyFolders() {
    return !parts.isEmpty() && parts.getLast().text().equals(ANY_FOLDERS);
  }

  /** Searches a folder, whose path must be a real one. */
  void search(Path root, JobPaths view, Finds finds) throws IOException {
    JobPaths.Place above = view.follow(root.resolveSibling(""));
    if (above != null) {
      new Search(root, view, finds).visit(above, root, 0, true);
    }
  }

  private boolean isAny(int place) {
    return parts.get(place).text().equals(ANY_FOLDERS);
  }

  private boolean isMatch(int matched) {
    return matched == parts.size() || (matched == parts.size() - 1 && isAny(matched));
  }

  /** Whether the parts from {@code matched} on match a path, or a folder above it. */
  private boolean matches(Path path, int depth, int matched) {
    if (isMatch(matched) || depth == path.getNameCount()) {
      return isMatch(matched);
    }
    return isAny(matched)
        ? matches(path, depth, matched + 1) || matches(path, depth + 1, matched)
        : parts.get(matched).matcher().matches(path.getName(depth))
            && matches(path, depth + 1, matched + 1);
  }

  /** A folder that is too large to search may hold one. Further links lead to each folder once. */
  private boolean mayHoldMatch(
      JobPaths view, JobPaths.Place top, int matched, long sinceMs, Predicate<Path> isLeftOut)
      throws IOException {
    record Folder(JobPaths.Place place, Path path) {}
    Set<Path> behindLinks = new HashSet<>();
    Deque<Folder> open = new ArrayDeque<>(List.of(new Folder(top, Path.of(""))));
    int seen = 0;
    while (!open.isEmpty()) {
      Folder folder = open.pop();
      for (Path name : namesIfReadable(folder.place)) {
        if (++seen > MOST_BEHIND_LINKS || view.leadsOutOfSight(folder.place, name)) {
          return true;
        }
        Path path = folder.path.resolve(name);
        JobPaths.Place place = followIfAllowed(view, folder.place, name);
        if (place != null && place.facts().isDirectory()) {
          Path real = place.real();
          if (real.equals(top.real().resolve(path))
              || (!isLeftOut.test(real) && behindLinks.add(real))) {
            open.push(new Folder(place, path));
          }
        } else if (matches(path, 0, matched) && isWrittenSince(folder.place, name, sinceMs)) {
          return true;
        }
      }
    }
    return false;
  }

  private static List<Path> namesIfReadable(JobPaths.Place folder) throws IOException {
    try {
      return Search.names(folder);
    } catch (FileSystemException _) {
      return List.of();
    }
  }

  private static JobPaths.@Nullable Place followIfAllowed(
      JobPaths view, JobPaths.Place folder, Path name) throws IOException {
    try {
      return view.follow(folder, name);
    } catch (AccessDeniedException _) {
      return null;
    }
  }

  private static boolean isWrittenSince(JobPaths.Place folder, Path name, long sinceMs)
      throws IOException {
    try {
      Path file = folder.onMachine().resolve(name);
      return Files.getLastModifiedTime(file, NOFOLLOW_LINKS).toMillis() >= sinceMs;
    } catch (FileSystemException _) {
      return false;
    }
  }

  private final class Search {
    private final Path root;
    private final JobPaths view;
    private final Finds finds;

    /** The real paths of the folders that it is inside, and is taking whole. */
    private final Set<Path> open = new HashSet<>();

    private int behindLinks;

    Search(Path root, JobPaths view, Finds finds) {
      this.root = root;
      this.view = view;
      this.finds = finds;
    }

    /** Unless a part has {@code named} it, a link that leads back up is left out. */
    void visit(JobPaths.Place folder, Path path, int matched, boolean named) throws IOException {
      Path name = requireNonNull(path.getFileName());
      if (!finds.admits(path) || !Files.exists(folder.onMachine().resolve(name), NOFOLLOW_LINKS)) {
        return;
      }
      if (view.leadsOutOfSight(folder, name)) {
        if (isMatch(matched) || named) {
          finds.onLinkOut(path);
        } else {
          finds.onWayOut(path, (_, _) -> true);
        }
        return;
      }
      JobPaths.Place place = view.follow(folder, name);
      if (place == null) {
        return;
      }
      Path real = place.real();
      if (!real.equals(path) && ++behindLinks > MOST_BEHIND_LINKS) {
        throw new OutputFiles.Unfit(
            "links to folders lead to over %,d paths. Name fewer".formatted(MOST_BEHIND_LINKS));
      }
      boolean isMatch = isMatch(matched);
      if (!real.startsWith(root) || finds.excludes(real)) {
        if (isMatch || (named && place.facts().isDirectory())) {
          finds.onLinkOut(path);
        } else if (place.facts().isDirectory() && !root.startsWith(real)) {
          finds.onWayOut(
              path,
              (sinceMs, isGiven) ->
                  !isGiven.test(real)
                      && mayHoldMatch(view, place, matched, sinceMs, isGiven.or(this::leadsBack)));
        }
      } else if (place.facts().isDirectory()) {
        boolean leadsBack =
            !real.equals(path) && (open.contains(real) || folder.real().startsWith(real));
        if (named || !leadsBack) {
          boolean opens = (matched == parts.size() || isAny(matched)) && open.add(real);
          if (isMatch) {
            finds.onFolder(path, place);
          }
          enter(place, path, matched);
          if (opens) {
            open.remove(real);
          }
        }
      } else if (isMatch && place.facts().isRegularFile()) {
        finds.onFile(path, place);
      }
    }

    private boolean leadsBack(Path real) {
      return real.startsWith(root) || root.startsWith(real);
    }

    private void enter(JobPaths.Place folder, Path path, int matched) throws IOException {
      if (matched == parts.size() || isAny(matched)) {
        if (matched + 1 < parts.size()) {
          enter(folder, path, matched + 1);
        }
        for (Path name : names(folder)) {
          visit(folder, path.resolve(name), matched, false);
        }
      } else if (parts.get(matched).isLiteral()) {
        visit(folder, path.resolve(parts.get(matched).text()), matched + 1, true);
      } else {
        for (Path name : names(folder)) {
          if (parts.get(matched).matcher().matches(name)) {
            visit(folder, path.resolve(name), matched + 1, true);
          }
        }
      }
    }

    private static List<Path> names(JobPaths.Place folder) throws IOException {
      List<Path> entries = new ArrayList<>();
      try (DirectoryStream<Path> stream = Files.newDirectoryStream(folder.onMachine())) {
        stream.forEach(entry -> entries.add(entry.getFileName()));
      }
      return entries;
    }
  }
}
