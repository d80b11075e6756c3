package squall.core.query;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.core.state.Batch;
import squall.core.state.PartitionView;

/**
 * A batch and its reruns, if any, folded into one. Jobs with the same index and parameters are runs
 * of one test, and one of them stands for it: the newest that has not ended, or else the newest
 * that passed or failed, or else the newest that was skipped, or else the newest. A job with other
 * parameters is another test. Reruns are laid out like their original, so each partition can fold
 * its own part.
 *
 * @param members oldest first, so the original is first
 */
public record Family(List<Batch> members) {
  /**
   * Some of one member's jobs. Callers must not change them.
   *
   * @param flaky of any of its jobs: those that succeeded after a failure, their own or another
   *     run's
   */
  record Share(Batch batch, RoaringBitmap jobs, RoaringBitmap flaky) {
    Share(Batch batch, RoaringBitmap jobs) {
      this(batch, jobs, batch.flaky());
    }
  }

  /** Null if any member is not here. */
  static @Nullable Family find(PartitionView state, long original, List<Long> reruns) {
    List<Batch> members = new ArrayList<>();
    for (long id : Iterables.concat(List.of(original), reruns)) {
      Batch member = state.batch(id);
      if (member == null) {
        return null;
      }
      members.add(member);
    }
    return new Family(members);
  }

  Batch original() {
    return members.getFirst();
  }

  /** Whether folding may have to look at each job's parameters. */
  boolean comparesParameters() {
    var overrides = original().header().getSweep().getOverridesMap();
    return members.stream()
        .anyMatch(it -> !it.header().getSweep().getOverridesMap().equals(overrides));
  }

  /** The jobs that stand at some of the original's indexes and pass a filter, oldest first. */
  List<Share> pick(RoaringBitmap indexes, Selection selection) {
    return fold(selection.narrow(indexes), selection).stream()
        .map(share -> new Share(share.batch, selection.pick(share), share.flaky))
        .toList();
  }

  /**
   * By member: every failed run of the tests whose failures a filter selects, either among the
   * original's jobs or among those that stand.
   */
  public Map<Long, RoaringBitmap> failedRuns(
      RoaringBitmap among, Selection selection, boolean amongStanding) {
    Family chosenFrom = amongStanding ? this : new Family(List.of(original()));
    RoaringBitmap anyFailed = new RoaringBitmap();
    chosenFrom.members.forEach(member -> anyFailed.or(RoaringBitmap.and(among, member.failed())));
    Map<Long, RoaringBitmap> runs = new TreeMap<>();
    for (Share share : chosenFrom.pick(anyFailed, selection)) {
      RoaringBitmap chosen = RoaringBitmap.and(share.jobs, share.batch.failed());
      for (Batch member : members) {
        RoaringBitmap failed = RoaringBitmap.and(chosen, member.failed());
        runs.computeIfAbsent(member.id, _ -> new RoaringBitmap())
            .or(selection.withSameParameters(share.batch, member, failed));
      }
    }
    return runs;
  }

  /** Of some indexes at which every run has ended, those that would fail a gate. */
  public RoaringBitmap notPassed(RoaringBitmap ended, Selection selection) {
    RoaringBitmap inDoubt = new RoaringBitmap();
    members.forEach(member -> inDoubt.or(notPassed(member, ended)));
    RoaringBitmap found = new RoaringBitmap();
    fold(inDoubt, selection).forEach(share -> found.or(notPassed(share.batch, share.jobs)));
    return found;
  }

  private static RoaringBitmap notPassed(Batch member, RoaringBitmap among) {
    RoaringBitmap found = RoaringBitmap.and(among, member.failed());
    found.andNot(member.waived());
    found.or(member.cancelledAmong(among));
    return found;
  }

  static RoaringBitmap indexes(List<Share> shares) {
    return RoaringBitmap.or(shares.stream().map(Share::jobs).iterator());
  }

  private List<Share> fold(RoaringBitmap indexes, Selection selection) {
    if (members.size() == 1) {
      return List.of(new Share(original(), indexes));
    }
    List<Runs> standing = new ArrayList<>();
    for (Batch member : members) {
      Runs newer = new Runs(member, RoaringBitmap.and(indexes, member.all()));
      for (Runs older : standing) {
        RoaringBitmap both = RoaringBitmap.and(older.jobs, newer.jobs);
        newer.replace(older, selection.withSameParameters(older.batch, member, both));
      }
      standing.add(newer);
      standing.removeIf(runs -> runs.jobs.isEmpty());
    }
    return standing.stream().map(Runs::share).toList();
  }

  /** The jobs of one member that stand so far. */
  private static final class Runs {
    final Batch batch;
    final RoaringBitmap jobs;

    /** Where this run of a test, or one that it stands for, has had a failure. */
    private final RoaringBitmap everFailed;

    private final RoaringBitmap cancelled;

    /** Those that were cancelled or skipped. */
    private final RoaringBitmap untested;

    private final RoaringBitmap ended;

    Runs(Batch batch, RoaringBitmap jobs) {
      this.batch = batch;
      this.jobs = jobs;
      RoaringBitmap failed = RoaringBitmap.and(jobs, batch.failed());
      everFailed = RoaringBitmap.or(failed, RoaringBitmap.and(jobs, batch.flaky()));
      cancelled = batch.cancelledAmong(jobs);
      untested = RoaringBitmap.or(cancelled, RoaringBitmap.and(jobs, batch.skipped()));
      ended = RoaringBitmap.or(cancelled, RoaringBitmap.and(jobs, batch.succeeded()), failed);
    }

    /** Leaves each of these tests with only the run that stands for it. */
    void replace(Runs older, RoaringBitmap tests) {
      RoaringBitmap kept = RoaringBitmap.andNot(RoaringBitmap.and(tests, ended), older.ended);
      kept.or(RoaringBitmap.andNot(RoaringBitmap.and(tests, cancelled), older.cancelled));
      kept.or(RoaringBitmap.andNot(RoaringBitmap.and(tests, untested), older.untested));
      RoaringBitmap replaced = RoaringBitmap.andNot(tests, kept);
      jobs.andNot(kept);
      older.jobs.andNot(replaced);
      everFailed.or(RoaringBitmap.and(replaced, older.everFailed));
    }

    Share share() {
      return new Share(batch, jobs, RoaringBitmap.and(batch.succeeded(), everFailed));
    }
  }
}
