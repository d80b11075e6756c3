package squall.worker.reports;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import squall.api.Case;
import squall.api.CaseCounts;
import squall.api.CaseNames;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.Limits;

/** Gathers what one attempt's reports say, in bounded memory. For one thread at a time. */
public final class CaseList implements CaseSink {
  /** A reader need keep no more of any text. It leaves room to mask a secret before the cut. */
  static final int TEXT_CHARS = 16_000;

  /** Of each kind of failure that is no listed case. It is more than a job can owe. */
  private static final int MOST_UNLISTED = 1 << 16;

  private static final int NAMES_IN_SUMMARY = 5;

  private final CaseTexts texts;
  private final CaseCounts.Builder counts = CaseCounts.newBuilder();
  private final List<Case> cases = new ArrayList<>();

  // Until all reports are read.
  private final List<CasePlaces.Found> found = new ArrayList<>();
  private final List<CasePlaces.Found> brokenOff = new ArrayList<>();
  private final Set<CasePlaces.Found> unstarted = new LinkedHashSet<>();
  private final List<CasePlaces.Found> subtests = new ArrayList<>();
  private final List<CasePlaces.Found> salvaged = new ArrayList<>();
  private final Map<CasePlaces.Report, Reading.Ending> reports = new LinkedHashMap<>();
  private final Map<CasePlaces.Report, String> programs = new HashMap<>();
  private CasePlaces.Report report = new CasePlaces.Report(0, "", "");

  private long bytes;
  private String problem = "";
  private CaseReport verdict = CaseReport.getDefaultInstance();

  /** Takes what blanks the job's secrets out of a text. */
  public CaseList(UnaryOperator<String> mask) {
    texts = new CaseTexts(mask);
  }

  /** The cases that follow are of this report. */
  void begin(CasePlaces.Report next) {
    report = next;
    reports.put(next, Reading.Ending.WHOLE);
  }

  /** This report may turn out to be prove's, which is running that program. */
  void mayBeOfProve(String program) {
    programs.put(report, texts.name(program));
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
    if (brokenOff.size() < MOST_UNLISTED) {
      String name = texts.name(program.isEmpty() ? CaseTexts.nameOfReport(report.path()) : program);
      Case one =
          texts
              .withScope(
                  StandIns.failed(name, program, texts.line(message, CaseTexts.MESSAGE_CHARS)))
              .build();
      brokenOff.add(new CasePlaces.Found(one, name, report, Origin.LOCAL));
    }
  }

  @Override
  public void onUnstarted(String suite) {
    if (unstarted.size() < MOST_UNLISTED) {
      Case one = StandIns.failed(texts.name(suite), texts.name(suite), "").build();
      unstarted.add(
          new CasePlaces.Found(one, one.getName(), report, Origin.of(Origin.Kind.QUALIFIED)));
    }
  }

  @Override
  public void onCutShort(boolean lacksCases) {
    reports.merge(
        report, lacksCases ? Reading.Ending.LACKS_CASES : Reading.Ending.CUT, Comparators::max);
  }

  @Override
  public void onFailedSubtest(Case.Builder one) {
    if (subtests.size() < MOST_UNLISTED) {
      subtests.add(unlisted(one));
    }
  }

  @Override
  public void onSalvaged(Case.Builder one) {
    if (salvaged.size() < MOST_UNLISTED) {
      salvaged.add(unlisted(one));
    }
  }

  private CasePlaces.Found unlisted(Case.Builder one) {
    String name = texts.name(one.getName());
    Case kept = texts.withScope(one).setName(name).clearMessage().clearDetail().build();
    return new CasePlaces.Found(kept, name, report, Origin.LOCAL);
  }

  /** Once all reports are read. */
  Reading settle(boolean commandFailed) {
    dropRepeatedInvocations();
    int count = found.size();
    if (commandFailed && counts.getFailed() == 0) {
      found.addAll(unstarted);
    }
    found.addAll(brokenOff);
    List<CasePlaces.Found> placed = new CasePlaces(found).placed();
    found.clear();
    List<CasePlaces.Found> listed = placed.subList(0, count);
    replaceAll(Lists.transform(listed, CasePlaces.Found::one));
    return new Reading(
        listed, placed.subList(count, placed.size()), subtests, salvaged, reports, programs);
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

  /**
   * Puts the job's earlier failures among its cases.
   *
   * @param changed by their places in the reading, in place of what the reports say
   * @param added those that the reports leave out
   * @param flags the fields of the report that tell how it was judged
   */
  void amend(Map<Integer, Case> changed, List<Case> added, CaseReport flags) {
    verdict = flags;
    List<Case> all = new ArrayList<>(cases);
    // Those past the limit were dropped, which has failed the job.
    Maps.filterKeys(changed, it -> it < cases.size()).forEach(all::set);
    Set<String> taken = new HashSet<>(Lists.transform(cases, Case::getName));
    added.forEach(it -> all.add(it.toBuilder().setName(freeName(it.getName(), taken)).build()));
    replaceAll(all);
  }

  private String freeName(String wanted, Set<String> taken) {
    String name = wanted;
    while (!taken.add(name)) {
      name = texts.anotherName(wanted);
    }
    return name;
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
    return verdict.toBuilder()
        .setCounts(counts)
        .setProblem(problem)
        .addAllCases(kept)
        .setFullyNamed(true)
        .build();
  }

  /** A sentence for the job's output, or "" if no case has failed. */
  public String failedCases() {
    List<Case> some = cases.stream().filter(CaseList::hasFailed).limit(NAMES_IN_SUMMARY).toList();
    if (some.isEmpty()) {
      return "";
    }
    String named =
        String.join(", ", Lists.transform(some, Case::getName))
            + (counts.getFailed() > some.size() ? " and more" : "");
    String why = verdict.getEarlierFailureStands() ? " " + some.getFirst().getMessage() + "." : "";
    return "%d of %d cases failed: %s.%s"
        .formatted(counts.getFailed(), counts.getTotal(), named, why);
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
