package squall.cli.rows;

import com.google.common.io.CountingInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.commons.io.IOUtils;
import squall.cli.CliException;
import squall.cli.Terminal;
import squall.cli.output.ProgressLine;
import squall.cli.output.Text;
import squall.client.Rows;

/** Reads and checks the whole file of --each, so that a bad row stops it before any is sent. */
public final class RowFile {
  /** Enough of the start to tell the format, and to see the header with the row below it. */
  private static final int PEEK_CHARS = 256 << 10;

  private final Terminal terminal;
  private final Path path;
  private final RowFileOptions options;
  private final Mentions mentions;

  /** The path "-" is standard input. */
  public RowFile(Terminal terminal, Path path, RowFileOptions options, Mentions mentions) {
    this.mentions = mentions;
    this.terminal = terminal;
    this.path = path;
    this.options = options;
  }

  /**
   * Returns every row.
   *
   * @param checks is given the columns, and returns the check of one row. Either may throw
   *     IllegalArgumentException.
   */
  public Rows read(Function<List<String>, Consumer<List<String>>> checks) throws IOException {
    boolean standardInput = path.toString().equals("-");
    if (Files.isDirectory(path)) {
      throw CliException.usage("%s is a folder. --each takes a CSV, TSV or JSON Lines file.", path);
    }
    long size = Files.isRegularFile(path) ? Files.size(path) : 0;
    try (var bytes = new CountingInputStream(standardInput ? terminal.in() : open());
        var progress = new ProgressLine(terminal)) {
      Consumer<Rows> report = rows -> progress.show(() -> describe(rows, bytes.getCount(), size));
      return collect(source(new BufferedReader(options.decode(bytes), PEEK_CHARS)), checks, report);
    } catch (BadRow bad) {
      throw bad.in(standardInput ? "standard input" : path.toString());
    }
  }

  private InputStream open() throws IOException {
    return Files.newInputStream(path);
  }

  private static String describe(Rows rows, long read, long size) {
    String bar = size == 0 ? "" : ProgressLine.bar(read, size) + " ";
    return bar + "checked " + Text.count(rows.count(), "row");
  }

  private RowSource source(BufferedReader text) throws IOException {
    for (int i = 0; i < options.skipLines() && text.readLine() != null; ) {
      i++;
    }
    // The LF of a skipped line's CRLF is still to be read, and counts against the mark.
    text.mark(PEEK_CHARS + 1);
    char[] start = new char[PEEK_CHARS];
    String head = new String(start, 0, IOUtils.read(text, start));
    text.reset();
    if (head.startsWith("PK\3\4") || path.toString().matches("(?i).*\\.(xlsx?|ods)")) {
      throw new BadRow(1, "This is a workbook. Save its sheet as \"CSV UTF-8\".");
    }
    if (head.indexOf('\0') >= 0 && head.indexOf('\0') < 4) {
      throw new BadRow(
          1, "This is not plain text. Unpack it, or if it is UTF-16 add --encoding UTF-16LE.");
    }
    BoundedReader bounded = new BoundedReader(text);
    boolean named = !options.columns().isEmpty();
    if (named && !options.asIs() && head.matches("(?s)\\s*(\\[\\s*)?\\{\\s*\".*")) {
      throw new BadRow(
          options.skipLines() + 1,
          "This looks like JSON, which names its own columns. Leave out --columns, or add --as-is"
              + " to take the lines as text.");
    }
    return !named && head.matches("(?s)\\s*(\\[\\s*)?\\{.*")
        ? new JsonRows(bounded, options.skipLines())
        : new CsvRows(bounded, Dialect.of(head, options, path), options);
  }

  private Rows collect(
      RowSource source,
      Function<List<String>, Consumer<List<String>>> checks,
      Consumer<Rows> report)
      throws IOException {
    Rows rows = new Rows(source.columns());
    try {
      Line header = new Line(source.line(), source.columns());
      checkText(header);
      Consumer<List<String>> check = checkColumns(source, checks);
      boolean doubts = source.isFreehand() && !options.asIs();
      OddRows odd = new OddRows();
      for (List<String> row = source.next(); row != null; row = source.next()) {
        Line line = new Line(source.line(), row);
        checkText(line);
        if (doubts) {
          odd.see(line, source.followsEmptyRow());
        }
        check.accept(row);
        rows.add(row);
        if (rows.count() % 4096 == 0) {
          report.accept(rows);
        }
      }
      if (rows.count() == 0) {
        throw new IllegalArgumentException(
            "There are no rows. The first line names the columns, and each other is a job.");
      }
      if (doubts && options.columns().isEmpty() && !options.hasHeader()) {
        new HeaderCheck(header, odd.sample(), mentions).run();
      }
      if (doubts) {
        odd.finish().forEach(terminal::warn);
      }
      return rows;
    } catch (IOException | RuntimeException e) {
      rows.close();
      if (e instanceof IllegalArgumentException) {
        throw new BadRow(source.line(), "%s", e.getMessage());
      }
      throw e;
    }
  }

  /** Columns that make no sense are often a title or a first job. */
  private Consumer<List<String>> checkColumns(
      RowSource source, Function<List<String>, Consumer<List<String>>> checks) {
    try {
      return checks.apply(source.columns());
    } catch (IllegalArgumentException e) {
      if (source.isFreehand() && options.columns().isEmpty()) {
        throw new BadRow(source.line(), "%s %s", e.getMessage(), CsvRows.ABOVE_HEADER);
      }
      throw e;
    }
  }

  static void checkText(Line line) {
    for (String value : line.cells()) {
      if (value.indexOf(Text.UNDECODABLE) >= 0) {
        throw new BadRow(
            line.number(),
            "'%s' is not in the file's encoding. Save the file as UTF-8 (\"CSV UTF-8\" in Excel),"
                + " or name its encoding, such as --encoding windows-1252.",
            Text.clip(value, 60));
      }
      if (value.indexOf('\0') >= 0) {
        throw new BadRow(line.number(), "A value holds a zero byte, which no command can take.");
      }
    }
  }
}
