package squall.cli.submit;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import squall.api.Columns;
import squall.api.Files;
import squall.api.ShippedPaths;
import squall.api.SweepOptions;
import squall.cli.output.Facts;
import squall.cli.output.ProtoJson;
import squall.cli.output.Table;
import squall.cli.output.Text;

/** What --dry-run prints. */
final class Preview {
  private static final int JOBS_SHOWN = 10;

  private Preview() {}

  static String of(Plan plan, Files files, Optional<Quote> quote) {
    Plan.Outline outline = plan.outline(JOBS_SHOWN);
    Facts facts =
        new Facts()
            .add("Would submit", Text.count(outline.total(), "job"))
            .add(plan.job())
            .add(
                plan instanceof Plan.OfSweep sweep
                    ? sweep.request().getOptions()
                    : SweepOptions.getDefaultInstance())
            .add("Columns", String.join(", ", plan.columns()))
            .add("Files", Text.shell(ShippedPaths.of(files)));
    quote.ifPresent(it -> it.addTo(facts));
    StringJoiner text = new StringJoiner("\n").add(facts.toString());
    if (!outline.first().isEmpty()) {
      Table table = new Table("INDEX", "COMMAND");
      outline
          .first()
          .forEach(sample -> table.row(sample.index(), Text.shell(command(plan, sample))));
      text.add("").add(table.toString());
    }
    if (outline.total() > JOBS_SHOWN) {
      text.add("and " + Text.count(outline.total() - JOBS_SHOWN) + " more");
    }
    return text.toString();
  }

  static String json(Plan plan, Optional<Quote> quote) {
    Plan.Outline outline = plan.outline(JOBS_SHOWN);
    return ProtoJson.toString(
        json -> {
          json.writeStartObject();
          json.writeNumberField("total", outline.total());
          if (quote.isPresent()) {
            quote.get().addTo(json);
          }
          json.writeArrayFieldStart("first");
          for (Plan.Sample sample : outline.first()) {
            write(json, plan, sample);
          }
          json.writeEndArray();
          json.writeEndObject();
        });
  }

  private static void write(JsonGenerator json, Plan plan, Plan.Sample sample) throws IOException {
    json.writeStartObject();
    json.writeNumberField("index", sample.index());
    json.writeFieldName("command");
    String[] command = command(plan, sample).toArray(String[]::new);
    json.writeArray(command, 0, command.length);
    json.writeObjectFieldStart("params");
    for (var param : plan.params(sample).entrySet()) {
      json.writeStringField(param.getKey(), param.getValue());
    }
    json.writeEndObject();
    json.writeEndObject();
  }

  private static List<String> command(Plan plan, Plan.Sample sample) {
    Map<String, String> params = plan.params(sample);
    return plan.job().getCommandList().stream()
        .map(argument -> Columns.fill(argument, sample.index(), params))
        .toList();
  }
}
