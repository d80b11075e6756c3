package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static squall.server.call.Refusal.Kind.INVALID;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.After;
import squall.api.JobSpec;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.ActOnBatch;
import squall.core.proto.Order;
import squall.core.proto.Part;
import squall.server.chores.OutboxRelay;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Indexes;
import squall.server.jobs.find.Standing;
import squall.server.jobs.find.Standings;
import squall.server.jobs.find.Target;

/**
 * Refuses a rerun that would wait for itself. Whatever waits for a sweep waits for its reruns too,
 * so a rerun alone can close a circle. Two that come together may each pass that check, so {@link
 * RerunChecks} makes it again once a rerun is saved: the later of the two then sees the other. It
 * runs on the front's loop.
 */
final class Cycles {
  /** The search ends there, and finds nothing. */
  private static final int MOST_BATCHES = 10_000;

  private final Finder finder;
  private final RoaringBitmap indexes;
  private final Set<Long> originals = new HashSet<>();
  private final Set<Long> seen = new HashSet<>();

  private Cycles(Finder finder, RoaringBitmap indexes) {
    this.finder = finder;
    this.indexes = indexes;
  }

  static CompletableFuture<Boolean> check(
      Finder finder, long original, JobSpec rerun, RoaringBitmap indexes) {
    List<String> awaited =
        Stream.concat(After.of(rerun).stream().map(After::id), Stream.of(rerun.getAfterEach()))
            .filter(id -> !id.isEmpty())
            .toList();
    return awaited.isEmpty()
        ? completedFuture(true)
        : new Cycles(finder, indexes).search(original, awaited);
  }

  /** Cancels a saved rerun if it waits for itself. It is harmless to repeat. */
  static CompletableFuture<?> cancelIfCircular(Finder finder, OutboxRelay relay, String rerun) {
    Target target = Target.of(rerun, finder.partitionCount());
    return Standings.WITH_HEADER
        .read(finder, List.of(target.batch()))
        .thenCompose(found -> checkSaved(finder, target, found.getFirst()))
        .exceptionallyCompose(
            failure ->
                INVALID.explains(failure)
                    ? cancel(finder, relay, target.batch())
                    : failedFuture(failure));
  }

  private static CompletableFuture<Boolean> checkSaved(Finder finder, Target id, Standing rerun) {
    List<String> awaited = rerun.exists() ? awaitedBy(rerun) : List.of();
    if (awaited.isEmpty()) {
      return completedFuture(true);
    }
    long original = rerun.header().getSweep().getRerunOf();
    return Indexes.select(finder, id)
        .thenCompose(indexes -> new Cycles(finder, indexes).search(original, awaited));
  }

  private static CompletableFuture<Boolean> cancel(Finder finder, OutboxRelay relay, long rerun) {
    Act.Builder cancel =
        Act.newBuilder()
            .setVerb(Verb.VERB_CANCEL)
            .setReason(
                "it would have waited for itself, through a rerun that came at the same time");
    Order.Builder order =
        Order.newBuilder().setActOnBatch(ActOnBatch.newBuilder().setBatch(rerun).setAct(cancel));
    int home = BatchIds.home(rerun);
    return finder
        .partitions()
        .order(home, order.build())
        .thenCompose(reply -> relay.delivered(home, reply.getNotice()))
        .thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> search(long original, List<String> awaited) {
    return addOriginals(original).thenCompose(_ -> follow(awaited, List.of()));
  }

  private CompletableFuture<Boolean> addOriginals(long sweep) {
    return Standings.WITH_HEADER
        .read(finder, List.of(sweep))
        .thenCompose(
            found -> {
              long older = found.getFirst().header().getSweep().getRerunOf();
              if (found.getFirst().exists()) {
                originals.add(sweep);
              }
              return older == 0 ? completedFuture(true) : addOriginals(older);
            });
  }

  /** Goes on to what some jobs, sweeps and reruns still wait for. */
  private CompletableFuture<Boolean> follow(List<String> awaited, List<Long> reruns) {
    List<Long> next = new ArrayList<>(reruns);
    awaited.forEach(id -> next.add(batchOf(id)));
    next.removeIf(batch -> originals.contains(batch) || !seen.add(batch));
    if (next.isEmpty() || seen.size() > MOST_BATCHES) {
      return completedFuture(true);
    }
    return Standings.WITH_HEADER
        .read(finder, next)
        .thenCompose(
            found -> {
              List<Standing> kept = found.stream().filter(Standing::exists).toList();
              return follow(
                  kept.stream().flatMap(it -> awaitedBy(it).stream()).toList(),
                  kept.stream().flatMap(it -> it.home().getRerunsList().stream()).toList());
            });
  }

  private static List<String> awaitedBy(Standing batch) {
    JobSpec spec = batch.header().getSpec();
    List<String> awaited = new ArrayList<>();
    boolean anyAwaitsItsOwn = batch.parts().stream().mapToLong(Part::getAwaiting).sum() > 0;
    // A job that still waits for its own prerequisite also waits for reruns of the others.
    if (anyAwaitsItsOwn || (batch.home().getBlocked() && batch.unfinished() > 0)) {
      After.of(spec).forEach(after -> awaited.add(after.id()));
    }
    if (anyAwaitsItsOwn) {
      awaited.add(spec.getAfterEach());
    }
    return awaited;
  }

  private long batchOf(String id) {
    Target target = Target.of(id, finder.partitionCount());
    JobId job = target.job();
    if (originals.contains(target.batch()) && (job == null || indexes.contains(job.index()))) {
      throw INVALID.because(
          ("The rerun would wait for itself: it needs %s, directly or through a job that waits, and"
                  + " %s does not end before its reruns. Let that job end first, take the input"
                  + " from elsewhere, or submit a new sweep.")
              .formatted(id, BatchIds.sweepText(target.batch())));
    }
    return target.batch();
  }
}
