package squall.cli.slurm;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.Script;

/** Finds the variables that scripts expect from their environment. */
final class ReadVariables {
  /**
   * @param hasDefault the script gives it one, or tests whether it is set
   */
  record Read(String script, String name, boolean hasDefault) {}

  private static final String NAME = "([A-Za-z_]\\w*+)";

  /** In a shell, in a Makefile, or by the usual calls of other languages. */
  private static final Pattern READ =
      Pattern.compile(
          "(?:\\$[{(]?[#!]?|(?:-v|printenv)"
              + " \"?|(?i:env|environ)(?:\\.get|\\.fetch)?[(\\[{]\\s*+[\"']?|process\\.env\\.|(?=\\b\\w++"
              + " *+\\?=)|[\"'](?=\\w++[\"'] (?:not )?in os\\.environ))"
              + NAME);

  private static final Pattern ARITHMETIC = Pattern.compile("\\(\\((?:[^()]|\\([^()]*+\\))*+");
  private static final Pattern WORD = Pattern.compile("\\b" + NAME);

  /** One that is indented may be in a branch, and one before a command is only for that. */
  private static final Pattern ASSIGNMENT =
      Pattern.compile(
          "(?:export |readonly |declare (?:-\\w++ )?)?"
              + NAME
              + "(=(?:[^\\s\"'(;]++|\"[^\"]*+\"|'[^']*+'|\\([^()]*+\\))*+(?=\\s*+(?:;|&&|$))| ++:?="
              + " .*)");

  private static final Pattern OWN =
      Pattern.compile("\\b(?:for (?:\\(\\( ?)?|local |read (?:-r )?)" + NAME);

  // Of what may not run.
  private static final Pattern OPENS =
      Pattern.compile(
          "(?:^|[;&|]|\\b(?:then|else|do)"
              + " )\\s*+(?:if|ifn?(?:eq|def)|case|for|while|until)\\s|\\{\\s*+$");
  private static final Pattern CLOSES =
      Pattern.compile("(?:^|[;&])\\s*+(?:fi|endif|esac|done)\\b|^\\s*+}");

  private ReadVariables() {}

  /** The first script runs the others, which therefore have what it has exported by then. */
  static List<Read> in(Helpers helpers) {
    List<Read> reads = new ArrayList<>();
    Map<String, Integer> exportedAt = new HashMap<>();
    boolean isFirst = true;
    for (var helper : helpers.found.entrySet()) {
      Set<String> known =
          new HashSet<>(Maps.filterValues(exportedAt, at -> at <= helper.getValue()).keySet());
      reads.addAll(in(helper.getKey(), known, isFirst ? exportedAt : new HashMap<>()));
      isFirst = false;
    }
    return reads;
  }

  private static List<Read> in(Script script, Set<String> known, Map<String, Integer> exportedAt) {
    List<Read> reads = new ArrayList<>();
    List<String> lines = script.code().toList();
    long depth = 0;
    for (int number = 0; number < lines.size(); number++) {
      String line = lines.get(number);
      if (script.isShell() || script.name().endsWith("akefile")) {
        known.addAll(setIn(line, depth > 0));
      }
      if (depth == 0 && line.matches("(.*; *)?(export|declare -x) .*")) {
        for (String name : names(WORD, line).filter(known::contains).toList()) {
          exportedAt.putIfAbsent(name, number);
        }
      }
      depth += OPENS.matcher(line).results().count();
      depth = Math.max(0, depth - CLOSES.matcher(line).results().count());
      readIn(line)
          .filter(known::add)
          .forEach(name -> reads.add(new Read(script.name(), name, hasDefault(script, name))));
    }
    return reads;
  }

  /** Those whose earlier values this line makes irrelevant. */
  private static List<String> setIn(String line, boolean inBranch) {
    Matcher assignment = ASSIGNMENT.matcher(line);
    if (!inBranch
        && assignment.lookingAt()
        && readIn(assignment.group(2)).noneMatch(assignment.group(1)::equals)) {
      return List.of(assignment.group(1));
    }
    return names(OWN, line)
        .filter(
            name ->
                !Pattern.compile("\\b" + name + "(=| in )[^;]*\\b" + name + "\\b")
                    .matcher(line)
                    .find())
        .toList();
  }

  private static Stream<String> readIn(String line) {
    Stream<String> sums = ARITHMETIC.matcher(line).results().map(MatchResult::group);
    return Stream.concat(names(READ, line), sums.flatMap(sum -> names(WORD, sum)));
  }

  private static Stream<String> names(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1));
  }

  /** It matters only for Slurm's own. */
  private static boolean hasDefault(Script script, String name) {
    String optional =
        "\\{V:?[-=+]|-[znv] \"?\\$?\\{?V\\b|(?:get|getenv)\\([\"']V[\"']|V[\"'] (not )?in ";
    return name.startsWith("SLURM")
        && Pattern.compile(optional.replace("V", name)).matcher(script.text()).find();
  }
}
