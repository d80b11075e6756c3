package squall.server.fleet.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import squall.api.Autoscaler;
import squall.api.Done;
import squall.api.FitReply;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.FleetsGrpc;
import squall.api.Group;
import squall.api.GroupRequest;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.ListPoolsReply;
import squall.api.ListPoolsRequest;
import squall.api.ListQueuesReply;
import squall.api.ListQueuesRequest;
import squall.api.ListTeamsReply;
import squall.api.ListTeamsRequest;
import squall.api.OtherAutoscalers;
import squall.api.Pool;
import squall.api.Queue;
import squall.api.RemoveTeamRequest;
import squall.api.RetireReply;
import squall.api.RetireRequest;
import squall.api.Sample;
import squall.api.SetFleetRequest;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.api.SetTeamRequest;
import squall.api.Team;
import squall.api.Timeline;
import squall.api.TimelineRequest;
import squall.api.Token;
import squall.api.UsageReply;
import squall.api.UsageRequest;
import squall.core.model.Shapes;
import squall.core.proto.LaneRoom;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.fleet.Freshness;
import squall.server.fleet.Headcount;
import squall.server.fleet.Machines;
import squall.server.fleet.Prospects;
import squall.server.fleet.Recent;
import squall.server.fleet.SlowMachines;
import squall.server.fleet.Survey;
import squall.server.history.ClusterTotals;
import squall.server.history.Historian;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Rights;
import squall.server.jobs.input.Specs;
import squall.server.jobs.input.Stamp;
import squall.server.lease.Balancer;
import squall.server.lease.Sessions;
import squall.server.renting.Autoscalers;
import squall.server.renting.Consolidator;
import squall.server.renting.MachineGroups;
import squall.server.renting.Retirements;
import squall.server.sharing.QueueSettings;
import squall.server.sharing.Teams;
import squall.server.sharing.UsageReports;

/** The machines, and how queues share them. */
public final class FleetsService extends FleetsGrpc.FleetsImplBase {
  private static final int MAX_RETIRED_AT_ONCE = 20_000;

  private final FrontParts parts;
  private final Machines machines;
  private final QueueSettings queues;
  private final Survey<FleetRequest, Fleet> headcounts;
  private final Teams teams;
  private final UsageReports usage;
  private final Drains drains;
  private final MachineGroups groups;
  private final Retirements retirements;
  private final Autoscalers autoscalers;
  private final Consolidator consolidator;
  private final Historian historian;

  public FleetsService(
      FrontParts parts, Sessions sessions, Machines machines, QueueSettings queues) {
    this.parts = parts;
    this.machines = machines;
    this.queues = queues;
    teams = new Teams(queues);
    Recent<FleetRequest, Fleet> headcount =
        new Recent<>(
            parts.loop(),
            sessions,
            request -> Headcount.of(parts.cluster().self(), sessions, request));
    headcounts = new Survey<>(parts, "fleet", FleetRequest.parser(), Fleet.parser(), headcount);
    drains = new Drains(parts, sessions);
    groups = new MachineGroups(parts, sessions);
    autoscalers = new Autoscalers(parts);
    retirements = new Retirements(parts, sessions, drains::apply);
    sessions.onJoin(
        session -> {
          drains.apply(session);
          retirements.onJoin(session);
        });
    consolidator = new Consolidator(parts, sessions);
    historian =
        new Historian(parts, sessions, machines.growth(), new Balancer(parts, sessions)::review);
    usage = new UsageReports(parts, historian.fleetCost());
    sessions.dispatcher().setFleetSize(() -> historian.latest().getMachines());
    Prospects prospects =
        new Prospects(
            parts,
            sessions,
            () -> Math.max(0, historian.latest().getSlots() - historian.latest().getBusySlots()));
    sessions.dispatcher().setOtherMachines(prospects);
    sessions.onSpeedReport(new SlowMachines(parts, sessions, prospects)::hear);
  }

  /** The whole cluster as of a few seconds ago. Any thread may ask. */
  public Sample latestSample() {
    return historian.latest();
  }

  /** Is told of the teams every few seconds, on the front's loop. */
  public void onTeams(Consumer<List<Team>> listener) {
    historian.onTeams(listener);
  }

  /** Whether started jobs fill their share of some server's heap. Any thread may ask. */
  public boolean isShortForStarted() {
    return parts.memory().startedShortage() != null;
  }

  /** The same for the queues and lanes of waiting jobs. */
  public boolean isShortForWaiting() {
    return parts.memory().laneRoom() != LaneRoom.LANE_ROOM_FOR_ALL;
  }

  /** Any thread may ask. */
  public ClusterTotals tally() {
    return historian.tally();
  }

  @Override
  public void getFleet(FleetRequest request, StreamObserver<Fleet> caller) {
    Calls.answer(
        parts.loop(),
        caller,
        () -> {
          Checks.atMost("Bytes in `labels`", request.getSerializedSize(), Limits.JOB_BYTES);
          return () -> fleet(request);
        });
  }

  @Override
  public void setFleet(SetFleetRequest request, StreamObserver<Done> caller) {
    Calls.answer(
        parts.loop(),
        caller,
        () -> {
          Token token = unlimitedToken();
          if (request.hasDrain()) {
            Drains.check(request.getDrain());
          }
          if (request.hasUndrain()) {
            Drains.check(request.getUndrain());
          }
          Stamp stamp = Stamp.of(scopeOf(request), request.getKey(), request);
          return () -> change(request, token, stamp);
        });
  }

  @Override
  public void getGroup(GroupRequest request, StreamObserver<Group> caller) {
    Calls.answer(
        parts.loop(),
        caller,
        () -> {
          checkGroup(request.getName());
          return () -> groups.describe(request.getName());
        });
  }

  @Override
  public void retire(RetireRequest request, StreamObserver<RetireReply> caller) {
    Calls.answer(
        parts.loop(),
        caller,
        () -> {
          var _ = unlimitedToken();
          checkGroup(request.getGroup());
          Checks.atMost("Names in `machines`", request.getMachinesCount(), MAX_RETIRED_AT_ONCE);
          return () -> retirements.retire(request);
        });
  }

  @Override
  public void announce(Autoscaler request, StreamObserver<OtherAutoscalers> caller) {
    Calls.answer(
        parts.loop(),
        caller,
        () -> {
          var _ = unlimitedToken();
          return autoscalers.announce(request);
        });
  }

  @Override
  public void fit(JobSpec job, StreamObserver<FitReply> caller) {
    Calls.answer(
        parts.loop(),
        caller,
        () -> {
          Checks.atMost("Bytes in a job", job.getSerializedSize(), Limits.JOB_BYTES);
          Specs.checkCountedThings(job);
          Shape shape = Shapes.of(job);
          return () -> machines.fit(shape);
        });
  }

  @Override
  public void listQueues(ListQueuesRequest request, StreamObserver<ListQueuesReply> caller) {
    Calls.answer(parts.loop(), caller, () -> () -> queues.list(request));
  }

  @Override
  public void setQueue(SetQueueRequest request, StreamObserver<Queue> caller) {
    Calls.answer(parts.loop(), caller, () -> queues.set(request, Caller.TOKEN.get()));
  }

  @Override
  public void listPools(ListPoolsRequest request, StreamObserver<ListPoolsReply> caller) {
    Calls.answer(parts.loop(), caller, () -> () -> queues.listPools(request));
  }

  @Override
  public void setPool(SetPoolRequest request, StreamObserver<Pool> caller) {
    Calls.answer(parts.loop(), caller, () -> queues.setPool(request, Caller.TOKEN.get()));
  }

  @Override
  public void listTeams(ListTeamsRequest request, StreamObserver<ListTeamsReply> caller) {
    Calls.answerOnLoop(parts.loop(), caller, () -> teams.list(request.getName()));
  }

  @Override
  public void setTeam(SetTeamRequest request, StreamObserver<Team> caller) {
    Calls.answer(parts.loop(), caller, () -> teams.set(request, Caller.TOKEN.get()));
  }

  @Override
  public void removeTeam(RemoveTeamRequest request, StreamObserver<Done> caller) {
    Calls.answer(parts.loop(), caller, () -> teams.remove(request, Caller.TOKEN.get()));
  }

  @Override
  public void getUsage(UsageRequest request, StreamObserver<UsageReply> caller) {
    Calls.answer(parts.loop(), caller, () -> usage.get(request));
  }

  @Override
  public void getTimeline(TimelineRequest request, StreamObserver<Timeline> caller) {
    Calls.answer(
        parts.loop(), caller, () -> () -> completedFuture(historian.after(request.getAfterMs())));
  }

  private static Token unlimitedToken() {
    Token token = Caller.TOKEN.get();
    Rights.checkSteering(token, "steer the whole fleet");
    return token;
  }

  private static void checkGroup(String name) {
    if (name.isEmpty()) {
      throw Refusal.Kind.INVALID.because("Name the group: its workers have the label group=NAME.");
    }
    Checks.atMost("Characters in a group's name", name.length(), Limits.NAME_BYTES);
  }

  private CompletableFuture<Fleet> fleet(FleetRequest request) {
    CompletableFuture<Fleet.Builder> settings =
        drains
            .list()
            .thenCombine(
                Freshness.refreshBoard(parts),
                (inForce, heardAll) ->
                    Fleet.newBuilder()
                        .setWantedSlots(Historian.wantedSlots(parts.board()))
                        .setIncomplete(!heardAll)
                        .addAllDrains(inForce)
                        .setBraked(parts.board().braked())
                        .setConsolidate(consolidator.isOn()));
    return headcounts
        .ask(request)
        .thenCombine(
            settings,
            (results, fleet) ->
                fleet
                    .mergeFrom(Headcount.merge(results.answers().values(), request).build())
                    .addAllSilentServers(results.silent())
                    .setMachineHours(historian.latest().getMachineHours())
                    .setUnaccounted(
                        fleet.getUnaccounted() && (fleet.getIncomplete() || anyJobRuns()))
                    .build());
  }

  private boolean anyJobRuns() {
    return parts.board().queues().stream().anyMatch(queue -> queue.running() > 0);
  }

  /** Calls that share a scope have the same first step, so a conflict comes before any change. */
  private static String scopeOf(SetFleetRequest request) {
    return "set fleet "
        + request.getAllFields().keySet().stream().map(FieldDescriptor::getNumber).toList();
  }

  private CompletableFuture<Done> change(SetFleetRequest request, Token token, Stamp stamp) {
    List<Supplier<CompletableFuture<?>>> steps = new ArrayList<>();
    if (request.hasUndrain()) {
      steps.add(() -> drains.lift(request.getUndrain(), stamp.step("undrain")));
    }
    if (request.hasDrain()) {
      drains.checkRoomFor(request.getDrain());
      steps.add(() -> drains.add(request.getDrain(), stamp.step("drain")));
    }
    if (request.hasConsolidate()) {
      steps.add(() -> consolidator.turn(request.getConsolidate(), stamp.step("consolidate")));
    }
    if (request.hasBraked()) {
      steps.add(() -> queues.brake(request.getBraked(), token, stamp.step("brake")));
    }
    CompletableFuture<?> done = steps.isEmpty() ? completedFuture(true) : steps.removeFirst().get();
    for (Supplier<CompletableFuture<?>> step : steps) {
      done = done.thenCompose(_ -> Calls.afterSaving(step.get()));
    }
    return done.thenApply(_ -> Done.getDefaultInstance());
  }
}
