package squall.cli.submit;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import squall.api.Axis;
import squall.api.Placeholders;
import squall.cli.CliException;
import squall.cli.Terminal;
import squall.cli.rows.RowFileOptions;
import squall.cli.rows.ValueList;
import squall.cli.select.Pairs;
import squall.core.model.IndexRanges;

/** The values of --product: a list with commas, whole numbers such as 1..100, or @FILE. */
final class Axes {
  private static final Pattern NUMBERS = Pattern.compile("(\\d{1,18})\\.\\.(\\d{1,18})");

  private static final Pattern OTHER_RANGE =
      Pattern.compile(
          "\\{?(?:[-+]?\\d[\\d._e]* *\\.\\.[.=<]? *[-+]?\\d[-+\\d._e:"
              + " ]*|[a-zA-Z]\\.\\.[a-zA-Z])}?");

  /** As for --array. Beside other values it is more likely a name, such as a USB port's. */
  private static final Pattern INDEXES = Pattern.compile("(\\d{1,18})-(\\d{1,18})(:\\d+)?");

  /** A product travels in one request, and every partition stores it. */
  private static final int VALUES = 100_000;

  private Axes() {}

  static List<Axis> parse(List<String> options, RowFileOptions fileOptions, Terminal terminal)
      throws IOException {
    List<Axis> axes = new ArrayList<>();
    Map<String, String> pairs = Pairs.parse("--product", options);
    boolean severalFiles = pairs.values().stream().filter(text -> text.startsWith("@")).count() > 1;
    for (var pair : pairs.entrySet()) {
      String text = pair.getValue();
      Placeholders.refuse("the values of --product", text, List.copyOf(pairs.keySet()));
      List<String> values =
          text.startsWith("@")
              ? new ValueList(pair.getKey(), Path.of(text.substring(1)), fileOptions, severalFiles)
                  .read(VALUES, terminal::warn)
              : values(pair.getKey(), text);
      if (values.isEmpty() || values.contains("")) {
        throw CliException.usage("--product %s has an empty value.", pair.getKey());
      }
      axes.add(Axis.newBuilder().setName(pair.getKey()).addAllValues(values).build());
    }
    return axes;
  }

  private static List<String> values(String name, String text) {
    if (NUMBERS.matcher(text).find()) {
      IndexRanges.checkCommas(text);
    }
    List<String> values = new ArrayList<>();
    for (String item : Splitter.on(',').trimResults().split(text)) {
      Matcher numbers = NUMBERS.matcher(item);
      if (!numbers.matches()) {
        if (OTHER_RANGE.matcher(item).matches() || risesLikeIndexes(text)) {
          throw CliException.usage(
              "--product %s: '%s' looks like a range, but those are of whole numbers from 0 up,"
                  + " with no step, such as 1..100. List the values with commas, or in @FILE, where"
                  + " each line is taken as it is.",
              name, item);
        }
        values.add(item);
        continue;
      }
      long first = Long.parseLong(numbers.group(1));
      long last = Long.parseLong(numbers.group(2));
      if (last < first || last - first >= VALUES - values.size()) {
        throw CliException.usage(
            "--product %s: '%s' must rise, and an axis holds at most %,d values.",
            name, item, VALUES);
      }
      // As in a shell, 001..100 keeps its zeros.
      int width = numbers.group(1).startsWith("0") ? numbers.group(1).length() : 0;
      LongStream.rangeClosed(first, last)
          .forEach(number -> values.add(Strings.padStart(Long.toString(number), width, '0')));
    }
    return values;
  }

  private static boolean risesLikeIndexes(String text) {
    Matcher range = INDEXES.matcher(text.strip());
    return range.matches() && Long.parseLong(range.group(1)) < Long.parseLong(range.group(2));
  }
}
