package squall.api;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.GivenFiles.Candidate;

/**
 * Finds the files that a name in a script may mean, among those given to the job and on a disk that
 * it shares with this machine. Which folder is the current one at that line is not known, so all
 * that the scripts have entered so far are tried.
 */
final class ScriptFolders {
  /** A path that starts with this is in a folder that is known only when the job runs. */
  static final String ANYWHERE = "\0";

  private static final int MOST_FOLDERS = 20;
  private static final int MOST_GLOBS = 500;
  private static final int MOST_LOOKS = 100_000;
  private static final int MOST_MATCHES = 10_000;

  private static final Pattern LIKE_A_SCRIPT =
      Pattern.compile("\\./.+|.*(?:\\.\\w*sh|\\.p[yl]|akefile)");

  private final GivenFiles given;
  private final String cwd;
  private final Set<String> entered = new LinkedHashSet<>(List.of("."));
  private final Map<String, List<Candidate>> onDisk = new HashMap<>();
  private int globs;
  private boolean isLost;

  /** {@code cwd} is empty if the job starts in a fresh folder. */
  ScriptFolders(GivenFiles given, String cwd) {
    this.given = given;
    this.cwd = cwd;
  }

  /** Changes whenever a name may mean more files than before. */
  int version() {
    return entered.size() + (isLost ? 1 : 0);
  }

  /** {@code own} is the folder of the script that enters it. */
  void enter(String name, String own) {
    isLost |= name.startsWith(ANYWHERE);
    for (String folder : paths(name, own)) {
      if (entered.size() == MOST_FOLDERS) {
        isLost |= !entered.contains(folder);
      } else if (given.hasFolder(folder) || shared(folder).anyMatch(Files::isDirectory)) {
        entered.add(folder);
      }
    }
  }

  /**
   * If no given file has just that path, a folder may have been copied, and the uppermost files
   * that end so are taken.
   */
  List<Candidate> find(String name, String own) {
    List<String> paths = paths(name, own);
    List<Candidate> found = new ArrayList<>();
    paths.forEach(path -> found.addAll(given.at(path)));
    String end = name.replaceFirst("^(?:(?:\\.\\.?|\0)/)++", "");
    if (isLost || name.startsWith(ANYWHERE)) {
      found.addAll(given.endingWith(end));
    } else if (found.isEmpty()) {
      List<Candidate> alike = given.endingWith(end);
      int least = alike.stream().mapToInt(ScriptFolders::depth).min().orElse(0);
      alike.stream().filter(it -> depth(it) == least).forEach(found::add);
    }
    for (String path : paths) {
      if (onDisk.containsKey(path) || isWorthALook(path, name)) {
        found.addAll(onDisk.computeIfAbsent(path, this::filesOnDisk));
      }
    }
    return found;
  }

  /** A folder with a "*" may stand for thousands, too many to search for every word. */
  private boolean isWorthALook(String path, String name) {
    return path.contains("*")
        ? (name.contains("*") || LIKE_A_SCRIPT.matcher(name).matches()) && globs++ < MOST_GLOBS
        : onDisk.size() < MOST_LOOKS;
  }

  private List<Candidate> filesOnDisk(String path) {
    return shared(path)
        .filter(Files::isRegularFile)
        .map(file -> new Candidate(file.toString(), false, false, new OnDisk(file)))
        .toList();
  }

  private record OnDisk(Path file) implements GivenFiles.Content {
    @Override
    public InputStream open() throws IOException {
      return Files.newInputStream(file);
    }
  }

  private static int depth(Candidate file) {
    return CharMatcher.is('/').countIn(file.path());
  }

  private List<String> paths(String name, String own) {
    String path = name.replace(ANYWHERE, ".");
    return Stream.concat(entered.stream(), Stream.of(own))
        .map(folder -> path.startsWith("/") ? path : folder + "/" + path)
        .map(com.google.common.io.Files::simplifyPath)
        .distinct()
        .toList();
  }

  /** What the system has installed reads many variables, and none that chooses a test. */
  private Stream<Path> shared(String path) {
    try {
      Path whole = Path.of(cwd).resolve(path).normalize();
      if (!given.mayShareDisk
          || !whole.isAbsolute()
          || whole.toString().matches("/(usr|etc|bin|sbin|lib|proc|sys|dev|(tmp/)?\\*)(/.*)?")) {
        return Stream.empty();
      }
      Stream<Path> paths = Stream.of(whole.getRoot());
      for (Path part : whole) {
        paths = paths.flatMap(parent -> children(parent, part.toString())).limit(MOST_MATCHES);
      }
      return paths;
    } catch (InvalidPathException e) {
      return Stream.empty();
    }
  }

  private static Stream<Path> children(Path folder, String name) {
    if (!name.contains("*")) {
      return Stream.of(folder.resolve(name));
    }
    return Stream.ofNullable(folder.toFile().list())
        .flatMap(Stream::of)
        .filter(GivenFiles.glob("", name, ""))
        .sorted()
        .map(folder::resolve);
  }
}
