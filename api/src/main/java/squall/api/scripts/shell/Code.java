package squall.api.scripts.shell;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Text that a command has a shell or an interpreter read as code, as in {@code sh -c 'run'}.
 *
 * @param language the interpreter's name, or "sh"
 */
public record Code(String language, String text) {
  private static final String SH = "sh";

  /** With a program that is a variable, the strictest reading is taken. */
  private static final Pattern STARTS_SHELL =
      Pattern.compile(
          Arguments.SHELL + "|fish|mksh|su|sg|runuser|flock|script|\\$\\{\\w*SH(ELL)?}");

  private static final Pattern PYTHON = Pattern.compile("(?:python|pypy)[\\d.]*+|\\$\\{PY\\w*+}");
  private static final Pattern OTHER = Pattern.compile("perl|ruby|node|lua|Rscript");
  private static final Pattern AWK = Pattern.compile("[gmn]?awk");
  private static final Pattern OPTION_C = Pattern.compile("-[abd-zA-Z]*+c[a-z]*+|--command");
  private static final Pattern OPTION_E = Pattern.compile("-[a-df-z]*+e|-E|--eval");
  private static final Pattern SCRIPT_FILE = Pattern.compile("[^-+][^./]*+[./].*");

  /** The program that an option names gets its arguments only later, as after an image's name. */
  private static final Pattern NAMES_PROGRAM =
      Pattern.compile("(?:--entrypoint|--shell|-s)(?:=|$)");

  private static final Pattern SSH_OPTION_WITH_VALUE =
      Pattern.compile("-\\w*[BbcDEeFIiJLlmOopQRSWw]");

  public boolean isShell() {
    return language.equals(SH);
  }

  /** In its arguments, or on its standard input. */
  public static List<Code> givenTo(Command command) {
    Arguments arguments = command.arguments();
    List<Code> all = new ArrayList<>(in(arguments));
    List<String> input = documents(command);
    Command feeder = command.feeder();
    if (feeder != null) {
      Arguments fed = feeder.arguments();
      switch (fed.name(0)) {
        case "cat" -> input.addAll(documents(feeder));
        case "echo", "printf" -> input.add(fed.joinedFrom(1));
        default -> {}
      }
    }
    String language = input.isEmpty() ? "" : readerOfInput(arguments, all);
    if (!language.isEmpty()) {
      input.forEach(text -> all.add(new Code(language, text)));
    }
    return all;
  }

  public static List<Code> in(Arguments arguments) {
    int program = arguments.program();
    String name = arguments.name(program);
    int first = program + (arguments.get(program + 1).equals("--") ? 2 : 1);
    return switch (name) {
      case "eval" -> List.of(new Code(SH, arguments.joinedFrom(first)));
      case "trap" -> List.of(new Code(SH, arguments.get(first)));
      case "echo", "printf", "for", "case" -> List.of();
      default -> AWK.matcher(name).matches() ? ofAwk(arguments, first) : afterOptions(arguments);
    };
  }

  private static List<Code> ofAwk(Arguments arguments, int first) {
    int i = first;
    for (; arguments.get(i).startsWith("-"); i += arguments.get(i).matches("-[vF]") ? 2 : 1) {
      if (arguments.get(i).startsWith("-f")) {
        return List.of();
      }
    }
    return List.of(new Code("awk", arguments.get(i)));
  }

  private static List<Code> afterOptions(Arguments arguments) {
    List<Code> all = new ArrayList<>();
    String language = "";
    boolean isShell = false;
    boolean mayGetScript = false;
    for (int i = 0; i < arguments.words().size(); i++) {
      String word = arguments.get(i);
      if (!language.isEmpty() && optionOf(language).matcher(word).matches()) {
        i = isShell ? arguments.pastShellsOptions(i) : i + 1;
        all.add(new Code(language, arguments.get(i)));
        language = "";
      } else if (arguments.name(i).equals("ssh")) {
        all.add(new Code(SH, remoteCommand(arguments, i + 1)));
        break;
      } else if (isShell && (word.equals("--rcfile") || word.equals("--init-file"))) {
        i++;
      } else {
        if (mayGetScript && (isShell ? SCRIPT_FILE.matcher(word).matches() : startsPython(word))) {
          language = ""; // What follows is for that script.
        }
        Matcher named = NAMES_PROGRAM.matcher(word);
        String path = named.lookingAt() ? word.substring(named.end()) : word;
        String name = path.substring(path.lastIndexOf('/') + 1);
        if (!languageOf(name).isEmpty()) {
          language = languageOf(name);
          isShell = Arguments.isShell(name);
          boolean followsOption = i > 0 && NAMES_PROGRAM.matcher(arguments.get(i - 1)).matches();
          mayGetScript =
              (isShell || language.equals("python")) && path.equals(word) && !followsOption;
        }
      }
    }
    return all;
  }

  private static boolean startsPython(String word) {
    return word.equals("-m") || word.endsWith(".py");
  }

  /** Empty if that program is not known to take code. */
  private static String languageOf(String name) {
    if (STARTS_SHELL.matcher(name).matches()) {
      return SH;
    }
    return PYTHON.matcher(name).matches() ? "python" : OTHER.matcher(name).matches() ? name : "";
  }

  private static Pattern optionOf(String language) {
    return language.equals(SH) || language.equals("python") ? OPTION_C : OPTION_E;
  }

  /** The words after the host, which ssh joins for a shell there. */
  private static String remoteCommand(Arguments arguments, int first) {
    boolean pastHost = false;
    int i = first;
    for (; !pastHost || arguments.get(i).startsWith("-"); i++) {
      pastHost |= !arguments.get(i).startsWith("-");
      i += SSH_OPTION_WITH_VALUE.matcher(arguments.get(i)).matches() ? 1 : 0;
    }
    return arguments.joinedFrom(i);
  }

  private static List<String> documents(Command command) {
    List<String> texts = new ArrayList<>();
    command.redirections().stream()
        .filter(it -> it.operator().startsWith("<<"))
        .forEach(it -> texts.add(it.target().text()));
    return texts;
  }

  /** The language of an interpreter that is given neither code nor a script, or empty. */
  private static String readerOfInput(Arguments arguments, List<Code> given) {
    for (int i = arguments.words().size() - 1; i >= 0; i--) {
      String name = arguments.name(i);
      if (name.equals("ssh") || name.equals("su")) {
        return given.stream().allMatch(code -> code.text.isEmpty()) ? SH : "";
      }
      if (!languageOf(name).isEmpty()) {
        int operand = Math.min(arguments.pastShellsOptions(i + 1), arguments.words().size());
        List<String> options = arguments.words().subList(i, operand);
        boolean hasNone = arguments.get(operand).isEmpty();
        return hasNone || options.contains("-") || options.contains("-s") ? languageOf(name) : "";
      }
    }
    return "";
  }
}
