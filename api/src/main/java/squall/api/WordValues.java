package squall.api;

import static squall.api.ScriptFolders.ANYWHERE;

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
  private static final int MOST_VALUES = 64;
  private static final int MOST_CHARS = 1 << 16;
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
    variables.put("SQUALL_INDEX", index);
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

  String forRow(String value, NamedScripts.Row row) {
    return MARK.matcher(value)
        .replaceAll(
            mark -> {
              int column = Integer.parseInt(mark.group(1));
              return column < columns.size()
                  ? Matcher.quoteReplacement(row.params().getOrDefault(columns.get(column), ""))
                  : Integer.toString(row.index());
            });
  }

  /** Notes what a command assigns, or loops over. */
  void learn(Command command) {
    List<Word> words = command.words();
    if (words.size() > 3 && words.get(0).bare().equals("for")) {
      words.stream().skip(3).forEach(word -> variables.putAll(words.get(1).text(), of(word)));
    }
    for (Word word : command.settings()) {
      of(word).forEach(it -> variables.put(word.assigns(), it.substring(it.indexOf('=') + 1)));
    }
  }

  Set<String> ofVariable(String name) {
    return variables.get(name);
  }

  /** With too many to list, its variables count as unknown. */
  List<String> of(Word word) {
    List<String> values = List.of("");
    for (Word.Part part : word.parts()) {
      List<String> ends =
          part instanceof Word.Expansion it ? of(it) : List.of(((Word.Text) part).text());
      if (values.size() > 1 && ends.size() > 1 && values.size() * ends.size() > MOST_VALUES) {
        ends = List.of(ANYWHERE);
      }
      List<String> longer = new ArrayList<>();
      for (String start : values) {
        ends.forEach(end -> longer.add(start.length() < MOST_CHARS ? start + end : start));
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
    String operation = new Word(expansion.inside()).text(inner -> ANYWHERE);
    if (values.size() > MOST_VALUES || values.stream().anyMatch(it -> it.length() > MOST_CHARS)) {
      values.clear();
    }
    if (values.isEmpty() || operation.matches("(?s)[%#/].*")) {
      values.add(ANYWHERE);
    }
    if (operation.matches("(?s):?[-=].+")) {
      values.add(operation.replaceFirst(":?[-=]", ""));
    }
    return values;
  }
}
