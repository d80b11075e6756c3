package squall.api.scripts.shell;

import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One word of shell code, before anything in it is expanded. An array's value is one word too. */
public record Word(List<Part> parts) {
  private static final Pattern ASSIGNMENT = Pattern.compile("([A-Za-z_]\\w*+)(?:\\[[^]]*+])?\\+?=");

  public enum Quoting {
    NONE,
    /** Also between backticks, and in a here-document whose variables are expanded. */
    DOUBLE,
    SINGLE,
    /** As in $'a\n'. */
    ESCAPES,
    ARITHMETIC
  }

  public sealed interface Part {}

  /** Without its quotes and escapes. */
  public record Text(String text, Quoting quoting) implements Part {}

  /**
   * What is known only when the code runs.
   *
   * @param variable empty for a sum, or for the output of commands
   * @param inside such as a variable's default
   */
  public record Expansion(String variable, String source, List<Part> inside) implements Part {}

  /** What a program would get, with "${NAME}" for a variable and "${}" for any other expansion. */
  public String text() {
    return text(expansion -> "${" + expansion.variable() + "}");
  }

  public String text(Function<Expansion, String> expand) {
    StringBuilder all = new StringBuilder();
    for (Part part : parts) {
      all.append(part instanceof Expansion it ? expand.apply(it) : ((Text) part).text());
    }
    return all.toString();
  }

  /** Its parts, each followed by those inside it. */
  public Stream<Part> allParts() {
    return parts.stream()
        .flatMap(
            part ->
                part instanceof Expansion it
                    ? Stream.concat(Stream.of(part), new Word(it.inside()).allParts())
                    : Stream.of(part));
  }

  /** The NAME of NAME=VALUE, and otherwise empty. */
  public String assigns() {
    Matcher assignment = ASSIGNMENT.matcher(text());
    return assignment.lookingAt() ? assignment.group(1) : "";
  }

  /** Its text if nothing in it is quoted or expanded, as in a keyword, and otherwise empty. */
  public String bare() {
    return parts.size() == 1 && parts.get(0) instanceof Text it && it.quoting() == Quoting.NONE
        ? it.text()
        : "";
  }
}
