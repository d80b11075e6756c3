package squall.server.renting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import squall.api.Done;
import squall.api.Hello;
import squall.core.model.FlatLeases;
import squall.core.model.JobId;
import squall.core.proto.JobsQuery;
import squall.core.proto.Query;
import squall.server.FrontParts;
import squall.server.board.Board;
import squall.server.board.QueueView;
import squall.server.fleet.ClusterSettingsClient;
import squall.server.fleet.Survey;
import squall.server.jobs.input.Stamp;
import squall.server.lease.Session;
import squall.server.lease.Sessions;
import squall.server.proto.Occupancies;
import squall.server.proto.Occupancy;

/**
 * In the tail of a campaign, if the operator has asked for it, sends nearly empty machines away.
 * One server does this for all. If two did at once, more might leave than there is room for, which
 * would cost time but no job.
 */
public final class Consolidator {
  private static final String SETTING = "fleet/consolidate";
  private static final int ROUND_MS = 2_000;
  private static final int PINNED_MS = 30_000;

  private final FrontParts parts;
  private final Sessions sessions;
  private final Survey<Done, Occupancies> occupancies;
  private final Survey<Occupancies, Done> dismissals;

  /** The machines that are to leave, unless a hold would keep their jobs from starting again. */
  private final Set<Session> examined = new HashSet<>();

  /** The sessions that lately had such a job. */
  private final Set<Long> pinned = new HashSet<>();

  public Consolidator(FrontParts parts, Sessions sessions) {
    this.parts = parts;
    this.sessions = sessions;
    occupancies =
        new Survey<>(parts, "occupancy", Done.parser(), Occupancies.parser(), _ -> describe());
    dismissals = new Survey<>(parts, "dismiss", Occupancies.parser(), Done.parser(), this::dismiss);
    parts.loop().execute(this::round);
  }

  /**
   * In one scenario, consolidation cut the machine-hours after the queue emptied from 30.6 to 6.8
   * (docs/campaign-speed.md). Off, since it restarts sound jobs and makes their workers exit. Turn
   * it on where an exit releases a rented machine and jobs save on request. See
   * journal/tail-across-servers.md.
   */
  public boolean isOn() {
    return parts.cluster().settings().containsKey(SETTING);
  }

  public CompletableFuture<?> turn(boolean on, Stamp stamp) {
    return ClusterSettingsClient.change(
        parts, SETTING, on ? ByteString.copyFromUtf8("on") : null, stamp);
  }

  private void round() {
    Board board = parts.board();
    boolean mayPack =
        isOn()
            && !board.hasWork()
            && !board.anyStalled()
            && !board.braked()
            && board.diskShortage() == null
            && Stream.of(board.queues(), board.pools(), board.teams())
                .flatMap(Collection::stream)
                .noneMatch(QueueView::isOverItsLimit)
            && parts.memory().startedShortage() == null;
    CompletableFuture<?> done =
        mayPack && parts.cluster().leadsHere(Board.POLICY_HOME)
            ? occupancies.ask(Done.getDefaultInstance()).thenCompose(this::pack)
            : completedFuture(true);
    var _ = done.thenRun(() -> parts.loop().schedule(ROUND_MS, this::round));
  }

  /** Waits for those that are leaving, whose jobs will take some of the room. */
  private CompletableFuture<?> pack(Survey.Results<Occupancies> results) {
    if (results.answers().values().stream().anyMatch(Occupancies::getUnsettled)) {
      return completedFuture(true);
    }
    List<Occupancy> machines =
        results.answers().values().stream().flatMap(o -> o.getMachinesList().stream()).toList();
    return dismissals.ask(
        Occupancies.newBuilder().addAllMachines(Packing.leavers(machines)).build());
  }

  private CompletableFuture<Occupancies> describe() {
    Occupancies.Builder answer = Occupancies.newBuilder();
    sessions
        .alive()
        .filter(session -> !session.isDraining() && session.status().getQuarantine().isEmpty())
        .filter(session -> session.status().getProvisionalFailures() == 0)
        .filter(session -> session.status().getBusySlots() > 0 && session.pull().freeSlots() > 0)
        .forEach(session -> answer.addMachines(occupancy(session)));
    examined.removeIf(Session::isClosed);
    boolean unsettled = sessions.alive().anyMatch(it -> it.isDismissed() || examined.contains(it));
    return completedFuture(answer.setUnsettled(unsettled).build());
  }

  private Occupancy occupancy(Session session) {
    Hello hello = session.hello();
    long freeMemoryMib = Math.max(0, session.pull().freeMemoryMib());
    String kind =
        "%s %s %s %s"
            .formatted(
                new TreeMap<>(hello.getLabelsMap()),
                hello.getDedicated(),
                new TreeSet<>(hello.getSecretsList()),
                session.status().getFailedSetupsCount());
    return Occupancy.newBuilder()
        .setServer(parts.cluster().self())
        .setSession(session.id())
        .setKind(Hashing.murmur3_128().hashString(kind, UTF_8).asLong())
        .setBusySlots(session.status().getBusySlots())
        .setFreeSlots((int) session.pull().freeSlots())
        .setBusyMemoryMib(Math.max(0, hello.getMemoryMib() - freeMemoryMib))
        .setFreeMemoryMib(freeMemoryMib)
        .setMovable(
            session.status().getMovable()
                && !usesResources(session)
                && !pinned.contains(session.id()))
        .build();
  }

  /** Packing does not count resources, so such jobs might find no other machine. */
  private static boolean usesResources(Session session) {
    return session.status().getBusyResourcesMap().values().stream().anyMatch(count -> count != 0);
  }

  private CompletableFuture<Done> dismiss(Occupancies leavers) {
    for (Occupancy leaver : leavers.getMachinesList()) {
      Session session = sessions.find(leaver.getSession());
      if (session != null
          && leaver.getServer().equals(parts.cluster().self())
          && examined.add(session)) {
        session.onNextRenewal(leases -> dismissUnlessHeld(session, leases));
      }
    }
    return completedFuture(Done.getDefaultInstance());
  }

  private void dismissUnlessHeld(Session session, FlatLeases leases) {
    Map<Integer, JobsQuery.Builder> questions = new TreeMap<>();
    for (int i = 0; i < leases.count(); i++) {
      JobId job = leases.job(i);
      questions
          .computeIfAbsent(
              job.partition(parts.partitions().count()),
              _ -> JobsQuery.newBuilder().setBrief(true).setOnlyHeld(true))
          .addJobs(job.toRef());
    }
    CompletableFuture<Boolean> held = completedFuture(false);
    for (var question : questions.entrySet()) {
      Query query = Query.newBuilder().setJobs(question.getValue()).build();
      held =
          held.thenCombine(
              parts.partitions().query(question.getKey(), query),
              (any, reply) -> any || reply.getJobsCount() > 0);
    }
    var _ =
        held.exceptionally(_ -> true)
            .thenAccept(
                stays -> {
                  examined.remove(session);
                  if (stays) {
                    pinned.add(session.id());
                    parts.loop().schedule(PINNED_MS, () -> pinned.remove(session.id()));
                  } else {
                    session.dismissWhenMovable();
                  }
                });
  }
}
