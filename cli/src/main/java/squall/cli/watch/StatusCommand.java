package squall.cli.watch;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import squall.api.Counts;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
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
      "  squall status $sweep:17",
      "  squall status $sweep --where firmware=4.2 --json"
    })
final class StatusCommand extends ClientCommand {
  @Mixin private Selection selection = new Selection();
  @Mixin private RerunsOption reruns = new RerunsOption();
  @Mixin private JsonOption json = new JsonOption();

  StatusCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    Selector selector = reruns.apply(selection.oneOrAll());
    if (Selectors.isOneJob(selector)) {
      Job job = client.job(selector.getId());
      json.print(terminal, job, () -> JobView.of(job));
    } else if (Selectors.isWholeSweep(selector)) {
      var request = GetSweepRequest.newBuilder().setId(selector.getId()).setDetail(true);
      Sweep sweep = client.call(JobsGrpc.getGetSweepMethod(), request.build());
      json.print(terminal, sweep, () -> SweepView.of(sweep));
    } else {
      Counts counts = Selectors.count(client, selector);
      terminal.println(json.wanted() ? countsAsJson(selector, counts) : JobText.counts(counts));
    }
    return ExitCode.OK;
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
