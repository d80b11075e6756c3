package squall.cli.rows;

import static org.apache.commons.io.ByteOrderMark.UTF_16BE;
import static org.apache.commons.io.ByteOrderMark.UTF_16LE;
import static org.apache.commons.io.ByteOrderMark.UTF_32BE;
import static org.apache.commons.io.ByteOrderMark.UTF_32LE;
import static org.apache.commons.io.ByteOrderMark.UTF_8;

import com.google.common.io.CountingInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import squall.cli.CliException;
import squall.cli.Terminal;
import squall.cli.output.ProgressLine;
import squall.cli.output.Text;
import squall.client.Rows;

/** Reads and checks the whole file of --each, so that a bad row stops it before any is sent. */
public final class RowFile {
  /** Enough of the start to tell the format, and to see the header with the row below it. */
  private static final int PEEK_CHARS = 256 << 10;

  /** What a decoder leaves for bytes that are not text in its encoding. */
  private static final char UNDECODABLE = '\ufffd';

  private final Terminal terminal;
  private final Path path;
  private final RowFileOptions options;

  /** The path "-" is standard input. */
  public RowFile(Terminal terminal, Path path, RowFileOptions options) {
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
      return collect(source(decode(bytes)), checks, report);
    } catch (BadRow bad) {
      throw CliException.usage(
          "%s, line %d: %s\nNothing was submitted.",
          standardInput ? "standard input" : path, bad.line(), bad.getMessage());
    }
  }

  private InputStream open() throws IOException {
    return Files.newInputStream(path);
  }

  private static String describe(Rows rows, long read, long size) {
    String bar = size == 0 ? "" : ProgressLine.bar(read, size) + " ";
    return bar + "checked " + Text.count(rows.count(), "row");
  }

  private BufferedReader decode(InputStream bytes) throws IOException {
    BOMInputStream marked =
        BOMInputStream.builder()
            .setInputStream(bytes)
            .setByteOrderMarks(UTF_8, UTF_16LE, UTF_16BE, UTF_32LE, UTF_32BE)
            .get();
    Charset charset =
        marked.hasBOM() ? Charset.forName(marked.getBOMCharsetName()) : options.encoding();
    return new BufferedReader(new InputStreamReader(marked, charset), PEEK_CHARS);
  }

  private RowSource source(BufferedReader text) throws IOException {
    for (int i = 0; i < options.skipLines() && text.readLine() != null; ) {
      i++;
    }
    text.mark(PEEK_CHARS);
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
    return head.matches("(?s)\\s*(\\[\\s*)?\\{.*")
        ? new JsonRows(bounded, options.skipLines())
        : new CsvRows(bounded, Dialect.of(head, options, path), options.skipLines());
  }

  private Rows collect(
      RowSource source,
      Function<List<String>, Consumer<List<String>>> checks,
      Consumer<Rows> report)
      throws IOException {
    Rows rows = new Rows(source.columns());
    try {
      checkText(source.columns());
      Consumer<List<String>> check = checks.apply(source.columns());
      OddRows odd = new OddRows();
      for (List<String> row = source.next(); row != null; row = source.next()) {
        odd.see(row, source.line());
        checkText(row);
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
      odd.warnings().forEach(terminal::warn);
      return rows;
    } catch (IOException | RuntimeException e) {
      rows.close();
      if (e instanceof IllegalArgumentException) {
        throw new BadRow(source.line(), "%s", e.getMessage());
      }
      throw e;
    }
  }

  private static void checkText(List<String> values) {
    for (String value : values) {
      if (value.indexOf(UNDECODABLE) >= 0) {
        throw new IllegalArgumentException(
            ("'%s' is not in the file's encoding. Save the file as \"CSV UTF-8\", or name its"
                    + " encoding, such as --encoding windows-1252.")
                .formatted(Text.clip(value, 60)));
      }
      if (value.indexOf('\0') >= 0) {
        throw new IllegalArgumentException("A value holds a zero byte, which no command can take.");
      }
    }
  }
}
