package squall.server.jobs.act;

import static squall.server.jobs.input.Checks.count;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.api.Counts;
import squall.api.JobCounts;
import squall.api.Verb;
import squall.core.BatchIds;
import squall.core.proto.Act;
import squall.core.proto.ActOnBatch;
import squall.core.proto.Order;
import squall.core.proto.Query;
import squall.core.proto.Watch;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.chores.Courier;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Outcomes;

/**
 * Settles what no partition can see alone: whether a batch's {@code after} has ended, and whether a
 * spread sweep has too many failures. Each server does it for the partitions that it leads. All it
 * acts on is final, so two servers that overlap agree. The front's loop owns it.
 */
public final class Watcher {
  /** A partition has one page of its watches judged in this time, which bounds the cost. */
  private static final int STEP_MS = 100;

  private static final long NEVER = -1;

  private final FrontParts parts;
  private final Finder finder;
  private final Courier courier;
  private final List<Rounds> partitions;

  public Watcher(FrontParts parts, Finder finder, Courier courier) {
    this.parts = parts;
    this.finder = finder;
    this.courier = courier;
    partitions = IntStream.range(0, finder.partitionCount()).mapToObj(Rounds::new).toList();
  }

  /** Takes a step in each partition, now and from now on. */
  public void start() {
    long events =
        partitions.stream()
            .map(rounds -> parts.board().totals(rounds.home))
            .mapToLong(totals -> totals.getSubmitted() + totals.getEnded())
            .sum();
    partitions.forEach(rounds -> rounds.step(events));
    parts.loop().schedule(STEP_MS, this::start);
  }

  /** Goes round one partition's watches, again whenever any job has been submitted or ended. */
  private final class Rounds {
    final int home;
    private long fromBatch;
    private long eventsAtStart = NEVER;
    private boolean busy;

    Rounds(int home) {
      this.home = home;
    }

    void step(long events) {
      boolean mine = parts.cluster().leadsHere(home) && parts.board().totals(home).getWatches() > 0;
      if (!mine || busy || (fromBatch == 0 && events == eventsAtStart)) {
        return;
      }
      eventsAtStart = fromBatch == 0 ? events : eventsAtStart;
      busy = true;
      Calls.whenDone(
          parts
              .partitions()
              .query(home, Query.newBuilder().setWatches(fromBatch).build())
              .thenCompose(page -> judge(home, page.getWatchesList()).thenApply(_ -> page)),
          page -> {
            busy = false;
            fromBatch = page.getNext().getBatch();
          },
          _ -> {
            busy = false;
            eventsAtStart = NEVER;
          });
    }
  }

  private CompletableFuture<?> judge(int home, List<Watch> watches) {
    return Outcomes.read(finder, watches.stream().map(Watcher::subject).distinct().toList())
        .thenCompose(
            outcomes ->
                Calls.all(
                    watches.stream()
                        .flatMap(
                            watch ->
                                verdict(watch, outcomes.get(subject(watch))).stream()
                                    .map(act -> send(home, watch, act)))
                        .toList()));
  }

  /** A blocked sweep has no failures yet, so one thing is watched at a time. */
  private static String subject(Watch watch) {
    return watch.getAfter().isEmpty() ? BatchIds.sweepText(watch.getBatch()) : watch.getAfter();
  }

  private static Optional<Act.Builder> verdict(Watch watch, @Nullable Counts subject) {
    if (!watch.getAfter().isEmpty()) {
      return afterVerdict(watch, subject);
    }
    if (subject != null && subject.getFailed() >= watch.getMaxFailures()) {
      return cancel("the sweep reached its limit of " + count(watch.getMaxFailures(), "failure"));
    }
    return subject != null && JobCounts.allEnded(subject)
        ? Optional.of(Act.newBuilder().setUnwatch(true))
        : Optional.empty();
  }

  /** Only what has ended can be deleted, but how it ended is then lost. */
  private static Optional<Act.Builder> afterVerdict(Watch watch, @Nullable Counts after) {
    if (!watch.getAfterAny() && after == null) {
      return cancel("it was to run after " + watch.getAfter() + ", which was deleted");
    }
    if (!watch.getAfterAny() && after != null && after.getFailed() + after.getCancelled() > 0) {
      return cancel("it was to run after " + watch.getAfter() + ", which did not succeed");
    }
    return after == null || JobCounts.allEnded(after)
        ? Optional.of(Act.newBuilder().setUnblock(true))
        : Optional.empty();
  }

  private static Optional<Act.Builder> cancel(String reason) {
    return Optional.of(
        Act.newBuilder()
            .setVerb(Verb.VERB_CANCEL)
            .setReason(reason)
            .setUnblock(true)
            .setUnwatch(true));
  }

  private CompletableFuture<Long> send(int home, Watch watch, Act.Builder act) {
    ActOnBatch.Builder order = ActOnBatch.newBuilder().setBatch(watch.getBatch()).setAct(act);
    return parts
        .partitions()
        .order(home, Order.newBuilder().setActOnBatch(order).build())
        .thenCompose(reply -> courier.delivered(home, reply.getNotice()));
  }
}
