package squall.cli.fleet;

import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.UsageBy;
import squall.api.UsageReply;
import squall.api.UsageRow;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Table;
import squall.cli.output.Text;
import squall.client.SquallClient;

@Command(
    description = {
      "Add up the slot time and the cost of each team, queue, sweep or submitter.",
      "Every attempt counts: lost and running ones too, and those of deleted jobs."
    },
    footer = {"  squall usage --since 7d --by team", "  squall usage --since 1d --by sweep"})
final class UsageCommand extends ClientCommand {
  enum By {
    TEAM,
    QUEUE,
    SWEEP,
    SUBMITTER
  }

  @Option(
      names = "--by",
      paramLabel = "WHAT",
      description = "What a row is: team, queue, sweep or submitter. Default: team.")
  private By by = By.TEAM;

  @Option(
      names = "--since",
      paramLabel = "DURATION",
      description =
          "How far back, to the start of that hour or, past 7d, of that day. Default: 30d.")
  private Duration since = Duration.ofDays(30);

  @Mixin private JsonOption json = new JsonOption();

  UsageCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    UsageReply usage = client.usage(UsageBy.valueOf("USAGE_BY_" + by.name()), since);
    json.print(terminal, usage, () -> table(usage));
    return ExitCode.OK;
  }

  private String table(UsageReply usage) {
    double all = usage.getRowsList().stream().mapToDouble(UsageRow::getSlotSeconds).sum();
    Table table = new Table(by.name(), "SLOT-HOURS", "SHARE", "JOBS", "LOST-HOURS", "COST");
    for (UsageRow row : usage.getRowsList()) {
      table.row(
          name(row),
          String.format(Locale.ROOT, "%,10.3f", row.getSlotSeconds() / 3_600),
          String.format(Locale.ROOT, "%4.1f%%", all == 0 ? 0 : 100 * row.getSlotSeconds() / all),
          row.getJobs(),
          String.format(Locale.ROOT, "%,10.3f", row.getLostSlotSeconds() / 3_600),
          row.getCost() > 0 ? Text.cost(row.getCost()) : "-");
    }
    String from = Text.time(usage.getFromMs());
    return (table.isEmpty()
            ? "No job has run since " + from + "."
            : "Since " + from + ":\n" + table)
        + bill(usage);
  }

  private static String bill(UsageReply usage) {
    double jobs = usage.getRowsList().stream().mapToDouble(UsageRow::getCost).sum();
    double idle = usage.getIdleCost();
    return jobs + idle == 0
        ? ""
        : "\nCost: %s for jobs and %s for idle slots, %s in all."
            .formatted(Text.cost(jobs), Text.cost(idle), Text.cost(jobs + idle));
  }

  private String name(UsageRow row) {
    if (row.getName().isEmpty()) {
      return switch (by) {
        case TEAM, QUEUE -> "(other queues)";
        case SWEEP -> "(other jobs)";
        case SUBMITTER -> "(others)";
      };
    }
    return by == By.TEAM && !row.getIsTeam() ? row.getName() + " (a queue)" : row.getName();
  }
}
