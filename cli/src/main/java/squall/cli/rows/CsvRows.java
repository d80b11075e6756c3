package squall.cli.rows;

import com.google.common.base.CharMatcher;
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
  private static final String ABOVE_HEADER =
      "The first line must name every column; --skip-lines passes over a title, and --columns names"
          + " those of a file with no header.";

  private static final CharMatcher INVISIBLE =
      CharMatcher.whitespace().or(CharMatcher.is('\ufeff'));

  private final BoundedReader text;
  private final boolean asIs;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final int skipped;
  private final List<String> header;
  private final List<String> columns;

  /** Cells up to the last that has a name. */
  private final int width;

  private long line;
  private boolean followsEmptyRow;

  CsvRows(BoundedReader text, Dialect dialect, RowFileOptions options) throws IOException {
    this.text = text;
    this.asIs = options.asIs();
    this.skipped = options.skipLines();
    this.parser =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(dialect.delimiter())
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
      return null;
    }
    if (cells.length < width && cells[0].startsWith("#")) {
      throw new BadRow(
          line, "This looks like a comment, and every line of a table is a job. Remove it.");
    }
    if (cells.length < width) {
      throw wrongWidth(cells, "Give every column a value, even an empty one.");
    }
    List<String> values = new ArrayList<>(columns.size());
    for (int i = 0; i < cells.length; i++) {
      if (i < width && !header.get(i).isEmpty()) {
        values.add(cells[i]);
      } else if (!isBlank(cells[i])) {
        throw unnamed(cells, i);
      }
    }
    if (!asIs && repeatsHeader(values)) {
      throw new BadRow(
          line,
          "This repeats the header, as where two files were joined. Remove it, or add --as-is to"
              + " make it a job.");
    }
    return values;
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
      return wrongWidth(cells, "Put quotes around a value that holds the delimiter.");
    }
    return new BadRow(
        line,
        "Column %d holds '%s' but has no name. %s",
        column + 1,
        Text.clip(cells[column], 40),
        ABOVE_HEADER);
  }

  private BadRow wrongWidth(String[] cells, String advice) {
    return new BadRow(
        line,
        "The row has %s, but the header has %s (%s). %s",
        Text.count(cells.length, "value"),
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
