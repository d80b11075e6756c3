package squall.worker.reports;

import static squall.api.CaseState.CASE_STATE_FAILED;
import static squall.api.CaseState.CASE_STATE_PASSED;
import static squall.api.CaseState.CASE_STATE_SKIPPED;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import squall.api.Case;
import squall.api.CaseId;
import squall.api.CaseNames;
import squall.api.CaseState;
import squall.api.LaterCases;
import squall.api.Lease;
import squall.api.OwedCase;
import squall.api.OwedCase.Kind;
import squall.api.OwedCase.Standing;
import squall.api.SameCases;
import squall.worker.reports.CasePlaces.Found;

/**
 * The one rule for what clears a failure, applied to one reading. Cases go by their places in it.
 *
 * <ul>
 *   <li>A case is cleared by a pass of that case.
 *   <li>A set-up that names its class or module is cleared by a new pass there.
 *   <li>A crash, a timeout or a set-up that names nothing is cleared by a pass, and forbids each
 *       new skip that {@code may_skip} does not allow.
 * </ul>
 */
final class Clearing {
  private final Lease lease;
  private final Reading reading;
  private final List<Found> cases;
  private final Set<String> reports;
  private final Map<CasePlaces.Report, CasePlaces.Report> oldNames = new HashMap<>();
  private final LaterCases byId = new LaterCases();
  private final ListMultimap<String, Integer> byName = ArrayListMultimap.create();
  private final Scopes scopes;
  private final SameCases<Boolean> scopesWithPass = new SameCases<>(Boolean::logicalOr);

  /** The scopes of stand-ins that were skipped, each with one of them. */
  private final SameCases<Integer> skippedScopes = new SameCases<>(Math::min);

  /** It can answer only for these owed cases. */
  Clearing(Lease lease, Reading reading, Collection<OwedCase> owed) {
    this.lease = lease;
    this.reading = reading;
    cases = reading.cases;
    reports = new HashSet<>(reading.namesOfReports());
    for (CasePlaces.Report report : reading.reports.keySet()) {
      reports.add(underOldName(report).name());
    }
    Set<String> stems = new HashSet<>();
    Set<String> wanted = new HashSet<>();
    for (OwedCase one : owed) {
      stems.add(CaseNames.stem(one.getFailed().getName()));
      underProve(one).ifPresent(it -> stems.add(it.getName()));
      CaseNames.scope(one.getFailed()).ifPresent(wanted::add);
    }
    scopes = new Scopes(cases, wanted);
    for (int i = 0; i < cases.size() && !owed.isEmpty(); i++) {
      Case one = cases.get(i).one();
      if (stems.contains(CaseNames.stem(one.getName()))
          || CaseNames.invokedBy(one.getName()).stream().anyMatch(stems::contains)) {
        byId.add(one, i);
        byName.put(CaseNames.stem(one.getName()), i);
      }
      if (is(i, CASE_STATE_SKIPPED) && CaseNames.scope(one).isPresent()) {
        skippedScopes.add(CaseId.of(CaseNames.scope(one).orElseThrow(), List.of()), i);
      }
    }
    for (String scope : wanted) {
      for (int member : scopes.in(scope)) {
        Case one = cases.get(member).one();
        if (is(member, CASE_STATE_PASSED)) {
          boolean isInherited = !scope.isEmpty() && one.getSuite().equals(scope);
          scopesWithPass.add(CaseId.of(scope, isInherited ? List.of() : one.getPlacesList()), true);
        }
      }
    }
  }

  /** The case that has the failed one's name and place. */
  Optional<Integer> same(OwedCase owed) {
    if (owed.getKind() == Kind.KIND_SUBTEST) {
      List<Integer> alike = subtestsLike(owed);
      return alike.stream()
          .filter(it -> !is(it, CASE_STATE_PASSED))
          .findFirst()
          .or(() -> alike.stream().findFirst());
    }
    if (owed.hasIdHash()) {
      return withIdHash(owed);
    }
    return byId.find(owed.getFailed())
        .or(() -> underProve(owed).flatMap(byId::find))
        .filter(it -> missingReport(owed).isEmpty() && isCountedAlike(owed, cases.get(it)));
  }

  /**
   * Finds a failure that 0.5.0 saved, as that release knew it. Of several, one that did not pass.
   */
  private Optional<Integer> withIdHash(OwedCase owed) {
    String name = owed.getFailed().getName();
    String stem = CaseNames.stem(name);
    Multiset<CasePlaces.Report> namesakes = HashMultiset.create();
    List<Integer> alike = new ArrayList<>();
    for (int i : byName.get(stem)) {
      Found found = cases.get(i);
      String around = found.origin().suites() + found.origin().plans();
      // A resumed program may count from 1 again. Only the same plan shows that it began anew.
      boolean mayBeAnother =
          lease.hasCheckpoint() && found.origin().plans().contains(Origin.NO_PLAN);
      if (CasePlaces.hash(around + "\n" + name) == owed.getIdHash()
          && isCountedAlike(owed, found)
          && !mayBeAnother) {
        int number = namesakes.add(found.report(), 1) + 1;
        if (name.equals(found.name())
            ? number == 1
            : name.equals(found.name() + " (" + number + ")")) {
          alike.add(i);
        }
      }
    }
    return alike.stream()
        .filter(it -> !is(it, CASE_STATE_PASSED))
        .findFirst()
        .or(() -> alike.stream().findFirst());
  }

  /** Another report may be another board's, whatever its cases are called. */
  Optional<String> missingReport(OwedCase owed) {
    return owed.getReportsList().stream().filter(it -> !reports.contains(it)).findFirst();
  }

  /**
   * Whether the reading has the passes that this asks for.
   *
   * @param wasPassedOver the job went on after it, so that later cases prove nothing
   */
  boolean clears(OwedCase owed, boolean wasPassedOver) {
    if ((owed.getKind() == Kind.KIND_UNKNOWN && !owed.hasIdHash())
        || missingReport(owed).isPresent()) {
      return false;
    }
    if (isPassedByName(owed)) {
      return true;
    }
    Optional<String> scope = CaseNames.scope(owed.getFailed());
    return scope.isPresent() && fills(scope.get(), owed, wasPassedOver);
  }

  /** Whether a subtest that had failed has done so again, below a parent that excuses it. */
  boolean excuses(OwedCase owed) {
    return owed.getKind() == Kind.KIND_SUBTEST
        && same(owed).isPresent()
        && subtestsLike(owed).stream()
            .allMatch(it -> is(it, CASE_STATE_PASSED) || cases.get(it).one().getExcused())
        && !isPassedByName(owed);
  }

  /** The skips that may hide this failure, even if the reading has the passes that it asks for. */
  List<Integer> forbiddenSkips(OwedCase owed) {
    Optional<String> scope = CaseNames.scope(owed.getFailed());
    if (scope.isEmpty()) {
      return owed.getStanding() == Standing.STANDING_UNSPECIFIED ? skipsOf(owed) : List.of();
    }
    if (isPassedByName(owed)) {
      return List.of();
    }
    boolean forbidsAll =
        owed.getForbidsSkips()
            || (owed.getStanding() == Standing.STANDING_UNSPECIFIED && !clears(owed, false));
    Multiset<Integer> known = HashMultiset.create(owed.getSkippedList());
    if (lease.hasCheckpoint()) {
      // A job that resumes may list the cases before its save as skipped.
      known.addAll(owed.getPassedList());
    }
    String stem = CaseNames.stem(owed.getFailed().getName());
    List<Integer> forbidden = new ArrayList<>();
    for (int member : scopes.in(scope.get())) {
      Found found = cases.get(member);
      if (is(member, CASE_STATE_SKIPPED)
          && !known.remove(hashIn(known, found))
          && (found.name().equals(stem) || (forbidsAll && !maySkip(found)))) {
        forbidden.add(member);
      }
    }
    return forbidden;
  }

  /** Its own skip, or if it is left out, that of a module or program around it. */
  private List<Integer> skipsOf(OwedCase owed) {
    Optional<Integer> same = same(owed).or(() -> byId.find(owed.getFailed()));
    if (same.isPresent()) {
      return is(same.get(), CASE_STATE_SKIPPED) && !excuses(owed) ? List.of(same.get()) : List.of();
    }
    return CaseNames.scopesOf(owed.getFailed().getName()).stream()
        .flatMap(scope -> skippedScopes.find(CaseId.of(scope, List.of())).stream())
        .filter(it -> !maySkip(cases.get(it)))
        .toList();
  }

  /**
   * A true failure that another program's report overwrites looks the same, so its name decides.
   */
  static boolean isPlaceholder(Lease lease, String name) {
    return StandIns.isPlaceholder(name) || isDeclared(lease, name);
  }

  static boolean isDeclared(Lease lease, String name) {
    return lease.getSpec().getMaySkipList().stream().anyMatch(it -> NameGlob.matches(it, name));
  }

  boolean hasUndeclaredSkip() {
    return cases.stream().anyMatch(it -> it.is(CASE_STATE_SKIPPED) && !maySkip(it));
  }

  boolean failsAgain(OwedCase owed) {
    return same(owed).filter(it -> is(it, CASE_STATE_FAILED)).isPresent();
  }

  boolean is(int place, CaseState state) {
    return cases.get(place).is(state);
  }

  /** A pass under a stand-in's very name shows that it was a case after all. */
  private boolean isPassedByName(OwedCase owed) {
    boolean isNamed = CaseNames.scope(owed.getFailed()).orElse("").isEmpty();
    return isNamed
        && owed.getKind() != Kind.KIND_CRASH
        && same(owed).filter(it -> is(it, CASE_STATE_PASSED)).isPresent();
  }

  private boolean fills(String scope, OwedCase owed, boolean wasPassedOver) {
    if (scopesWithPass.find(CaseId.of(scope, owed.getFailed().getPlacesList())).isEmpty()) {
      return false;
    }
    Multiset<Integer> unrepeated = HashMultiset.create(owed.getPassedList());
    Multiset<Integer> skippedBefore = HashMultiset.create(owed.getSkippedList());
    int passes = 0;
    int fresh = 0;
    for (int member : scopes.in(scope)) {
      Found found = cases.get(member);
      if (found.is(CASE_STATE_PASSED)) {
        passes++;
        fresh += unrepeated.remove(hashIn(unrepeated, found)) ? 0 : 1;
      } else if (found.is(CASE_STATE_SKIPPED) && maySkip(found)) {
        // It may be all that was left to run.
        boolean isKnown =
            skippedBefore.remove(hashIn(skippedBefore, found))
                || unrepeated.contains(hashIn(unrepeated, found));
        fresh += isKnown ? 0 : 1;
      }
    }
    boolean beganAnew = unrepeated.isEmpty() && owed.getPassedCount() > 0;
    return fresh >= owed.getNewPasses()
        && passes >= owed.getLeastPasses()
        && (!owed.getRepeatsPasses() || unrepeated.isEmpty())
        && (!wasPassedOver || beganAnew);
  }

  /**
   * A nameless case gets another's number if one before it is left out, or if a resumed program
   * counts from 1 again.
   */
  private boolean isCountedAlike(OwedCase owed, Found found) {
    String path = found.report().path();
    return (!lease.hasCheckpoint()
            || owed.getPlans().isEmpty()
            || owed.getPlans().equals(Failures.plans(found, lease)))
        && (owed.getSiblings() == 0 || reading.siblingsOf(found) >= owed.getSiblings())
        && (owed.getPathHash() == 0
            || path.isEmpty()
            || owed.getPathHash() == CasePlaces.hash(path));
  }

  /** Lists that earlier releases stored have a case under its report's old name. */
  private int hashIn(Multiset<Integer> stored, Found found) {
    int hash = found.hash();
    return stored.contains(hash)
        ? hash
        : new Found(found.one(), found.name(), underOldName(found.report()), found.origin()).hash();
  }

  private boolean isNamed(CasePlaces.Report report, String stored) {
    return stored.equals(report.name()) || stored.equals(underOldName(report).name());
  }

  private CasePlaces.Report underOldName(CasePlaces.Report report) {
    return oldNames.computeIfAbsent(
        report,
        it ->
            new CasePlaces.Report(
                it.source(),
                it.path(),
                CasePlaces.oldNameOfReport(
                    it.path(), lease.getJobId(), CasePlaces.DIGITS_THAT_CHANGE)));
  }

  private boolean maySkip(Found found) {
    return isDeclared(lease, found.name());
  }

  private List<Integer> subtestsLike(OwedCase owed) {
    String name = owed.getFailed().getName();
    String underProve = underProve(owed).map(Case::getName).orElse(name);
    return IntStream.range(0, cases.size())
        .filter(
            i -> {
              Found found = cases.get(i);
              return owed.getReportsList().stream().allMatch(it -> isNamed(found.report(), it))
                  && (NameGlob.matches(name, found.name())
                      || NameGlob.matches(underProve, found.name()));
            })
        .boxed()
        .toList();
  }

  /** The name that it has if its report was prove's. */
  private static Optional<Case> underProve(OwedCase owed) {
    String name = CaseNames.stem(owed.getFailed().getName());
    return owed.getProgram().isEmpty()
        ? Optional.empty()
        : Optional.of(
            Case.newBuilder().setName(owed.getProgram() + CaseNames.PROGRAM + name).build());
  }
}
