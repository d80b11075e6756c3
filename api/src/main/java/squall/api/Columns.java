package squall.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a sweep's columns reach its jobs. Clients, servers and workers all go by these rules. */
public final class Columns {
  static final String INDEX = "index";
  private static final Pattern FORBIDDEN = Pattern.compile("[{}=\\p{Cc}]");
  private static final Pattern NOT_IN_VARIABLE = Pattern.compile("[^\\p{L}\\p{N}_]");

  private Columns() {}

  /** Throws IllegalArgumentException, with a message for the user, unless the names can be used. */
  public static void check(List<String> columns) {
    Map<String, String> byVariable = new HashMap<>();
    Map<String, String> byFolded = new HashMap<>();
    for (String column : columns) {
      checkName(column);
      String earlier = byVariable.put(variable(column), column);
      if (earlier != null) {
        throw new IllegalArgumentException(
            "The columns '%s' and '%s' would both be %s. Rename one."
                .formatted(earlier, column, variable(column)));
      }
      earlier = byFolded.put(fold(column), column);
      if (earlier != null) {
        throw new IllegalArgumentException(
            "The columns '%s' and '%s' differ only in letter case. Rename one."
                .formatted(earlier, column));
      }
    }
  }

  private static void checkName(String column) {
    if (column.isBlank() || column.getBytes(UTF_8).length > Limits.NAME_BYTES) {
      throw new IllegalArgumentException(
          "A column's name must take 1 to " + Limits.NAME_BYTES + " bytes.");
    }
    if (FORBIDDEN.matcher(column).find()) {
      throw new IllegalArgumentException(
          "The column '" + column + "' has a brace, '=' or a line break in its name. Rename it.");
    }
    if (column.equals(INDEX)) {
      throw new IllegalArgumentException(
          "A column cannot be called 'index', as {index} is the job's own. Rename it.");
    }
  }

  /** The variable that holds a column: "Test name" is SQUALL_PARAM_TEST_NAME. */
  public static String variable(String column) {
    return "SQUALL_PARAM_"
        + NOT_IN_VARIABLE.matcher(column.toUpperCase(Locale.ROOT)).replaceAll("_");
  }

  /**
   * A name in lower case, letter by letter. Two names give the same exactly if they are {@link
   * String#equalsIgnoreCase}, which is not so with {@link String#toLowerCase}.
   */
  public static String fold(String name) {
    StringBuilder folded = new StringBuilder();
    name.codePoints()
        .map(Character::toUpperCase)
        .map(Character::toLowerCase)
        .forEach(folded::appendCodePoint);
    return folded.toString();
  }

  /** The value under a name, in any letter case. */
  public static @Nullable String lookUp(Map<String, String> values, String name) {
    String exact = values.get(name);
    if (exact != null) {
      return exact;
    }
    return values.entrySet().stream()
        .filter(value -> value.getKey().equalsIgnoreCase(name))
        .min(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .orElse(null);
  }

  /**
   * Replaces "{index}" and each "{column}" in one argument. Other braces are left alone, and
   * nothing inside a value is replaced in its turn. Letter case matters only after a dollar sign,
   * so that a shell's ${HOME} survives a column called "home".
   */
  public static String fill(String argument, int index, Map<String, String> row) {
    return filler(index, row).apply(argument);
  }

  /** The same for many arguments of one job. No brace costs a pass over all its columns. */
  public static UnaryOperator<String> filler(int index, Map<String, String> row) {
    Supplier<Map<String, String>> anyCase = Suppliers.memoize(() -> inAnyCase(row));
    return argument -> fill(argument, index, row, anyCase);
  }

  private static Map<String, String> inAnyCase(Map<String, String> row) {
    Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    new TreeMap<>(row).forEach(values::putIfAbsent);
    return values;
  }

  private static String fill(
      String argument, int index, Map<String, String> row, Supplier<Map<String, String>> anyCase) {
    int open = argument.indexOf('{');
    if (open < 0) {
      return argument;
    }
    StringBuilder filled = new StringBuilder();
    int copied = 0;
    for (int close; open >= 0 && (close = argument.indexOf('}', open)) >= 0; ) {
      open = argument.lastIndexOf('{', close);
      String name = argument.substring(open + 1, close);
      boolean exact = row.containsKey(name) || (open > 0 && argument.charAt(open - 1) == '$');
      String value =
          name.equals(INDEX) ? Integer.toString(index) : (exact ? row : anyCase.get()).get(name);
      if (value != null && close - open + 1 == argument.length()) {
        return value;
      }
      if (value != null) {
        filled.append(argument, copied, open).append(value);
        copied = close + 1;
      }
      open = argument.indexOf('{', close);
    }
    return filled.append(argument, copied, argument.length()).toString();
  }
}
