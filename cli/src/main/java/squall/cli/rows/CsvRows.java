package squall.cli.rows;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import squall.cli.CliException;
import squall.cli.output.Text;

/** CSV or TSV with a header. Empty rows, and empty columns without a name, are passed over. */
final class CsvRows implements RowSource {
  static final String ABOVE_HEADER =
      "The first line must name every column; --skip-lines passes over a title, and --columns names"
          + " those of a file with no header.";

  private static final String QUOTE_IT = "Put quotes around a value that holds the delimiter.";

  private static final CharMatcher LINE_END = CharMatcher.anyOf("\r\n");

  private static final CharMatcher INVISIBLE =
      CharMatcher.whitespace().or(CharMatcher.is('\ufeff'));

  private final BoundedReader text;
  private final Dialect dialect;
  private final boolean asIs;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final int skipped;
  private final List<String> header;
  private final List<String> columns;

  /** Cells up to the last that has a name. */
  private final int width;

  /** The first job's row, with all its cells. */
  private @Nullable Line first;

  private long line;
  private boolean followsEmptyRow;

  CsvRows(BoundedReader text, Dialect dialect, RowFileOptions options) throws IOException {
    this.text = text;
    this.dialect = dialect;
    this.asIs = options.asIs();
    this.skipped = options.skipLines();
    this.parser =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(dialect.delimiter())
            .setQuote(dialect.isPlainList() ? null : Character.valueOf('"'))
            .setIgnoreSurroundingSpaces(dialect.padded())
            .get()
            .parse(text);
    this.records = parser.iterator();
    if (dialect.declared()) {
      records.next();
    }
    this.header =
        options.columns().isEmpty()
            ? readHeader()
            : options.columns().stream().map(CsvRows::name).toList();
    this.columns = header.stream().filter(name -> !name.isEmpty()).toList();
    if (columns.isEmpty()) {
      throw CliException.usage("--columns names no column.");
    }
    this.width = header.lastIndexOf(columns.getLast()) + 1;
  }

  private List<String> readHeader() {
    String[] cells = nextCells();
    if (cells == null) {
      throw new BadRow(skipped + 1, "The file is empty.");
    }
    List<String> names = List.of(cells).stream().map(CsvRows::name).toList();
    for (String name : names) {
      if (name.matches("[-+]?[0-9][0-9.,]*")) {
        throw new BadRow(line, "'%s' is a value, not a column's name. %s", name, ABOVE_HEADER);
      }
    }
    return names;
  }

  /** Spreadsheets leave ordinary and no-break spaces around names, where nobody sees them. */
  private static String name(String cell) {
    return INVISIBLE.trimFrom(cell);
  }

  @Override
  public List<String> columns() {
    return columns;
  }

  @Override
  public @Nullable List<String> next() {
    String[] cells = nextCells();
    if (cells == null) {
      checkHabit();
      return null;
    }
    if (cells.length < width && cells[0].startsWith("#")) {
      throw new BadRow(
          line, "This looks like a comment, and every line of a table is a job. Remove it.");
    }
    if (cells.length < width) {
      throw wrongWidth(line, cells.length, "Give every column a value, even an empty one.");
    }
    List<String> values = new ArrayList<>(columns.size());
    for (int i = 0; i < cells.length; i++) {
      if (i < width && !header.get(i).isEmpty()) {
        values.add(cells[i]);
      } else if (!isBlank(cells[i])) {
        throw unnamed(cells, i);
      }
    }
    checkSpareCells(cells);
    if (!asIs) {
      checkLineEnds(cells);
      checkQuotes(cells);
    }
    if (!asIs && repeatsHeader(values)) {
      throw new BadRow(
          line,
          "This repeats the header, as where two files were joined. Remove it, or add --as-is to"
              + " make it a job.");
    }
    return values;
  }

  /**
   * Empty cells past the header's are a habit of the file only if every row has as many. Otherwise
   * a delimiter in a value has pushed an empty last one out.
   */
  private void checkSpareCells(String[] cells) {
    if (first == null) {
      first = new Line(line, List.of(cells));
    }
    int usual = first.cells().size();
    if (cells.length != usual && Math.max(cells.length, usual) > header.size()) {
      throw wrongWidth(
          cells.length > usual ? line : first.number(), Math.max(cells.length, usual), QUOTE_IT);
    }
  }

  /** Nothing tells that habit from a delimiter in a value of every row. */
  private void checkHabit() {
    if (!asIs && first != null && first.cells().size() > header.size()) {
      throw wrongWidth(
          first.number(),
          first.cells().size(),
          QUOTE_IT + " If every row just ends with a delimiter, add --as-is.");
    }
  }

  private void checkQuotes(String[] cells) {
    if (dialect.isPlainList() && cells[0].matches("\".*\"")) {
      throw new BadRow(
          line,
          "This value is in quotes. Add --as-is to keep them, or --delimiter , to read it as CSV.");
    }
    for (int column = 0; column < cells.length; column++) {
      if (LINE_END.matchesAnyOf(cells[column]) && holdsRows(cells, column)) {
        throw new BadRow(
            line,
            "A quote in column %d makes the next lines part of one value, though they look like"
                + " rows. Write a quote that stands for itself as \"\"\"\", or add --as-is if that"
                + " is one value.",
            column + 1);
      }
    }
  }

  /** A value may be a script, whose "set -e" would then fail unseen. */
  private void checkLineEnds(String[] cells) {
    for (int column = 0; column < cells.length; column++) {
      if (cells[column].contains("\r\n")) {
        throw new BadRow(
            line,
            "The value in column %d has Windows line ends (CRLF), so a shell would not run it as"
                + " written. Convert the table, as dos2unix does, or add --as-is if the value is"
                + " meant to be so.",
            column + 1);
      }
    }
  }

  /** Whether a value's lines would be rows of this table, if its quotes were only text. */
  private boolean holdsRows(String[] cells, int column) {
    String value = cells[column];
    CharMatcher delimiter = CharMatcher.is(dialect.delimiter());
    List<String> lines = Splitter.on(LINE_END).splitToList(value);
    if (column + delimiter.countIn(lines.getFirst()) < width - 1
        || delimiter.countIn(lines.getLast()) != column) {
      return false;
    }
    CharMatcher endsCell = delimiter.or(LINE_END);
    boolean loneQuotes =
        endsCell.matches(value.charAt(0)) && endsCell.matches(value.charAt(value.length() - 1));
    return loneQuotes
        || (width > 1
            && lines.subList(1, lines.size() - 1).stream()
                .allMatch(row -> isBlank(row) || delimiter.countIn(row) >= width - 1));
  }

  /** A file that was joined on may have brought its byte-order mark. */
  private boolean repeatsHeader(List<String> values) {
    for (int i = 0; i < values.size(); i++) {
      if (!name(values.get(i)).equalsIgnoreCase(columns.get(i))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean isFreehand() {
    return true;
  }

  @Override
  public boolean followsEmptyRow() {
    return followsEmptyRow;
  }

  private BadRow unnamed(String[] cells, int column) {
    if (column >= header.size()) {
      return wrongWidth(line, cells.length, QUOTE_IT);
    }
    return new BadRow(
        line,
        "Column %d holds '%s' but has no name. %s",
        column + 1,
        Text.clip(cells[column], 40),
        ABOVE_HEADER);
  }

  private BadRow wrongWidth(long number, int cells, String advice) {
    return new BadRow(
        number,
        "The row has %s, but the header has %s (%s). %s",
        Text.count(cells, "value"),
        Text.count(width, "column"),
        Text.clip(String.join(", ", columns), 80),
        advice);
  }

  private String @Nullable [] nextCells() {
    for (followsEmptyRow = false; ; followsEmptyRow = true) {
      text.startRow();
      long start = skipped + parser.getCurrentLineNumber() + 1;
      if (!hasRecord(start)) {
        return null;
      }
      String[] cells = records.next().values();
      for (String cell : cells) {
        if (!isBlank(cell)) {
          line = start;
          return cells;
        }
      }
    }
  }

  private boolean hasRecord(long start) {
    try {
      return records.hasNext();
    } catch (UncheckedIOException e) {
      throw switch (e.getCause()) {
        case CSVException _ ->
            new BadRow(
                start,
                "A quote is left open, or text follows a closing one. Inside quotes, write a"
                    + " quote twice.");
        case BoundedReader.Overrun overrun -> new BadRow(start, "%s", overrun.getMessage());
        case null, default -> e;
      };
    }
  }

  private static boolean isBlank(String cell) {
    return CharMatcher.whitespace().matchesAllOf(cell);
  }

  @Override
  public long line() {
    return line;
  }
}
