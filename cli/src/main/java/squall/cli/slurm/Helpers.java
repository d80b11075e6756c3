package squall.cli.slurm;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.File;
import squall.api.Script;
import squall.cli.slurm.GivenFiles.Candidate;

/**
 * Finds the scripts that a job's script may run or source, as far as they can be seen from here.
 */
final class Helpers {
  private static final int MOST_SCRIPTS = 100;
  private static final int MOST_WORDS = 100_000;
  private static final int MOST_FOLDERS = 20;
  private static final int MOST_GLOBS = 500;
  private static final int MOST_MATCHES = 10_000;
  private static final int HEAD_BYTES = 256;
  private static final int BYTES_READ = 256 << 10;

  private static final Splitter WORDS =
      Splitter.on(CharMatcher.anyOf(" \t;&|<>()`=")).omitEmptyStrings();
  private static final CharMatcher QUOTES = CharMatcher.anyOf("\"'");

  /** Whatever folder that is, it is most likely the one that the job runs in. */
  private static final Pattern SOME_FOLDER =
      Pattern.compile("(?:\\$\\w++|\\$\\{[^}]*+}|\\$\\([^()]*+\\))\"?/");

  /** Parts of a word that may stand for anything. */
  private static final Pattern UNKNOWN =
      Pattern.compile("(?:\\$\\w++|\\$?\\{[^{}\\s]*+}|\\[[^\\[\\]\\s]++]|[*?])++");

  private static final Pattern NAMES_SOMETHING = Pattern.compile("\\w/|\\.\\w|/\\w");

  /** Each, with how many lines of the first script come before the one that leads to it. */
  final Map<Script, Integer> found = new LinkedHashMap<>();

  final List<File> ofInputs = new ArrayList<>();

  private final GivenFiles given;
  private final Queue<Script> unread = new ArrayDeque<>();
  private final Set<String> tried = new HashSet<>();
  private final Set<String> folders = new LinkedHashSet<>();
  private final Set<Object> read = new HashSet<>();
  private int lines;
  private int globs;

  /** The script itself comes first. {@code cwd} is empty if the job starts in a fresh folder. */
  Helpers(Script main, GivenFiles given, String cwd) {
    this.given = given;
    found.put(main, 0);
    folders.add(cwd);
    for (String line : main.code().toList()) {
      follow(line);
      while (!unread.isEmpty()) {
        unread.remove().code().forEach(this::follow);
      }
      lines++;
    }
    given.shipped.getFilesList().stream()
        .filter(file -> !file.getPath().startsWith(SlurmScript.OWN_FOLDER))
        .forEach(file -> Script.of(file).ifPresent(script -> found.putIfAbsent(script, lines)));
  }

  private void follow(String line) {
    String before = "";
    String plain = UNKNOWN.matcher(SOME_FOLDER.matcher(line).replaceAll("./")).replaceAll("*");
    for (String word : WORDS.split(QUOTES.removeFrom(plain))) {
      if (before.matches("cd|pushd|-C|--directory|(PYTHON)?PATH")) {
        for (String name : Splitter.on(':').omitEmptyStrings().split(word)) {
          List.copyOf(folders).forEach(folder -> enter(folder, name));
        }
      }
      String module = word.replace('.', '/');
      if (word.equals("make") || before.matches("-C|--directory")) {
        List.of("GNUmakefile", "makefile", "Makefile").forEach(name -> look(name, false));
      } else if (before.matches("-m|import|from")) {
        List.of(".py", "/__init__.py", "/__main__.py").forEach(end -> look(module + end, false));
      } else {
        look(word, before.matches("\\.|source|(ba)?sh"));
      }
      before = word;
    }
  }

  private void enter(String from, String name) {
    try {
      Path folder = Path.of(from).resolve(name).normalize();
      if (folders.size() < MOST_FOLDERS && folder.isAbsolute() && Files.isDirectory(folder)) {
        folders.add(folder.toString());
      }
    } catch (InvalidPathException _) {
      // Then it is no folder.
    }
  }

  /** Which folder is the current one at that line is not known, so all are tried. */
  private void look(String name, boolean isRun) {
    boolean isGlob = name.contains("*");
    if (isGlob && (globs >= MOST_GLOBS || !NAMES_SOMETHING.matcher(name).find())) {
      return;
    }
    boolean isShell = isRun && !isGlob;
    for (String folder : List.copyOf(folders)) {
      if (tried.size() < MOST_WORDS && tried.add(isRun + folder + "\0" + name)) {
        globs += isGlob ? 1 : 0;
        given.named(name).forEach(file -> add(file, file, isShell));
        for (Path path : onSharedDisk(folder, name)) {
          String called = isGlob ? path.toString() : name;
          add(path, new Candidate(called, false, false, () -> Files.newInputStream(path)), isShell);
          if (read.contains(path)) {
            enter(folder, path + "/..");
          }
        }
      }
    }
  }

  /** What the system has installed reads many variables, and none that chooses a test. */
  private static List<Path> onSharedDisk(String folder, String name) {
    try {
      Path whole = Path.of(folder).resolve(name).normalize();
      if (!whole.isAbsolute()
          || whole.toString().matches("/(usr|etc|bin|sbin|lib|proc|sys|dev|\\*)/.*")) {
        return List.of();
      }
      Stream<Path> paths = Stream.of(whole.getRoot());
      for (Path part : whole) {
        paths = paths.flatMap(parent -> children(parent, part.toString())).limit(MOST_MATCHES);
      }
      return paths.filter(Files::isRegularFile).toList();
    } catch (InvalidPathException _) {
      return List.of();
    }
  }

  private static Stream<Path> children(Path folder, String name) {
    if (!name.contains("*")) {
      return Stream.of(folder.resolve(name));
    }
    return Stream.ofNullable(folder.toFile().list())
        .flatMap(Stream::of)
        .filter(glob("", name))
        .sorted()
        .map(folder::resolve);
  }

  /** {@code start} is a regular expression. */
  static Predicate<String> glob(String start, String name) {
    return Pattern.compile(start + Pattern.quote(name).replace("*", "\\E[^/]*\\Q"))
        .asMatchPredicate();
  }

  private void add(Object identity, Candidate candidate, boolean isShell) {
    if (read.contains(identity)) {
      return;
    }
    try (InputStream in = candidate.content().open()) {
      ByteString head = ByteString.copyFrom(in.readNBytes(HEAD_BYTES));
      File.Builder file =
          File.newBuilder()
              .setPath(candidate.path())
              .setExecutable(candidate.executable())
              .setData(head);
      if ((!isShell && Script.of(file.build()).isEmpty()) || read.size() == MOST_MATCHES) {
        return;
      }
      File whole =
          file.setData(head.concat(ByteString.copyFrom(in.readNBytes(BYTES_READ)))).build();
      Script script = Script.of(whole).orElseGet(() -> Script.read(whole, true));
      read.add(identity);
      if (found.putIfAbsent(script, lines) == null && found.size() <= MOST_SCRIPTS) {
        unread.add(script);
      }
      if (candidate.isOfInput()) {
        ofInputs.add(whole);
      }
    } catch (IOException _) {
      // Then it cannot be seen from here.
    }
  }
}
