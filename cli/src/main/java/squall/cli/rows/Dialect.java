package squall.cli.rows;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * How a CSV file is written, as its header shows. Where the header leaves a doubt, the file is
 * refused rather than guessed at.
 *
 * @param declared the first line is Excel's "sep=;"
 * @param padded the header has spaces beside its delimiters, so those beside values mean nothing
 */
record Dialect(char delimiter, boolean declared, boolean padded) {
  private static final List<Character> DELIMITERS = List.of('\t', ',', ';', '|');

  /** For a plain list, whose lines are never split. No value may hold it. */
  private static final char NONE = '\0';

  /** {@code head} is the start of the file. */
  static Dialect of(String head, RowFileOptions options, Path path) {
    boolean declared = head.matches("(?is)sep=[^\\r\\n\"]\\R.*");
    List<String> lines =
        head.replaceAll("\"[^\"]*+\"", "\"\"")
            .lines()
            .skip(declared ? 1 : 0)
            .filter(line -> !line.isBlank())
            .toList();
    String header = lines.isEmpty() ? "" : lines.getFirst();
    long line = options.skipLines() + 1 + head.lines().takeWhile(String::isBlank).count();
    char delimiter =
        options
            .delimiter()
            .or(() -> declared ? Optional.of(head.charAt(4)) : Optional.empty())
            .or(() -> options.columns().size() == 1 ? Optional.of(NONE) : Optional.empty())
            .or(() -> inHeader(header, line))
            .orElseGet(() -> ofOneColumn(lines, line, path));
    boolean padded = header.contains(delimiter + " ") || header.contains(" " + delimiter);
    if (padded && !options.columns().isEmpty() && !options.asIs()) {
      throw new BadRow(
          line + (declared ? 1 : 0),
          "There is a space beside a delimiter, and no header shows whether it belongs to the"
              + " value. Remove such spaces, or add --as-is to keep them.");
    }
    return new Dialect(delimiter, declared, padded && options.columns().isEmpty());
  }

  /** Whether each line is one value, quotes and all. */
  boolean isPlainList() {
    return delimiter == NONE;
  }

  private static Optional<Character> inHeader(String header, long line) {
    List<Character> found = delimitersIn(header);
    if (found.size() > 1 && found.getFirst() != '\t') {
      throw new BadRow(
          line,
          "The header holds both '%c' and '%c'. Say which separates columns with --delimiter.",
          found.get(0),
          found.get(1));
    }
    return found.stream().findFirst();
  }

  /** A lone cell is the name of the only column, or else a title above the real header. */
  private static char ofOneColumn(List<String> lines, long line, Path path) {
    char usual = path.toString().toLowerCase(Locale.ROOT).endsWith(".tsv") ? '\t' : ',';
    List<String> below = lines.subList(Math.min(1, lines.size()), lines.size());
    for (char other : DELIMITERS) {
      long having = below.stream().filter(row -> row.indexOf(other) >= 0).count();
      if (having > 0 && 2 * having >= below.size() && (other == usual || usual == ',')) {
        throw new BadRow(
            line,
            "This line has one column, but %s divides those below. If it is a title or a comment,"
                + " pass over it with --skip-lines %d. If there is only one column, name a"
                + " --delimiter that its values do not hold.",
            other == '\t' ? "a tab" : "'" + other + "'",
            line);
      }
    }
    return usual;
  }

  private static List<Character> delimitersIn(String line) {
    return DELIMITERS.stream().filter(c -> line.indexOf(c) >= 0).toList();
  }
}
