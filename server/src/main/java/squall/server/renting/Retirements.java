package squall.server.renting;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import squall.api.Order;
import squall.api.Preemptible;
import squall.api.RetireReply;
import squall.api.RetireRequest;
import squall.server.FrontParts;
import squall.server.fleet.Survey;
import squall.server.lease.Session;
import squall.server.lease.Sessions;
import squall.server.proto.RetirePart;

/**
 * Has idle workers exit, so that their machines can be removed. A grant may be on its way to one
 * that looks idle. So it is first drained, and told to leave only once it has said that it holds
 * nothing; otherwise it goes back to work. Nothing is stored, so no drain outlives a caller that
 * dies.
 */
public final class Retirements {
  private static final int REVIEW_MS = 200;

  /** A worker of a crowded server may take a renewal's time to say that it is empty. */
  private static final int PATIENCE_MS = 30_000;

  private static final int KEEP_MS = 600_000;
  private static final int MAX_KEPT = 100_000;

  private final FrontParts parts;
  private final Sessions sessions;
  private final Consumer<Session> restore;
  private final Survey<RetireRequest, RetirePart> survey;

  /** Since when each has been drained or told to leave. */
  private final Map<Session, Long> retiring = new LinkedHashMap<>();

  /** When each left, by name; the earliest first. */
  private final SequencedMap<String, Long> left = new LinkedHashMap<>();

  /** {@code restore} gives a session the order that it would have had without this. */
  public Retirements(FrontParts parts, Sessions sessions, Consumer<Session> restore) {
    this.parts = parts;
    this.sessions = sessions;
    this.restore = restore;
    survey =
        new Survey<>(parts, "retire", RetireRequest.parser(), RetirePart.parser(), this::retireOwn);
  }

  public CompletableFuture<RetireReply> retire(RetireRequest request) {
    return survey.ask(request).thenApply(this::merge);
  }

  /** A name that left one server may be back at another, or at one that is slow to say so. */
  private RetireReply merge(Survey.Results<RetirePart> results) {
    Set<String> gone = new LinkedHashSet<>();
    if (parts.cluster().members().stream()
        .noneMatch(member -> member.reachable() && results.silent().contains(member.name()))) {
      results.answers().values().forEach(part -> gone.addAll(part.getLeftList()));
      results.answers().values().forEach(part -> part.getPresentList().forEach(gone::remove));
    }
    return RetireReply.newBuilder().addAllLeft(gone).build();
  }

  /** A worker that is back has not left. */
  public void onJoin(Session session) {
    left.remove(session.hello().getWorker());
  }

  private CompletableFuture<RetirePart> retireOwn(RetireRequest request) {
    Set<String> names = Set.copyOf(request.getMachinesList());
    boolean wasAtRest = retiring.isEmpty();
    sessions
        .all()
        .filter(session -> names.contains(session.hello().getWorker()))
        .filter(session -> MachineGroups.isMember(session, request.getGroup()))
        .filter(session -> request.getNow() || request.getWhenMovable() || isIdle(session))
        .forEach(
            session -> {
              retiring.putIfAbsent(session, parts.loop().nowMs());
              order(session, request);
            });
    if (wasAtRest && !retiring.isEmpty()) {
      parts.loop().schedule(REVIEW_MS, this::review);
    }
    forgetOld();
    List<String> gone = request.getMachinesList().stream().filter(left::containsKey).toList();
    List<String> present =
        sessions
            .all()
            .map(it -> it.hello().getWorker())
            .filter(names::contains)
            .distinct()
            .toList();
    return completedFuture(RetirePart.newBuilder().addAllLeft(gone).addAllPresent(present).build());
  }

  private static void order(Session session, RetireRequest request) {
    if (request.getNow() || (request.getWhenMovable() && canSaveAll(session))) {
      session.order(Order.ORDER_LEAVE);
    } else if (isIdle(session)) {
      session.order(Order.ORDER_DRAIN);
    } else {
      session.dismissWhenMovable();
    }
  }

  private static boolean isIdle(Session session) {
    return session.status().getBusySlots() == 0;
  }

  /** Jobs with a checkpoint signal need not have saved yet. */
  private static boolean canSaveAll(Session session) {
    int signalled =
        session.status().getPreemptibleList().stream().mapToInt(Preemptible::getSlots).sum();
    return !isIdle(session) && signalled >= session.status().getBusySlots();
  }

  private void review() {
    long nowMs = parts.loop().nowMs();
    for (Session session : List.copyOf(retiring.keySet())) {
      if (session.isClosed()) {
        retiring.remove(session);
        if (session.isDismissed()) {
          left.putLast(session.hello().getWorker(), nowMs);
        }
      } else if (session.isSafeToStop()) {
        session.order(Order.ORDER_LEAVE);
      } else if (!session.isDismissed()
          && (session.status().getBusySlots() > 0
              || nowMs - retiring.getOrDefault(session, nowMs) > PATIENCE_MS)) {
        retiring.remove(session);
        restore.accept(session);
      }
    }
    forgetOld();
    if (!retiring.isEmpty()) {
      parts.loop().schedule(REVIEW_MS, this::review);
    }
  }

  private void forgetOld() {
    long sinceMs = parts.loop().nowMs() - KEEP_MS;
    while (!left.isEmpty() && (left.size() > MAX_KEPT || left.firstEntry().getValue() < sinceMs)) {
      left.pollFirstEntry();
    }
  }
}
