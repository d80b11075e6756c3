package squall.api.scripts.shell;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.api.scripts.shell.Word.Expansion;
import squall.api.scripts.shell.Word.Part;
import squall.api.scripts.shell.Word.Quoting;
import squall.api.scripts.shell.Word.Text;

/** Reads the words of shell code, with their quotes and expansions, from left to right. */
final class WordReader {
  /** Reads the commands inside a word. */
  interface Substitutions {
    /** From this reader, up to and with their ")". */
    void readInParentheses();

    void readInBackticks(String code);
  }

  /** Anything deeper is taken for text, so that no script overflows the stack. */
  private static final int MOST_NESTED = 32;

  /** This bounds the memory. Linux takes no argument of half that length. */
  private static final int MOST_CHARS = 256 << 10;

  private static final int SUM_LOOKAHEAD = 100;
  private static final String ENDS_WORD = " \t\n;&|<>()";
  private static final Pattern NAME = Pattern.compile("[A-Za-z_]\\w*+|[-\\d@*#?$!]");
  private static final Pattern LENGTH_OR_POINTER = Pattern.compile("[#!](?=\\w)");
  private static final Pattern ESCAPED_IN_BACKTICKS = Pattern.compile("\\\\([$`\\\\])");

  private final String text;
  private final Substitutions substitutions;
  int at;
  int end;
  int depth;

  WordReader(String text, int depth, Substitutions substitutions) {
    this.text = text;
    this.depth = depth;
    this.substitutions = substitutions;
    end = Math.min(text.length(), MOST_CHARS);
  }

  boolean hasMore() {
    return at < end;
  }

  boolean isAt(String next) {
    return at + next.length() <= end && text.startsWith(next, at);
  }

  boolean isAtWord() {
    return hasMore() && (ENDS_WORD.indexOf(text.charAt(at)) < 0 || isAt("<(") || isAt(">("));
  }

  boolean skip(String next) {
    boolean found = isAt(next);
    at += found ? next.length() : 0;
    return found;
  }

  /** Gives what it has skipped, which is empty if the pattern is not next. */
  String skip(Pattern pattern) {
    Matcher next = pattern.matcher(text).region(at, end);
    if (!next.lookingAt()) {
      return "";
    }
    at = next.end();
    return next.group();
  }

  /** "((" may also open two subshells, whose ends are then apart. */
  boolean isAtSum() {
    if (!isAt("((")) {
      return false;
    }
    int open = 0;
    for (int i = at + 2; i < Math.min(end, at + SUM_LOOKAHEAD); i++) {
      open += text.charAt(i) == '(' ? 1 : text.charAt(i) == ')' ? -1 : 0;
      if (open < 0) {
        return text.startsWith("))", i);
      }
    }
    return true;
  }

  Word sum() {
    at += 2;
    Word sum = new Word(parts(Quoting.ARITHMETIC, ")"));
    skip(")");
    skip(")");
    return sum;
  }

  Word word() {
    int start = at;
    if (skip("<(") || skip(">(")) {
      if (depth++ < MOST_NESTED) {
        substitutions.readInParentheses();
      }
      depth--;
      return new Word(List.of(new Expansion("", text.substring(start, at), List.of())));
    }
    return new Word(parts(Quoting.NONE, ENDS_WORD));
  }

  /** The lines of a here-document, which stop there. */
  Word document(int stop, boolean isQuoted) {
    int whole = end;
    end = stop;
    Word lines = new Word(parts(isQuoted ? Quoting.SINGLE : Quoting.DOUBLE, ""));
    end = whole;
    return lines;
  }

  private List<Part> parts(Quoting quoting, String stops) {
    List<Part> parts = new ArrayList<>();
    StringBuilder plain = new StringBuilder();
    int parentheses = 0;
    while (hasMore()) {
      char next = text.charAt(at);
      if (next == '(' && (parentheses > 0 || opensGroup(quoting, stops, plain))) {
        parentheses++;
      } else if (next == ')' && parentheses > 0) {
        parentheses--;
      } else if (parentheses == 0 && stops.indexOf(next) >= 0) {
        break;
      }
      if (quoting != Quoting.SINGLE && skip("\\\n")) {
        continue;
      }
      int start = at;
      List<Part> special = quoting == Quoting.SINGLE ? List.of() : special(next, quoting, stops);
      if (at == start) {
        plain.append(text.charAt(at++));
      } else {
        flush(plain, quoting, parts);
        parts.addAll(special);
      }
    }
    flush(plain, quoting, parts);
    return parts;
  }

  /** In a sum, or in a glob such as @(a|b). */
  private static boolean opensGroup(Quoting quoting, String stops, StringBuilder before) {
    return quoting == Quoting.ARITHMETIC
        || (stops.equals(ENDS_WORD)
            && !before.isEmpty()
            && "?*+@!".indexOf(before.charAt(before.length() - 1)) >= 0);
  }

  private static void flush(StringBuilder plain, Quoting quoting, List<Part> parts) {
    if (!plain.isEmpty()) {
      parts.add(new Text(plain.toString(), quoting));
      plain.setLength(0);
    }
  }

  /** Reads an escape, a string or an expansion. It does not move if plain text is next. */
  private List<Part> special(char next, Quoting quoting, String stops) {
    boolean isBare = quoting == Quoting.NONE;
    boolean isDocument = stops.isEmpty();
    if (next == '\\' && at + 1 < end) {
      char escaped = text.charAt(at + 1);
      if (isBare || "$`\\".indexOf(escaped) >= 0 || (!isDocument && escaped == '"')) {
        at += 2;
        return List.of(new Text(String.valueOf(escaped), Quoting.SINGLE));
      }
    } else if (next == '\'' && isBare) {
      return string("'", Quoting.SINGLE);
    } else if (next == '"' && !isDocument) {
      return string("\"", Quoting.DOUBLE);
    } else if (next == '$' && isBare && skip("$'")) {
      return List.of(new Text(escapedUpTo('\''), Quoting.ESCAPES));
    } else if ((next == '$' || next == '`') && depth < MOST_NESTED) {
      depth++;
      Part part = next == '$' ? afterDollar(isBare) : inBackticks();
      depth--;
      return List.of(part);
    }
    return List.of();
  }

  private List<Part> string(String quote, Quoting quoting) {
    at++;
    List<Part> inside = parts(quoting, quote);
    skip(quote);
    return inside.isEmpty() ? List.of(new Text("", quoting)) : inside;
  }

  private String escapedUpTo(char quote) {
    int start = at;
    while (hasMore() && text.charAt(at) != quote) {
      at = Math.min(end, at + (text.charAt(at) == '\\' ? 2 : 1));
    }
    String inside = text.substring(start, at);
    at = Math.min(end, at + 1);
    return inside;
  }

  private Part inBackticks() {
    at++;
    String code = escapedUpTo('`');
    substitutions.readInBackticks(ESCAPED_IN_BACKTICKS.matcher(code).replaceAll("$1"));
    return new Expansion("", code, List.of(new Text(code, Quoting.DOUBLE)));
  }

  private Part afterDollar(boolean isBare) {
    int start = at++;
    Quoting quoting = isBare ? Quoting.NONE : Quoting.DOUBLE;
    String name = "";
    List<Part> inside = List.of();
    if (isAtSum()) {
      inside = sum().parts();
    } else if (skip("[")) {
      inside = parts(Quoting.ARITHMETIC, "]");
      skip("]");
    } else if (skip("(")) {
      substitutions.readInParentheses();
    } else if (skip("{")) {
      skip(LENGTH_OR_POINTER);
      name = skip(NAME);
      inside = parts(quoting, "}");
      skip("}");
    } else {
      name = skip(NAME);
      if (name.isEmpty()) {
        return new Text("$", quoting);
      }
    }
    return new Expansion(name, text.substring(start, at), inside);
  }
}
