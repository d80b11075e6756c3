package squall.cli.slurm;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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

  private ReadVariables() {}

  /** The first script runs the others, which therefore have what it sets. */
  static List<Read> in(List<Script> scripts) {
    List<Read> reads = new ArrayList<>();
    Set<String> setByFirst = new HashSet<>();
    for (Script script : scripts) {
      Set<String> known = new HashSet<>(setByFirst);
      for (String line : script.code().toList()) {
        if (script.isShell() || script.name().endsWith("akefile")) {
          known.addAll(setIn(line));
        }
        readIn(line)
            .filter(known::add)
            .forEach(name -> reads.add(new Read(script.name(), name, hasDefault(script, name))));
      }
      if (script.equals(scripts.getFirst())) {
        setByFirst.addAll(known);
      }
    }
    return reads;
  }

  /** Those whose earlier values this line makes irrelevant. */
  private static List<String> setIn(String line) {
    Matcher assignment = ASSIGNMENT.matcher(line);
    if (assignment.lookingAt()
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
