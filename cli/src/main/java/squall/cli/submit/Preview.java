package squall.cli.submit;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import squall.api.Columns;
import squall.api.File;
import squall.cli.output.Facts;
import squall.cli.output.Table;
import squall.cli.output.Text;

/** What --dry-run prints. */
final class Preview {
  private static final int JOBS_SHOWN = 10;

  private Preview() {}

  static String of(Plan plan, List<File> files) throws IOException {
    Plan.Outline outline = plan.outline(JOBS_SHOWN);
    Facts facts =
        new Facts()
            .add("Would submit", Text.count(outline.total(), "job"))
            .add(plan.job())
            .add("Columns", String.join(", ", plan.columns()))
            .add("Files", Text.shell(files.stream().map(File::getPath).toList()));
    StringJoiner text = new StringJoiner("\n").add(facts.toString());
    if (!outline.first().isEmpty()) {
      Table table = new Table("INDEX", "COMMAND");
      outline.first().forEach(sample -> table.row(sample.index(), command(plan, sample)));
      text.add("").add(table.toString());
    }
    if (outline.total() > JOBS_SHOWN) {
      text.add("and " + Text.count(outline.total() - JOBS_SHOWN) + " more");
    }
    return text.toString();
  }

  private static String command(Plan plan, Plan.Sample sample) {
    Map<String, String> row = new LinkedHashMap<>();
    for (int i = 0; i < sample.values().size(); i++) {
      row.put(plan.columns().get(i), sample.values().get(i));
    }
    return Text.shell(
        plan.job().getCommandList().stream()
            .map(argument -> Columns.fill(argument, sample.index(), row))
            .toList());
  }
}
