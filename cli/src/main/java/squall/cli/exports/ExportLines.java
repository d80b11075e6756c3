package squall.cli.exports;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import squall.api.Job;
import squall.api.Selector;
import squall.api.Sweep;

/** Parses some lines of an export, each without regard to the others. */
final class ExportLines {
  /** What one line holds. */
  sealed interface Line {}

  record Header(Selector exported, @Nullable String cluster, long madeMs, int apiLevel)
      implements Line {}

  record OfSweep(Sweep sweep) implements Line {}

  /** {@code metFailedAfter} is as in {@link JsonMessages}, of this job or one before it. */
  record OfJob(Job job, boolean metFailedAfter) implements Line {}

  record End(@Nullable Long jobs) implements Line {}

  /** One of a kind that no reader needs. */
  record Other() implements Line {}

  /** A header after which nothing can be read. */
  record OtherFormat(int format) implements Line {}

  /** JSON that is no line of an export. Nothing after it can be read. */
  record Foreign() implements Line {}

  private final JsonParser json;
  private final JsonMessages messages;

  ExportLines(JsonParser json, JsonFields wanted) {
    this.json = json;
    messages = new JsonMessages(json, wanted);
  }

  /** Null at the end of the text. */
  @Nullable Line next() throws IOException {
    JsonToken first = json.nextToken();
    if (first == null) {
      return null;
    }
    Line line =
        switch (first == JsonToken.START_OBJECT ? nextField() : "") {
          case "" -> new Foreign();
          case "export" -> header();
          case "sweep" -> new OfSweep(messages.read(Sweep.newBuilder()).build());
          case "job" ->
              new OfJob(messages.read(Job.newBuilder()).build(), messages.metFailedAfter());
          case "end" -> end();
          default -> {
            json.skipChildren();
            yield new Other();
          }
        };
    while (!(line instanceof Foreign || line instanceof OtherFormat) && !nextField().isEmpty()) {
      json.skipChildren();
    }
    return line;
  }

  private Line header() throws IOException {
    Selector.Builder selector = Selector.newBuilder();
    String cluster = null;
    long madeMs = 0;
    int apiLevel = 0;
    for (String name = nextField(); !name.isEmpty(); name = nextField()) {
      switch (name) {
        case "format" -> {
          if (json.getIntValue() < 1 || json.getIntValue() > ExportFile.FORMAT) {
            return new OtherFormat(json.getIntValue());
          }
        }
        case "cluster" -> cluster = json.getText();
        case "apiLevel" -> apiLevel = json.getIntValue();
        case "atMs" -> madeMs = json.getLongValue();
        default -> messages.readField(selector, name);
      }
    }
    return new Header(selector.build(), cluster, madeMs, apiLevel);
  }

  private End end() throws IOException {
    Long jobs = null;
    for (String name = nextField(); !name.isEmpty(); name = nextField()) {
      if (name.equals("jobs")) {
        jobs = json.getLongValue();
      }
      json.skipChildren();
    }
    return new End(jobs);
  }

  /** Gives its name, or nothing at the end of the object, and stops at the start of its value. */
  private String nextField() throws IOException {
    String name = json.nextFieldName();
    return name == null || json.nextToken() == null ? "" : name;
  }
}
