package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.completedFuture;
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
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.Part;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Standing;
import squall.server.jobs.find.Standings;
import squall.server.jobs.find.Target;

/**
 * Refuses a rerun that would wait for itself. Whatever waits for a sweep waits for its reruns too,
 * so a rerun alone can close a circle. It runs on the front's loop.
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
    if (awaited.isEmpty()) {
      return completedFuture(true);
    }
    Cycles search = new Cycles(finder, indexes);
    return search.addOriginals(original).thenCompose(_ -> search.follow(awaited, List.of()));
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
    if (batch.home().getBlocked() && batch.unfinished() > 0) {
      After.of(spec).forEach(after -> awaited.add(after.id()));
    }
    if (batch.parts().stream().mapToLong(Part::getAwaiting).sum() > 0) {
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
