package squall.worker.reports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static squall.api.CaseState.CASE_STATE_FAILED;
import static squall.api.CaseState.CASE_STATE_PASSED;
import static squall.api.CaseState.CASE_STATE_SKIPPED;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseState;
import squall.api.Crashes;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.OwedCase.Kind;
import squall.worker.reports.CasePlaces.Found;
import squall.worker.reports.CasePlaces.Report;

/** Turns the failures of one reading into owed cases. {@link Clearing} is the other half. */
final class Failures {
  /** Of the passes and of the skips in a scope. Both must fit in one report to the servers. */
  private static final int MOST_HASHES = 4_096;

  private static final int MOST_CUT_REPORTS = 4;

  private final Lease lease;
  private final Reading reading;
  private final Scopes scopes;
  private final Multiset<Report> casesInReport = HashMultiset.create();
  private final Multiset<Integer> namesakes = HashMultiset.create();

  Failures(Lease lease, Reading reading) {
    this.lease = lease;
    this.reading = reading;
    Set<String> wanted =
        Stream.of(reading.cases, reading.brokenOff, reading.salvaged)
            .flatMap(List::stream)
            .filter(it -> it.is(CASE_STATE_FAILED))
            .flatMap(it -> CaseNames.scope(it.one()).stream())
            .collect(Collectors.toSet());
    scopes = new Scopes(reading.cases, wanted);
    reading.cases.forEach(it -> casesInReport.add(it.report()));
  }

  /** They have their keys, but no IDs yet. */
  List<OwedCase> all() {
    List<OwedCase.Builder> all = new ArrayList<>();
    // Only their order tells such namesakes apart, so a later run must have as many.
    Map<List<Object>, Found> lastOfFailed = new LinkedHashMap<>();
    for (Found found : reading.cases) {
      if (found.is(CASE_STATE_FAILED)) {
        all.add(failed(found));
      }
      boolean ran = !found.is(CASE_STATE_SKIPPED) && !found.one().getFixture();
      if (ran && (found.is(CASE_STATE_FAILED) || lastOfFailed.containsKey(found.spot()))) {
        lastOfFailed.put(found.spot(), found);
      }
    }
    for (Found last : lastOfFailed.values()) {
      if (!last.is(CASE_STATE_FAILED)) {
        all.add(owed(last, Kind.KIND_UNSPECIFIED));
      }
    }
    reading.brokenOff.forEach(it -> all.add(owed(it, Kind.KIND_CRASH)));
    reading.subtests.forEach(it -> all.add(owed(it, Kind.KIND_SUBTEST)));
    Set<Integer> parsed = hashes(reading.cases, CASE_STATE_FAILED).elementSet();
    reading.salvaged.stream()
        .filter(it -> it.is(CASE_STATE_FAILED) && !parsed.contains(it.hash()))
        .forEach(it -> all.add(owed(it, Kind.KIND_UNSPECIFIED)));
    return all.stream().map(this::withKey).toList();
  }

  /**
   * For an attempt that has failed, though no case accounts for that.
   *
   * @param skipsBeforeStop if we stopped it, a later run may repeat only these skips
   */
  OwedCase crash(Outcome outcome, Multiset<Integer> skipsBeforeStop) {
    OwedCase.Builder owed = Crashes.owed(outcome);
    reading.cutShort().stream()
        .map(Report::name)
        .filter(it -> !it.isEmpty())
        .limit(MOST_CUT_REPORTS)
        .forEach(owed::addReports);
    owed.setNewPasses(reading.reports.containsValue(Reading.Ending.LACKS_CASES) ? 1 : 0);
    boolean wasStopped = outcome == Outcome.OUTCOME_TIMEOUT || outcome == Outcome.OUTCOME_ABORTED;
    Multiset<Integer> skipped = withSalvaged(CASE_STATE_SKIPPED);
    remember(
        owed,
        withSalvaged(CASE_STATE_PASSED),
        wasStopped ? Multisets.intersection(skipped, skipsBeforeStop) : skipped);
    return withKey(owed);
  }

  private Multiset<Integer> withSalvaged(CaseState state) {
    return Multisets.union(hashes(reading.cases, state), hashes(reading.salvaged, state));
  }

  private OwedCase.Builder failed(Found found) {
    OwedCase.Builder owed = owed(found, Kind.KIND_UNSPECIFIED).setAlone(isAlone(found));
    owed.setPlaceholder(owed.getAlone() && Clearing.isPlaceholder(lease, found.one().getName()));
    if (!owed.getFailed().hasScope() && owed.getPlans().isEmpty() && isOnlyOfItsName(found)) {
      owed.addClearedBy(found.hash());
      if (!owed.getProgram().isEmpty()) {
        owed.addClearedBy(found.hashAs(owed.getProgram() + CaseNames.PROGRAM + found.name()));
      }
    }
    return owed;
  }

  private boolean isOnlyOfItsName(Found found) {
    if (namesakes.isEmpty()) {
      reading.cases.forEach(it -> namesakes.add(it.hash()));
    }
    return namesakes.count(found.hash()) == 1;
  }

  private boolean isAlone(Found found) {
    return casesInReport.count(found.report()) == 1
        && reading.reports.get(found.report()) == Reading.Ending.WHOLE;
  }

  private OwedCase.Builder owed(Found found, Kind kind) {
    Case one = found.one();
    Case.Builder brief =
        Case.newBuilder()
            .setName(one.getName())
            .setMessage(found.is(CASE_STATE_FAILED) ? one.getMessage() : "")
            .addAllPlaces(one.getPlacesList());
    OwedCase.Builder owed =
        OwedCase.newBuilder()
            .setKind(kind)
            .setPlans(plans(found, lease))
            .setProgram(reading.programs.getOrDefault(found.report(), ""));
    // What prove says between its programs would count as cases.
    if (!owed.getPlans().isEmpty() && owed.getProgram().isEmpty()) {
      owed.setSiblings(reading.siblingsOf(found));
    }
    // unittest may write its stand-ins to a report of their own.
    if (found.origin().isPlaced() && !found.report().name().isEmpty()) {
      owed.addReports(found.report().name());
    }
    Optional<String> scope = CaseNames.scope(one);
    if (scope.isPresent() && kind != Kind.KIND_SUBTEST) {
      brief.setScope(scope.get());
      askOfScope(owed, found, scope.get());
    }
    return owed.setFailed(brief);
  }

  private void askOfScope(OwedCase.Builder owed, Found standIn, String scope) {
    List<Found> members = Lists.transform(scopes.in(scope), reading.cases::get);
    boolean isAfter = standIn.origin().kind() == Origin.Kind.AFTER_OTHERS;
    int hiding = 0;
    if (standIn.origin().hidesCases()) {
      hiding = (int) members.stream().filter(it -> hides(it, scope)).count();
    }
    owed.setNewPasses(hiding)
        .setRepeatsPasses(isAfter)
        .setForbidsSkips(
            owed.getKind() == Kind.KIND_CRASH || hiding > 1 || (scope.isEmpty() && !isAfter));
    remember(owed, hashes(members, CASE_STATE_PASSED), hashes(members, CASE_STATE_SKIPPED));
  }

  private static boolean hides(Found found, String scope) {
    return found.is(CASE_STATE_FAILED)
        && found.origin().hidesCases()
        && CaseNames.scope(found.one()).filter(scope::equals).isPresent();
  }

  private static void remember(
      OwedCase.Builder owed, Multiset<Integer> passed, Multiset<Integer> skipped) {
    skipped.stream().limit(MOST_HASHES).forEach(owed::addSkipped);
    if (passed.size() <= MOST_HASHES) {
      owed.addAllPassed(passed);
    } else if (owed.getNewPasses() > 0 || owed.getRepeatsPasses()) {
      owed.setLeastPasses(passed.size() + owed.getNewPasses());
    }
  }

  static Multiset<Integer> hashes(List<Found> cases, CaseState state) {
    return cases.stream()
        .filter(it -> it.is(state))
        .map(Found::hash)
        .collect(Collectors.toCollection(LinkedHashMultiset::create));
  }

  /** With no plan yet, a number means the same only to an attempt that began at the same save. */
  static String plans(Found found, Lease lease) {
    String start = lease.getJobId() + "@" + lease.getCheckpoint().getSequence();
    return found.origin().plans().replace(Origin.NO_PLAN, start);
  }

  /**
   * A case that fails again replaces its earlier entry. A stand-in does not, since each attempt
   * knows other cases around it.
   */
  private OwedCase withKey(OwedCase.Builder owed) {
    Case failed = owed.getFailed();
    String identity =
        String.join(
            "\n",
            owed.getKind().name(),
            failed.getPlacesCount() == 0 || failed.hasScope()
                ? failed.getName()
                : CaseNames.stem(failed.getName()) + "\n" + failed.getPlaces(0),
            owed.getReportsList().toString(),
            owed.getPlans(),
            failed.hasScope() ? lease.getJobId() + "\n" + lease.getEpoch() : "");
    return owed.setKey(hash(identity)).build();
  }

  static long hash(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
  }
}
