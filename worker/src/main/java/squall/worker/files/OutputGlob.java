package squall.worker.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.PatternSyntaxException;

/**
 * A pattern for files below a folder. It lists only the folders that can hold a match. A folder
 * that matches stands for all that it holds.
 */
public final class OutputGlob {
  private static final String ANY_FOLDERS = "**";

  /** Hears what a search finds. Each path is below the folder, as the pattern reaches it. */
  interface Finds {
    /** Whether to look at it at all. */
    boolean admits(Path path);

    void onFile(Path path, Path real) throws IOException;

    void onLinkOut(Path path);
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
        if (!name.equals(".") && !(name.equals(ANY_FOLDERS) && endsWithAnyFolders())) {
          parts.add(new Part(name, FileSystems.getDefault().getPathMatcher("glob:" + name)));
        }
      }
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          "The output '%s' is no glob: %s.".formatted(text, e.getDescription()), e);
    }
  }

  /** A pattern that matches only this text. */
  static String quote(String text) {
    return text.replaceAll("[*?\\[\\]{},\\\\]", "\\\\$0");
  }

  private boolean endsWithAnyFolders() {
    return !parts.isEmpty() && parts.getLast().text().equals(ANY_FOLDERS);
  }

  /** Searches a folder, whose path must be a real one. */
  void search(Path root, Finds finds) throws IOException {
    new Search(root, finds).visit(root, 0, true);
  }

  private final class Search {
    private final Path root;
    private final Finds finds;

    Search(Path root, Finds finds) {
      this.root = root;
      this.finds = finds;
    }

    /** A link to a folder is entered only if a part has {@code named} it, so none can loop. */
    void visit(Path path, int matched, boolean named) throws IOException {
      if (!finds.admits(path) || !Files.exists(path, NOFOLLOW_LINKS)) {
        return;
      }
      boolean isLink = Files.isSymbolicLink(path);
      Path real = realPath(path);
      boolean isMatch = matched == parts.size() || (matched == parts.size() - 1 && isAny(matched));
      if (!real.startsWith(root)) {
        if (isMatch || named) {
          finds.onLinkOut(path);
        }
      } else if (Files.isDirectory(real, NOFOLLOW_LINKS)) {
        if (named || !isLink) {
          enter(path, matched);
        }
      } else if (isMatch && Files.isRegularFile(real, NOFOLLOW_LINKS)) {
        finds.onFile(path, real);
      }
    }

    private void enter(Path folder, int matched) throws IOException {
      if (matched == parts.size() || isAny(matched)) {
        if (matched + 1 < parts.size()) {
          enter(folder, matched + 1);
        }
        for (Path entry : list(folder)) {
          visit(entry, matched, false);
        }
      } else if (parts.get(matched).isLiteral()) {
        visit(folder.resolve(parts.get(matched).text()), matched + 1, true);
      } else {
        for (Path entry : list(folder)) {
          if (parts.get(matched).matcher().matches(entry.getFileName())) {
            visit(entry, matched + 1, true);
          }
        }
      }
    }

    private boolean isAny(int place) {
      return parts.get(place).text().equals(ANY_FOLDERS);
    }

    /** A link that leads nowhere is its own. */
    private static Path realPath(Path path) throws IOException {
      try {
        return path.toRealPath();
      } catch (FileSystemException e) {
        if (e instanceof AccessDeniedException || !Files.isSymbolicLink(path)) {
          throw e;
        }
        return path;
      }
    }

    private static List<Path> list(Path folder) throws IOException {
      List<Path> entries = new ArrayList<>();
      try (DirectoryStream<Path> stream = Files.newDirectoryStream(folder)) {
        stream.forEach(entries::add);
      }
      return entries;
    }
  }
}
