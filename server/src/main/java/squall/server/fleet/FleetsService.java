package squall.server.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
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
import squall.api.Pool;
import squall.api.Queue;
import squall.api.RetireReply;
import squall.api.RetireRequest;
import squall.api.Sample;
import squall.api.SetFleetRequest;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.api.Timeline;
import squall.api.TimelineRequest;
import squall.api.Token;
import squall.core.model.Shapes;
import squall.core.proto.LaneRoom;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Specs;
import squall.server.lease.Balancer;
import squall.server.lease.Sessions;

/** The machines, and how queues share them. */
public final class FleetsService extends FleetsGrpc.FleetsImplBase {
  private static final int MAX_RETIRED_AT_ONCE = 20_000;

  private final FrontParts parts;
  private final Machines machines;
  private final QueueSettings queues;
  private final Survey<FleetRequest, Fleet> headcounts;
  private final Drains drains;
  private final Groups groups;
  private final Retirements retirements;
  private final Consolidator consolidator;
  private final Historian historian;

  public FleetsService(
      FrontParts parts, Sessions sessions, Machines machines, QueueSettings queues) {
    this.parts = parts;
    this.machines = machines;
    this.queues = queues;
    Recent<FleetRequest, Fleet> headcount =
        new Recent<>(
            parts.loop(),
            sessions,
            request -> Headcount.of(parts.cluster().self(), sessions.alive(), request));
    headcounts = new Survey<>(parts, "fleet", FleetRequest.parser(), Fleet.parser(), headcount);
    drains = new Drains(parts, sessions);
    groups = new Groups(parts, sessions);
    retirements = new Retirements(parts, sessions, drains::apply);
    sessions.onJoin(
        session -> {
          drains.apply(session);
          retirements.onJoin(session);
        });
    consolidator = new Consolidator(parts, sessions);
    historian =
        new Historian(parts, sessions, machines.growth(), new Balancer(parts, sessions)::review);
  }

  /** The whole cluster as of a few seconds ago. Any thread may ask. */
  public Sample latestSample() {
    return historian.latest();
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
  public Tally tally() {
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
          return () -> change(request, token);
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
  public void getTimeline(TimelineRequest request, StreamObserver<Timeline> caller) {
    Calls.answer(
        parts.loop(), caller, () -> () -> completedFuture(historian.after(request.getAfterMs())));
  }

  private static Token unlimitedToken() {
    Token token = Caller.TOKEN.get();
    if (!token.getQueuePrefix().isEmpty() || token.hasMaxPriority()) {
      throw Refusal.Kind.FORBIDDEN.because("A limited token cannot steer the whole fleet.");
    }
    return token;
  }

  private static void checkGroup(String name) {
    if (name.isEmpty()) {
      throw Refusal.Kind.INVALID.because("Name the group: its workers have the label group=NAME.");
    }
    Checks.atMost("Characters in a group's name", name.length(), Limits.NAME_BYTES);
  }

  private CompletableFuture<Fleet> fleet(FleetRequest request) {
    return headcounts
        .ask(request)
        .thenCombine(
            parts.hints().refresh(),
            (results, _) ->
                Headcount.merge(results.answers().values(), request)
                    .addAllSilentServers(results.silent())
                    .setWantedSlots(Historian.wantedSlots(parts.board()))
                    .setMachineHours(historian.latest().getMachineHours())
                    .addAllDrains(drains.list())
                    .setBraked(parts.board().braked())
                    .setConsolidate(consolidator.isOn())
                    .build());
  }

  private CompletableFuture<Done> change(SetFleetRequest request, Token token) {
    CompletableFuture<?> done = completedFuture(true);
    if (request.hasUndrain()) {
      done = done.thenCompose(_ -> drains.lift(request.getUndrain()));
    }
    if (request.hasDrain()) {
      done = done.thenCompose(_ -> drains.add(request.getDrain()));
    }
    if (request.hasConsolidate()) {
      done = done.thenCompose(_ -> consolidator.turn(request.getConsolidate()));
    }
    if (request.hasBraked()) {
      done = done.thenCompose(_ -> queues.brake(request.getBraked(), token));
    }
    return done.thenApply(_ -> Done.getDefaultInstance());
  }
}
