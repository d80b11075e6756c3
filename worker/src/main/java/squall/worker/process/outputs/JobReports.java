package squall.worker.process.outputs;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.FileTimes;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.ReportSource;
import squall.api.SavedFailures;
import squall.api.Stored;
import squall.client.files.LocalFile;
import squall.worker.Runner;
import squall.worker.Trouble;
import squall.worker.files.OutputFiles;
import squall.worker.files.Transfers;
import squall.worker.process.JobSite;
import squall.worker.process.StoreNotes;
import squall.worker.process.tree.ProcessTree;
import squall.worker.reports.CaseList;
import squall.worker.reports.Debts;
import squall.worker.reports.Reading;
import squall.worker.reports.ReportFiles;
import squall.worker.reports.ReportWatch;

/**
 * Reads the reports of test cases that one attempt's command writes. Lives on the event loop,
 * except where a method says otherwise.
 */
public final class JobReports {

  private static final long CLOCK_SKEW_MS = 60_000;

  /** Each may take tens of megabytes, and all of a machine's jobs may end together. */
  private static final Semaphore READERS = new Semaphore(4, /* fair= */ true);

  /** A running job may remove a file just as it is found. */
  private static final int TRIES_WHILE_RUNNING = 3;

  private final JobSite site;
  final ShownFailures failures;
  private @Nullable Debts debts;
  private @Nullable ReportWatch watch;
  private Set<Stamp> shipped = Set.of();
  private Iterable<CopiedReports.Given> given = List.of();
  private volatile Set<String> copies = Set.of();
  private volatile boolean showsFailedCase;
  private long madeMs;
  private boolean owesLostOutput;
  private @Nullable CaseReport report;
  private @Nullable ByteString longList;
  private @Nullable Trouble trouble;

  /**
   * What the reports of a running job show.
   *
   * @param news what the servers have yet to hear
   * @param carried by a save. It is empty if that has no room for it
   */
  record SoFar(List<OwedCase> news, Optional<SavedFailures> carried) {}

  /** Why the reports of a running job are read. With none, a large one may be left to rest. */
  enum Purpose {
    EXACT,
    SAVE,
    /** It has timed out or was failed, and a later run may skip only what it has skipped so far. */
    SKIPS
  }

  /** Shows a shipped file under any name, since no write of the job's can leave its time. */
  private record Stamp(long bytes, long writtenNs) {}

  private record Findings(
      CaseReport report, String failedCases, @Nullable ByteString longList, List<OwedCase> news) {}

  public JobReports(JobSite site, Runner.Events events) {
    this.site = site;
    failures = new ShownFailures(events::owes);
  }

  /** Before the command starts. */
  public void onFolder(squall.api.Files files) throws IOException {
    if (areUnread()) {
      debts = new Debts(site.lease);
      watch = new ReportWatch(site.lease, debts, this::forAnyAttempt);
      madeMs = site.folder.madeMs();
      Set<Stamp> stamps = new HashSet<>();
      for (squall.api.File file : files.getFilesList()) {
        Path path = Path.of(file.getPath()).normalize();
        long ns = FileTimes.toNs(Files.getLastModifiedTime(site.folder.work().resolve(path)));
        stamps.add(new Stamp(file.getData().size(), ns));
        // As tar would copy it.
        stamps.add(new Stamp(file.getData().size(), ns - ns % 1_000_000_000));
      }
      shipped = stamps;
      given =
          Iterables.concat(
              Iterables.transform(files.getFilesList(), CopiedReports.Given::of),
              site.inputs.files());
    }
  }

  public boolean areUnread() {
    return report == null && site.spec.getReportsCount() > 0;
  }

  public boolean failJob() {
    return report != null && CaseReports.fails(report);
  }

  /** As of the last reading of a job that has come to no end of its own. */
  public boolean showFailedCase() {
    return showsFailedCase;
  }

  public boolean skipAll() {
    return report != null
        && report.getCounts().getPassed() == 0
        && report.getCounts().getSkipped() > 0;
  }

  /** Set if this machine may be to blame for a report that fails the job. */
  public @Nullable Trouble trouble() {
    return trouble;
  }

  /** All the cases, for the store, unless the result holds them. Once read, for any thread. */
  @Nullable ByteString longList() {
    return longList;
  }

  /** Adds what a result is to say now. Until they are read, it cannot be a pass. */
  public Stored addTo(Stored files, boolean passed) {
    if (report != null) {
      return files.toBuilder().mergeReport(report).build();
    }
    return passed && areUnread() ? files.toBuilder().setLacksFiles(true).build() : files;
  }

  /**
   * Reads them for a command that has come to its own end, and gives a task the news.
   *
   * @param decisive it has not failed. Otherwise their faults would only hide its own last words
   */
  void read(ProcessTree.Result end, boolean decisive, Consumer<List<OwedCase>> then) {
    Consumer<Findings> keep =
        found -> {
          report = found.report();
          longList = found.longList();
          if (!found.failedCases().isEmpty()) {
            site.output.note(found.failedCases());
          }
          if (decisive && trouble == null && !found.report().getProblem().isEmpty()) {
            site.output.note("the job has failed, as " + found.report().getProblem() + ".");
          }
          then.accept(found.news());
        };
    site.context
        .transfers()
        .start(
            () -> inTurn(() -> readAll(end)),
            keep,
            e -> {
              String why = "its reports could not be read: " + StoreNotes.reason(e);
              oweLostOutput();
              trouble = new Trouble(why, true);
              CaseList none = new CaseList(site.output.secrets()::mask);
              none.fail(why);
              keep.accept(new Findings(none.report(), "", null, List.of()));
            });
  }

  /** What could not be kept of a report may have shown any failure, however the attempt ends. */
  void oweLostOutput() {
    if (!owesLostOutput && isOutputLost()) {
      owesLostOutput = true;
      failures.sendNow(Debts.forLostOutput(site.lease));
    }
  }

  private boolean isOutputLost() {
    return site.spec.getReportsList().contains(ReportSource.OUTPUT)
        && !site.output.isOwnCopiedWhole();
  }

  /** On another thread, like all below. */
  SoFar readSoFar(long outputBytes, Set<Purpose> purposes) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return inTurn(() -> follow(requireNonNull(watch), outputBytes, purposes));
      } catch (IOException | UncheckedIOException e) {
        if (tries == TRIES_WHILE_RUNNING) {
          throw e;
        }
      }
    }
  }

  private SoFar follow(ReportWatch own, long outputBytes, Set<Purpose> purposes)
      throws IOException {
    if (purposes.contains(Purpose.SKIPS)) {
      own.noteSkipsNext();
    }
    var news =
        purposes.isEmpty()
            ? own.glance(files(true), site.folder.root(), site.folder.tap(), outputBytes)
            : own.read(files(true), site.folder.root(), site.folder.tap(), outputBytes);
    showsFailedCase = requireNonNull(debts).showsFailedCase();
    return new SoFar(
        news,
        purposes.contains(Purpose.SAVE)
            ? own.forSave()
            : Optional.of(SavedFailures.getDefaultInstance()));
  }

  private Findings readAll(ProcessTree.Result end) throws IOException {
    CaseList cases = new CaseList(this::forAnyAttempt);
    copies = findCopies();
    for (String path : copies) {
      cases.fail("the report " + path + " is a copy of an earlier run's, which came with the job");
    }
    boolean wasKilled =
        end.outcome() != Outcome.OUTCOME_UNSPECIFIED || CaseReports.isCrash(end.exitCode());
    Reading reading =
        files(!end.succeeded()).readInto(cases, site.folder.root(), site.folder.tap(), wasKilled);
    var news = requireNonNull(debts).judge(cases, reading, end.outcome(), end.exitCode());
    return new Findings(
        cases.report(), cases.failedCases(), cases.isLong() ? cases.encode() : null, news);
  }

  private Set<String> findCopies() throws IOException {
    try {
      return Iterables.isEmpty(given)
          ? Set.of()
          : CopiedReports.among(
              files(true).junitFiles(site.folder.root(), site.folder.tap()), given);
    } catch (OutputFiles.Unfit | AccessDeniedException _) {
      // The reading of the reports will say so.
      return Set.of();
    }
  }

  private synchronized <T> T inTurn(Transfers.Task<T> reading) throws IOException {
    if (isOutputLost()) {
      throw new IOException("the output passed 1 GiB, or did not fit on the disk");
    }
    READERS.acquireUninterruptibly();
    try {
      return reading.run();
    } finally {
      READERS.release();
    }
  }

  private ReportFiles files(boolean optional) {
    return new ReportFiles(
        site.lease,
        site.folder.work(),
        this::wasGiven,
        site.inputs::haveTheLikeOf,
        beganMs(),
        optional);
  }

  /** Without secrets, and without the folders that are this attempt's or this machine's. */
  private String forAnyAttempt(String text) {
    String plain = site.output.secrets().mask(text);
    for (Path folder : Iterables.concat(List.of(site.folder.work()), site.visible)) {
      plain = plain.replace(folder + "/", "");
    }
    return plain;
  }

  private boolean wasGiven(LocalFile file) {
    return copies.contains(file.path())
        || shipped.contains(new Stamp(file.bytes(), FileTimes.toNs(file.written())));
  }

  /** A checkpoint may hold reports of the job's own earlier attempts. */
  private long beganMs() {
    Lease lease = site.lease;
    if (lease.getCheckpoint().getSequence() == 0) {
      return madeMs;
    }
    boolean listsFirst =
        lease.getAttemptsCount() > 0 && lease.getAttempt() == lease.getAttemptsCount() + 1;
    return listsFirst ? lease.getAttempts(0).getStartedMs() - CLOCK_SKEW_MS : 0;
  }
}
