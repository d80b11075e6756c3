package squall.cli.fleet;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.FleetsGrpc;
import squall.api.ListTeamsReply;
import squall.api.ListTeamsRequest;
import squall.api.SetTeamRequest;
import squall.api.Team;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.Converters;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Table;
import squall.client.SquallClient;

@Command(
    description = {
      "Show, make, change or remove a team of queues.",
      "The fleet is shared among teams first, and then among each team's queues."
    },
    footer = {"  squall team fw --queue-prefix fw- --weight 4 --max-slots 5000", "  squall team"})
final class TeamCommand extends ClientCommand {
  @Parameters(arity = "0..1", paramLabel = "NAME", description = "One team.")
  private String name = "";

  @Option(
      names = "--queue-prefix",
      paramLabel = "TEXT",
      description = "Its queues are those that start with this. A new team needs it.")
  private @Nullable String queuePrefix;

  @Option(
      names = "--weight",
      paramLabel = "N",
      converter = Converters.Positive.class,
      description = "Its share of slots against other teams. Default: 1.")
  private @Nullable Integer weight;

  @Option(
      names = "--max-slots",
      paramLabel = "N",
      converter = Converters.Natural.class,
      description = "The most slots that its jobs may hold at once. 0 lifts the limit.")
  private @Nullable Integer maxSlots;

  @Option(names = "--remove", description = "Remove it. Its queues, jobs and usage stay.")
  private boolean remove;

  @Mixin private JsonOption json = new JsonOption();

  TeamCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    boolean sets = queuePrefix != null || weight != null || maxSlots != null;
    if ((sets || remove) && name.isEmpty()) {
      throw CliException.usage("Name the team, as in: squall team fw --queue-prefix fw-");
    }
    if (sets && remove) {
      throw CliException.usage("--remove takes no settings.");
    }
    if (sets) {
      Team team = client.setTeam(settings());
      json.print(terminal, team, () -> table(List.of(team)));
      return ExitCode.OK;
    }
    var request = ListTeamsRequest.newBuilder().setName(name).build();
    ListTeamsReply reply = client.call(FleetsGrpc.getListTeamsMethod(), request);
    if (reply.getTeamsCount() == 0 && !name.isEmpty()) {
      throw CliException.usage("There is no team '%s'. `squall team` lists them.", name);
    }
    if (remove) {
      client.removeTeam(name);
    }
    json.print(
        terminal, reply, () -> remove ? "The team is removed." : table(reply.getTeamsList()));
    return ExitCode.OK;
  }

  private SetTeamRequest settings() {
    SetTeamRequest.Builder request = SetTeamRequest.newBuilder().setName(name);
    Optional.ofNullable(queuePrefix).ifPresent(request::setQueuePrefix);
    Optional.ofNullable(weight).ifPresent(request::setWeight);
    Optional.ofNullable(maxSlots).ifPresent(request::setMaxSlots);
    return request.build();
  }

  private static String table(List<Team> teams) {
    Table table =
        new Table("TEAM", "QUEUE PREFIX", "WEIGHT", "MAX SLOTS", "SLOTS", "RUNNING", "QUEUED");
    for (Team team : teams) {
      Object limit = team.getMaxSlots() == 0 ? "-" : (Object) team.getMaxSlots();
      table.row(
          team.getName(),
          team.getQueuePrefix(),
          team.getWeight(),
          limit,
          team.getRunningSlots(),
          team.getRunning(),
          team.getQueued());
    }
    return table.isEmpty() ? "There are no teams." : table.toString();
  }
}
