package squall.cli.results;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Counts;
import squall.api.Ids;
import squall.api.Job;
import squall.api.Selector;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.cli.select.RerunsOption;
import squall.cli.select.Selection;
import squall.cli.select.Selectors;
import squall.cli.watch.Outages;
import squall.client.JobStates;
import squall.client.SquallClient;

@Command(
    description = {
      "Stream every job with its result, as JSON Lines, CSV or JUnit XML.",
      "It exits with 0 however the jobs ended. To gate on them, use 'squall wait'."
    },
    footer = {
      "  squall results $sweep --format junit --with-reruns > report.xml",
      "  squall results $sweep --state failed --format csv > failed.csv",
      "  squall results $sweep --follow | jq -r .id"
    })
final class ResultsCommand extends ClientCommand {
  enum Format {
    JSONL,
    CSV,
    JUNIT
  }

  @Mixin private Selection selection = new Selection();

  @Option(names = "--format", paramLabel = "FORMAT", description = "jsonl (default), csv or junit.")
  private Format format = Format.JSONL;

  @Option(
      names = "--follow",
      description = "Print each job as it ends, until the last has. A queue is followed for ever.")
  private boolean follow;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "With --follow: record the place in this file, and start from it if it exists.")
  private @Nullable Path cursorFile;

  @Mixin private RerunsOption reruns = new RerunsOption();
  @Mixin private JsonOption json = new JsonOption();

  ResultsCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws IOException, InterruptedException {
    Selector selector = reruns.apply(selection.one());
    checkOptions(selector);
    if (selector.getWithReruns()) {
      var _ = Selectors.count(client, selector); // Refuses servers that cannot fold.
    }
    try (JobWriter writer = new JobWriter(layout(client, selector), terminal.out())) {
      if (follow) {
        new Following(client, selector, new Outages(terminal), cursorFile).writeTo(writer);
      } else {
        writeAll(client.list(selector).iterator(), writer);
      }
      writer.finish();
    }
    return ExitCode.OK;
  }

  private void checkOptions(Selector selector) {
    if (json.wanted() && format != Format.JSONL) {
      throw CliException.usage("--json means --format jsonl. Give only one format.");
    }
    if (follow && selector.getWithReruns()) {
      throw CliException.usage("--follow cannot fold reruns. Follow each sweep, or wait first.");
    }
    if (!follow && cursorFile != null) {
      throw CliException.usage("--cursor-file needs --follow.");
    }
  }

  private Layout layout(SquallClient client, Selector selector) {
    return switch (format) {
      case JSONL -> new JsonLayout();
      case CSV -> new CsvLayout(parameters(client, selector));
      case JUNIT -> new JunitLayout(Selectors.arguments(selector), finalCounts(client, selector));
    };
  }

  private static Optional<List<String>> parameters(SquallClient client, Selector selector) {
    if (Ids.isSweep(selector.getId())) {
      return Optional.of(client.sweep(selector.getId()).getColumnsList());
    }
    return selector.getId().isEmpty()
        ? Optional.empty()
        : Optional.of(List.copyOf(client.job(selector.getId()).getParamsMap().keySet()));
  }

  /** The counts of the selected jobs, if they can no longer change. */
  private Optional<Counts> finalCounts(SquallClient client, Selector selector) {
    Selector anyState = Selectors.inAnyState(selector);
    Counts counts = Selectors.count(client, anyState);
    if (selector.getId().isEmpty() || cursorFile != null || !JobStates.allEnded(counts)) {
      return Optional.empty();
    }
    return Optional.of(anyState.equals(selector) ? counts : Selectors.count(client, selector));
  }

  private void writeAll(Iterator<Job> jobs, JobWriter writer) throws IOException {
    long unfinished = 0;
    while (jobs.hasNext()) {
      Job job = jobs.next();
      writer.write(job);
      unfinished += JobStates.hasEnded(job) ? 0 : 1;
    }
    if (unfinished > 0) {
      writer.flush();
      terminal.warn(Text.count(unfinished, "job") + " had not ended.");
    }
  }
}
