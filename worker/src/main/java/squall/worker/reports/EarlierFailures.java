package squall.worker.reports;

import static squall.api.CaseId.key;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.CodedOutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import squall.api.Attempt;
import squall.api.Case;
import squall.api.CaseId;
import squall.api.CaseNames;
import squall.api.CaseState;
import squall.api.FailedCases;
import squall.api.LaterCases;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Retries;
import squall.api.SameCases;

/**
 * A skip never erases a failure: a retry, second run or rerun must pass the cases that failed, and
 * for a failed stand-in, a case in its scope. This holds one run, in which no case has failed, to
 * the earlier ones.
 */
final class EarlierFailures {
  /** Leaves room for the counts and the digests. */
  private static final int ROOM_BYTES = Limits.FAILED_CASES_BYTES - 40;

  private static final int MOST_KEYS = ROOM_BYTES / Integer.BYTES;

  /** What this run has not cleared, and where each had failed. */
  final Map<Case, String> standing = new LinkedHashMap<>();

  /** Among its cases: those that had failed, and that it has passed or has skipped. */
  final BitSet repeated = new BitSet();

  /** A failure that names no case, or "". */
  String problem = "";

  private final List<Case> cases;
  private final List<Integer> savedAfter;
  private final boolean hasOneSource;
  private final LaterCases byId = new LaterCases();
  private final SameCases<Integer> passesInScope = new SameCases<>(Integer::sum);
  private final Multiset<String> skipsInScope = HashMultiset.create();

  EarlierFailures(Lease lease, List<Case> cases) {
    this.cases = cases;
    hasOneSource = lease.getSpec().getReportsCount() == 1;
    savedAfter = lease.getCheckpoint().getFailures().getPassedAfterList();
    Map<String, FailedCases> earlier = in(lease);
    earlier.replaceAll((_, failed) -> OldNames.translate(failed, cases));
    index(earlier.values().stream().flatMap(it -> named(it).stream()).toList());
    earlier.forEach(this::holdTo);
    problem = standing.isEmpty() ? problem : "";
  }

  /** By where they failed. */
  static Map<String, FailedCases> in(Lease lease) {
    Map<String, FailedCases> earlier = new LinkedHashMap<>(lease.getFailedRunsMap());
    for (Attempt attempt : lease.getAttemptsList()) {
      if (Retries.isFailure(attempt, lease.getSpec())) {
        earlier.put("its attempt of epoch " + attempt.getEpoch(), attempt.getFailedCases());
      }
    }
    return earlier;
  }

  /** The cases whose passes could help to clear these. Those that they name come first. */
  static Set<Case> bearingOn(Collection<FailedCases> failures, List<Case> cases) {
    Set<Integer> wanted = new HashSet<>();
    boolean wantsAll = false;
    for (FailedCases failed : failures) {
      wantsAll |= !failed.getWhole() && failed.getRan() > 0;
      wanted.addAll(failed.getKeysList());
      for (Case owed : named(OldNames.translate(failed, cases))) {
        wanted.add(key(CaseNames.stem(owed.getName()), 0));
        CaseNames.scope(owed).ifPresent(scope -> wanted.add(keyOfScope(scope, 0)));
      }
    }
    Set<Case> named = new LinkedHashSet<>();
    List<Case> others = new ArrayList<>();
    for (Case one : cases) {
      if (wanted.contains(key(CaseNames.stem(one.getName()), 0))
          || ownKeys(one).anyMatch(wanted::contains)) {
        named.add(one);
      } else if (wantsAll || keysOfScopes(one).anyMatch(wanted::contains)) {
        others.add(one);
      }
    }
    named.addAll(others);
    return named;
  }

  /**
   * What a run asks of later ones.
   *
   * @param owed the cases that they must pass
   * @param cases all of its own
   */
  static FailedCases of(List<Case> owed, List<Case> cases) {
    // Only a whole case tells how many a scope must have.
    List<Case> brief =
        owed.stream()
            .map(EarlierFailures::brief)
            .distinct()
            .sorted(Comparator.comparing(it -> it.getLeastInScope() <= 1 && !it.hasMostSkipped()))
            .toList();
    int each = Math.max(1, brief.stream().mapToInt(Case::getPlacesCount).max().orElse(0));
    if (brief.size() * each > MOST_KEYS) {
      return byDigests(brief, each, cases);
    }
    FailedCases.Builder failed = FailedCases.newBuilder();
    int room = ROOM_BYTES - Integer.BYTES * each * brief.size();
    for (Case one : brief) {
      boolean isName = !one.hasScope() && one.getPlacesCount() == 0;
      int bytes =
          isName
              ? CodedOutputStream.computeStringSize(FailedCases.NAMES_FIELD_NUMBER, one.getName())
              : CodedOutputStream.computeMessageSize(FailedCases.CASES_FIELD_NUMBER, one);
      int more = bytes - Integer.BYTES * each;
      if (more > room) {
        failed.setKeysEach(each).addAllKeys(keys(one, each));
      } else {
        room -= more;
        var _ = isName ? failed.addNames(one.getName()) : failed.addCases(one);
      }
    }
    failed.setWhole(true);
    return (failed.getNamesCount() == brief.size() ? failed : withRan(failed, ran(cases))).build();
  }

  private static FailedCases byDigests(List<Case> owed, int each, List<Case> cases) {
    List<Integer> scopes =
        owed.stream()
            .filter(Case::hasScope)
            .map(it -> keys(it, each))
            .distinct()
            .flatMap(List::stream)
            .toList();
    List<String> listed = listed(cases);
    FailedCases.Builder failed =
        FailedCases.newBuilder()
            .setListed(listed.size())
            .setListedDigest(digest(listed, listed.size()));
    if (scopes.size() > MOST_KEYS) {
      withRan(failed, listed);
    } else {
      withRan(failed, ran(cases)).setKeysEach(each).addAllKeys(scopes);
      List<Integer> stretches = stretches(cases);
      if (!scopes.isEmpty() && scopes.size() + stretches.size() <= MOST_KEYS) {
        failed.addAllStretches(stretches);
      }
    }
    cases.stream()
        .filter(EarlierFailures::isSkipped)
        .limit(MOST_KEYS - failed.getKeysCount() - failed.getStretchesCount())
        .forEach(it -> failed.addSkipped(CasePlaces.hash(it.getName())));
    return failed.build();
  }

  private static List<Integer> stretches(List<Case> cases) {
    List<Integer> pairs = new ArrayList<>();
    int from = 0;
    for (int to = 0; to <= cases.size(); to++) {
      if (to == cases.size() || cases.get(to).getFixture()) {
        List<String> ran = ran(cases.subList(from, to));
        if (!ran.isEmpty()) {
          pairs.addAll(List.of(ran.size(), digest(ran, ran.size())));
        }
        from = to;
      }
    }
    return pairs;
  }

  /** Each must follow the last, so that no pass answers for two namesakes. */
  private static boolean meetsStretches(FailedCases failed, List<String> passed) {
    if (failed.getStretchesCount() == 0) {
      return false;
    }
    int[] sums = new int[passed.size() + 1];
    for (int i = 0; i < passed.size(); i++) {
      sums[i + 1] = sums[i] + CasePlaces.hash(passed.get(i));
    }
    int end = 0;
    for (List<Integer> pair : Lists.partition(failed.getStretchesList(), 2)) {
      int count = Math.clamp(pair.getFirst(), 0, sums.length);
      end += count;
      while (end < sums.length && sums[end] - sums[end - count] != pair.getLast()) {
        end++;
      }
      if (end >= sums.length) {
        return false;
      }
    }
    return true;
  }

  /** The digest of 0.4.0, which has no `listed`, is of its own names. */
  private static boolean meetsOldDigest(FailedCases failed, List<String> passed) {
    return failed.getListed() == 0
        && digest(OldNames.of(passed), failed.getRan()) == failed.getRanDigest();
  }

  private static FailedCases.Builder withRan(FailedCases.Builder failed, List<String> ran) {
    return failed.setRan(ran.size()).setRanDigest(digest(ran, ran.size()));
  }

  /** Only what could answer one of these, since a run may have 200,000 cases. */
  private void index(List<Case> owed) {
    Set<String> stems =
        owed.stream().map(it -> CaseNames.stem(it.getName())).collect(Collectors.toSet());
    Set<String> scopes =
        owed.stream().flatMap(it -> CaseNames.scope(it).stream()).collect(Collectors.toSet());
    for (int i = 0; i < cases.size() && !owed.isEmpty(); i++) {
      Case one = cases.get(i);
      if (stems.contains(CaseNames.stem(one.getName()))
          || CaseNames.invokedBy(one.getName()).stream().anyMatch(stems::contains)) {
        byId.add(one, i);
      }
      if (!one.getSuite().isEmpty() && !isSkipped(one)) {
        passesInScope.add(CaseId.of(one.getSuite(), List.of()), 1);
      }
      for (String scope : Iterables.filter(CaseNames.scopesOf(one.getName()), scopes::contains)) {
        if (isSkipped(one)) {
          skipsInScope.add(scope);
        } else {
          passesInScope.add(CaseId.of(scope, one.getPlacesList()), 1);
        }
      }
    }
  }

  private void holdTo(String run, FailedCases failed) {
    for (Case owed : named(failed)) {
      Optional<Integer> same = byId.find(owed);
      boolean cleared = isCleared(owed, same.map(cases::get));
      same.filter(it -> cleared != isSkipped(cases.get(it))).ifPresent(repeated::set);
      if (!cleared) {
        standing.putIfAbsent(owed, run);
      }
    }
    List<String> passed = ran(cases);
    boolean meetsRest =
        failed.getWhole()
            || digest(passed, failed.getRan()) == failed.getRanDigest()
            || meetsListed(failed)
            || meetsStretches(failed, passed)
            || meetsOldDigest(failed, passed);
    if (!meetsKeys(failed)) {
      problem = "it did not pass all that failed in %s, whose failure stands".formatted(run);
    } else if (!passesAny(run) || !meetsRest) {
      problem = "it did not pass all that ran in %s, whose failure stands".formatted(run);
    }
  }

  /** What this run says under the very name decides, even for a stand-in. */
  private boolean isCleared(Case owed, Optional<Case> same) {
    Optional<String> scope = CaseNames.scope(owed);
    if (same.filter(EarlierFailures::isSkipped).isPresent()) {
      // Unless a namesake was skipped beside the failure too.
      return owed.hasMostSkipped()
          && scope.filter(it -> !it.isEmpty() && fills(it, owed)).isPresent();
    }
    return scope
        .map(
            it -> fills(it, owed) || (it.isEmpty() && (same.isPresent() || beginsWithCaseOf(owed))))
        .orElse(same.isPresent());
  }

  /** A set-up that was all that bats listed is that of its first case, whatever else is skipped. */
  private boolean beginsWithCaseOf(Case owed) {
    return StandIns.isSetUpOfBats(owed.getName())
        && owed.getLeastInScope() == 1
        && owed.getMostSkipped() == 0
        && cases.stream()
            .limit(1)
            .anyMatch(
                first -> !isSkipped(first) && hasOneSource && CasePlaces.isOfSoleReport(first));
  }

  /** Since that run or attempt failed. */
  private boolean passesAny(String run) {
    boolean savedCount = savedAfter.contains(CasePlaces.hash(run));
    return cases.stream()
        .anyMatch(
            it -> !isSkipped(it) && (savedCount || !it.getMessage().equals(SavedPasses.MESSAGE)));
  }

  private boolean fills(String scope, Case owed) {
    int passes = passesInScope.find(CaseId.of(scope, owed.getPlacesList())).orElse(0);
    return passes >= Math.max(1, owed.getLeastInScope())
        && (!owed.hasMostSkipped() || skipsInScope.count(scope) <= owed.getMostSkipped());
  }

  private boolean meetsKeys(FailedCases failed) {
    Set<Integer> wanted = new HashSet<>(failed.getKeysList());
    Set<Integer> met = new HashSet<>();
    Set<Integer> skippedScopes = new HashSet<>();
    for (int i = 0; i < cases.size() && !wanted.isEmpty(); i++) {
      Case one = cases.get(i);
      if (isSkipped(one)) {
        if (one.hasScope()) {
          placesOrNone(one).forEach(place -> skippedScopes.add(keyOfScope(one.getScope(), place)));
        }
        continue;
      }
      if (ownKeys(one).anyMatch(wanted::contains)) {
        repeated.set(i);
      }
      Stream.concat(ownKeys(one), keysOfScopes(one)).filter(wanted::contains).forEach(met::add);
    }
    return Lists.partition(failed.getKeysList(), Math.max(1, failed.getKeysEach())).stream()
        .allMatch(
            any -> any.stream().anyMatch(key -> met.contains(key) && !skippedScopes.contains(key)));
  }

  /** It may run cases that were skipped, wherever they lie among the rest. */
  private boolean meetsListed(FailedCases failed) {
    List<String> listed = listed(cases);
    Set<String> first =
        listed.stream()
            .limit(Integer.toUnsignedLong(failed.getListed()))
            .collect(Collectors.toSet());
    Set<Integer> skippedBefore = new HashSet<>(failed.getSkippedList());
    return !first.isEmpty()
        && digest(listed, failed.getListed()) == failed.getListedDigest()
        && cases.stream()
            .filter(it -> isSkipped(it) && first.contains(listedAs(it)))
            .allMatch(it -> skippedBefore.contains(CasePlaces.hash(it.getName())));
  }

  private static List<Case> named(FailedCases failed) {
    List<Case> named = new ArrayList<>(failed.getCasesList());
    failed.getNamesList().forEach(name -> named.add(Case.newBuilder().setName(name).build()));
    return named;
  }

  static Case brief(Case one) {
    Case.Builder brief =
        Case.newBuilder()
            .setName(one.getName())
            .setSuite(one.getState() == CaseState.CASE_STATE_PASSED ? one.getSuite() : "")
            .addAllPlaces(one.getPlacesList())
            .setLeastInScope(one.getLeastInScope());
    CaseNames.scope(one).ifPresent(brief::setScope);
    if (one.hasMostSkipped()) {
      brief.setMostSkipped(one.getMostSkipped());
    }
    return brief.build();
  }

  /** One for each of its places, and the last again if it has fewer. */
  private static List<Integer> keys(Case owed, int count) {
    List<Integer> places = owed.getPlacesCount() == 0 ? List.of(0) : owed.getPlacesList();
    return IntStream.range(0, count)
        .mapToObj(i -> places.get(Math.min(i, places.size() - 1)))
        .map(it -> owed.hasScope() ? keyOfScope(owed.getScope(), it) : key(owed.getName(), it))
        .toList();
  }

  /** Those of the cases that its pass would clear. */
  private static Stream<Integer> ownKeys(Case one) {
    return Stream.concat(Stream.of(one.getName()), CaseNames.invokedBy(one.getName()).stream())
        .flatMap(name -> placesOrNone(one).map(place -> key(name, place)));
  }

  private static Stream<Integer> keysOfScopes(Case one) {
    Stream<Integer> ofSuite =
        one.getSuite().isEmpty()
            ? Stream.of()
            : Stream.of(0, CasePlaces.anywhere("")).map(place -> keyOfScope(one.getSuite(), place));
    return Stream.concat(
        ofSuite,
        CaseNames.scopesOf(one.getName()).stream()
            .flatMap(scope -> placesOrNone(one).map(place -> keyOfScope(scope, place))));
  }

  private static Stream<Integer> placesOrNone(Case one) {
    return Stream.concat(one.getPlacesList().stream(), Stream.of(0));
  }

  private static int keyOfScope(String scope, int place) {
    return CasePlaces.hash(place + " scope " + scope);
  }

  private static boolean isSkipped(Case one) {
    return one.getState() == CaseState.CASE_STATE_SKIPPED;
  }

  static List<String> ran(List<Case> cases) {
    return cases.stream()
        .filter(it -> !isSkipped(it) && !it.getFixture())
        .map(Case::getName)
        .toList();
  }

  private static List<String> listed(List<Case> cases) {
    return cases.stream().map(EarlierFailures::listedAs).distinct().toList();
  }

  /** A failed subtest of unittest's, or a teardown, is listed as its test once it passes. */
  private static String listedAs(Case one) {
    return one.getFixture() && one.hasScope() ? one.getScope() : one.getName();
  }

  private static int digest(List<String> names, int first) {
    return names.stream().limit(Integer.toUnsignedLong(first)).mapToInt(CasePlaces::hash).sum();
  }
}
