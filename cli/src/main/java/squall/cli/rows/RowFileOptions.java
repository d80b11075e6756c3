package squall.cli.rows;

import static org.apache.commons.io.ByteOrderMark.UTF_16BE;
import static org.apache.commons.io.ByteOrderMark.UTF_16LE;
import static org.apache.commons.io.ByteOrderMark.UTF_32BE;
import static org.apache.commons.io.ByteOrderMark.UTF_32LE;
import static org.apache.commons.io.ByteOrderMark.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.cli.CliException;
import squall.cli.Converters;

/** What a file of rows cannot say about itself. */
public final class RowFileOptions {
  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      order = 20,
      description = "The file's encoding, if it is not UTF-8 and has no byte-order mark.")
  private Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      order = 21,
      description = "What separates its columns, if the header does not show it. Also 'tab'.")
  private @Nullable String delimiter;

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      order = 22,
      converter = Converters.Natural.class,
      description = "Lines above its header, such as a title.")
  private int skipLines;

  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ",",
      order = 23,
      description = "The names of its columns, if it has no header.")
  private List<String> columns = new ArrayList<>();

  @Option(
      names = "--header",
      order = 24,
      description = "Its first line is the header, though the command names none of its columns.")
  private boolean header;

  /**
   * Gets a sound file past the checks for stray lines; there is no gain to measure. Off, since a
   * title or a total would run as a test. Use it once you have read the line that was refused. See
   * journal/bugs/command-5.md.
   */
  @Option(
      names = "--as-is",
      order = 25,
      description =
          "Take every line as it is, even one that looks like a title, a comment or a total.")
  private boolean asIs;

  /** Decodes a file by its byte-order mark, or else by --encoding. */
  Reader decode(InputStream bytes) throws IOException {
    BOMInputStream marked =
        BOMInputStream.builder()
            .setInputStream(bytes)
            .setByteOrderMarks(UTF_8, UTF_16LE, UTF_16BE, UTF_32LE, UTF_32BE)
            .get();
    return new InputStreamReader(
        marked, marked.hasBOM() ? Charset.forName(marked.getBOMCharsetName()) : encoding);
  }

  /** Empty if the file has a header. */
  List<String> columns() {
    if (header && !columns.isEmpty()) {
      throw CliException.usage("--columns is for a file with no header, so leave out --header.");
    }
    return columns;
  }

  /** Whether the user vouches for it. */
  boolean hasHeader() {
    return header;
  }

  /** As if --as-is had been given. */
  public void takeAsIs() {
    asIs = true;
  }

  boolean asIs() {
    return asIs;
  }

  Optional<Character> delimiter() {
    if (delimiter == null) {
      return Optional.empty();
    }
    if (delimiter.equals("tab") || delimiter.equals("\\t")) {
      return Optional.of('\t');
    }
    if (!delimiter.matches("[^\"\r\n]") || delimiter.length() != 1) {
      throw CliException.usage("--delimiter takes one character, or the word 'tab'.");
    }
    return Optional.of(delimiter.charAt(0));
  }

  int skipLines() {
    return skipLines;
  }
}
