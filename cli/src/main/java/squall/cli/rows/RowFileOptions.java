package squall.cli.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.Optional;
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
  private Charset encoding = UTF_8;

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

  Charset encoding() {
    return encoding;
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
