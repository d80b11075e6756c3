package squall.server.chores;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import squall.core.proto.Delivered;
import squall.core.proto.Order;
import squall.core.proto.OutboxQuery;
import squall.core.proto.OutboxState;
import squall.core.proto.Parcel;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.call.SharedRead;
import squall.server.route.Partitions;

/**
 * Carries notices from a partition's outbox to each addressee by itself, a parcel at a time. Every
 * step is harmless to repeat, so any server may do it: the partition's leader, and one whose caller
 * is waiting. The front's loop owns it.
 */
public final class OutboxRelay {
  private static final int RETRY_MS = 250;

  /**
   * After all servers reboot, every partition greets every other. That goes on in the background,
   * on so many routes at a time.
   */
  private static final int GREETINGS_AT_ONCE = 16;

  /** About a third of the pace at which a replica acts on a sweep with scattered states. */
  private static final int JOBS_IN_MS = 30_000;

  private record Route(int home, int to) {}

  private final FrontParts parts;
  private final Partitions partitions;

  /** Each delivers one parcel, and gives the number up to which the addressee has all notices. */
  private final Map<Route, SharedRead<Long>> trips = new HashMap<>();

  /** The routes that this server is emptying as their home's leader. */
  private final Set<Route> emptying = new HashSet<>();

  /** The partitions led here that may have greetings to send. They take turns. */
  private final SequencedSet<Integer> greeters = new LinkedHashSet<>();

  private int greetingsUnderWay;
  private CompletableFuture<Long> lastLargeTrip = completedFuture(0L);

  public OutboxRelay(FrontParts parts) {
    this.parts = parts;
    partitions = parts.partitions();
    parts.board().onHints(this::heard);
  }

  /**
   * Completes once a notice has reached every addressee, with the number of jobs that it changed
   * there. Notice 0 is none.
   */
  public CompletableFuture<Long> delivered(int home, long notice) {
    if (notice == 0) {
      return completedFuture(0L);
    }
    OutboxQuery.Builder changed = OutboxQuery.newBuilder().setSequence(notice);
    return Calls.afterSaving(flush(home, notice).thenCompose(_ -> outbox(home, changed)))
        .thenApply(OutboxState::getChanged);
  }

  /** Completes once all that a partition had committed at this call has been delivered. */
  public CompletableFuture<?> flush(int home) {
    return flush(home, Long.MAX_VALUE);
  }

  /** The same for one addressee, which need not wait for the others. */
  public CompletableFuture<?> flushTo(int home, int to) {
    return outbox(home, OutboxQuery.newBuilder())
        .thenCompose(
            outbox ->
                outbox.getAddresseesList().contains(to)
                    ? deliverThrough(new Route(home, to), outbox.getLast())
                    : completedFuture(true));
  }

  /**
   * Completes once a partition has heard all that the others had committed, greetings too. A new
   * leader answers reads before its roll call has begun a branch, so an empty order goes first.
   */
  public CompletableFuture<?> collect(int to) {
    return Calls.all(
        IntStream.range(0, partitions.count())
            .filter(from -> from != to)
            .mapToObj(
                from ->
                    partitions
                        .order(from, Order.getDefaultInstance())
                        .thenCompose(_ -> outbox(from, OutboxQuery.newBuilder()))
                        .thenCompose(
                            outbox -> deliverThrough(new Route(from, to), outbox.getLast())))
            .toList());
  }

  private CompletableFuture<?> flush(int home, long notice) {
    return outbox(home, OutboxQuery.newBuilder())
        .thenCompose(
            outbox -> {
              long last = Math.min(notice, outbox.getLast());
              return Calls.all(
                  outbox.getAddresseesList().stream()
                      .map(to -> deliverThrough(new Route(home, to), last))
                      .toList());
            });
  }

  private void heard(int home) {
    if (parts.cluster().leadsHere(home)) {
      parts.board().totals(home).getAddresseesList().forEach(to -> empty(new Route(home, to)));
      if (parts.board().totals(home).getToGreetCount() > 0) {
        greeters.add(home);
      }
    }
    while (greetingsUnderWay < GREETINGS_AT_ONCE && !greeters.isEmpty()) {
      greetNext(greeters.removeFirst());
    }
  }

  /** Each home starts elsewhere in its list, so that they do not all go to the same partition. */
  private void greetNext(int home) {
    List<Integer> waiting = parts.board().totals(home).getToGreetList();
    for (int i = 0; i < waiting.size() && parts.cluster().leadsHere(home); i++) {
      Route route = new Route(home, waiting.get((home + i) % waiting.size()));
      if (!parts.board().isStalled(route.to) && emptying.add(route)) {
        greetingsUnderWay++;
        greeters.add(home);
        Calls.whenDone(carry(route), _ -> greeted(route, 1), _ -> greeted(route, RETRY_MS));
        return;
      }
    }
  }

  private void greeted(Route route, long delayMs) {
    greetingsUnderWay--;
    resume(route, delayMs);
  }

  /** The answer to each delivery brings hints, which say whether there is more. */
  private void empty(Route route) {
    if (emptying.add(route)) {
      Calls.whenDone(trip(route), _ -> resume(route, 1), _ -> resume(route, RETRY_MS));
    }
  }

  private void resume(Route route, long delayMs) {
    parts
        .loop()
        .schedule(
            delayMs,
            () -> {
              emptying.remove(route);
              heard(route.home);
            });
  }

  private CompletableFuture<Boolean> deliverThrough(Route route, long notice) {
    return trip(route)
        .thenCompose(
            last -> last >= notice ? completedFuture(true) : deliverThrough(route, notice));
  }

  private CompletableFuture<Long> trip(Route route) {
    return trips.computeIfAbsent(route, _ -> new SharedRead<>(() -> carry(route))).get();
  }

  private CompletableFuture<Long> carry(Route route) {
    return outbox(route.home, OutboxQuery.newBuilder().setTo(route.to).setOnlySmall(true))
        .thenCompose(
            outbox -> outbox.getHasLargeParcel() ? carryLarge(route) : carry(route, outbox));
  }

  /** Each is in every replica's heap several times over, so they go one at a time. */
  private CompletableFuture<Long> carryLarge(Route route) {
    OutboxQuery.Builder whole = OutboxQuery.newBuilder().setTo(route.to);
    CompletableFuture<Long> trip =
        lastLargeTrip
            .thenCompose(_ -> outbox(route.home, whole))
            .thenCompose(outbox -> carry(route, outbox));
    lastLargeTrip = trip.exceptionally(_ -> 0L);
    return trip;
  }

  private CompletableFuture<Long> carry(Route route, OutboxState outbox) {
    return outbox.getParcel().getNoticesCount() == 0
        ? completedFuture(outbox.getLast())
        : turnOf(route, outbox.getJobsToWalk()).thenCompose(_ -> carry(route, outbox.getParcel()));
  }

  /** Partitions share threads, so they act on a huge sweep in turn, with other work between. */
  private CompletableFuture<Boolean> turnOf(Route route, long jobs) {
    long waitMs = Math.floorMod(route.to - route.home, partitions.count()) * (jobs / JOBS_IN_MS);
    return waitMs == 0 ? completedFuture(true) : Calls.after(parts.loop(), waitMs);
  }

  private CompletableFuture<Long> carry(Route route, Parcel parcel) {
    long last = parcel.getNoticesList().getLast().getSequence();
    Delivered.Builder delivered = Delivered.newBuilder().setTo(route.to).setSequence(last);
    return partitions
        .order(route.to, Order.newBuilder().setParcel(parcel).build())
        .thenApply(reply -> delivered.setChanged(reply.getChanged()))
        .thenCompose(
            done -> partitions.order(route.home, Order.newBuilder().setDelivered(done).build()))
        .thenApply(_ -> last);
  }

  private CompletableFuture<OutboxState> outbox(int home, OutboxQuery.Builder query) {
    return partitions
        .query(home, Query.newBuilder().setOutbox(query).build())
        .thenApply(QueryReply::getOutbox);
  }
}
