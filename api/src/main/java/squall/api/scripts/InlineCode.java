package squall.api.scripts;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import squall.api.Columns;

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
    INTERPOLATED(6, "\"$`\\@{"),
    /** As in Python's f({seed}), where "2024-1-5" would be worked out, and "1,2" be two. */
    OPERAND(7, "");

    /** A name, a number, or a list of numbers and names. */
    private static final Pattern ONE_OPERAND =
        Pattern.compile(
            " *+(?:[-+]?[\\d.]++[eE][-+]\\d++|[-+]?[\\p{L}\\w.]*+"
                + "|(?!.*[\\w.\\]](?<!\\d[eE]) *+[-+])\\[[-+\\w., \\[\\]]*]) *+");

    private static final Pattern COMMENT = Pattern.compile("(?:^|[\\s;&|])#");

    @SuppressWarnings("ImmutableEnumChecker") // This matcher is.
    private final CharMatcher syntax;

    private final int number;

    Place(int number, String syntax) {
      this.number = number;
      this.syntax = CharMatcher.anyOf(syntax).precomputed();
    }

    /** Sets the {@link #mark} of each kind of place that a value of this column breaks. */
    public static void markBroken(int column, String value, BitSet marks) {
      boolean hasSyntax = BARE.isBrokenBy(value) || INTERPOLATED.isBrokenBy(value);
      for (Place place : hasSyntax ? List.of(values()) : List.of(OPERAND)) {
        if (!marks.get(place.mark(column)) && place.isBrokenBy(value)) {
          marks.set(place.mark(column));
        }
      }
    }

    public boolean isBrokenBy(String value) {
      if (this == OPERAND) {
        return !ONE_OPERAND.matcher(value).matches();
      }
      boolean takesComments = this == BARE || this == UNSPLIT || this == COMMAND_BEFORE_MORE;
      return syntax.matchesAnyOf(value)
          || (takesComments && value.indexOf('#') >= 0 && COMMENT.matcher(value).find());
    }

    /** One number for this kind of place and a column, by which staged rows note such values. */
    public int mark(int column) {
      return 8 * column + number;
    }
  }

  record Use(int column, Place place) {}

  private final List<String> columns;
  private final List<Use> uses;

  public InlineCode(List<String> command, List<String> columns) {
    this.columns = List.copyOf(columns);
    uses = columns.isEmpty() ? List.of() : ColumnUses.in(command, columns);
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
}
