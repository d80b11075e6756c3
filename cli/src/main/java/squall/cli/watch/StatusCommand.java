package squall.cli.watch;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Counts;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Quantities;
import squall.cli.Terminal;
import squall.cli.output.JobText;
import squall.cli.output.ProtoJson;
import squall.cli.select.RerunsOption;
import squall.cli.select.Selection;
import squall.cli.select.Selectors;
import squall.client.SquallClient;

@Command(
    description = {
      "Show how a job or a sweep stands.",
      "With a filter, a queue or no ID at all, it counts the jobs by state."
    },
    footer = {
      "  squall status $sweep",
      "  squall status $sweep --deadline 17:30",
      "  squall status $sweep:17",
      "  squall status $sweep --where firmware=4.2 --json"
    })
final class StatusCommand extends ClientCommand {
  @Mixin private Selection selection = new Selection();

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      description = "Judge a sweep by this deadline, such as 2h or 17:30, instead of its own.")
  private @Nullable String deadline;

  @Mixin private RerunsOption reruns = new RerunsOption();
  @Mixin private JsonOption json = new JsonOption();

  StatusCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    Selector selector = reruns.apply(selection.oneOrAll());
    if (deadline != null && !Selectors.isWholeSweep(selector)) {
      throw CliException.usage("--deadline needs a sweep's ID, with no filter.");
    }
    if (Selectors.isOneJob(selector)) {
      Job job = client.job(selector.getId());
      json.print(terminal, job, () -> JobView.of(job));
    } else if (Selectors.isWholeSweep(selector)) {
      showSweep(client, selector.getId());
    } else {
      Counts counts = Selectors.count(client, selector);
      terminal.println(json.wanted() ? countsAsJson(selector, counts) : JobText.counts(counts));
    }
    return ExitCode.OK;
  }

  private void showSweep(SquallClient client, String id) {
    long otherMs = deadline == null ? 0 : Quantities.deadlineMs(deadline);
    var request = GetSweepRequest.newBuilder().setId(id).setDetail(true).setDeadlineMs(otherMs);
    Sweep sweep = client.call(JobsGrpc.getGetSweepMethod(), request.build());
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
