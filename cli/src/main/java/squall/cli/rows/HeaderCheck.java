package squall.cli.rows;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import squall.cli.output.Text;

/** Makes sure that a table's first line names its columns, and is not a title or a first job. */
record HeaderCheck(Line header, List<Line> below, Mentions mentions) {
  /** A number as a word of its own, a path, a test's qualified name, or a comment. */
  private static final Pattern UNLIKE_A_NAME =
      Pattern.compile(
          "(?s).*\\s[vV]?[0-9][-0-9.]*(\\s.*)?|\\S*(/\\S+/|::)\\S*|\\S+\\.[a-z]{1,4}|(#"
              + " |//|\\[).*");

  private static final Pattern IN_PLACE_OF_A_NUMBER =
      Pattern.compile("(?i)\\P{L}.*|v\\d.*|all|any|auto|default|latest|n/?a|none|null|random|tbd");

  private static final String REMEDIES =
      "Pass over a title with --skip-lines N, name the columns of a file with no header with"
          + " --columns, or add --header if this is the header.";

  /** Refuses a header unless something speaks for it, since it would be no job. */
  void run() {
    if (mentions.includeAny(header.cells())) {
      return;
    }
    for (Line line : below) {
      if (mentions.includeAny(line.cells())) {
        throw new BadRow(
            header.number(),
            "This line is taken for the header, but the column that the job uses is named on line"
                + " %d. If this is a title or a comment, pass over it with --skip-lines %d.",
            line.number(),
            line.number() - 1);
      }
    }
    String names = Text.clip(String.join(", ", header.cells()), 80);
    if (!mentions.likely().isEmpty()) {
      throw new BadRow(
          header.number(),
          "The job uses %s, but this line is taken for the header and names only: %s. %s",
          mentions.likely().getFirst(),
          names,
          REMEDIES);
    }
    if (IntStream.range(0, header.cells().size()).anyMatch(this::isUnlikeAName)) {
      throw new BadRow(
          header.number(),
          "'%s' looks like a title or a job, not like a header. %s",
          names,
          REMEDIES);
    }
    if (IntStream.range(0, header.cells().size()).noneMatch(this::headsNumbers)) {
      throw new BadRow(
          header.number(),
          "Nothing shows whether '%s' is a header or a first job, as the command names none of its"
              + " columns. %s",
          names,
          REMEDIES);
    }
  }

  /** A value that is like one below it but for its digits is as much a job's as that one. */
  private boolean isUnlikeAName(int column) {
    String name = header.cells().get(column);
    return UNLIKE_A_NAME.matcher(name).matches()
        || below.stream().anyMatch(line -> shape(line.cells().get(column)).equals(shape(name)));
  }

  private boolean headsNumbers(int column) {
    return !IN_PLACE_OF_A_NUMBER.matcher(header.cells().get(column)).matches()
        && below.stream().allMatch(line -> OddRows.isNumber(line.cells().get(column)));
  }

  private static String shape(String value) {
    return value.replaceAll("[0-9]+", "0");
  }
}
