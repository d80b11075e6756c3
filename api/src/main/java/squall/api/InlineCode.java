package squall.api;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The places where a sweep's command puts a column into code, as in {@code sh -c 'run {test}'}. A
 * value that would be read as syntax there is refused, since it could end the test early and pass.
 *
 * <p>Each check throws IllegalArgumentException, with a message for the user.
 */
public final class InlineCode {
  /** A kind of place, by what is syntax in it. Its number is stored. */
  public enum Place {
    BARE(0, ";&|<>()$`\\\"'\n \t*?[~{"),
    DOUBLE_QUOTED(1, "\"$`\\"),
    SINGLE_QUOTED(2, "'"),
    /** The value is meant as a command, but must not comment out what follows. */
    COMMAND_BEFORE_MORE(3, ""),
    /** Nothing splits or expands it, but it is not surely inside a string. */
    UNSPLIT(4, ";&|<>()$`\\\"'\n"),
    /** Outside shells, single quotes have escapes too. */
    ESCAPED(5, "'\\\n"),
    /** In the double quotes of Perl or Ruby. */
    INTERPOLATED(6, "\"$`\\@{");

    private static final Pattern COMMENT = Pattern.compile("(?:^|[\\s;&|])#");

    @SuppressWarnings("ImmutableEnumChecker") // This matcher is.
    private final CharMatcher syntax;

    private final int number;

    Place(int number, String syntax) {
      this.number = number;
      this.syntax = CharMatcher.anyOf(syntax).precomputed();
    }

    /** False only if it breaks no kind of place. */
    public static boolean mayBreakAny(String value) {
      return BARE.isBrokenBy(value) || INTERPOLATED.isBrokenBy(value);
    }

    public boolean isBrokenBy(String value) {
      boolean takesComments = this == BARE || this == UNSPLIT || this == COMMAND_BEFORE_MORE;
      return syntax.matchesAnyOf(value)
          || (takesComments && value.indexOf('#') >= 0 && COMMENT.matcher(value).find());
    }

    /** One number for this kind of place and a column, by which staged rows note such values. */
    public int mark(int column) {
      return 8 * column + number;
    }
  }

  private record Use(int column, Place place) {}

  /** Programs that take code after an option, and that option. */
  private static final Map<Pattern, Pattern> INTERPRETERS =
      Map.of(
          program(Script.SHELL + "|python[\\d.]*|su|runuser|flock|script"),
          Pattern.compile("-[abd-zA-Z]*+c[a-z]*+|--command"),
          program("perl|ruby|node|lua|Rscript"),
          Pattern.compile("-[a-df-z]*+e|-E|--eval"));

  private static final Pattern SHELL = program(Script.SHELL);
  private static final Pattern NO_SHELL = program("python[\\d.]*|perl|ruby|node|lua|Rscript");
  private static final Pattern INTERPOLATES = program("perl|ruby");
  private static final Pattern SCRIPT_FILE = Pattern.compile("[^-+].*[./].*");
  private static final Pattern TAKES_STARTUP_FILE = Pattern.compile("--(?:rcfile|init-file)");

  /** The program that an option names gets its arguments only later, as after an image's name. */
  private static final Pattern NAMES_PROGRAM =
      Pattern.compile("(?:--entrypoint|--shell|-s)(?:=|$)");

  private static final Pattern SSH = program("ssh");
  private static final Pattern SSH_OPTION_WITH_VALUE =
      Pattern.compile("-\\w*[BbcDEeFIiJLlmOopQRSWw]");

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}]+)}");

  private static final CharMatcher ENDS_WORD = CharMatcher.anyOf(" \t\n\"';&|<>()`");

  /** These pass text on to be read as code once more. */
  private static final Pattern READS_AGAIN =
      Pattern.compile("(?<![\\w.-])(?:eval|trap|ssh|su|xargs|awk)\\s|\\s-[a-z]*[ce]\\s++[\"']");

  /** After any of these, counting quotes no longer tells how the text is read. */
  private static final Pattern OBSCURE =
      Pattern.compile(
          "\\$[('\\[]|`|<<|(?:^|\\s)#|(?<![\\w.-])" + Script.SHELL + "\\s|" + READS_AGAIN);

  private static final Pattern BEFORE_COMMAND =
      Pattern.compile(
          "(?:^|(?<![\\\\=>])[;|(\\n]|&&)\\s*+"
              + "(?:(?:exec|then|else|do|time|timeout [\\d.]++[smh]?)\\s++)*+\\z");

  /** After these, a new line need not start a command. */
  private static final Pattern LINES_OF_DATA = Pattern.compile("<<|=\\(|\\(\\(");

  private static final Pattern AFTER_COMMAND = Pattern.compile("[ \\t]*+(?:[;&|)\\n<]|\\d?>)");

  /** How far back a command's start is looked for. */
  private static final int LOOK_BACK = 200;

  private final List<String> columns;
  private final List<Use> uses = new ArrayList<>();

  public InlineCode(List<String> command, List<String> columns) {
    this.columns = List.copyOf(columns);
    if (columns.isEmpty()) {
      return;
    }
    Pattern option = null;
    String program = "";
    boolean isShell = false;
    boolean mayGetScript = false;
    for (int i = 0; i < command.size(); i++) {
      String word = command.get(i);
      if (option != null && option.matcher(word).matches()) {
        i = isShell ? pastShellsOptions(command, i) : i + 1;
        read(i < command.size() ? command.get(i) : "", program);
        option = null;
      } else if (SSH.matcher(word).matches()) {
        read(remoteCommand(command.subList(i + 1, command.size())), word);
        return;
      } else if (isShell && TAKES_STARTUP_FILE.matcher(word).matches()) {
        i++;
      } else {
        if (mayGetScript && SCRIPT_FILE.matcher(word).matches()) {
          option = null; // What follows is for that script.
        }
        Matcher named = NAMES_PROGRAM.matcher(word);
        String name = named.lookingAt() ? word.substring(named.end()) : word;
        for (var interpreter : INTERPRETERS.entrySet()) {
          if (interpreter.getKey().matcher(name).matches()) {
            option = interpreter.getValue();
            program = name;
            isShell = SHELL.matcher(name).matches();
            boolean followsOption = i > 0 && NAMES_PROGRAM.matcher(command.get(i - 1)).matches();
            mayGetScript = isShell && name.equals(word) && !followsOption;
          }
        }
      }
    }
  }

  /** Checks a row, whose values are in the order of the columns. */
  public void checkRow(List<String> row) {
    uses.forEach(use -> check(use, row.get(use.column())));
  }

  public void checkValue(String column, String value) {
    uses.stream()
        .filter(use -> columns.get(use.column()).equals(column))
        .forEach(use -> check(use, value));
  }

  /** For rows of which it is known only whether a column has a value that breaks a place. */
  public void checkColumns(BiPredicate<Integer, Place> isBroken) {
    for (Use use : uses) {
      if (isBroken.test(use.column(), use.place())) {
        throw refusal(use, "a value of that column");
      }
    }
  }

  private void check(Use use, String value) {
    if (use.place().isBrokenBy(value)) {
      throw refusal(use, "the value '" + Ascii.truncate(value, 60, "...") + "'");
    }
  }

  private IllegalArgumentException refusal(Use use, String value) {
    String column = columns.get(use.column());
    String variable = Columns.variable(column);
    boolean hasName = CharMatcher.ascii().matchesAllOf(variable);
    return new IllegalArgumentException(
        ("{%s} stands in code, where a shell or interpreter would read part of %s as syntax. Write"
                + " \"$%s\" in its place, or eval \"$%3$s\" if the values are meant as code.%s")
            .formatted(
                column,
                value,
                hasName ? variable : "VALUE",
                hasName ? "" : " Set it with --env 'VALUE={" + column + "}'."));
  }

  private static Pattern program(String names) {
    return Pattern.compile("(?:.*/)?(?:" + names + ")");
  }

  /** As in "bash -c -e -o pipefail SCRIPT". */
  private static int pastShellsOptions(List<String> words, int first) {
    int i = first;
    while (i < words.size() && words.get(i).matches("[-+][-\\w]*+")) {
      i += words.get(i).matches("[-+]\\w*[oO]") ? 2 : 1;
    }
    return i;
  }

  /** The words after the host, which ssh joins for a shell there. */
  private static String remoteCommand(List<String> words) {
    boolean pastHost = false;
    int i = 0;
    for (; i < words.size() && (!pastHost || words.get(i).startsWith("-")); i++) {
      pastHost |= !words.get(i).startsWith("-");
      i += SSH_OPTION_WITH_VALUE.matcher(words.get(i)).matches() ? 1 : 0;
    }
    return words.stream().skip(i).collect(Collectors.joining(" "));
  }

  private void read(String code, String program) {
    boolean isShell = !NO_SHELL.matcher(program).matches();
    Matcher again = READS_AGAIN.matcher(code);
    int readOnceUntil = again.find() ? again.start() : code.length();
    Matcher obscure = OBSCURE.matcher(code);
    int plainUntil = obscure.find() ? obscure.start() : code.length();
    Matcher data = LINES_OF_DATA.matcher(code);
    int commandsUntil = data.find() ? data.start() : code.length();
    int end = code.stripTrailing().length();
    Place quoting = Place.BARE;
    int depth = code.contains("`") ? code.length() : 0; // Backticks do not show where they close.
    int at = 0;
    for (Matcher braces = PLACEHOLDER.matcher(code); braces.find(); ) {
      for (; at < braces.start(); at++) {
        char next = code.charAt(at);
        at += next == '\\' && (quoting != Place.SINGLE_QUOTED || !isShell) ? 1 : 0;
        quoting = after(quoting, next);
        depth += next == '(' ? 1 : next == ')' ? -1 : 0;
      }
      int column = column(braces.group(1), code.startsWith("$", braces.start() - 1));
      if (column < 0) {
        continue;
      }
      boolean startsCommand =
          quoting == Place.BARE
              && braces.start() < commandsUntil
              && BEFORE_COMMAND
                  .matcher(code)
                  .region(Math.max(0, braces.start() - LOOK_BACK), braces.start())
                  .find();
      if (startsCommand && braces.end() == end) {
        continue;
      }
      if (startsCommand && AFTER_COMMAND.matcher(code).region(braces.end(), end).lookingAt()) {
        add(new Use(column, Place.COMMAND_BEFORE_MORE));
      } else if (braces.start() < plainUntil) {
        add(new Use(column, isShell ? quoting : inLanguage(quoting, program)));
      } else {
        // Whatever reads the code again no longer sees the outer quotes.
        Place own = quotesAround(code, braces.start(), braces.end());
        boolean isWhole =
            braces.start() < readOnceUntil
                ? own != Place.BARE || !isShell || (quoting != Place.BARE && depth == 0)
                : own != Place.BARE && quoting != Place.BARE && own != quoting;
        add(new Use(column, isWhole ? Place.UNSPLIT : Place.BARE));
      }
    }
  }

  private static Place inLanguage(Place quoting, String program) {
    if (quoting == Place.DOUBLE_QUOTED) {
      return INTERPOLATES.matcher(program).matches() ? Place.INTERPOLATED : quoting;
    }
    return quoting == Place.BARE ? Place.UNSPLIT : Place.ESCAPED;
  }

  /** Those that enclose just the word in which a placeholder stands. */
  private static Place quotesAround(String code, int start, int end) {
    int from = Math.max(0, start - LOOK_BACK);
    int open = ENDS_WORD.lastIndexIn(code.substring(from, start));
    int close = ENDS_WORD.indexIn(code.substring(end, Math.min(code.length(), end + LOOK_BACK)));
    return open >= 0 && close >= 0 && code.charAt(from + open) == code.charAt(end + close)
        ? after(Place.BARE, code.charAt(end + close))
        : Place.BARE;
  }

  private void add(Use use) {
    if (!uses.contains(use)) {
      uses.add(use);
    }
  }

  private static Place after(Place quoting, char next) {
    Place quote = next == '"' ? Place.DOUBLE_QUOTED : next == '\'' ? Place.SINGLE_QUOTED : null;
    if (quote == null) {
      return quoting;
    }
    return quoting == Place.BARE ? quote : quoting == quote ? Place.BARE : quoting;
  }

  /** As {@link Columns#fill} finds it, or -1. */
  private int column(String name, boolean afterDollar) {
    return name.equals(Columns.INDEX)
        ? -1
        : Iterables.indexOf(columns, afterDollar ? name::equals : name::equalsIgnoreCase);
  }
}
