package squall.worker.reports;

import static squall.api.CaseState.CASE_STATE_PASSED;
import static squall.api.CaseState.CASE_STATE_SKIPPED;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseReport;
import squall.api.CaseState;
import squall.api.CaseTrail;
import squall.api.CaseTrails;
import squall.api.Crashes;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.OwedCase.Kind;
import squall.api.OwedCase.Standing;
import squall.api.SavedFailures;

/**
 * What one attempt owes: its lease's list, and each failure that its own reports show. It takes
 * reading after reading, and gives what the servers have yet to hear. What the attempt clears stays
 * here until a save or its verdict carries that. For one thread at a time.
 */
public final class Debts {
  /** The rest go without, to leave room for names. */
  private static final int MOST_MESSAGES = 50;

  /** Of the forbidden skips that a save carries. */
  private static final int MOST_SKIPS = 200;

  private static final Case MORE_SKIPS =
      Case.newBuilder().setName("(more skipped cases than a save can name)").build();

  private static final Case SAVED_SKIP =
      Case.newBuilder().setName("(a case that was skipped before the checkpoint)").build();

  private final Lease lease;

  /** By key. */
  private final Map<Long, OwedCase> own = new LinkedHashMap<>();

  /** The keys of those that the last reading showed. */
  private final Set<Long> showing = new HashSet<>();

  private final Set<Long> withdrawnKeys = new HashSet<>();
  private final Set<Long> clearedIds;
  private final Set<Long> passedOverKeys;

  /** Forbidden skips in the work that has been saved. */
  private final Set<OwedCase> savedSkips;

  private List<OwedCase> skipsNow = List.of();

  /**
   * Hashes of the cases that were skipped before the job was stopped for a timeout or by a user.
   */
  private Multiset<Integer> skipsBeforeStop = ImmutableMultiset.of();

  private CaseTrail trail;
  private long ownBytes;
  private int readings;

  public Debts(Lease lease) {
    this.lease = lease;
    SavedFailures saved = lease.getCheckpoint().getFailures();
    clearedIds = new HashSet<>(saved.getClearedList());
    passedOverKeys = new HashSet<>(saved.getPassedOverList());
    savedSkips = new LinkedHashSet<>(saved.getSkippedList());
    trail = saved.getTrail();
    holdSavedWorkToLateFailures();
  }

  private void holdSavedWorkToLateFailures() {
    CaseTrails work = new CaseTrails(trail);
    for (OwedCase owed : lease.getOwed().getCasesList()) {
      boolean wasUnknown =
          owed.getRun().isEmpty()
              ? owed.getHeardInEpoch() != 0
              : owed.getHeardInEpoch() == CaseTrails.AFTER_END;
      // Any other stands anyway, until it passes.
      boolean forbidsSkips =
          owed.getFailed().hasScope() || owed.getStanding() == Standing.STANDING_UNSPECIFIED;
      if (wasUnknown && work.hasPassed(owed)) {
        clearedIds.addAll(owed.getIdsList());
      } else if (wasUnknown && forbidsSkips && work.mayHaveSkipped(owed)) {
        Case skip = owed.getFailed().hasScope() ? SAVED_SKIP : owed.getFailed();
        savedSkips.add(forbidden(skip, owed));
      }
    }
  }

  private static OwedCase forbidden(Case skip, OwedCase owed) {
    OwedCase.Builder forbidden = OwedCase.newBuilder().setKey(owed.getKey());
    forbidden.getFailedBuilder().setName(skip.getName()).addAllPlaces(skip.getPlacesList());
    return forbidden.build();
  }

  /** An attempt whose output is its report owes this, like a crash, if some of that was lost. */
  public static OwedCase forLostOutput(Lease lease) {
    long key = Failures.hash("lost output " + lease.getJobId() + " " + lease.getEpoch());
    OwedCase.Builder owed = Crashes.owed(Outcome.OUTCOME_FAILED).setKey(key).addIds(key);
    owed.getFailedBuilder().setName("(lost output)");
    return owed.build();
  }

  /** As of the last reading. */
  public boolean showsFailedCase() {
    return own.values().stream()
        .anyMatch(it -> it.getKind() == Kind.KIND_UNSPECIFIED && showing.contains(it.getKey()));
  }

  /** The job is about to be stopped as a failure, and its tool may then skip the case that hung. */
  void noteSkips(Reading reading) {
    skipsBeforeStop = Failures.hashes(reading.cases, CaseState.CASE_STATE_SKIPPED);
  }

  /** Returns the failures that are new or have changed, and those that were taken back. */
  List<OwedCase> take(Reading reading) {
    List<OwedCase> news = new ArrayList<>();
    var _ = take(reading, news);
    return news;
  }

  private Clearing take(Reading reading, List<OwedCase> news) {
    readings++;
    if (lease.getOwed().getWordMayCome()) {
      trail = Trails.after(lease, reading);
    }
    Set<Long> shownBefore = Set.copyOf(showing);
    showing.clear();
    for (OwedCase shown : new Failures(lease, reading).all()) {
      boolean isKnown =
          shownBefore.contains(shown.getKey()) && asksTheSame(shown, own.get(shown.getKey()));
      if (showing.add(shown.getKey()) && !isKnown) {
        show(shown, news);
      }
    }
    followRenames(reading, news);
    Clearing clearing = new Clearing(lease, reading, all());
    for (OwedCase gone : noLongerShown()) {
      if (isTakenBack(gone, reading, clearing)) {
        withdraw(gone, news);
      }
    }
    skipsNow = new ArrayList<>();
    for (OwedCase owed : all()) {
      if (!showing.contains(owed.getKey())) {
        weigh(owed, reading, clearing, news);
      }
    }
    if (!savedSkips.isEmpty()) {
      Clearing ofSkips = new Clearing(lease, reading, savedSkips);
      savedSkips.removeIf(it -> ofSkips.clears(it, false));
    }
    return clearing;
  }

  /** A report has been renamed if it has gone, and its failure has appeared in another. */
  private void followRenames(Reading reading, List<OwedCase> news) {
    Set<String> reports = reading.namesOfReports();
    Map<String, OwedCase> appeared = new HashMap<>();
    news.forEach(it -> appeared.put(CaseNames.stem(it.getFailed().getName()), it));
    for (OwedCase gone : noLongerShown()) {
      OwedCase moved = appeared.get(CaseNames.stem(gone.getFailed().getName()));
      if (moved != null && !reports.containsAll(gone.getReportsList())) {
        show(moved.toBuilder().setKey(gone.getKey()).build(), news);
      }
    }
  }

  private List<OwedCase> noLongerShown() {
    return own.values().stream().filter(it -> !showing.contains(it.getKey())).toList();
  }

  private static boolean asksTheSame(OwedCase shown, @Nullable OwedCase known) {
    return known != null && demand(shown).equals(demand(known));
  }

  private static OwedCase demand(OwedCase owed) {
    OwedCase.Builder demand = owed.toBuilder().clearIds().clearReading().clearStanding();
    demand.getFailedBuilder().clearMessage();
    return demand.build();
  }

  /** Once the servers' list is full, they have marked it so that no run can pass. */
  private void show(OwedCase shown, List<OwedCase> news) {
    if (ownBytes > 2L * Limits.OWED_CASES_BYTES) {
      return;
    }
    long id =
        Failures.hash(
            List.of(lease.getJobId(), lease.getEpoch(), readings, shown.getKey()).toString());
    OwedCase.Builder stamped = shown.toBuilder().setReading(readings).clearIds().addIds(id);
    if (own.size() >= MOST_MESSAGES) {
      stamped.getFailedBuilder().clearMessage();
    }
    OwedCase sent = stamped.clearStanding().build();
    OwedCase kept = stamped.setStanding(Standing.STANDING_SHOWN).build();
    OwedCase replaced = own.put(shown.getKey(), kept);
    ownBytes += kept.getSerializedSize() - (replaced == null ? 0 : replaced.getSerializedSize());
    withdrawnKeys.remove(shown.getKey());
    if (isUnnamedSetUp(shown)) {
      passedOverKeys.add(shown.getKey());
    }
    news.add(sent);
  }

  private static boolean isUnnamedSetUp(OwedCase owed) {
    return owed.getKind() == Kind.KIND_UNSPECIFIED
        && owed.getFailed().hasScope()
        && owed.getFailed().getScope().isEmpty();
  }

  /**
   * Whether it was a placeholder that its tool has replaced with a whole report, or a stand-in that
   * has its true name now that its report has turned out to be prove's.
   */
  private static boolean isTakenBack(OwedCase gone, Reading reading, Clearing clearing) {
    if (gone.getFailed().hasScope() && !gone.getProgram().isEmpty()) {
      return clearing.failsAgain(gone);
    }
    return gone.getAlone()
        && clearing.missingReport(gone).isEmpty()
        && !reading.cases.stream().allMatch(it -> it.is(CASE_STATE_SKIPPED))
        && reading.cutShort().isEmpty()
        && clearing
            .same(gone)
            .map(it -> clearing.is(it, CASE_STATE_PASSED))
            .orElseGet(() -> gone.getPlaceholder());
  }

  private void withdraw(OwedCase owed, List<OwedCase> news) {
    own.remove(owed.getKey());
    if (withdrawnKeys.add(owed.getKey())) {
      OwedCase.Builder withdrawal = OwedCase.newBuilder().setKind(Kind.KIND_WITHDRAWN);
      news.add(withdrawal.setKey(owed.getKey()).setReading(readings).build());
    }
  }

  private void weigh(OwedCase owed, Reading reading, Clearing clearing, List<OwedCase> news) {
    if (clearing.excuses(owed)) {
      withdraw(owed, news);
    }
    // A placeholder that was left in a result stands for a crash.
    boolean wasTakenBack =
        withdrawnKeys.contains(owed.getKey())
            && (owed.getKind() == Kind.KIND_SUBTEST
                || (owed.getAlone()
                    && (owed.getStanding() != Standing.STANDING_RECORDED
                        || !clearing.hasUndeclaredSkip())));
    if (wasTakenBack || clearing.clears(owed, passedOverKeys.contains(owed.getKey()))) {
      clearedIds.addAll(owed.getIdsList());
    }
    if (owed.getFailed().hasScope() || !isCleared(owed)) {
      for (int place : clearing.forbiddenSkips(owed)) {
        skipsNow.add(forbidden(reading.cases.get(place).one(), owed));
      }
    }
  }

  private List<OwedCase> all() {
    return Stream.concat(lease.getOwed().getCasesList().stream(), own.values().stream()).toList();
  }

  private boolean isCleared(OwedCase owed) {
    return owed.getIdsCount() > 0 && clearedIds.containsAll(owed.getIdsList());
  }

  /** What a save carries, as of the last reading. Failures that 0.5.0 saved are passed on. */
  SavedFailures.Builder forSave() {
    for (OwedCase skip : skipsNow) {
      boolean hasRoom = savedSkips.size() < MOST_SKIPS || savedSkips.contains(skip);
      savedSkips.add(hasRoom ? skip : skip.toBuilder().setFailed(MORE_SKIPS).build());
    }
    SavedFailures.Builder saved =
        lease.getCheckpoint().getFailures().toBuilder()
            .clearPassed()
            .clearPassedAfter()
            .clearCleared()
            .clearPassedOver()
            .clearSkipped()
            .clearUnfinished()
            .addAllSkipped(savedSkips);
    if (trail.getPartsCount() > 0) {
      saved.setTrail(trail);
    }
    for (OwedCase owed : all()) {
      saved.addAllCleared(Iterables.filter(owed.getIdsList(), clearedIds::contains));
      if (passedOverKeys.contains(owed.getKey())) {
        saved.addPassedOver(owed.getKey());
      }
    }
    return saved;
  }

  /**
   * Takes the reading of a command that has come to its own end, and fails its cases for all that
   * the job still owes. Returns what the servers have yet to hear.
   *
   * @param outcome unspecified if the exit code decides
   */
  public List<OwedCase> judge(CaseList cases, Reading reading, Outcome outcome, int exitCode) {
    CaseReport unjudged = cases.report();
    List<OwedCase> news = new ArrayList<>();
    Clearing clearing = take(reading, news);
    Judgement judgement =
        new Judgement(
            lease,
            reading,
            clearing,
            unjudged,
            outcome == Outcome.OUTCOME_UNSPECIFIED && exitCode == 0);
    Map<Long, OwedCase> byKey = new LinkedHashMap<>();
    for (OwedCase owed : all()) {
      byKey.put(owed.getKey(), owed);
      if (isCleared(owed) && !withdrawnKeys.contains(owed.getKey())) {
        judgement.onCleared(owed);
      } else if (!isCleared(owed) && !showing.contains(owed.getKey())) {
        judgement.onStanding(owed);
      }
    }
    for (OwedCase skip : Iterables.concat(savedSkips, skipsNow)) {
      OwedCase forbidding = byKey.get(skip.getKey());
      if (forbidding != null) {
        judgement.onForbiddenSkip(skip.getFailed(), forbidding);
      }
    }
    judgement.applyTo(cases, trail);
    if (Crashes.isOne(lease.getSpec(), outcome, exitCode, unjudged)) {
      show(new Failures(lease, reading).crash(outcome, skipsBeforeStop), news);
    }
    return news;
  }
}
