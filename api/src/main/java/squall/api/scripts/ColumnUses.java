package squall.api.scripts;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import squall.api.Columns;
import squall.api.scripts.InlineCode.Place;
import squall.api.scripts.InlineCode.Use;
import squall.api.scripts.shell.Arguments;
import squall.api.scripts.shell.Code;
import squall.api.scripts.shell.Command;
import squall.api.scripts.shell.ShellCode;
import squall.api.scripts.shell.Word;

/**
 * Finds the places in code where a sweep's command has its columns. It fills the command with a
 * mark for each, and follows the marks through every shell and interpreter that would read them.
 */
final class ColumnUses {
  /** No command has a NUL of its own. */
  private static final Pattern MARK = Pattern.compile("\0(\\d{1,9})\1");

  /** Comes before each mark, for a backslash to take. */
  private static final String PAD = "_";

  private static final Pattern WHOLE = Pattern.compile(PAD + MARK);
  private static final Pattern OPERAND =
      Pattern.compile("(?<!\\bq[qwx]?)[(\\[,=] *+" + WHOLE + "(?= *+(?:[)\\],;\n]|$))");

  /** In other languages. */
  private static final Pattern STRING_OR_COMMENT =
      Pattern.compile("'''|\"\"\"|['\"`]|(?<![^\\s;])#");

  private static final Pattern CALLS_SHELL =
      Pattern.compile("\\b(?:system|popen|execute|execSync|getoutput)[ (]++f?$");
  private static final Pattern MAY_CALL_SHELL =
      Pattern.compile("\\b(?:run|call|check_call|check_output|Popen)\\( *+f?$");
  private static final Pattern MAY_TAKE_CODE = Pattern.compile("-[a-z]*[ce]");
  private static final int LOOK_BACK = 40;

  private final Set<Use> uses = new LinkedHashSet<>();

  private ColumnUses() {}

  static List<Use> in(List<String> command, List<String> columns) {
    Map<String, String> marks = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      marks.put(columns.get(i), PAD + "\0" + i + "\1");
    }
    ColumnUses found = new ColumnUses();
    Code.in(new Arguments(command.stream().map(Columns.filler(0, marks)).toList()))
        .forEach(code -> found.read(code, ShellCode.MOST_LAYERS));
    return found.uses.stream().filter(use -> use.column() < columns.size()).toList();
  }

  private void read(Code code, int layers) {
    if (code.text().indexOf('\0') < 0) {
      return;
    }
    if (layers == 0) {
      add(code.text(), Place.BARE);
    } else if (code.isShell()) {
      readShell(code.text().stripTrailing(), layers);
    } else {
      readLanguage(code, layers);
    }
  }

  private void readShell(String text, int layers) {
    ShellCode code = ShellCode.read(text);
    code.comments().forEach(it -> add(text.substring(it.start(), it.end()), Place.ESCAPED));
    addPassedOn(code.commands());
    int left = code.commands().size();
    for (Command command : code.commands()) {
      left--;
      List<Word> words = command.words();
      String last = words.isEmpty() ? "" : words.get(words.size() - 1).bare();
      if (WHOLE.matcher(last).matches() && command.arguments().program() == words.size() - 1) {
        words = words.subList(0, words.size() - 1);
        if (left > 0 || !command.redirections().isEmpty() || !text.endsWith(last)) {
          add(last, Place.COMMAND_BEFORE_MORE);
        }
      }
      command.assignments().forEach(word -> add(word, Place.BARE));
      // No blank or glob changes a verdict in what is only shown.
      boolean isShown = command.arguments().get(0).equals("echo") && !command.isCaptured();
      words.forEach(word -> add(word, isShown ? Place.UNSPLIT : Place.BARE));
      command.redirections().forEach(it -> add(it.target(), Place.BARE));
      List<Code> inner = Code.givenTo(command);
      inner.forEach(it -> read(it, layers - 1));
      if (inner.isEmpty()) {
        addDoubtful(command, layers);
      }
    }
  }

  /** Code that is made of expansions may get a value from a variable, a function or an output. */
  private void addPassedOn(List<Command> commands) {
    String evaluated =
        commands.stream()
            .filter(command -> !command.arguments().get(0).equals("trap"))
            .flatMap(command -> Code.givenTo(command).stream())
            .filter(Code::isShell)
            .map(Code::text)
            .collect(Collectors.joining());
    Set<String> functions =
        commands.stream().map(it -> it.block().function()).collect(Collectors.toSet());
    boolean takesVariable = Pattern.compile("\\$\\{[^}]").matcher(evaluated).find();
    for (Command command : commands) {
      String program = command.arguments().get(0);
      boolean passesOn =
          (takesVariable
                  && !program.isEmpty()
                  && (functions.contains(program) || program.equals("for")))
              || (evaluated.contains("${}")
                  && program.matches("echo|printf")
                  && command.isCaptured());
      List<Word> words =
          passesOn ? command.words() : takesVariable ? command.settings() : List.of();
      for (Word word : words) {
        String value =
            word.text().substring(word.assigns().isEmpty() ? 0 : word.text().indexOf('=') + 1);
        ShellCode.read(": " + value).commands().stream()
            .flatMap(Command::allWords)
            .forEach(it -> add(it, Place.BARE));
      }
    }
  }

  /** An unknown program may take a here-document for code, and so several words after -c or -e. */
  private void addDoubtful(Command command, int layers) {
    boolean writesScript =
        command.redirections().stream()
            .anyMatch(it -> it.operator().startsWith(">") && it.target().text().endsWith(".sh"));
    for (Command.Redirection redirection : command.redirections()) {
      if (redirection.operator().equals("<<")) {
        String lines = redirection.target().text();
        add(lines, Place.UNSPLIT);
        if (writesScript || Script.SHELL_SHEBANG.matcher(lines).lookingAt()) {
          read(new Code("sh", lines), layers - 1);
        }
      }
    }
    Arguments arguments = command.arguments();
    for (int i = 1; i < arguments.words().size() && !arguments.get(0).equals("echo"); i++) {
      if (arguments.get(i).contains(" ") && MAY_TAKE_CODE.matcher(arguments.get(i - 1)).matches()) {
        add(arguments.get(i), Place.UNSPLIT);
      }
    }
  }

  /** Of other languages, only strings and comments are known. */
  private void readLanguage(Code code, int layers) {
    String text = code.text();
    boolean asksForShell = text.contains("shell=True");
    Matcher opening = STRING_OR_COMMENT.matcher(text);
    int at = 0;
    while (at < text.length() && opening.find(at)) {
      addOutsideStrings(text.substring(at, opening.start()));
      String before = text.substring(Math.max(at, opening.start() - LOOK_BACK), opening.start());
      String closer = opening.group().equals("#") ? "\n" : opening.group();
      at = opening.end();
      while (at < text.length() && !text.startsWith(closer, at)) {
        at = Math.min(text.length(), at + (text.charAt(at) == '\\' ? 2 : 1));
      }
      String inside = text.substring(opening.end(), at);
      add(inside, placeBefore(closer.charAt(0), code.language()));
      if (CALLS_SHELL.matcher(before).find()
          || (asksForShell && MAY_CALL_SHELL.matcher(before).find())) {
        read(new Code("sh", inside.replace("\\" + closer, closer)), layers - 1);
      }
      at = Math.min(text.length(), at + closer.length());
    }
    addOutsideStrings(text.substring(at));
  }

  private static Place placeBefore(char closer, String language) {
    return switch (closer) {
      case '"' -> language.matches("perl|ruby") ? Place.INTERPOLATED : Place.DOUBLE_QUOTED;
      case '\'' -> Place.ESCAPED;
      default -> Place.UNSPLIT;
    };
  }

  private void addOutsideStrings(String text) {
    add(text, Place.UNSPLIT);
    OPERAND.matcher(text).results().forEach(operand -> add(operand.group(), Place.OPERAND));
  }

  private void add(Word word, Place unquoted) {
    for (Word.Part part : word.allParts().toList()) {
      if (part instanceof Word.Text it) {
        add(
            it.text(),
            switch (it.quoting()) {
              case NONE -> unquoted;
              case DOUBLE -> Place.DOUBLE_QUOTED;
              case SINGLE -> Place.SINGLE_QUOTED;
              case ESCAPES -> Place.ESCAPED;
              case ARITHMETIC -> Place.UNSPLIT;
            });
      }
    }
  }

  private void add(String text, Place place) {
    MARK.matcher(text)
        .results()
        .forEach(mark -> uses.add(new Use(Integer.parseInt(mark.group(1)), place)));
  }
}
