package squall.cli.slurm;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import squall.api.File;
import squall.api.Script;

/**
 * Finds the scripts that a Slurm script may run or source, as far as they can be seen from here.
 */
final class Helpers {
  private static final int MOST_SCRIPTS = 100;
  private static final int MOST_WORDS = 100_000;
  private static final int MOST_FOLDERS = 20;
  private static final int BYTES_READ = 256 << 10;

  private static final Splitter WORDS =
      Splitter.on(CharMatcher.anyOf(" \t;&|<>()`=")).omitEmptyStrings();
  private static final CharMatcher QUOTES = CharMatcher.anyOf("\"'");

  /** Whatever folder that is, it is most likely the one that the job runs in. */
  private static final Pattern SOME_FOLDER =
      Pattern.compile("(?:\\$\\w++|\\$\\{[^}]*+}|\\$\\([^()]*+\\))\"?/");

  private final List<Script> found = new ArrayList<>();
  private final Set<String> tried = new HashSet<>();
  private final Set<String> folders = new LinkedHashSet<>();
  private final Set<Path> read = new HashSet<>();

  private Helpers() {}

  /** The script itself comes first. {@code cwd} is empty if the job starts in a fresh folder. */
  static List<Script> of(Script main, List<File> shipped, String cwd) {
    Helpers helpers = new Helpers();
    helpers.found.add(main);
    helpers.folders.add(cwd);
    shipped.stream()
        .filter(file -> !file.getPath().equals(main.name()))
        .forEach(file -> Script.of(file).ifPresent(helpers.found::add));
    for (int i = 0; i < Math.min(helpers.found.size(), MOST_SCRIPTS); i++) {
      helpers.found.get(i).code().forEach(helpers::follow);
    }
    return helpers.found;
  }

  private void follow(String line) {
    String before = "";
    for (String word : WORDS.split(QUOTES.removeFrom(SOME_FOLDER.matcher(line).replaceAll("./")))) {
      if (before.matches("cd|pushd|-C|--directory")) {
        List.copyOf(folders).forEach(folder -> enter(folder, word));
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
    for (String folder : List.copyOf(folders)) {
      boolean isShared = !folder.isEmpty() || name.startsWith("/");
      if (isShared && tried.size() < MOST_WORDS && tried.add(isRun + folder + "\0" + name)) {
        Optional<Script> script = script(folder, name, isRun);
        script.ifPresent(found::add);
        script.ifPresent(_ -> enter(folder, name + "/.."));
      }
    }
  }

  /** What the system has installed reads many variables, and none that chooses a test. */
  private Optional<Script> script(String cwd, String name, boolean isRun) {
    try {
      Path path = Path.of(cwd).resolve(name).normalize();
      if (path.toString().matches("/(usr|etc|bin|sbin|lib|proc|sys|dev)/.*")
          || !Files.isRegularFile(path)
          || read.contains(path)) {
        return Optional.empty();
      }
      try (InputStream in = Files.newInputStream(path)) {
        ByteString data = ByteString.copyFrom(in.readNBytes(BYTES_READ));
        File file = File.newBuilder().setPath(name).setData(data).build();
        Optional<Script> script = isRun ? Optional.of(Script.read(file, true)) : Script.of(file);
        script.ifPresent(_ -> read.add(path));
        return script;
      }
    } catch (InvalidPathException | IOException _) {
      return Optional.empty();
    }
  }
}
