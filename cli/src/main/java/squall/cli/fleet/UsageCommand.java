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
      "Add up the slot time of each team or queue.",
      "Every attempt counts: lost and running ones too, and those of deleted jobs."
    },
    footer = {"  squall usage --since 7d --by team"})
final class UsageCommand extends ClientCommand {
  enum By {
    TEAM,
    QUEUE
  }

  @Option(names = "--by", paramLabel = "team|queue", description = "What a row is. Default: team.")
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
    UsageReply usage =
        client.usage(by == By.TEAM ? UsageBy.USAGE_BY_TEAM : UsageBy.USAGE_BY_QUEUE, since);
    json.print(terminal, usage, () -> table(usage));
    return ExitCode.OK;
  }

  private String table(UsageReply usage) {
    double all = usage.getRowsList().stream().mapToDouble(UsageRow::getSlotSeconds).sum();
    Table table = new Table(by.name(), "SLOT-HOURS", "SHARE", "JOBS");
    for (UsageRow row : usage.getRowsList()) {
      table.row(
          name(row),
          String.format(Locale.ROOT, "%,10.3f", row.getSlotSeconds() / 3_600),
          String.format(Locale.ROOT, "%4.1f%%", all == 0 ? 0 : 100 * row.getSlotSeconds() / all),
          row.getJobs());
    }
    String from = Text.time(usage.getFromMs());
    return table.isEmpty() ? "No job has run since " + from + "." : "Since " + from + ":\n" + table;
  }

  private String name(UsageRow row) {
    if (row.getName().isEmpty()) {
      return "(other queues)";
    }
    return by == By.TEAM && !row.getIsTeam() ? row.getName() + " (a queue)" : row.getName();
  }
}
