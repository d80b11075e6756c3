package squall.cli.inspect;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.ListStragglersReply;
import squall.api.Straggler;
import squall.cli.ClientCommand;
import squall.cli.Converters;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Table;
import squall.cli.output.Text;
import squall.client.SquallClient;

@Command(
    description = {
      "List a sweep's running jobs that are far past their expected times, worst first.",
      "A job is expected to take its estimate or, with none, as long as the sweep's other jobs."
    },
    footer = {
      "  squall stragglers $sweep",
      "  squall stragglers $sweep --json | jq -r '.jobs[].id'"
    })
final class StragglersCommand extends ClientCommand {
  @Parameters(paramLabel = "SWEEP", description = "A sweep.")
  private String id = "";

  @Option(
      names = "--limit",
      paramLabel = "N",
      converter = Converters.Positive.class,
      description = "At most this many jobs, up to 10,000. Default: 100.")
  private int limit = 100;

  @Mixin private JsonOption json = new JsonOption();

  StragglersCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    ListStragglersReply reply = client.stragglers(id, limit);
    json.print(terminal, reply, () -> describe(reply));
    return ExitCode.OK;
  }

  private static String describe(ListStragglersReply reply) {
    if (reply.getJobsCount() == 0) {
      return "No running job is known to be far past its expected time.";
    }
    Table table = new Table("JOB", "MACHINE", "RUNNING", "EXPECTED");
    for (Straggler job : reply.getJobsList()) {
      table.row(
          job.getId(),
          job.getMachine(),
          duration(job.getRunningSeconds()),
          duration(job.getExpectedSeconds()));
    }
    int more = reply.getTotal() - reply.getJobsCount();
    return table
        + (more > 0 ? "\nand " + Text.count(more) + " more. --limit N lists them." : "")
        + "\n\n"
        + "'squall explain JOB' says whether its machine is slow, and 'squall logs JOB' shows its"
        + " output.";
  }

  private static String duration(double seconds) {
    return Text.duration(Math.round(seconds * 1_000));
  }
}
