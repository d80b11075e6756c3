package squall.api;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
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
import squall.api.OtherSchedulers.Need;

/**
 * Refuses scripts that could pass without having tested: those that were saved on Windows, or
 * written for another scheduler. A shipped file is a script if it looks like one, or if a job
 * plainly runs it. All others are data, and are not read.
 *
 * <p>Each method throws IllegalArgumentException, with a message for the user.
 */
public final class JobScripts {
  private static final Splitter STATEMENTS =
      Splitter.on(CharMatcher.anyOf(";&|()`\n").precomputed());
  private static final Splitter WORDS =
      Splitter.on(CharMatcher.anyOf(" \t\"'").precomputed()).omitEmptyStrings();
  private static final Pattern SHELL = Pattern.compile("(?:.*/)?" + Script.SHELL);
  private static final Pattern OPTION_WITH_SCRIPT = Pattern.compile("-[abd-z]*+c[a-z]*+");
  private static final Set<String> BEFORE_PROGRAM =
      Set.of("exec", "env", "time", "nice", "nohup", "timeout", "if", "then", "else", "do");
  private static final CharMatcher OPTION_OR_NUMBER = CharMatcher.anyOf("-0123456789");
  private static final Pattern QUOTED = Pattern.compile("'[^']*+'|\"[^\"]*+\"");
  private static final Pattern JOB_FOLDER = Pattern.compile("^(\\.|\\$\\w++|\\$\\{[^}]*+})/");
  private static final Pattern OWN_FOLDER = Pattern.compile("\\$\\((?:dirname|pwd)[^()]*+\\)\"?");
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
    int inline = findRuns(command);
    for (int i = 0; i < command.size(); i++) {
      addOwn("The command", command.get(i), i == inline, own);
    }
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
        new Script(name, QUOTED.matcher(text).replaceAll("''"), isShell).checkEncoding(false);
      }
      unchecked.add(script);
    }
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
      // Neither a continued line nor an array starts a command.
      String text = script.text().replace("\\\n", " ").replace("=(", " ");
      text = text.contains("$(") ? OWN_FOLDER.matcher(text).replaceAll(".") : text;
      for (String statement : STATEMENTS.split(text)) {
        findRuns(WORDS.splitToList(statement));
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

  /** Notes the files that one command runs. Gives the place of the script of its "sh -c", or -1. */
  private int findRuns(List<String> words) {
    boolean isProgram = !files.isEmpty();
    for (int i = 0; i < words.size() && !words.get(i).startsWith("#"); i++) {
      String word = words.get(i);
      if ((word.endsWith("sh") && SHELL.matcher(word).matches())
          || (isProgram && (word.equals(".") || word.equals("source")))) {
        return findShellsScript(words, i + 1);
      }
      if (isProgram && !mayPrecedeProgram(word)) {
        isProgram = false;
        if (word.contains("/")) {
          noteRun(word, true);
        }
      }
    }
    return -1;
  }

  /** As in "A=b timeout -k 1 9m ./a". */
  private static boolean mayPrecedeProgram(String word) {
    return BEFORE_PROGRAM.contains(word)
        || word.contains("=")
        || OPTION_OR_NUMBER.indexIn(word) == 0;
  }

  private int findShellsScript(List<String> words, int first) {
    boolean isInline = false;
    for (int i = first; i < words.size(); i++) {
      String word = words.get(i);
      if (word.startsWith("-") || word.startsWith("+") || word.equals("<")) {
        isInline |= OPTION_WITH_SCRIPT.matcher(word).matches();
        i += word.endsWith("o") || word.endsWith("O") ? 1 : 0; // As in "-o pipefail".
      } else if (isInline) {
        return i;
      } else {
        noteRun(word, false);
        break;
      }
    }
    return -1;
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
      return;
    }
    Script script = Script.read(file, true);
    if (script.text().indexOf('\0') < 0) {
      addShipped(script);
    }
  }
}
