package squall.server.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import squall.api.Done;
import squall.api.Hello;
import squall.api.Order;
import squall.server.FrontParts;
import squall.server.board.Board;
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
final class Consolidator {
  private static final String SETTING = "fleet/consolidate";
  private static final int ROUND_MS = 2_000;

  private final FrontParts parts;
  private final Sessions sessions;
  private final Survey<Done, Occupancies> occupancies;
  private final Survey<Occupancies, Done> dismissals;

  Consolidator(FrontParts parts, Sessions sessions) {
    this.parts = parts;
    this.sessions = sessions;
    occupancies =
        new Survey<>(parts, "occupancy", Done.parser(), Occupancies.parser(), _ -> describe());
    dismissals = new Survey<>(parts, "dismiss", Occupancies.parser(), Done.parser(), this::dismiss);
    parts.loop().execute(this::round);
  }

  boolean isOn() {
    return parts.cluster().settings().containsKey(SETTING);
  }

  CompletableFuture<?> turn(boolean on, Stamp stamp) {
    return Settings.change(parts, SETTING, on ? ByteString.copyFromUtf8("on") : null, stamp);
  }

  private void round() {
    Board board = parts.board();
    boolean mayPack =
        isOn()
            && !board.hasWork()
            && !board.anyStalled()
            && !board.braked()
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
        .filter(session -> session.status().getBusySlots() > 0 && session.pull().freeSlots() > 0)
        .forEach(session -> answer.addMachines(occupancy(session)));
    return completedFuture(
        answer.setUnsettled(sessions.alive().anyMatch(Session::isDismissed)).build());
  }

  private Occupancy occupancy(Session session) {
    Hello hello = session.hello();
    long freeMemoryMib = Math.max(0, session.pull().freeMemoryMib());
    String kind =
        "%s %s %s"
            .formatted(
                new TreeMap<>(hello.getLabelsMap()),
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
        .setMovable(session.status().getMovable() && !usesResources(session))
        .build();
  }

  /** Packing does not count resources, so such jobs might find no other machine. */
  private static boolean usesResources(Session session) {
    return session.status().getBusyResourcesMap().values().stream().anyMatch(count -> count != 0);
  }

  private CompletableFuture<Done> dismiss(Occupancies leavers) {
    for (Occupancy leaver : leavers.getMachinesList()) {
      Session session = sessions.find(leaver.getSession());
      if (session != null && leaver.getServer().equals(parts.cluster().self())) {
        session.order(Order.ORDER_LEAVE);
      }
    }
    return completedFuture(Done.getDefaultInstance());
  }
}
