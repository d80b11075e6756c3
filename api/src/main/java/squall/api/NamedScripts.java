package squall.api;

import static squall.api.ScriptFolders.ANYWHERE;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import squall.api.GivenFiles.Candidate;
import squall.api.shell.Arguments;
import squall.api.shell.Code;
import squall.api.shell.Command;
import squall.api.shell.ShellCode;
import squall.api.shell.Word;

/**
 * Finds the scripts that a job may run or source, as far as they can be seen from here. Any program
 * may run a script that it is given, unless it is known only to copy or show files.
 */
public final class NamedScripts {
  /** One job of a sweep. */
  public record Row(int index, Map<String, String> params) {
    public static Row of(int index, List<String> columns, List<String> values) {
      Map<String, String> params = new HashMap<>();
      for (int i = 0; i < Math.min(columns.size(), values.size()); i++) {
        params.put(columns.get(i), values.get(i));
      }
      return new Row(index, params);
    }
  }

  private static final int MOST_FOLLOWED = 200;
  private static final int MOST_NESTED = 30;
  private static final int MOST_WORDS = 100_000;
  private static final int MOST_GLOBS = 500;
  private static final int MOST_DATA_OF_A_NAME = 20;
  private static final int MOST_BYTES = 64 << 20;
  private static final int LONGEST_NAME = 1_000;

  /** A later row is looked at only if it has the name of a given file. */
  private static final int ROWS_READ_WHOLE = 1_000;

  private static final Splitter NAMES =
      Splitter.on(CharMatcher.anyOf(" \t\n;&|<>()`=,").precomputed()).omitEmptyStrings();
  private static final CharMatcher QUOTES = CharMatcher.anyOf("\"'");
  private static final Pattern VARIABLE =
      Pattern.compile("\\$\\w++|\\$\\{[^{}\\s]*+}|\\$\\([^()]*+\\)(?=\"?/)");
  private static final Pattern ANYTHING =
      Pattern.compile("(?:\\{[^{}\\s]*+}|\\[[^\\[\\]\\s\"']++]|[*?])++");
  private static final Pattern UNKNOWN = Pattern.compile("(?!^\0(?:/|$))[*\0]++");
  private static final Pattern NAMES_SOMETHING = Pattern.compile("\\w/|\\.\\w|/\\w");
  private static final Pattern BEFORE_FOLDER =
      Pattern.compile("cd|pushd|-C|--directory|(?:PYTHON)?PATH");

  private static final List<String> TEST_MODULES =
      List.of("/conftest.py", "/test*.py", "/*/conftest.py", "/*/test*.py");

  /** Where a name stands: in a shell's {@link Command}, or anywhere in another {@link Script}. */
  private record Origin(Object place, String folder) {}

  private record Name(String text, boolean isForShell, Origin origin) {}

  private final GivenFiles given;
  private final ScriptFolders folders;
  private final WordValues values;
  private final Map<Script, List<Command>> followed = new HashMap<>();
  private final Map<Candidate, Script> read = new LinkedHashMap<>();
  private final SetMultimap<Object, Script> named = LinkedHashMultimap.create();
  private final SetMultimap<Object, Candidate> data = LinkedHashMultimap.create();
  private final Map<String, List<Candidate>> tried = new HashMap<>();
  private final Map<String, String> copiedFrom = new HashMap<>();
  private final Set<Name> byRow = new LinkedHashSet<>();
  private final List<File> ofInputs = new ArrayList<>();
  private final Map<Command, String> inFunctions = new LinkedHashMap<>();
  private List<String> programFolders = List.of();
  private final Set<ScriptName> sought = new LinkedHashSet<>();
  private final Set<Name> onPath = new LinkedHashSet<>();
  private int globs;
  private int nested;
  private long bytes;

  /** {@code columns} is null outside a sweep. */
  public NamedScripts(JobSpec job, @Nullable List<String> columns, GivenFiles given) {
    this.given = given;
    folders = new ScriptFolders(given, job.getCwd());
    values = new WordValues(job, columns);
  }

  public Set<Script> all() {
    return new LinkedHashSet<>(read.values());
  }

  /** Those that a command of {@link #commands} names, or a script that has no such commands. */
  public Set<Script> namedBy(Object commandOrScript) {
    return named.get(commandOrScript);
  }

  /** The same for files that are no scripts. Of a glob, only the first few. */
  public Set<Candidate> dataNamedBy(Object commandOrScript) {
    return data.get(commandOrScript);
  }

  /** Empty unless it is a shell's. */
  public List<Command> commands(Script script) {
    List<Command> known = followed.get(script);
    return known != null
        ? known
        : script.isShell() ? ShellCode.read(script.text()).commands() : List.of();
  }

  /** What it has looked for, for a caller who has given it only some of the files. */
  public CheckScriptsReply sought() {
    return CheckScriptsReply.newBuilder()
        .addAllNames(sought)
        .addAllOpened(ofInputs.stream().map(File::getPath).distinct().toList())
        .build();
  }

  List<File> ofInputs() {
    return ofInputs;
  }

  public void followCommand(List<String> arguments) {
    follow(Command.of(arguments.stream().map(values::marked).toList()), ".");
  }

  public void follow(Script script) {
    if (followed.containsKey(script) || followed.size() == MOST_FOLLOWED || nested == MOST_NESTED) {
      return;
    }
    List<Command> commands = commands(script);
    followed.put(script, commands);
    String folder = script.name().contains("/") ? script.name() + "/.." : ".";
    nested++;
    for (Command command : commands) {
      if (command.block().function().isEmpty()) {
        follow(command, folder);
      } else {
        values.learn(command);
        inFunctions.put(command, folder);
      }
    }
    if (nested == 1) {
      followFunctions();
    }
    if (!script.isShell()) {
      folders.enter(folder, "."); // Its modules import from there.
      script.code().forEach(line -> followText(line, new Origin(script, folder)));
    }
    nested--;
  }

  /** They come last, since they may be called with any value and in any folder. */
  private void followFunctions() {
    while (!inFunctions.isEmpty()) {
      Map<Command, String> due = new LinkedHashMap<>(inFunctions);
      inFunctions.clear();
      due.forEach(this::follow);
    }
  }

  /** Has programs and Python's modules looked for where those variables say. */
  public void search(Map<String, String> variables) {
    programFolders = Splitter.on(':').splitToList(variables.getOrDefault("PATH", ""));
    followText("PYTHONPATH=" + variables.getOrDefault("PYTHONPATH", ""), new Origin(this, "."));
  }

  /** Follows the names that differ by row, and then programs on the PATH. Call it last. */
  public void followRows(Iterable<Row> rows) {
    Set<String> seen = new HashSet<>();
    int count = 0;
    for (Row row : byRow.isEmpty() ? List.<Row>of() : rows) {
      count++;
      for (Name name : List.copyOf(byRow)) {
        String text = values.forRow(name.text(), row).replace('\1', ' ');
        if (count <= ROWS_READ_WHOLE
            || NAMES.splitToStream(text).anyMatch(it -> given.mayHave(it) && seen.add(it))) {
          look(text, name.isForShell(), name.origin());
          if (text.contains(" ")) { // It may be a whole command.
            ShellCode.read(text).commands().forEach(command -> follow(command, "."));
          }
        }
      }
    }
    // Installed programs lead to so many others that they could use up the search.
    for (int round = 0; round < MOST_NESTED && !onPath.isEmpty(); round++) {
      List<Name> due = List.copyOf(onPath);
      onPath.clear();
      due.forEach(program -> look(program.text(), false, program.origin()));
    }
  }

  private void follow(Command outer, String folder) {
    Origin origin = new Origin(outer, folder);
    List<Command> all = ShellCode.withInner(List.of(outer));
    all.forEach(values::learn);
    for (Command command : all) {
      Arguments arguments = command.arguments();
      if (arguments.copies()) {
        noteCopy(command.words().subList(arguments.program() + 1, command.words().size()), folder);
      } else if (!command.runsNothingElse()) {
        followWords(command, origin);
      } else {
        command.settings().stream()
            .filter(word -> word.assigns().endsWith("PATH"))
            .forEach(word -> values.of(word).forEach(value -> followText(value, origin)));
      }
    }
  }

  /** A copy is run from another folder, or under another name. */
  private void noteCopy(List<Word> words, String folder) {
    List<String> paths =
        words.stream()
            .filter(word -> !word.text().startsWith("-"))
            .map(word -> asGlob(values.of(word).get(0)))
            .toList();
    for (String source : paths.subList(0, Math.max(0, paths.size() - 1))) {
      if (source.lastIndexOf('/') > 0 && !source.startsWith(ANYWHERE)) {
        enter(source.substring(0, source.lastIndexOf('/')), folder);
      }
    }
    if (paths.size() == 2 && !paths.get(0).contains("*")) {
      copiedFrom.put(GivenFiles.lastPart(paths.get(1)), paths.get(0));
    }
  }

  private void followWords(Command command, Origin origin) {
    Arguments arguments = command.arguments();
    int script = arguments.shellsScript();
    if (script >= 0) {
      values.of(command.words().get(script)).forEach(value -> look(asGlob(value), true, origin));
    }
    String program = arguments.get(arguments.program());
    if (program.matches("[\\w.+-]++")) {
      programFolders.stream()
          .map(folder -> folder + "/" + program)
          .filter(path -> path.startsWith("/") && new java.io.File(path).isFile())
          .findFirst()
          .ifPresent(path -> onPath.add(new Name(path, false, origin)));
    }
    if (arguments.words().contains("pytest") || arguments.words().contains("unittest")) {
      List<String> operands =
          arguments.words().stream()
              .dropWhile(it -> !it.matches("pytest|unittest"))
              .skip(1)
              .filter(it -> !it.matches("-.*|discover"))
              .toList();
      look("conftest.py", false, origin);
      for (String folder : operands.isEmpty() ? List.of(".") : operands) {
        TEST_MODULES.forEach(name -> look(folder + name, false, origin));
      }
    }
    boolean hasInner = Code.givenTo(command).stream().anyMatch(Code::isShell);
    String before = "";
    for (Word word : command.allWords().toList()) {
      String text = word.text();
      if (!command.writesTo(word) && !(hasInner && CharMatcher.whitespace().matchesAnyOf(text))) {
        for (String value : values.of(word)) {
          look(asGlob(before.matches("-i?name") ? ANYWHERE + "/" + value : value), false, origin);
          followText(before + " " + value, origin);
        }
      }
      before = text.matches("cd|pushd|-[-\\w]++") ? text : "";
    }
  }

  /** Of an argument or of another language, only the words are known. */
  private void followText(String text, Origin origin) {
    String plain = ANYTHING.matcher(VARIABLE.matcher(text).replaceAll(ANYWHERE)).replaceAll("*");
    String before = "";
    for (String piece : NAMES.split(QUOTES.removeFrom(plain))) {
      String word = asGlob(CharMatcher.anyOf("[]").trimFrom(piece));
      if (BEFORE_FOLDER.matcher(before).matches()) {
        for (String folder : Splitter.on(':').omitEmptyStrings().split(piece)) {
          if (!before.endsWith("PATH") || !folder.equals(ANYWHERE)) {
            enter(folder, origin.folder());
          }
        }
      }
      List<String> names = List.of(word);
      if (word.equals("make") || before.equals("-C") || before.equals("--directory")) {
        names = List.of("GNUmakefile", "makefile", "Makefile");
      } else if (Set.of("-m", "import", "from").contains(before)) {
        String module = word.replace('.', '/');
        names = List.of(module + ".py", module + "/__init__.py", module + "/__main__.py");
      }
      for (String name : names) {
        look(name, Set.of(".", "source", "sh", "bash").contains(before), origin);
      }
      before = word;
    }
  }

  private void enter(String folder, String from) {
    folders.enter(asGlob(WordValues.forAnyRow(folder)), from);
  }

  /** With "*" for all that may stand for anything, but for a whole first folder. */
  private static String asGlob(String value) {
    return UNKNOWN.matcher(ANYTHING.matcher(value).replaceAll("*")).replaceAll("*");
  }

  private void look(String name, boolean isForShell, Origin origin) {
    lookAt(name, isForShell, origin);
    String source = copiedFrom.get(GivenFiles.lastPart(name));
    if (source != null && !name.endsWith("/") && !name.endsWith(".")) {
      lookAt(source, isForShell, origin);
    }
  }

  private void lookAt(String name, boolean isForShell, Origin origin) {
    if (WordValues.differsByRow(name)) {
      byRow.add(new Name(name, isForShell, origin));
      noteSought(name, isForShell);
      return;
    }
    for (Candidate file : filesAt(name, isForShell && !name.contains("*"), origin.folder())) {
      Script script = read.get(file);
      if (script == null) {
        data.put(origin.place(), file);
      } else if (named.put(origin.place(), script)) {
        follow(script);
      }
    }
  }

  private List<Candidate> filesAt(String name, boolean isForShell, String folder) {
    String key = String.join("\n", name, folder, folders.version() + " " + isForShell);
    List<Candidate> known = tried.get(key);
    if (known != null) {
      return known;
    }
    if (name.length() > LONGEST_NAME
        || (tried.size() >= MOST_WORDS && !given.mayHave(name))
        || (name.contains("*")
            && (!NAMES_SOMETHING.matcher(name).find() || globs++ >= MOST_GLOBS))) {
      return List.of();
    }
    List<Candidate> files = new ArrayList<>();
    int others = 0;
    for (Candidate file : folders.find(name, folder)) {
      if (isScript(file, isForShell) || others++ < MOST_DATA_OF_A_NAME) {
        files.add(file);
      }
    }
    tried.put(key, files);
    noteSought(name, isForShell);
    return files;
  }

  private void noteSought(String name, boolean isForShell) {
    String path = values.withPlaceholders(name).replace(ANYWHERE + "/", "");
    if (!given.mayShareDisk && !path.isEmpty() && !path.contains(ANYWHERE)) {
      sought.add(
          ScriptName.newBuilder()
              .setPath(path)
              .setForShell(isForShell)
              .setByRow(WordValues.differsByRow(name))
              .build());
    }
  }

  private boolean isScript(Candidate candidate, boolean isForShell) {
    if (!read.containsKey(candidate) && bytes < MOST_BYTES) {
      for (File file : candidate.readScript(isForShell).stream().toList()) {
        bytes += file.getData().size();
        read.put(candidate, Script.of(file).orElseGet(() -> Script.read(file, true)));
        if (candidate.isOfInput()) {
          ofInputs.add(file);
        }
      }
    }
    return read.containsKey(candidate);
  }
}
