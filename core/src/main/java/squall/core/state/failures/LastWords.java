package squall.core.state.failures;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Codecs;
import squall.core.proto.AwaitedWords;

/**
 * The cancelled jobs whose workers may yet tell of a failed case. A cancel ends a job at once, but
 * such a failure would stand over another run's pass, so that pass is no verdict until the worker
 * has had its last words, or its lease would have run out.
 */
public final class LastWords {
  private final Map<Long, RoaringBitmap> bySweep = new HashMap<>();

  /** By the lease clock, and then by sweep. It may still list jobs that have been heard of. */
  private final NavigableMap<Long, Map<Long, RoaringBitmap>> due = new TreeMap<>();

  public LastWords(List<AwaitedWords> stored) {
    stored.forEach(it -> await(it.getSweep(), Codecs.bitmap(it.getJobs()), it.getUntilMs()));
  }

  public void await(long sweep, RoaringBitmap jobs, long untilMs) {
    bySweep.computeIfAbsent(sweep, _ -> new RoaringBitmap()).or(jobs);
    due.computeIfAbsent(untilMs, _ -> new TreeMap<>())
        .computeIfAbsent(sweep, _ -> new RoaringBitmap())
        .or(jobs);
  }

  public boolean areAwaited() {
    return !bySweep.isEmpty();
  }

  /** Callers must not change the result. */
  public RoaringBitmap awaitedOf(long sweep) {
    RoaringBitmap jobs = bySweep.get(sweep);
    return jobs == null ? new RoaringBitmap() : jobs;
  }

  /** Stops waiting for some jobs, and returns those that were awaited. */
  public RoaringBitmap settle(long sweep, RoaringBitmap jobs) {
    RoaringBitmap awaited = awaitedOf(sweep);
    RoaringBitmap settled = RoaringBitmap.and(awaited, jobs);
    awaited.andNot(settled);
    if (awaited.isEmpty()) {
      bySweep.remove(sweep);
    }
    if (bySweep.isEmpty()) {
      due.clear();
    }
    return settled;
  }

  /** Gives each sweep's jobs whose time is up. The caller must {@link #settle} them. */
  public void takeDue(long clockMs, BiConsumer<Long, RoaringBitmap> onDue) {
    while (!due.isEmpty() && due.firstKey() <= clockMs) {
      due.pollFirstEntry().getValue().forEach(onDue);
    }
  }

  public List<AwaitedWords> encode() {
    List<AwaitedWords> stored = new ArrayList<>();
    due.forEach(
        (untilMs, sweeps) ->
            sweeps.forEach(
                (sweep, jobs) -> {
                  RoaringBitmap awaited = RoaringBitmap.and(jobs, awaitedOf(sweep));
                  if (!awaited.isEmpty()) {
                    stored.add(
                        AwaitedWords.newBuilder()
                            .setSweep(sweep)
                            .setJobs(Codecs.encode(awaited))
                            .setUntilMs(untilMs)
                            .build());
                  }
                }));
    return stored;
  }
}
