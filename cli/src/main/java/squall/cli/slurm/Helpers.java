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
  private static final int MOST_WORDS = 20_000;
  private static final int BYTES_READ = 256 << 10;

  private static final Splitter WORDS =
      Splitter.on(CharMatcher.anyOf(" \t;&|<>()`=")).omitEmptyStrings();
  private static final CharMatcher QUOTES = CharMatcher.anyOf("\"'");

  /** Whatever folder that is, it is most likely the one that the job runs in. */
  private static final Pattern SOME_FOLDER =
      Pattern.compile("(?:\\$\\w++|\\$\\{[^}]*+}|\\$\\([^()]*+\\))\"?/");

  private final List<Script> found = new ArrayList<>();
  private final Set<String> tried = new HashSet<>();
  private final Set<Path> read = new HashSet<>();

  private Helpers() {}

  /** The script itself comes first. {@code cwd} is empty if the job starts in a fresh folder. */
  static List<Script> of(Script main, List<File> shipped, String cwd) {
    Helpers helpers = new Helpers();
    helpers.found.add(main);
    shipped.stream()
        .filter(file -> !file.getPath().equals(main.name()))
        .forEach(file -> Script.of(file).ifPresent(helpers.found::add));
    for (int i = 0; i < Math.min(helpers.found.size(), MOST_SCRIPTS); i++) {
      helpers.found.get(i).code().forEach(line -> helpers.follow(line, cwd));
    }
    return helpers.found;
  }

  private void follow(String line, String cwd) {
    String before = "";
    for (String word : WORDS.split(QUOTES.removeFrom(SOME_FOLDER.matcher(line).replaceAll("./")))) {
      String name = word.equals("make") ? "Makefile" : word;
      boolean isRun = before.matches("\\.|source|(ba)?sh");
      boolean isShared = !cwd.isEmpty() || name.startsWith("/");
      if (isShared && tried.size() < MOST_WORDS && tried.add(isRun + name)) {
        script(cwd, name, isRun).ifPresent(found::add);
      }
      before = word;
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
