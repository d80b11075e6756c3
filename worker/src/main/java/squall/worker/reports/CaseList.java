package squall.worker.reports;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import squall.api.Case;
import squall.api.CaseCounts;
import squall.api.CaseNames;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.LaterCases;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.SavedFailures;

/** Gathers what one attempt's reports say, in bounded memory. For one thread at a time. */
public final class CaseList implements CaseSink {
  /** A reader need keep no more of any text. It leaves room to mask a secret before the cut. */
  static final int TEXT_CHARS = 16_000;

  private static final int NAMES_IN_SUMMARY = 5;
  private static final String LEFT_OUT =
      "It was skipped or left out, so its earlier failure stands";

  private final CaseTexts texts;
  private final CaseCounts.Builder counts = CaseCounts.newBuilder();
  private final List<Case> cases = new ArrayList<>();

  /** What later runs must pass beside its failed cases. */
  private final List<Case> alsoOwed = new ArrayList<>();

  // Until all reports are read.
  private final List<CasePlaces.Found> found = new ArrayList<>();
  private final List<CasePlaces.Found> brokenOff = new ArrayList<>();
  private final Set<CasePlaces.Found> unstarted = new LinkedHashSet<>();
  private CasePlaces.Report report = new CasePlaces.Report(0, "");

  private long bytes;
  private int unread;
  private String problem = "";
  private List<String> heldTo = List.of();
  private boolean earlierFailureStands;

  /** Takes what blanks the job's secrets out of a text. */
  public CaseList(UnaryOperator<String> mask) {
    texts = new CaseTexts(mask);
  }

  /** The cases that follow are of this report. */
  void begin(CasePlaces.Report next) {
    report = next;
  }

  @Override
  public void add(Case.Builder one, Origin origin) {
    if (bytes > Limits.STORED_CASES_BYTES) {
      return;
    }
    // Many failures must not crowd out the names of the rest.
    boolean hasRoom = bytes < Limits.STORED_CASES_BYTES / 4;
    String name = texts.name(one.getName());
    Case kept =
        texts
            .withScope(one)
            .setName(texts.uniqueName(name))
            .setMessage(hasRoom ? texts.line(one.getMessage(), CaseTexts.MESSAGE_CHARS) : "")
            .setDetail(hasRoom ? texts.detail(one.getDetail()) : "")
            .build();
    if (keep(kept)) {
      found.add(new CasePlaces.Found(kept, name, report, origin));
    }
  }

  @Override
  public void onBrokenOff(String program, String message) {
    if (brokenOff.size() < Limits.SAVED_FAILURES) {
      String name = texts.name(program.isEmpty() ? CaseTexts.nameOfReport(report.path()) : program);
      Case one = texts.withScope(StandIns.failed(name, program, "")).build();
      brokenOff.add(new CasePlaces.Found(one, name, report, Origin.LOCAL));
    }
  }

  @Override
  public void onUnstarted(String suite) {
    if (unstarted.size() < Limits.SAVED_FAILURES) {
      Case one = StandIns.failed(texts.name(suite), texts.name(suite), "").build();
      unstarted.add(
          new CasePlaces.Found(one, one.getName(), report, Origin.of(Origin.Kind.QUALIFIED)));
    }
  }

  @Override
  public void onUnread(int ran) {
    unread += Math.max(0, ran);
  }

  /** Once all reports are read. */
  void settle(boolean commandFailed) {
    dropRepeatedInvocations();
    int count = found.size();
    if (commandFailed && counts.getFailed() == 0) {
      found.addAll(unstarted);
    }
    found.addAll(brokenOff);
    List<Case> placed = new CasePlaces(found).placed();
    replaceAll(placed.subList(0, count));
    alsoOwed.addAll(placed.subList(count, placed.size()));
    // Only their order tells such namesakes apart, so a later run must have as many.
    Map<List<Object>, Case> lastOfFailed = new LinkedHashMap<>();
    for (int i = 0; i < count; i++) {
      Case one = placed.get(i);
      List<Object> spot = found.get(i).spot();
      boolean ran = one.getState() != CaseState.CASE_STATE_SKIPPED && !one.getFixture();
      if (ran && (hasFailed(one) || lastOfFailed.containsKey(spot))) {
        lastOfFailed.put(spot, one);
      }
    }
    lastOfFailed.values().stream().filter(it -> !hasFailed(it)).forEach(alsoOwed::add);
    if (unread > 0) {
      // Any of those may have failed, so a later run must pass as many.
      int ran = EarlierFailures.ran(cases).size() + unread;
      alsoOwed.add(StandIns.failed("(unread cases)", "", "").setLeastInScope(ran).build());
    }
    found.clear();
    brokenOff.clear();
  }

  /** Surefire reruns a factory that failed midway, and lists its first invocations again. */
  private void dropRepeatedInvocations() {
    Set<List<Object>> rerun =
        found.stream()
            .filter(it -> hasFailed(it.one()) || it.one().getFlaky())
            .map(CasePlaces.Found::spot)
            .collect(Collectors.toSet());
    Set<List<Object>> passed = new HashSet<>();
    found.removeIf(
        it ->
            it.one().getState() == CaseState.CASE_STATE_PASSED
                && CaseNames.invokedBy(it.name()).stream().map(it::spotOf).anyMatch(rerun::contains)
                && !passed.add(it.spot()));
  }

  /** Lists the passes that its checkpoint has, unless those cases have run again. */
  void addSavedPasses(Lease lease) {
    List<Case> saved = SavedPasses.of(lease);
    if (saved.isEmpty()) {
      return;
    }
    List<Case> all = new ArrayList<>(cases);
    Set<String> taken = new HashSet<>(Lists.transform(cases, Case::getName));
    LaterCases own = new LaterCases();
    for (int i = 0; i < cases.size(); i++) {
      own.add(cases.get(i), i);
    }
    for (Case pass : saved) {
      Optional<Integer> same = own.find(pass);
      if (same.isEmpty()) {
        all.add(pass.toBuilder().setName(freeName(pass.getName(), taken)).build());
      } else if (cases.get(same.get()).getState() == CaseState.CASE_STATE_SKIPPED) {
        Case.Builder skip = cases.get(same.get()).toBuilder();
        all.set(same.get(), skip.setState(pass.getState()).setMessage(pass.getMessage()).build());
      }
    }
    replaceAll(all);
  }

  /** For a save. */
  public SavedFailures passes(Lease lease) throws IOException {
    return SavedPasses.encode(lease, cases);
  }

  /**
   * For a command that has passed: fails each case that failed before, unless it has passed now.
   */
  void holdTo(Lease lease) {
    if (counts.getFailed() > 0 || !problem.isEmpty()) {
      return;
    }
    EarlierFailures earlier = new EarlierFailures(lease, cases);
    heldTo = List.copyOf(lease.getFailedRunsMap().keySet());
    earlierFailureStands = !earlier.standing.isEmpty() || !earlier.problem.isEmpty();
    List<Case> judged = new ArrayList<>();
    for (int i = 0; i < cases.size(); i++) {
      Case one = cases.get(i);
      if (!earlier.repeated.get(i)) {
        judged.add(one);
      } else if (one.getState() == CaseState.CASE_STATE_PASSED) {
        judged.add(one.toBuilder().setFlaky(true).build());
      }
    }
    Set<String> taken =
        judged.stream().map(Case::getName).collect(Collectors.toCollection(HashSet::new));
    earlier.standing.forEach(
        (one, where) ->
            judged.add(
                one.toBuilder()
                    .setName(freeName(one.getName(), taken))
                    .setState(CaseState.CASE_STATE_FAILED)
                    .setFixture(one.hasScope())
                    .setMessage(LEFT_OUT)
                    .setDetail("It failed in " + where + ".")
                    .build()));
    replaceAll(judged);
    fail(earlier.problem);
  }

  private String freeName(String wanted, Set<String> taken) {
    String name = wanted;
    while (!taken.add(name)) {
      name = texts.anotherName(wanted);
    }
    return name;
  }

  /** Adds the cases that failed before a save or a hand-back, and have not run again. */
  public void addUnrepeated(SavedFailures saved) {
    if (saved.getKeysCount() == 0 && !saved.getTooMany()) {
      return;
    }
    earlierFailureStands |= counts.getFailed() == 0 && problem.isEmpty();
    Set<String> names =
        saved.getCasesList().stream().map(Case::getName).collect(Collectors.toSet());
    Predicate<Case> didNotRun =
        it -> it.getState() == CaseState.CASE_STATE_SKIPPED || it.getMessage().equals(LEFT_OUT);
    replaceAll(
        cases.stream().filter(didNotRun.and(it -> names.contains(it.getName())).negate()).toList());
    Set<String> taken =
        cases.stream().map(Case::getName).collect(Collectors.toCollection(HashSet::new));
    for (Case one : saved.getCasesList()) {
      keep(
          one.toBuilder()
              .setName(freeName(one.getName(), taken))
              .setState(CaseState.CASE_STATE_FAILED)
              .setDetail("It failed before the job was interrupted, and has not run since.")
              .build());
    }
    if (saved.getTooMany()) {
      fail("more cases had failed before it was interrupted than could be kept. Rerun it");
    } else if (saved.getKeysCount() > saved.getCasesCount()) {
      fail(
          "%d unlisted cases failed before it was interrupted, and have not run since"
              .formatted(saved.getKeysCount() - saved.getCasesCount()));
    }
  }

  private void replaceAll(List<Case> others) {
    cases.clear();
    counts.clear();
    bytes = 0;
    others.forEach(this::keep);
  }

  private boolean keep(Case kept) {
    bytes += size(kept);
    if (bytes > Limits.STORED_CASES_BYTES) {
      fail(
          "its cases pass the limit of %d MiB. Share them among more jobs"
              .formatted(Limits.STORED_CASES_BYTES >> 20));
      return false;
    }
    cases.add(kept);
    CaseReports.count(counts, kept);
    return true;
  }

  /** Fails the job whatever its cases say. The first reason is kept, or the last unread report. */
  @Override
  public void fail(String why) {
    if (problem.isEmpty() || why.contains(CaseReports.UNREAD)) {
      problem = texts.line(why, 2 * CaseTexts.MESSAGE_CHARS);
    }
  }

  public boolean isEmpty() {
    return cases.isEmpty();
  }

  /** Whether a result cannot hold all that is known. */
  public boolean isLong() {
    return bytes > Limits.LISTED_CASES_BYTES;
  }

  /** For the store. */
  public ByteString encode() {
    return CaseReport.newBuilder().addAllCases(cases).build().toByteString();
  }

  /** For the result. */
  public CaseReport report() {
    List<Case> kept = cases;
    if (isLong()) {
      List<Case> brief = Lists.transform(cases, it -> it.toBuilder().clearDetail().build());
      kept = asManyAsFit(brief);
      if (kept.size() < cases.size()) {
        kept = asManyAsFit(Iterables.filter(brief, CaseList::hasFailed));
      }
    }
    CaseReport.Builder result =
        CaseReport.newBuilder()
            .setCounts(counts)
            .setProblem(problem)
            .addAllCases(kept)
            .addAllHeldTo(heldTo)
            .setFullyNamed(true)
            .setEarlierFailureStands(earlierFailureStands);
    List<Case> owed =
        Stream.concat(cases.stream().filter(CaseList::hasFailed), alsoOwed.stream()).toList();
    return (owed.isEmpty() ? result : result.setFailedCases(EarlierFailures.of(owed, cases)))
        .build();
  }

  /** A sentence for the job's output, or "" if no case has failed. */
  public String failedCases() {
    List<String> names =
        cases.stream()
            .filter(CaseList::hasFailed)
            .limit(NAMES_IN_SUMMARY)
            .map(Case::getName)
            .toList();
    String named =
        String.join(", ", names) + (counts.getFailed() > names.size() ? " and more" : "");
    return names.isEmpty()
        ? ""
        : "%d of %d cases failed%s: %s."
            .formatted(
                counts.getFailed(),
                counts.getTotal(),
                earlierFailureStands ? " before, and did not run now" : "",
                named);
  }

  private static boolean hasFailed(Case one) {
    return one.getState() == CaseState.CASE_STATE_FAILED;
  }

  private static List<Case> asManyAsFit(Iterable<Case> all) {
    List<Case> some = new ArrayList<>();
    int room = Limits.LISTED_CASES_BYTES;
    for (Case one : all) {
      room -= size(one);
      if (room < 0) {
        break;
      }
      some.add(one);
    }
    return some;
  }

  private static int size(Case one) {
    return CodedOutputStream.computeMessageSize(CaseReport.CASES_FIELD_NUMBER, one);
  }
}
