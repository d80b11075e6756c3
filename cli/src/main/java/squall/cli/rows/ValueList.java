package squall.cli.rows;

import com.google.common.base.CharMatcher;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import squall.cli.CliException;
import squall.cli.output.Text;

/**
 * The file of --product NAME=@FILE: a value to a line, among empty lines and comments.
 *
 * @param amongOthers the options apply to other files too
 */
public record ValueList(String name, Path path, RowFileOptions options, boolean amongOthers) {
  /** Refuses more than {@code limit} values. */
  public List<String> read(int limit, Consumer<String> warnings) throws IOException {
    if (Files.isDirectory(path)) {
      throw CliException.usage(
          "%s is a folder. --product takes a file with a value to a line.", path);
    }
    try (var text = new BufferedReader(options.decode(Files.newInputStream(path)))) {
      List<Line> lines = lines(text, limit);
      if (!options.asIs()) {
        check(lines).forEach(warnings);
      }
      return lines.stream().map(ValueList::value).toList();
    } catch (BadRow bad) {
      throw bad.in(path.toString());
    }
  }

  private List<Line> lines(BufferedReader text, int limit) throws IOException {
    List<Line> lines = new ArrayList<>();
    long number = 0;
    for (String line = text.readLine(); line != null; line = text.readLine()) {
      String value = CharMatcher.whitespace().or(CharMatcher.is('\ufeff')).trimFrom(line);
      boolean comment = !options.asIs() && OddRows.isComment(value);
      number++;
      if (value.isEmpty() || comment) {
        continue;
      }
      if (number <= options.skipLines()) {
        checkSkipped(number, value);
        continue;
      }
      lines.add(new Line(number, List.of(value)));
      RowFile.checkText(lines.getLast());
      if (lines.size() > limit) {
        throw new BadRow(number, "An axis holds at most %,d values. Use --each for more.", limit);
      }
    }
    if (lines.isEmpty()) {
      throw new BadRow(1, "The file holds no value.");
    }
    return lines;
  }

  private void checkSkipped(long number, String line) {
    if (amongOthers && !line.equalsIgnoreCase(name)) {
      throw new BadRow(
          number,
          "--skip-lines applies to every file, and would drop '%s', which may be a value. Leave it"
              + " out, and start each header or title with '# '.",
          Text.clip(line, 60));
    }
  }

  private List<String> check(List<Line> lines) {
    Line first = lines.getFirst();
    if (value(first).equalsIgnoreCase(name) || isTitle(lines)) {
      throw new BadRow(
          first.number(),
          "'%s' looks like a header or a title. %s, or add --as-is to make it a value.",
          Text.clip(value(first), 60),
          amongOthers ? "Start it with '# '" : "Pass over it with --skip-lines " + first.number());
    }
    if (lines.stream().allMatch(line -> value(line).matches("[^\\[({]*[,;\\t].*"))) {
      throw OddRows.refusal(first, "several values, where a line holds one (a table needs --each)");
    }
    OddRows odd = new OddRows();
    for (Line line : lines) {
      if (value(line).matches(".*\\s#(\\s.*|\\p{L}.*)?")) {
        throw OddRows.refusal(line, "a value with a comment after it");
      }
      if (value(line).matches("\"[^\"]*\"|.*[,;]")) {
        throw OddRows.refusal(line, "a row of CSV, with its quotes or separators");
      }
      odd.see(line, false);
    }
    return odd.finish();
  }

  /** Several words above single ones. */
  private static boolean isTitle(List<Line> lines) {
    return lines.size() > 2
        && value(lines.getFirst()).contains(" ")
        && lines.stream().skip(1).noneMatch(line -> value(line).contains(" "));
  }

  private static String value(Line line) {
    return line.cells().getFirst();
  }
}
