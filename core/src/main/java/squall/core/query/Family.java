package squall.core.query;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.core.filter.Fold;
import squall.core.model.Codecs;
import squall.core.proto.Succession;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.sweep.Families;

/**
 * A batch and its reruns, if any, to be folded as {@link Fold} says. Reruns are laid out like their
 * original, so each partition can fold its own part.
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

  /**
   * Jobs that stand for tests.
   *
   * @param firstRun the ID of the oldest member that ran those tests
   */
  record Tests(long firstRun, Share share) {}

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

  /** Whether an index may have several tests, so that folding looks at each job's parameters. */
  boolean comparesParameters() {
    return members.stream()
        .anyMatch(it -> !Families.runSameTests(it.header(), original().header()));
  }

  /** Which runs have stood for the original's tests at some indexes, of those that have ended. */
  public Succession succession(RoaringBitmap indexes, Selection selection) {
    List<RoaringBitmap> stood = Fold.succession(ended(selection), indexes);
    Succession.Builder all = Succession.newBuilder().setHasVerdicts(true);
    for (int place = 0; place < members.size(); place++) {
      Batch member = members.get(place);
      RoaringBitmap jobs = stood.get(place);
      RoaringBitmap own = RoaringBitmap.and(indexes, member.all());
      all.addMembersBuilder()
          .setSweep(member.id)
          .setAfterUnsettled(member.header().getSweep().getAfterUnsettled())
          .setSubmittedMs(member.header().getSubmittedMs())
          .setSucceeded(Codecs.encode(RoaringBitmap.and(jobs, member.succeeded())))
          .setNotPassed(Codecs.encode(notPassed(member, jobs)))
          .setUnfinished(Codecs.encode(RoaringBitmap.andNot(own, member.endedAmong(own))))
          .setJobs(Codecs.encode(jobs));
    }
    return all.build();
  }

  /** The jobs that stand at some of the original's indexes and pass a filter, oldest first. */
  List<Share> pick(RoaringBitmap indexes, Selection selection) {
    return fold(selection.narrow(indexes), selection).stream()
        .map(share -> new Share(share.batch, selection.pick(share), share.flaky))
        .toList();
  }

  /** The same jobs, in an order that does not depend on which run of a test stands. */
  List<Tests> pickInOrder(RoaringBitmap indexes, Selection selection) {
    List<Share> shares = pick(indexes, selection);
    if (!comparesParameters()) {
      return shares.stream().map(share -> new Tests(original().id, share)).toList();
    }
    var sets = members.stream().map(selection::jobsOf).toList();
    List<Tests> tests = new ArrayList<>();
    for (Share share : shares) {
      Fold.byFirstRun(sets, selection.jobsOf(share.batch), share.jobs)
          .forEach(
              (place, jobs) ->
                  tests.add(
                      new Tests(members.get(place).id, new Share(share.batch, jobs, share.flaky))));
    }
    tests.sort(Comparator.comparingLong(Tests::firstRun));
    return tests;
  }

  /** Which failed runs of a test a waiver covers, if the job that it selected has not failed. */
  public enum IfNotFailed {
    NONE,
    /** Those that the filter would select too, so that {@code state!=failed} covers none. */
    SELECTED,
    /** Only in entries of format 10. */
    ALL
  }

  /**
   * By member: every failed run of the tests that a filter selects, either among the original's
   * jobs or among those that stand.
   */
  public Map<Long, RoaringBitmap> failedRuns(
      RoaringBitmap among, Selection selection, boolean amongStanding, IfNotFailed others) {
    Family chosenFrom = amongStanding ? this : new Family(List.of(original()));
    RoaringBitmap anyFailed = new RoaringBitmap();
    members.forEach(member -> anyFailed.or(RoaringBitmap.and(among, member.waivable())));
    Map<Long, RoaringBitmap> runs = new TreeMap<>();
    for (Share share : chosenFrom.pick(anyFailed, selection)) {
      RoaringBitmap ownFailures = selection.failed(share.batch, share.jobs);
      RoaringBitmap chosen = others == IfNotFailed.NONE ? ownFailures : share.jobs;
      for (Batch member : members) {
        if (!RoaringBitmap.intersects(chosen, member.waivable())) {
          continue;
        }
        RoaringBitmap failed = selection.failed(member, chosen);
        if (others == IfNotFailed.SELECTED) {
          RoaringBitmap selected = selection.pick(member, failed);
          failed = RoaringBitmap.or(selected, RoaringBitmap.and(failed, ownFailures));
        }
        runs.computeIfAbsent(member.id, _ -> new RoaringBitmap())
            .or(Fold.sameTests(selection.jobsOf(share.batch), selection.jobsOf(member), failed));
      }
    }
    return runs;
  }

  /** Those of some indexes that would fail a gate, going by the runs that have ended. */
  public RoaringBitmap notPassed(RoaringBitmap indexes, Selection selection) {
    return indexes(failing(indexes, selection));
  }

  /** Those of some standing jobs that pass a gate, unless an unsettled run has failed. */
  RoaringBitmap undecided(PartitionView state, Share share) {
    RoaringBitmap open = RoaringBitmap.and(state.unsettled(members), share.jobs);
    return RoaringBitmap.andNot(share.batch.endedAmong(open), notPassed(share.batch, open));
  }

  private static RoaringBitmap notPassed(Batch member, RoaringBitmap among) {
    RoaringBitmap found = RoaringBitmap.and(among, member.waivable());
    found.andNot(member.waived());
    found.or(member.cancelledAmong(among));
    return found;
  }

  /** Whether any of some jobs is in doubt, or skipped a test that fails a gate on its family. */
  static boolean skippedFailure(
      PartitionView state, Batch batch, RoaringBitmap among, Selection selection) {
    if (RoaringBitmap.intersects(among, batch.inDoubt())) {
      return true;
    }
    return batch.isRerun()
        && RoaringBitmap.intersects(among, batch.skipped())
        && !new Family(state.relatives(batch)).skippedFailures(batch, among, selection).isEmpty();
  }

  /** Where a member skipped a test that would fail a gate. */
  RoaringBitmap skippedFailures(Batch member, RoaringBitmap among, Selection selection) {
    RoaringBitmap skips = RoaringBitmap.and(among, member.skipped());
    if (skips.isEmpty()) {
      return skips;
    }
    StoredJobs own = selection.jobsOf(member);
    RoaringBitmap failedInDeleted = new RoaringBitmap();
    for (Batch other : members) {
      RoaringBitmap noted = RoaringBitmap.and(skips, other.skippedDeletedFailure());
      failedInDeleted.or(Fold.sameTests(selection.jobsOf(other), own, noted));
    }
    RoaringBitmap found = new RoaringBitmap();
    for (var run : Fold.of(ended(selection), failedInDeleted)) {
      RoaringBitmap untested = RoaringBitmap.and(run.jobs(), run.member().batch().skipped());
      found.or(Fold.sameTests(run.member(), own, untested));
    }
    for (Share run : failing(skips, selection)) {
      found.or(Fold.sameTests(selection.jobsOf(run.batch), own, run.jobs));
    }
    return found;
  }

  /** Where a member's run is the one that counts, of those that have ended. */
  RoaringBitmap standing(Batch member, RoaringBitmap among, Selection selection) {
    return Fold.of(ended(selection), among).stream()
        .filter(run -> run.member().batch().id == member.id)
        .map(Fold.Standing::jobs)
        .findAny()
        .orElseGet(RoaringBitmap::new);
  }

  private List<StoredJobs> ended(Selection selection) {
    return members.stream().map(selection::jobsOf).map(StoredJobs::ended).toList();
  }

  private List<Share> failing(RoaringBitmap indexes, Selection selection) {
    RoaringBitmap inDoubt = new RoaringBitmap();
    members.forEach(member -> inDoubt.or(notPassed(member, indexes)));
    return Fold.of(ended(selection), inDoubt).stream()
        .map(run -> new Share(run.member().batch(), notPassed(run.member().batch(), run.jobs())))
        .toList();
  }

  static RoaringBitmap indexes(List<Share> shares) {
    return RoaringBitmap.or(shares.stream().map(Share::jobs).iterator());
  }

  private List<Share> fold(RoaringBitmap indexes, Selection selection) {
    if (members.size() == 1) {
      return List.of(new Share(original(), indexes));
    }
    return Fold.of(members.stream().map(selection::jobsOf).toList(), indexes).stream()
        .map(standing -> new Share(standing.member().batch(), standing.jobs(), standing.flaky()))
        .toList();
  }
}
