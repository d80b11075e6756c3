package squall.cli.watch;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Counts;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Quantities;
import squall.cli.ReadingCommand;
import squall.cli.Terminal;
import squall.cli.exports.ExportedJobs;
import squall.cli.output.JobText;
import squall.cli.output.ProtoJson;
import squall.cli.select.JobSource;
import squall.cli.select.Selection;
import squall.cli.select.Selectors;

@Command(
    description = {
      "Show how a job or a sweep stands.",
      "With a filter, a queue or no ID at all, it counts the jobs by state."
    },
    footer = {
      "  squall status $sweep",
      "  squall status $sweep --deadline 17:30",
      "  squall status $sweep:17",
      "  squall status $sweep --where firmware=4.2 --json",
      "  squall status $sweep --from release-42.jsonl.gz"
    })
final class StatusCommand extends ReadingCommand {
  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      description = "Judge a sweep by this deadline, such as 2h or 17:30, instead of its own.")
  private @Nullable String deadline;

  @Mixin private JsonOption json = new JsonOption();

  StatusCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected Selector choose(Selection given) {
    return given.oneOrAll();
  }

  @Override
  protected ExportedJobs open(Path file, Selector asked) throws IOException {
    return ExportedJobs.readForStatus(file, asked);
  }

  @Override
  protected int read(JobSource jobs, Selector selector) {
    if (deadline != null && !Selectors.isWholeSweep(selector)) {
      throw CliException.usage("--deadline needs a sweep's ID, with no filter.");
    }
    if (deadline != null && readsAnExport()) {
      throw CliException.usage("An export has no forecast. Leave out --deadline or --from.");
    }
    if (Selectors.isOneJob(selector)) {
      Job job = jobs.liveJob(selector.getId());
      json.print(terminal, job, () -> JobView.of(job));
    } else if (Selectors.isWholeSweep(selector)) {
      showSweep(jobs, selector.getId());
    } else {
      Counts counts = jobs.count(selector);
      terminal.println(json.wanted() ? countsAsJson(selector, counts) : JobText.counts(counts));
    }
    return ExitCode.OK;
  }

  private void showSweep(JobSource jobs, String id) {
    long otherMs = deadline == null ? 0 : Quantities.deadlineMs(deadline);
    var request = GetSweepRequest.newBuilder().setId(id).setDetail(true).setDeadlineMs(otherMs);
    Sweep sweep = jobs.sweep(request.build());
    long deadlineMs = otherMs != 0 ? otherMs : sweep.getOptions().getDeadlineMs();
    json.print(terminal, sweep, () -> SweepView.of(sweep, deadlineMs));
  }

  /** Shaped like a sweep, so that one script reads both. */
  static String countsAsJson(Selector selector, Counts counts) {
    return ProtoJson.toString(
        out -> {
          out.writeStartObject();
          out.writeStringField("id", selector.getId());
          ProtoJson.writeFields(out, counts);
          out.writeEndObject();
        });
  }
}
