package squall.api;

import com.google.common.base.CharMatcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.OtherSchedulers.Need;
import squall.api.shell.Arguments;
import squall.api.shell.Code;
import squall.api.shell.Command;
import squall.api.shell.ShellCode;
import squall.api.shell.Word;

/**
 * Refuses scripts that could pass without having tested: those that were saved on Windows, or
 * written for another scheduler. A shipped file is a script if it looks like one, or if a job
 * plainly runs it. All others are data, and are not read.
 *
 * <p>Each method throws IllegalArgumentException, with a message for the user.
 */
public final class JobScripts {
  private static final Pattern JOB_FOLDER = Pattern.compile("^(\\.|\\$\\{[^}]*+})/");
  private static final CharMatcher RETURN = CharMatcher.is('\r');
  private static final Pattern CUT_VARIABLE = Pattern.compile("\\$\\{?SQUALL_PARAM_\\w*+\\p{L}");

  private final String indexes;
  private final Map<String, File> files = new HashMap<>();
  private final Map<String, Script> shipped = new LinkedHashMap<>();
  private final Set<String> run = new HashSet<>();
  private final Queue<Script> unchecked = new ArrayDeque<>();
  private List<Need> needsOfShipped = List.of();
  private int shippedWhenRead;

  /** For all jobs of one submission. {@code indexes} are an array's, and otherwise empty. */
  public JobScripts(Files submitted, String indexes) {
    this.indexes = indexes;
    for (File file : submitted.getFilesList()) {
      if (!file.getAsIs()) {
        files.put(file.getPath(), file);
        Script.of(file).ifPresent(this::addShipped);
      }
    }
  }

  /** Every submitted job comes here, so each file is read once, and a plain command hardly. */
  public void check(JobSpec job) {
    check(job, job.getCommandList(), job::containsEnv);
  }

  /** The same for a job whose command and variables are kept apart from its other settings. */
  public void check(JobSpec job, List<String> command, Predicate<String> isSet) {
    List<Script> own = new ArrayList<>();
    addOwn("The setup script", job.getSetupScript(), true, own);
    addOwn("The finally script", job.getFinallyScript(), true, own);
    Arguments arguments = new Arguments(command);
    findRuns(arguments);
    List<Code> inline = arguments.firstShell() < 0 ? List.of() : Code.in(arguments);
    String code = inline.stream().filter(Code::isShell).map(Code::text).findFirst().orElse("");
    command.forEach(word -> addOwn("The command", word, word.equals(code), own));
    while (!unchecked.isEmpty()) {
      checkText(unchecked.remove());
    }
    if (shipped.size() > shippedWhenRead) {
      shippedWhenRead = shipped.size();
      needsOfShipped = OtherSchedulers.needs(shipped.values());
    }
    checkMet(needsOfShipped, command, isSet, own);
    checkMet(OtherSchedulers.needs(own), command, isSet, own);
  }

  private void addOwn(String name, String text, boolean isShell, List<Script> own) {
    boolean worthReading =
        isShell
            && (!files.isEmpty()
                || !CharMatcher.ascii().matchesAllOf(text)
                || text.indexOf('\n') >= 0);
    if (!text.isEmpty() && (worthReading || OtherSchedulers.mayUseIndex(text))) {
      Script script = new Script(name, text, isShell);
      own.add(script);
      if (text.indexOf('\r') >= 0 || text.startsWith("\ufeff")) {
        // What is in quotes may be data, and there is no file to ship as it is.
        new Script(name, withoutQuoted(text), isShell).checkEncoding(false);
      }
      unchecked.add(script);
    }
  }

  /** The text itself, unless each of its carriage returns is in a string. */
  private static String withoutQuoted(String text) {
    int quoted =
        ShellCode.read(text).commands().stream()
            .flatMap(it -> Stream.concat(it.assignments().stream(), it.words().stream()))
            .flatMap(word -> word.parts().stream())
            .mapToInt(
                part ->
                    part instanceof Word.Text it && it.quoting() != Word.Quoting.NONE
                        ? RETURN.countIn(it.text())
                        : 0)
            .sum();
    return quoted == RETURN.countIn(text) ? RETURN.removeFrom(text) : text;
  }

  private void addShipped(Script script) {
    script.checkEncoding(false);
    shipped.put(script.name(), script);
    unchecked.add(script);
  }

  private void checkText(Script script) {
    OtherSchedulers.checkDirectives(script, indexes);
    if (script.isShell()
        && script.text().contains("SQUALL_PARAM_")
        && script.code().anyMatch(CUT_VARIABLE.asPredicate())) {
      throw new IllegalArgumentException(
          script.name()
              + " reads a $SQUALL_PARAM_ variable whose name is not ASCII, and a shell would take"
              + " only its start. Pass that column as --env 'NAME={column}', and read \"$NAME\".");
    }
    boolean hasOthers = files.size() > (files.containsKey(script.name()) ? 1 : 0);
    if (script.isShell() && hasOthers) {
      for (Command command : ShellCode.withInner(ShellCode.read(script.text()).commands())) {
        Arguments arguments = command.arguments();
        findRuns(arguments);
        if (arguments.firstShell() >= 0
            && arguments.shellsScript() < 0
            && Code.in(arguments).isEmpty()) {
          command.redirections().stream()
              .filter(it -> it.operator().equals("<"))
              .forEach(it -> noteRun(it.target().text(), false));
        }
      }
    }
  }

  private static void checkMet(
      List<Need> needs, List<String> command, Predicate<String> isSet, List<Script> own) {
    for (Need need : needs) {
      String variable = need.variable();
      if (!isSet.test(variable)
          && !(need.orArgument() && mayPassArguments(command, need.script()))
          && command.stream().noneMatch(word -> word.matches(variable + "=\\w+"))
          && own.stream().noneMatch(script -> OtherSchedulers.isSetByCommand(script, variable))) {
        throw need.refusal();
      }
    }
  }

  private static boolean mayPassArguments(List<String> command, String script) {
    return !String.join(" ", command).strip().endsWith(script);
  }

  /** Notes the files that one command runs. */
  private void findRuns(Arguments arguments) {
    if (files.isEmpty()) {
      return;
    }
    String program = arguments.get(arguments.program());
    if (program.contains("/")) {
      noteRun(program, true);
    }
    int script = arguments.shellsScript();
    if (script >= 0) {
      noteRun(arguments.get(script), false);
    }
  }

  /** Text that names no interpreter is run by a shell. */
  private void noteRun(String word, boolean asProgram) {
    File file = files.get(JOB_FOLDER.matcher(word).replaceFirst(""));
    if (file == null || (asProgram && !file.getExecutable()) || !run.add(file.getPath())) {
      return;
    }
    Script known = shipped.get(file.getPath());
    if (known != null) {
      known.checkEncoding(true);
    } else {
      addReadByShell(file);
    }
  }

  void addReadByShell(File file) {
    Script script = Script.read(file, true);
    if (script.text().indexOf('\0') < 0) {
      addShipped(script);
    }
  }
}
