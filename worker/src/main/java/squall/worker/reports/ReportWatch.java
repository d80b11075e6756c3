package squall.worker.reports;

import com.google.common.collect.Lists;
import com.google.common.io.ByteSource;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.FailedCases;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.ReportSource;
import squall.api.Retries;
import squall.api.SavedFailures;
import squall.client.files.LocalFile;

/**
 * Follows the reports of a running attempt, for the failed cases that its saves must carry. A
 * report may be half written, so one that is cut short fails only a resumed attempt that does not
 * write it again. For one thread at a time.
 */
public final class ReportWatch {
  /** They only tell namesakes apart, and every job of a machine may keep this megabyte or two. */
  private static final int MOST_NAMES = 50_000;

  private static final String CUT_SHORT = "It was cut short at the save, and not written again";

  private static final String AFTER_NAMESAKE =
      "A namesake before it failed, and only their order tells them apart";

  private final UnaryOperator<String> mask;

  /** A report that the job names in full must be there at its end anyway. */
  private final Predicate<ReportSource> mayBeLeftOut;

  private final FailureSet inherited;
  private final Map<String, FailureSet> inheritedStandIns;

  /** Those that 0.4.0 saved, which knew a case by its name alone. */
  private final FailureSet byNameAlone;

  private final int fromEpoch;
  private final boolean resumes;

  /**
   * From its checkpoint and hand-backs, and from reports that it has since replaced. None has run
   * again.
   */
  private final FailureSet earlier = new FailureSet();

  private final Map<ReportSource, Report> reports = new LinkedHashMap<>();

  private int names;
  private int failed;

  /** This job has shown a failure, in any attempt, beside those that it has from other runs. */
  private boolean hasFailedItself;

  /** Takes what blanks the job's secrets out of a text. */
  public ReportWatch(Lease lease, UnaryOperator<String> mask) {
    this.mask = mask;
    List<ReportSource> sources =
        Lists.transform(lease.getSpec().getReportsList(), ReportSource::parse);
    mayBeLeftOut = it -> !sources.contains(it) && sources.stream().anyMatch(ReportFiles::isPattern);
    SavedFailures saved = lease.getCheckpoint().getFailures();
    byNameAlone = saved.getFullyNamed() ? new FailureSet() : FailureSet.of(saved);
    inherited = FailureSet.of(saved);
    inherited.addAll(ReleasedFailures.of(lease));
    earlier.addAll(inherited);
    inheritedStandIns = inherited.standIns();
    fromEpoch = ReleasedFailures.anyIn(lease) ? lease.getEpoch() : 0;
    resumes = lease.hasCheckpoint();
    hasFailedItself =
        CaseReports.hasOwnFailure(lease.getCheckpoint().getFailures())
            || lease.getAttemptsList().stream().anyMatch(Retries::failedBeforeRelease);
  }

  /** Those that it began with. */
  public SavedFailures inherited() {
    return inherited.encode();
  }

  /** For a hand-back: this attempt's own, among those of a save. For any thread. */
  public Optional<FailedCases> forRelease(SavedFailures atSave) {
    SavedFailures own = FailureSet.of(atSave).besides(inherited).encode();
    return own.getKeysCount() == 0 ? Optional.empty() : Optional.of(ReleasedFailures.encode(own));
  }

  /** Reads what is new in these, which are all that it has now, up to their given sizes. */
  public SavedFailures atSave(Map<ReportSource, LocalFile> files) throws IOException {
    read(files);
    FailureSet all = new FailureSet();
    all.addAll(earlier);
    for (Report report : reports.values()) {
      FailureSet own = report.failures();
      hasFailedItself |= own.size() > 0;
      all.addAll(own);
      if (!report.isWhole && mayBeLeftOut.test(report.source)) {
        String path = report.source.place();
        String name = new CaseTexts(mask).name(CaseTexts.nameOfReport(path));
        all.addUnfinished(StandIns.failed(name, "", CUT_SHORT).build(), path);
      }
    }
    SavedFailures found =
        all.encode().toBuilder()
            .setFromEpoch(fromEpoch)
            .setFullyNamed(all.size() > 0 && !earlier.hasAnyOf(byNameAlone))
            .setOfOtherRuns(fromEpoch != 0 && !hasFailedItself)
            .build();
    return isFull() ? found.toBuilder().setTooMany(true).build() : found;
  }

  /** The failures that it resumed with, and has not run again. Ask nothing more after this. */
  public SavedFailures atEnd(Map<ReportSource, LocalFile> files) throws IOException {
    read(files);
    reports.values().forEach(report -> report.tap.end());
    earlier.retainAll(inherited);
    return earlier.encode();
  }

  private void read(Map<ReportSource, LocalFile> files) throws IOException {
    for (ReportSource source : List.copyOf(reports.keySet())) {
      if (!files.containsKey(source)) {
        // It may have been renamed.
        earlier.addAll(forget(source).inAnyReport());
      }
    }
    for (var file : files.entrySet()) {
      read(file.getKey(), file.getValue());
    }
  }

  private void read(ReportSource source, LocalFile file) throws IOException {
    Report known = reports.get(source);
    if (known != null && known.hasRead(file)) {
      return;
    }
    try {
      if (known != null && !known.canReadOn(file)) {
        earlier.addAll(forget(source));
      }
      reports.computeIfAbsent(source, Report::new).read(file);
      earlier.removeUnfinished(source.place());
    } catch (IOException e) {
      earlier.addAll(forget(source));
      throw e;
    }
  }

  private FailureSet forget(ReportSource source) {
    Report report = reports.remove(source);
    if (report == null) {
      return new FailureSet();
    }
    names -= report.plain.texts.names() + report.byProve.texts.names();
    failed -= report.plain.failures.size() + report.byProve.failures.size();
    FailureSet own = report.failures();
    hasFailedItself |= own.size() > 0;
    return own;
  }

  private void forgetNames() {
    names = 0;
    for (Report report : reports.values()) {
      for (Tally tally : List.of(report.plain, report.byProve)) {
        tally.texts.forgetNames();
        tally.plainNames.forgetNames();
      }
    }
  }

  /** Bounds the failures of all its reports together. TAP is read two ways. */
  private boolean isFull() {
    return failed > 2 * Limits.SAVED_FAILURES;
  }

  /** One file, until it is written anew. */
  private final class Report {
    final ReportSource source;
    final Tally plain;
    final Tally byProve;
    final GrowingTap tap;
    @Nullable LocalFile lastRead;
    boolean isWhole;

    Report(ReportSource source) {
      this.source = source;
      plain = new Tally(source);
      byProve = new Tally(source);
      tap = new GrowingTap(plain, byProve);
    }

    boolean hasRead(LocalFile file) {
      return lastRead != null
          && lastRead.bytes() == file.bytes()
          && lastRead.written().equals(file.written());
    }

    boolean canReadOn(LocalFile file) throws IOException {
      return source.equals(ReportFiles.OUTPUT)
          || (source.isTap() && tap.isStartOf(ReportFiles.bytes(file)));
    }

    void read(LocalFile file) throws IOException {
      ByteSource bytes = ReportFiles.bytes(file);
      if (source.isTap()) {
        tap.readOn(bytes, file.bytes());
        isWhole = tap.isWhole();
      } else {
        isWhole = JunitReader.read(bytes.slice(0, file.bytes()), source.place(), plain);
      }
      lastRead = file;
    }

    FailureSet failures() {
      Tally tally = tap.isByProve() ? byProve : plain;
      FailureSet all = new FailureSet();
      all.addAll(tally.failures);
      tally.lastNamesakes.values().forEach(last -> all.add(last.one, last.id, tally.report, false));
      tap.showFailedSubtests((found, origin) -> tally.show(all, found, origin));
      return all;
    }
  }

  private record Namesake(Case one, String id) {}

  private final class Tally implements CaseSink {
    final String report;
    final CaseTexts texts = new CaseTexts(mask);
    final FailureSet failures = new FailureSet();

    final boolean isTap;
    final CaseTexts plainNames = new CaseTexts(mask);
    final Set<String> failedIds = new HashSet<>();

    /** By the ID of a failed case, without its number. A later attempt must run as many. */
    final Map<String, Namesake> lastNamesakes = new LinkedHashMap<>();

    /** Of the present case, from 1. Always 0 in JUnit, which need not keep the order of running. */
    int position;

    int lastRanAt;

    Tally(ReportSource source) {
      report = source.place();
      isTap = source.isTap();
    }

    @Override
    public void add(Case.Builder found, Origin origin) {
      if (names >= MOST_NAMES) {
        forgetNames();
      }
      names++;
      String name = texts.name(found.getName());
      String unnumbered = id(name, origin);
      String id = texts.uniqueName(unnumbered);
      position += isTap ? 1 : 0;
      if (found.getState() == CaseState.CASE_STATE_SKIPPED) {
        standInsNamed(name).ifPresent(earlier::pin);
        return;
      }
      if (!found.hasScope()) {
        onRan(name, id, found.getSuite(), origin);
      }
      if (isFull()) {
        return;
      }
      String numbered = name + id.substring(unnumbered.length());
      if (found.getState() == CaseState.CASE_STATE_FAILED) {
        failedIds.add(unnumbered);
        lastNamesakes.remove(unnumbered);
        failed -= failures.size();
        keep(failures, found.setName(numbered), id, origin);
        failed += failures.size();
      } else if (!found.hasScope() && failedIds.contains(unnumbered)) {
        Case.Builder owed =
            Case.newBuilder().setName(numbered).setState(CaseState.CASE_STATE_FAILED);
        lastNamesakes.put(unnumbered, new Namesake(owed.setMessage(AFTER_NAMESAKE).build(), id));
      }
    }

    /** Clears the earlier failures that this case answers for. */
    private void onRan(String name, String id, String suite, Origin origin) {
      lastRanAt = position;
      standInsNamed(name).ifPresent(earlier::removeAll);
      earlier.removeScopesOf(name, report);
      if (!suite.isEmpty()) {
        earlier.removeScopesOf(texts.name(suite), report);
      }
      if (!resumes) {
        earlier.remove(FailureSet.idOfUnscoped(0), report);
        earlier.remove(FailureSet.idOfUnscoped(position), report);
      }
      // A resumed program may count from 1 again. Only the same plan shows that it began anew.
      if (!resumes || !origin.plans().contains(Origin.NO_PLAN)) {
        earlier.remove(id, report);
        CaseNames.invokedBy(name).forEach(test -> earlier.remove(id(test, origin), report));
        if (byNameAlone.size() > 0) {
          earlier.remove(plainNames.uniqueName(CaseTexts.start(name)), report);
        }
      }
    }

    /** What is said under a stand-in's very name decides it, whatever else is in its scope. */
    private Optional<FailureSet> standInsNamed(String name) {
      return Optional.ofNullable(inheritedStandIns.get(CaseNames.stem(name)))
          .map(it -> it.in(report));
    }

    private static String id(String name, Origin origin) {
      String around = origin.suites() + origin.plans();
      return around.isEmpty() ? name : around + "\n" + name;
    }

    void keep(FailureSet set, Case.Builder found, String id, Origin origin) {
      String message = texts.line(found.getMessage(), CaseTexts.MESSAGE_CHARS);
      Case kept = texts.withScope(found).setMessage(message).clearDetail().build();
      if (!origin.isPlaced() && kept.getScope().isEmpty()) {
        set.addUnscoped(
            kept, origin.kind() == Origin.Kind.BEFORE_OTHERS ? position : lastRanAt, report);
      } else {
        // unittest may write its stand-ins to a report of their own.
        set.add(kept, id, report, !origin.isPlaced());
      }
    }

    @Override
    public void fail(String why) {}

    @Override
    public void onBrokenOff(String program, String message) {
      String name = texts.name(program.isEmpty() ? CaseTexts.nameOfReport("") : program);
      if (!isFull()) {
        failed -= failures.size();
        keep(failures, StandIns.failed(name, program, message), name, Origin.LOCAL);
        failed += failures.size();
      }
    }

    /** For a subtest that its parent's line may yet excuse. */
    void show(FailureSet set, Case.Builder found, Origin origin) {
      String name = texts.name(found.getName());
      keep(set, found.setName(name), id(name, origin), origin);
    }
  }
}
