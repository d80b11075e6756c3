package squall.core.filter;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Job;
import squall.api.JobSpec;
import squall.core.model.Materials;

/**
 * Folds a sweep and its reruns into one. Jobs with the same index, parameters and inputs are runs
 * of one test, and one of them stands for it: the newest that has not ended, or else the newest
 * that passed or failed, or else the newest that was skipped, or else the newest. Any other job is
 * another test. A job that was cancelled after a failure ranks with those that failed, and so do a
 * pass that is in doubt, and one whose record was lost, as it may have failed. The newest is the
 * last to be submitted, but a pass or a failure also stands over the results that came before it.
 */
public final class Fold {
  /** Why such a job is cancelled. Stored data and exports have these very words. */
  public static final String LOST = "its record was lost with a server";

  /** A sweep's note. Exports have these very words, also where a command dropped the failures. */
  public static final String CANCELLED_AFTER_FAILURE =
      "Some of its jobs had failed when they were cancelled.";

  /**
   * The jobs of one member that stand.
   *
   * @param flaky those that succeeded after a failure, their own or another run's
   */
  public record Standing<S extends JobSet>(S member, RoaringBitmap jobs, RoaringBitmap flaky) {}

  private Fold() {}

  /** Why a sweep that may lack runs passes no gate. Exports have these very words too. */
  public static String whyNoPass(String sweep) {
    return ("A rerun or a result of %s may have been lost, since the cluster has gone on from an"
            + " older copy of its data. So it passes no gate with its reruns, and what comes after"
            + " it waits. Submit again any rerun that is missing, and then run `squall waive %1$s"
            + " --loss --reason TEXT`.")
        .formatted(sweep);
  }

  /** What stands at some indexes. The members, and the answer, are oldest first. */
  public static <S extends JobSet> List<Standing<S>> of(List<S> members, RoaringBitmap indexes) {
    return fold(members, indexes, _ -> {}).stream().map(Runs::standing).toList();
  }

  /**
   * For each member: the jobs that stood for the first member's tests while it was the newest. So
   * of any first few members, the last one that has an index here stands there.
   */
  public static List<RoaringBitmap> succession(
      List<? extends JobSet> members, RoaringBitmap indexes) {
    List<RoaringBitmap> stood = new ArrayList<>();
    var _ =
        fold(
            members,
            indexes,
            newest -> stood.add(sameTests(members.getFirst(), newest.member, newest.jobs).clone()));
    return stood;
  }

  private static <S extends JobSet> List<Runs<S>> fold(
      List<S> members, RoaringBitmap indexes, Consumer<Runs<S>> afterEach) {
    List<Runs<S>> standing = new ArrayList<>();
    for (S member : members) {
      Runs<S> newer = new Runs<>(member, RoaringBitmap.and(indexes, member.all()));
      // One run stands for each test, and there may be thousands of members to pass over.
      RoaringBitmap unmatched = newer.jobs.clone();
      for (int place = 0; place < standing.size() && !unmatched.isEmpty(); place++) {
        Runs<S> older = standing.get(place);
        if (RoaringBitmap.intersects(older.jobs, unmatched)) {
          RoaringBitmap both = RoaringBitmap.and(older.jobs, unmatched);
          RoaringBitmap tests = sameTests(older.member, member, both);
          unmatched.andNot(tests);
          newer.replace(older, tests);
        }
      }
      afterEach.accept(newer);
      standing.add(newer);
      standing.removeIf(runs -> runs.jobs.isEmpty());
    }
    return standing;
  }

  /**
   * Splits some of one member's jobs by the place of the oldest member that ran the same test. That
   * names a test at its index, whichever of its runs stands.
   */
  public static SortedMap<Integer, RoaringBitmap> byFirstRun(
      List<? extends JobSet> members, JobSet member, RoaringBitmap jobs) {
    SortedMap<Integer, RoaringBitmap> parts = new TreeMap<>();
    RoaringBitmap rest = jobs;
    for (int place = 0; !rest.isEmpty(); place++) {
      JobSet older = members.get(place);
      RoaringBitmap same = sameTests(older, member, RoaringBitmap.and(rest, older.all()));
      if (!same.isEmpty()) {
        parts.put(place, same);
        rest = RoaringBitmap.andNot(rest, same);
      }
    }
    return parts;
  }

  /** For two runs at one index. */
  public static boolean areSameTest(Job one, Job other) {
    return one.getParamsMap().equals(other.getParamsMap())
        && haveSameInputs(one.getSpec(), other.getSpec());
  }

  public static boolean haveSameInputs(JobSpec one, JobSpec other) {
    return Materials.of(one).equals(Materials.of(other));
  }

  /** Those of some indexes at which two members have the same parameters and inputs. */
  public static RoaringBitmap sameTests(JobSet one, JobSet other, RoaringBitmap among) {
    return among.isEmpty() || !one.materials().equals(other.materials())
        ? new RoaringBitmap()
        : sameParameters(one, one.overrides(), other, among);
  }

  /** The same for parameters alone, if the first had these overrides, which cover its own. */
  public static RoaringBitmap sameParameters(
      JobSet one, Map<String, String> set, JobSet other, RoaringBitmap among) {
    var overrides = Maps.difference(set, other.overrides());
    if (!overrides.entriesDiffering().isEmpty()) {
      return new RoaringBitmap();
    }
    RoaringBitmap same = withValues(other, among, overrides.entriesOnlyOnLeft());
    return withValues(one, same, overrides.entriesOnlyOnRight());
  }

  private static RoaringBitmap withValues(
      JobSet set, RoaringBitmap among, Map<String, String> wanted) {
    RoaringBitmap found = among;
    for (var column : wanted.entrySet()) {
      found = set.withValue(column.getKey(), column.getValue(), found);
    }
    return found;
  }

  private record Hidden(JobSet member, RoaringBitmap jobs) {}

  /** The jobs of one member that stand so far. */
  private static final class Runs<S extends JobSet> {
    final S member;
    final RoaringBitmap jobs;

    /** Where this run of a test, or one that it stands for, has had a failure. */
    private final RoaringBitmap everFailed;

    /** Without those that were lost, or had failed. */
    private final RoaringBitmap cancelled;

    /** Those that were cancelled or skipped. */
    private final RoaringBitmap untested;

    private final RoaringBitmap ended;
    private final RoaringBitmap lost;
    private final RoaringBitmap inDoubt;

    /** The runs that lost ones replaced. What those stood over, these must too. */
    private final List<Hidden> hidden = new ArrayList<>();

    Runs(S member, RoaringBitmap jobs) {
      this.member = member;
      this.jobs = jobs;
      inDoubt = member.inState(Scopes.IN_DOUBT, jobs);
      RoaringBitmap failed =
          RoaringBitmap.or(
              member.inState("failed", jobs), member.cancelledAfterFailure(jobs), inDoubt);
      everFailed = RoaringBitmap.or(failed, member.inState("flaky", jobs));
      lost = member.lost(jobs);
      cancelled =
          RoaringBitmap.andNot(member.inState("cancelled", jobs), RoaringBitmap.or(lost, failed));
      untested =
          RoaringBitmap.or(
              cancelled, RoaringBitmap.andNot(member.inState("skipped", jobs), inDoubt));
      ended = RoaringBitmap.or(cancelled, member.inState("succeeded", jobs), failed, lost);
    }

    /** Leaves each of these tests with only the run that stands for it. */
    void replace(Runs<S> older, RoaringBitmap tests) {
      RoaringBitmap kept = RoaringBitmap.andNot(RoaringBitmap.and(tests, ended), older.ended);
      kept.or(RoaringBitmap.andNot(RoaringBitmap.and(tests, cancelled), older.cancelled));
      kept.or(RoaringBitmap.andNot(RoaringBitmap.and(tests, untested), older.untested));
      kept.or(older.member.failedAfter(member.sweep(), tests));
      for (Hidden runs : older.hidden) {
        kept.or(runs.member.failedAfter(member.sweep(), RoaringBitmap.and(tests, runs.jobs)));
      }
      RoaringBitmap replaced = RoaringBitmap.andNot(tests, kept);
      RoaringBitmap byLost = RoaringBitmap.and(replaced, lost);
      if (!byLost.isEmpty()) {
        hidden.add(new Hidden(older.member, byLost));
        older.hidden.forEach(
            runs -> hidden.add(new Hidden(runs.member, RoaringBitmap.and(byLost, runs.jobs))));
      }
      jobs.andNot(kept);
      older.jobs.andNot(replaced);
      everFailed.or(RoaringBitmap.and(replaced, older.everFailed));
      older.everFailed.or(RoaringBitmap.and(kept, everFailed));
    }

    Standing<S> standing() {
      RoaringBitmap answered = RoaringBitmap.andNot(RoaringBitmap.and(jobs, everFailed), inDoubt);
      return new Standing<>(member, jobs, member.inState("succeeded", answered));
    }
  }
}
