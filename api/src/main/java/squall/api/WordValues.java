package squall.api;

import static squall.api.ScriptFolders.ANYWHERE;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import squall.api.shell.Command;
import squall.api.shell.Word;

/**
 * What the words of a job's scripts may expand to, as far as their text tells. A value that is not
 * known is {@link ScriptFolders#ANYWHERE}, and one that differs by row is a mark for its column.
 */
final class WordValues {
  private static final int MOST_VALUES = 256;
  private static final int MOST_IN_ALL = 10_000;
  private static final int MOST_PARTS = 16;
  private static final int LONGEST = 1_000;
  private static final Splitter BLANKS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
  private static final Pattern MARK = Pattern.compile("\1(\\d{1,9})\2");
  private static final Pattern OWN_FOLDER =
      Pattern.compile("(?:dirname\\W++(?:\\w++\\W++){0,2}?|\\$\\{)(?:0|BASH_SOURCE)|^\\W*+pwd");

  private final SetMultimap<String, String> variables = LinkedHashMultimap.create();
  private final List<String> columns;
  private final UnaryOperator<String> marker;

  /** {@code columns} is null outside a sweep. */
  WordValues(JobSpec job, @Nullable List<String> columns) {
    this.columns = columns == null ? List.of() : columns;
    Map<String, String> marks = new HashMap<>();
    this.columns.forEach(column -> marks.put(column, "\1" + marks.size() + "\2"));
    String index = "\1" + this.columns.size() + "\2";
    UnaryOperator<String> filler = Columns.filler(0, marks);
    marker = text -> columns == null ? text : filler.apply(text.replace("{index}", index));
    marks.forEach((column, mark) -> variables.put(Columns.variable(column), mark));
    variables.put("SQUALL_INDEX", columns == null ? ANYWHERE : index);
    job.getEnvMap().forEach((name, value) -> variables.put(name, marked(value)));
    List.of("PWD", "SQUALL_JOB_DIR", "SLURM_SUBMIT_DIR").forEach(name -> variables.put(name, "."));
  }

  /** An argument of the job's command, with marks for its placeholders. */
  String marked(String argument) {
    return marker.apply(argument);
  }

  static boolean differsByRow(String value) {
    return value.indexOf('\1') >= 0;
  }

  static String forAnyRow(String value) {
    return MARK.matcher(value).replaceAll(ANYWHERE);
  }

  String withPlaceholders(String value) {
    return filled(value, column -> "{" + column + "}", "{index}");
  }

  String forRow(String value, NamedScripts.Row row) {
    return filled(
        value, column -> row.params().getOrDefault(column, ""), Integer.toString(row.index()));
  }

  private String filled(String value, UnaryOperator<String> ofColumn, String index) {
    return MARK.matcher(value)
        .replaceAll(
            mark -> {
              int column = Integer.parseInt(mark.group(1));
              return column < columns.size()
                  ? Matcher.quoteReplacement(ofColumn.apply(columns.get(column)))
                  : index;
            });
  }

  /** Notes what a command assigns, reads or loops over. */
  void learn(Command command) {
    List<Word> words = command.words();
    String program = words.isEmpty() ? "" : words.get(0).bare();
    if (program.equals("for")) {
      words.stream().skip(3).forEach(word -> of(word).forEach(it -> add(words.get(1).text(), it)));
    } else if (Set.of("read", "mapfile", "readarray").contains(program)) {
      words.forEach(word -> add(word.text(), ANYWHERE));
    }
    for (Word word : command.settings()) {
      for (String setting : of(word)) {
        String value = setting.substring(setting.indexOf('=') + 1);
        add(word.assigns(), value.matches("\\d++") ? ANYWHERE : value); // It may count on.
      }
    }
  }

  /** A value with blanks may be a list. */
  private void add(String name, String value) {
    for (String each : Iterables.concat(List.of(value.strip()), BLANKS.split(value))) {
      boolean fits =
          each.length() <= LONGEST
              && variables.get(name).size() < MOST_VALUES
              && variables.size() < MOST_IN_ALL;
      variables.put(name, fits || variables.containsEntry(name, each) ? each : ANYWHERE);
    }
  }

  /** With too many to list, its variables count as unknown. */
  List<String> of(Word word) {
    if (word.parts().size() > MOST_PARTS) {
      return List.of(word.text(expansion -> ANYWHERE));
    }
    List<String> values = List.of("");
    for (Word.Part part : word.parts()) {
      List<String> ends =
          part instanceof Word.Expansion it ? of(it) : List.of(((Word.Text) part).text());
      if (values.size() > 1 && ends.size() > 1 && values.size() * ends.size() > MOST_VALUES) {
        ends = List.of(ANYWHERE);
      }
      List<String> longer = new ArrayList<>();
      for (String start : values) {
        ends.forEach(end -> longer.add(start + end));
      }
      values = longer;
    }
    return values;
  }

  private List<String> of(Word.Expansion expansion) {
    if (OWN_FOLDER.matcher(expansion.source()).find()) {
      return List.of(expansion.source().contains("/..") ? ".." : ".");
    }
    List<String> values = new ArrayList<>(variables.get(expansion.variable()));
    String operation =
        new Word(expansion.inside()).text(inner -> ANYWHERE).replaceFirst("^\\[[^]]*+]", "");
    if (values.isEmpty() || !operation.matches("(?s)(:?[-=?].*)?")) {
      values.add(ANYWHERE);
    }
    if (operation.matches("(?s):?[-=].+")) {
      values.add(operation.replaceFirst(":?[-=]", ""));
    }
    return values;
  }
}
