package squall.cli.slurm;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import squall.api.Script;
import squall.api.shell.Arguments;
import squall.api.shell.Command;
import squall.api.shell.Word;

/** The variables that one command reads and sets, or that a script of another language reads. */
final class VariableUses {
  /** That a variable has a value of the script's own, or else that it is exported. */
  record Fact(String name, boolean isExport) {
    static List<Fact> both(String name) {
      return List.of(new Fact(name, false), new Fact(name, true));
    }
  }

  private static final String NAME = "([A-Za-z_]\\w*+)";

  /** In a Makefile, or by the usual calls of other languages. */
  private static final Pattern READ =
      Pattern.compile(
          "(?:\\$[{(]?|^ *+ifn?def |printenv"
              + " |(?i:env|environ)(?:\\.get|\\.fetch)?[(\\[{]\\s*+[\"']?|process\\.env\\.|(?=\\b\\w++"
              + " *+\\?=)|[\"'](?=\\w++[\"'] (?:not )?in os\\.environ))"
              + NAME);

  private static final Pattern READS_BY_NAME = Pattern.compile("(?i)\\b(?:get)?env(?:iron)?\\b");
  private static final Pattern QUOTED_NAME =
      Pattern.compile("[\"'](?!SLURM)(_?[A-Z][A-Z\\d_]++)(?:[\"'](?!:)|(?<=_)[{%$])");
  private static final Pattern BARE_NAME =
      Pattern.compile("(?<![\\w./-])(?!SLURM)(_?[A-Z]\\w*+)(?![./]|=\\S)");
  private static final Pattern IN_DATA =
      Pattern.compile("(?:\\$[{(]?(?!env:)|\\benv:)(?!SLURM)" + NAME);
  private static final Pattern NO_PROSE = Pattern.compile("[^a-z]*+");
  private static final Pattern WORD = Pattern.compile("\\b" + NAME);
  private static final Pattern SET_IN_SUM = Pattern.compile("^ *+" + NAME + " *+=(?!=)([^;,]*+)");
  private static final Pattern SET_IN_MAKEFILE =
      Pattern.compile("(?:export |override )?" + NAME + " *+:{0,2}=(.*)");
  private static final Pattern LOOP = Pattern.compile("\\bfor(?:each)? " + NAME);
  private static final Set<String> TESTS = Set.of("[", "[[", "test");

  private VariableUses() {}

  /**
   * @param inText also those that another program may find in the text of its arguments
   */
  static List<String> readBy(Command command, boolean inText) {
    List<String> names = new ArrayList<>();
    Set<String> assigned = new HashSet<>();
    boolean mayBeCode = inText && (command.words().isEmpty() || !command.runsNothingElse());
    for (Word word : command.assignments()) {
      readBy(word, mayBeCode).filter(name -> !assigned.contains(name)).forEach(names::add);
      assigned.add(word.assigns());
    }
    command
        .allWords()
        .skip(command.assignments().size())
        .forEach(word -> readBy(word, mayBeCode).forEach(names::add));
    Arguments arguments = command.arguments();
    for (int i = 1; i < arguments.words().size(); i++) {
      if (arguments.get(0).equals("printenv")
          || (TESTS.contains(arguments.get(0)) && arguments.get(i - 1).equals("-v"))) {
        names.add(arguments.get(i));
      } else if (arguments.get(0).equals("let")) {
        readInSum(arguments.get(i)).forEach(names::add);
      }
    }
    return names;
  }

  /**
   * The words that are just names. A shell has many ways to read a variable by one, such as
   * "${!pointer}" and "[[ NAME -eq 0 ]]", and so have the programs that it starts.
   */
  static Stream<String> mentionedBy(Command command) {
    Arguments arguments = command.arguments();
    String program = arguments.name(arguments.program());
    boolean takesText =
        program.matches("echo|printf|case")
            || (command.runsNothingElse() && !program.matches("|for|local|\\[\\["));
    List<String> bare = new ArrayList<>();
    Set<String> set = setBy(command).stream().map(Fact::name).collect(Collectors.toSet());
    String before = "";
    for (Word word : Iterables.concat(command.assignments(), command.words())) {
      if (!word.assigns().isEmpty()) {
        String text = word.text(_ -> " ");
        bare.add(text.substring(text.indexOf('=') + 1));
      } else if (!takesText && !before.equals("-u") && !set.contains(word.text())) {
        bare.add(word.text(_ -> " "));
      }
      word.allParts()
          .filter(part -> part instanceof Word.Expansion it && !it.variable().isEmpty())
          .forEach(it -> bare.add(new Word(((Word.Expansion) it).inside()).text(_ -> " ")));
      before = word.text();
    }
    return bare.stream().filter(NO_PROSE.asMatchPredicate()).flatMap(it -> names(BARE_NAME, it));
  }

  /** Many tools fill in the variables of a template, a list of files or their settings. */
  static List<String> readInData(Script data) {
    return data.code().flatMap(line -> names(IN_DATA, line)).distinct().toList();
  }

  private static Stream<String> readBy(Word word, boolean mayBeCode) {
    Stream<String> inParts =
        word.allParts()
            .flatMap(
                part ->
                    switch (part) {
                      case Word.Expansion it -> names(WORD, it.variable());
                      case Word.Text it when it.quoting() == Word.Quoting.ARITHMETIC ->
                          readInSum(it.text());
                      case Word.Text _ -> Stream.empty();
                    });
    String text = word.text(_ -> " ");
    boolean appends = !word.assigns().isEmpty() && text.startsWith(word.assigns() + "+=");
    return Stream.of(
            inParts, names(READ, mayBeCode ? text : ""), names(WORD, appends ? word.assigns() : ""))
        .flatMap(it -> it);
  }

  private static Stream<String> readInSum(String sum) {
    List<String> own = setInSum(sum);
    return names(WORD, sum).filter(name -> !own.contains(name));
  }

  private static List<String> setInSum(String sum) {
    Matcher set = SET_IN_SUM.matcher(sum);
    return set.find() && names(WORD, set.group(2)).noneMatch(set.group(1)::equals)
        ? List.of(set.group(1))
        : List.of();
  }

  /** For a script that is not a shell's. If it works out a name, any that it quotes may be one. */
  static List<String> readBy(Script script) {
    if (script.name().endsWith("akefile") || script.name().endsWith(".mk")) {
      return readByMakefile(script);
    }
    String code = script.code().collect(Collectors.joining("\n"));
    String quoting = READS_BY_NAME.matcher(code).find() ? code : "";
    return Stream.concat(names(READ, code), names(QUOTED_NAME, quoting)).distinct().toList();
  }

  private static List<String> readByMakefile(Script script) {
    List<String> names = new ArrayList<>();
    Set<String> known = new HashSet<>();
    int branches = 0;
    for (String line : script.code().toList()) {
      branches += line.matches(" *ifn?(eq|def)\\b.*") ? 1 : line.matches(" *endif.*") ? -1 : 0;
      Matcher set = SET_IN_MAKEFILE.matcher(line);
      if (branches == 0 && set.matches() && names(READ, line).noneMatch(set.group(1)::equals)) {
        known.add(set.group(1));
      }
      names(LOOP, line).forEach(known::add);
      names(READ, line).filter(known::add).forEach(names::add);
    }
    return names;
  }

  /** As in "A=1 env B=2 program", they hold only for that program. */
  static List<Fact> givenToProgram(Command command) {
    Arguments arguments = command.arguments();
    boolean isMake = arguments.name(arguments.program()).equals("make");
    return Stream.concat(
            command.assignments().stream(),
            command.words().stream().limit(isMake ? Long.MAX_VALUE : arguments.program()))
        .flatMap(word -> Fact.both(word.assigns()).stream())
        .toList();
  }

  static List<Fact> setBy(Command command) {
    Arguments arguments = command.arguments();
    List<String> names = operands(arguments);
    List<String> values = new ArrayList<>();
    command.settings().forEach(word -> values.add(word.assigns()));
    List<String> exports = List.of();
    switch (arguments.get(0)) {
      case "export" -> exports = names;
      case "declare", "typeset" -> exports = hasOption(arguments, "-\\w*x\\w*") ? names : exports;
      case "local" -> {
        values.addAll(names);
        exports = hasOption(arguments, "-\\w*x\\w*") ? names : exports;
      }
      case "read", "mapfile", "readarray" -> values.addAll(names);
      case "for" -> values.add(arguments.get(1));
      case "getopts" -> values.add(arguments.get(2));
      case "printf" -> values.add(arguments.get(1).equals("-v") ? arguments.get(2) : "");
      case "((", "let" -> values.addAll(setInSum(arguments.get(1)));
      case "unset", "setenv" -> {
        exports = arguments.get(0).equals("unset") ? names : List.of(arguments.get(1));
        values.addAll(exports);
      }
      default -> {}
    }
    return Stream.concat(
            values.stream().map(name -> new Fact(name, false)),
            exports.stream().map(name -> new Fact(name, true)))
        .toList();
  }

  static List<String> madeLocalBy(Command command) {
    Arguments arguments = command.arguments();
    boolean declares = arguments.get(0).matches("local|declare|typeset");
    return declares && !command.block().function().isEmpty() && !hasOption(arguments, "-\\w*g\\w*")
        ? operands(arguments)
        : List.of();
  }

  /** Whether "set -a" holds. */
  static boolean exportsAllAfter(Command command, boolean before) {
    Arguments arguments = command.arguments();
    boolean after = before;
    for (int i = 1; arguments.get(0).equals("set") && !arguments.get(i).matches("(--)?"); i++) {
      if (arguments.get(i).matches("[-+]\\w*a\\w*") || arguments.get(i + 1).equals("allexport")) {
        after = arguments.get(i).startsWith("-");
      }
    }
    return after;
  }

  /** It matters only for Slurm's own. */
  static boolean hasDefault(Script script, String name) {
    String optional =
        "\\{V:?[-=+]|-[znv] \"?\\$?\\{?V\\b|(?:get|getenv)\\([\"']V[\"']|V[\"'] (not )?in ";
    return name.matches("SLURM\\w*")
        && Pattern.compile(optional.replace("V", name)).matcher(script.text()).find();
  }

  private static List<String> operands(Arguments arguments) {
    return arguments.words().stream()
        .skip(1)
        .filter(word -> !word.startsWith("-"))
        .map(word -> word.contains("=") ? word.substring(0, word.indexOf('=')) : word)
        .toList();
  }

  private static boolean hasOption(Arguments arguments, String pattern) {
    return arguments.words().stream().anyMatch(word -> word.matches(pattern));
  }

  private static Stream<String> names(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1));
  }
}
