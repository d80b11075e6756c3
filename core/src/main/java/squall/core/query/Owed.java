package squall.core.query;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;
import squall.api.CaseReport;
import squall.api.CaseTrails;
import squall.api.OwedCase;
import squall.api.OwedCases;
import squall.api.SavedFailures;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.model.LostLeases;
import squall.core.model.Materials;
import squall.core.model.Parameters;
import squall.core.proto.Ended;
import squall.core.replay.OldFailures;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.failures.OwedLists;
import squall.core.state.running.Started;

/**
 * All that a job with reports must clear: its own list, and those of the same test's other runs
 * that no pass or waiver has answered. Commands decide by this, so it must replay unchanged.
 */
public final class Owed {
  private static final String LATE = " late ";

  private final PartitionView state;
  private final Started job;
  private final List<Batch> others;
  private final Set<String> presentRuns = new HashSet<>();
  private final Map<Long, OwedCase> byKey = new LinkedHashMap<>();
  private final List<String> runs = new ArrayList<>();

  /** What came after other runs had ended, by the name that it has among {@link #runs}. */
  private final Map<String, List<OwedCase>> lateOfRuns = new LinkedHashMap<>();

  private boolean wordMayCome;

  private Owed(PartitionView state, Started job) {
    this.state = state;
    this.job = job;
    others = sameTests(state, job.batch, job.index, state.endedAt(job.batch, job.index));
    others.forEach(it -> presentRuns.add(id(it)));
  }

  public static OwedCases of(PartitionView state, Started job) {
    Owed owed = new Owed(state, job);
    // A worker knows what its own attempt has shown, so a first attempt reads nothing here.
    if (job.attemptCount() > 0) {
      owed.addOwn();
    }
    owed.addOtherRuns();
    return OwedLists.bounded(owed.byKey.values())
        .addAllRuns(owed.runs)
        .setWordMayCome(owed.wordMayCome)
        .build();
  }

  /** The late failures that the lease of this pass did not list. */
  public static List<OwedCase> unknownTo(PartitionView state, Started job, CaseReport pass) {
    // A later holder may record the result of an earlier attempt.
    int epoch = pass.getEpoch() == 0 ? job.epoch() : pass.getEpoch();
    List<OwedCase> unknown = new ArrayList<>();
    if (job.attemptCount() > 0) {
      state.owed(job.batch.id, job.index).stream()
          .filter(it -> it.getHeardInEpoch() >= epoch && it.getEpoch() != epoch)
          .forEach(unknown::add);
    }
    Owed owed = new Owed(state, job);
    owed.addOtherRuns();
    pass.getHeldToList().forEach(owed.lateOfRuns::remove);
    owed.lateOfRuns.values().forEach(unknown::addAll);
    return unknown;
  }

  /** What a lease lists among its runs for all that came after another run had ended. */
  public static String nameOfLate(String run, List<OwedCase> late) {
    return run + LATE + digest(late);
  }

  /** Whether one of a lease's runs stands for late word, which fails no pass that lacks it. */
  public static boolean isLate(String run) {
    return run.contains(LATE);
  }

  private void addOwn() {
    wordMayCome = !state.lostLeases(job).isEmpty();
    listOf(job.batch).forEach(this::add);
    SavedFailures saved = state.savedFailures(job);
    OldFailures old = new OldFailures(id(job.batch), job.batch.spec(), state.now());
    old.ofSave(saved).forEach(this::add);
    old.ofAttempts(state.attempts(job), saved).forEach(this::add);
  }

  private void addOtherRuns() {
    Set<String> answered = new HashSet<>();
    List<Batch> unpassed = new ArrayList<>();
    for (Batch other : others) {
      Ended record = state.record(other.id, job.index);
      if (record != null && other.succeeded().contains(job.index)) {
        boolean hasPassed = !other.skipped().contains(job.index);
        answered.addAll(hasPassed ? report(other, record).getHeldToList() : List.of());
      } else if (record != null) {
        unpassed.add(other);
      }
    }
    for (Batch other : unpassed) {
      Ended record = state.record(other.id, job.index);
      if (record != null && !isWaived(other, job.index, unpassed)) {
        addRun(other, record, answered);
        addLateWord(other, record, answered);
      }
    }
    for (Batch other : others) {
      if (other.inDoubt().contains(job.index) && !other.waived().contains(job.index)) {
        addLateWord(other, requireNonNull(state.record(other.id, job.index)), answered);
      }
    }
  }

  private void addLateWord(Batch run, Ended record, Set<String> answered) {
    wordMayCome |= !LostLeases.of(record).isEmpty();
    List<OwedCase> late =
        state.owed(run.id, job.index).stream()
            .filter(Owed::cameAfterEnd)
            .map(it -> it.getRun().isEmpty() ? it.toBuilder().setRun(id(run)).build() : it)
            .toList();
    String version = nameOfLate(id(run), late);
    if (!late.isEmpty() && !answered.contains(version)) {
      runs.add(version);
      lateOfRuns.put(version, late);
      late.forEach(this::add);
    }
  }

  private static boolean cameAfterEnd(OwedCase owed) {
    return owed.getHeardInEpoch() == CaseTrails.AFTER_END;
  }

  private void addRun(Batch run, Ended record, Set<String> answered) {
    String id = id(run);
    List<OwedCase> all = new ArrayList<>(listOf(run));
    // A cancelled run's worker may add to its list later.
    List<OwedCase> stored =
        state.owed(run.id, job.index).stream().filter(it -> !cameAfterEnd(it)).toList();
    String version = stored.isEmpty() ? id : id + " " + digest(stored);
    all.addAll(new OldFailures(id, run.spec(), state.now()).ofEnded(record, report(run, record)));
    if (!(all.isEmpty() && stored.isEmpty()) && !answered.contains(version)) {
      runs.add(version);
      all.forEach(it -> add(it.getRun().isEmpty() ? it.toBuilder().setRun(id).build() : it));
    }
  }

  /** What it has inherited counts only if that other run is gone, and cannot speak for itself. */
  private List<OwedCase> listOf(Batch run) {
    return state.owed(run.id, job.index).stream()
        .filter(it -> !presentRuns.contains(it.getRun()) && !cameAfterEnd(it))
        .toList();
  }

  private static String digest(List<OwedCase> all) {
    Hasher sum = Hashing.murmur3_32_fixed().newHasher();
    all.forEach(it -> it.getIdsList().forEach(sum::putLong));
    all.forEach(it -> sum.putInt(it.getStandingValue()));
    return sum.hash().toString();
  }

  private void add(OwedCase owed) {
    byKey.merge(
        owed.getKey(),
        owed,
        (first, other) ->
            OwedLists.together(first, other)
                .setHeardInEpoch(Math.max(first.getHeardInEpoch(), heardAfterEnd(other)))
                .addAllIds(
                    first.getIdsList().containsAll(other.getIdsList())
                        ? List.of()
                        : other.getIdsList())
                .build());
  }

  /** Saved work may have passed it before that word came, which its worker must look for. */
  private static int heardAfterEnd(OwedCase owed) {
    return cameAfterEnd(owed) ? CaseTrails.AFTER_END : 0;
  }

  private CaseReport report(Batch run, Ended record) {
    return ObjectReads.stored(state, run.id, record).getReport();
  }

  private String id(Batch run) {
    return new JobId(run.id, job.index).toString();
  }

  /** Those of a job's relatives that run the same test at its index. */
  public static List<Batch> sameTests(
      PartitionView state, Batch own, int index, List<Batch> relatives) {
    return relatives.stream()
        .filter(other -> Materials.of(other.spec()).equals(Materials.of(own.spec())))
        .filter(other -> params(state, other, index).equals(params(state, own, index)))
        .toList();
  }

  /** A cancelled run has no waiver of its own, so that of a later failure covers it. */
  public static boolean isWaived(Batch run, int index, List<Batch> failed) {
    return !run.failed().contains(index)
        ? failed.stream().anyMatch(it -> it.waived().contains(index) && isLater(it, run, index))
        : run.waived().contains(index);
  }

  private static boolean isLater(Batch one, Batch other, int index) {
    return one.id < other.id ? failedAfter(one, other, index) : !failedAfter(other, one, index);
  }

  /** Whether the older run passed or failed after the newer had its result. */
  public static boolean failedAfter(Batch older, Batch newer, int index) {
    RoaringBitmap jobs = older.failedAfter().get(BatchIds.sweepText(newer.id));
    return jobs != null && jobs.contains(index);
  }

  private static Map<String, String> params(PartitionView state, Batch sweep, int index) {
    return Parameters.of(sweep.header().getSweep(), index, state.row(sweep, index));
  }
}
