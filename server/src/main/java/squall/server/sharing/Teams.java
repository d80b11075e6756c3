package squall.server.sharing;

import static squall.server.call.Refusal.Kind.INVALID;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.Action;
import squall.api.Done;
import squall.api.Limits;
import squall.api.ListTeamsReply;
import squall.api.RemoveTeamRequest;
import squall.api.SetQueueRequest;
import squall.api.SetTeamRequest;
import squall.api.Team;
import squall.api.Token;
import squall.core.model.TeamKeys;
import squall.core.proto.Order;
import squall.core.proto.Ruling;
import squall.core.proto.SetPolicy;
import squall.server.board.Board;
import squall.server.board.QueueView;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Rights;
import squall.server.jobs.input.Stamp;

/**
 * Shows and changes teams. Each call is checked on any thread, and gives what the loop is to do.
 */
public record Teams(QueueSettings settings) {
  public CompletableFuture<ListTeamsReply> list(String name) {
    return settings
        .currentBoard()
        .thenApply(
            board ->
                describe(board).stream().filter(it -> name.isEmpty() || it.getName().equals(name)))
        .thenApply(teams -> ListTeamsReply.newBuilder().addAllTeams(teams.toList()).build());
  }

  public Supplier<CompletableFuture<Team>> set(SetTeamRequest request, Token token) {
    String name = request.getName();
    SetPolicy.Builder change = change(name, token);
    StringBuilder detail = new StringBuilder(name);
    if (request.hasQueuePrefix()) {
      checkName("a team's queue prefix", request.getQueuePrefix());
      change.setQueuePrefix(request.getQueuePrefix());
      detail.append(" queue-prefix ").append(request.getQueuePrefix());
    }
    if (request.hasWeight()) {
      QueueSettings.checkWeight("team", request.getWeight());
      change.getSettingsBuilder().setWeight(request.getWeight());
      detail.append(" weight ").append(request.getWeight());
    }
    if (request.hasMaxSlots()) {
      Checks.inRange("max_slots", request.getMaxSlots(), QueueSettings.MAX_CAP);
      change.getSettingsBuilder().setMaxRunning(request.getMaxSlots());
      detail.append(" max-slots ").append(request.getMaxSlots());
    }
    Order.Builder order =
        Stamp.of("set team " + name, request.getKey(), request)
            .order()
            .setSetPolicy(change)
            .setAudit(Action.newBuilder().setWhat("set team").setDetail(detail.toString()));
    Team removed = Team.newBuilder().setName(name).build();
    return () ->
        settings
            .announce(order, token)
            .thenCompose(_ -> list(name))
            .thenApply(found -> found.getTeamsCount() == 0 ? removed : found.getTeams(0));
  }

  public Supplier<CompletableFuture<Done>> remove(RemoveTeamRequest request, Token token) {
    String name = request.getName();
    Order.Builder order =
        Stamp.of("remove team " + name, request.getKey(), request)
            .order()
            .setSetPolicy(change(name, token).setQueuePrefix(""))
            .setAudit(Action.newBuilder().setWhat("remove team").setDetail(name));
    return () -> settings.announce(order, token).thenApply(_ -> Done.getDefaultInstance());
  }

  /** Throws if a partition has refused a change to a team. */
  static void check(Ruling ruling) {
    switch (ruling) {
      case RULING_NO_SUCH_TEAM ->
          throw INVALID.because(
              "There is no such team. To make it, give its queues' prefix (--queue-prefix).");
      case RULING_TEAMS_OVERLAP ->
          throw INVALID.because(
              "Some queues would be in two teams: no team's prefix may start with another's."
                  + " `squall team` lists them.");
      case RULING_TOO_MANY_TEAMS ->
          throw INVALID.because(
              "There are " + Limits.TEAMS + " teams, which is the limit. Remove one.");
      default -> {}
    }
  }

  /** By name. */
  public static List<Team> describe(Board board) {
    Map<String, Team.Builder> teams = new TreeMap<>();
    for (QueueView team : board.teams()) {
      if (!team.policy().getQueuePrefix().isEmpty()) {
        teams.put(
            team.name(),
            Team.newBuilder()
                .setName(TeamKeys.name(team.name()))
                .setQueuePrefix(team.policy().getQueuePrefix())
                .setWeight(team.weight())
                .setMaxSlots(team.policy().getMaxRunning())
                .setRunning(team.running())
                .setRunningSlots(team.runningSlots()));
      }
    }
    for (QueueView queue : board.queues()) {
      QueueView own = queue.team();
      Team.Builder team = own == null ? null : teams.get(own.name());
      if (team != null) {
        team.setQueued(team.getQueued() + queue.unfinished() - queue.running());
      }
    }
    return teams.values().stream().map(Team.Builder::build).toList();
  }

  private static SetPolicy.Builder change(String name, Token token) {
    checkName("a team's name", name);
    Rights.checkSteering(token, "change a team");
    return SetPolicy.newBuilder()
        .setSettings(SetQueueRequest.newBuilder().setName(TeamKeys.of(name)));
  }

  private static void checkName(String what, String text) {
    Checks.name(what, text);
    if (text.isBlank()) {
      throw INVALID.because("Give " + what + ", which cannot be blank.");
    }
  }
}
