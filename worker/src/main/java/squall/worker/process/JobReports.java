package squall.worker.process;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.Lease;
import squall.api.ReportSource;
import squall.api.SavedFailures;
import squall.api.Stored;
import squall.client.files.LocalFile;
import squall.worker.Trouble;
import squall.worker.files.OutputFiles;
import squall.worker.files.Transfers;
import squall.worker.reports.CaseList;
import squall.worker.reports.ReportFiles;
import squall.worker.reports.ReportWatch;
import squall.worker.reports.SavedPasses;

/**
 * Reads the reports of test cases that one attempt's command writes. Lives on the event loop,
 * except where a method says otherwise.
 */
final class JobReports {

  private static final long CLOCK_SKEW_MS = 60_000;

  /** Each may take tens of megabytes, and all of a machine's jobs may end together. */
  private static final Semaphore READERS = new Semaphore(4);

  /** A running job may remove a file just as it is found. */
  private static final int TRIES_AT_SAVE = 3;

  private final JobSite site;
  private @Nullable ReportWatch watch;
  private Map<Path, FileTime> shipped = Map.of();
  private Iterable<CopiedReports.Given> given = List.of();
  private volatile Set<String> copies = Set.of();
  private long madeMs;
  private @Nullable CaseReport report;
  private @Nullable ByteString longList;
  private @Nullable Trouble trouble;

  private record Findings(CaseReport report, String failedCases, @Nullable ByteString longList) {}

  JobReports(JobSite site) {
    this.site = site;
  }

  /** Before the command starts. */
  void onFolder(squall.api.Files files) throws IOException {
    if (areUnread()) {
      watch = new ReportWatch(site.lease, this::forAnyAttempt);
      madeMs = site.folder.madeMs();
      Map<Path, FileTime> times = new HashMap<>();
      for (squall.api.File file : files.getFilesList()) {
        Path path = Path.of(file.getPath()).normalize();
        times.put(path, Files.getLastModifiedTime(site.folder.work().resolve(path)));
      }
      shipped = times;
      given =
          Iterables.concat(
              Iterables.transform(files.getFilesList(), CopiedReports.Given::of),
              site.inputs.files());
    }
  }

  boolean areUnread() {
    return report == null && site.spec.getReportsCount() > 0;
  }

  boolean failJob() {
    return report != null && CaseReports.fails(report);
  }

  boolean skipAll() {
    return report != null
        && report.getCounts().getPassed() == 0
        && report.getCounts().getSkipped() > 0;
  }

  /** Set if this machine may be to blame for a report that fails the job. */
  @Nullable Trouble trouble() {
    return trouble;
  }

  /** All the cases, for the store, unless the result holds them. Once read, for any thread. */
  @Nullable ByteString longList() {
    return longList;
  }

  /** Adds what a hand-back is to say, given what a save would have carried. */
  Stored addShown(Stored files, SavedFailures shown) {
    return requireNonNull(watch)
        .forRelease(shown)
        .map(it -> files.toBuilder().setReport(CaseReport.newBuilder().setFailedCases(it)).build())
        .orElse(files);
  }

  /** Adds what a result is to say now. Until they are read, it cannot be a pass. */
  Stored addTo(Stored files, boolean passed) {
    if (report != null) {
      return files.toBuilder().mergeReport(report).build();
    }
    return passed && areUnread() ? files.toBuilder().setLacksFiles(true).build() : files;
  }

  /**
   * Runs a task once they are read.
   *
   * @param optional the command has failed or skipped its work, so it need have left none
   * @param decisive it has not failed. Otherwise their faults would only hide its own last words
   */
  void read(boolean optional, boolean decisive, Runnable then) {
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
          then.run();
        };
    site.machine
        .transfers()
        .start(
            () -> inTurn(() -> readAll(optional)),
            keep,
            e -> {
              String why = "its reports could not be read: " + StoreNotes.reason(e);
              trouble = new Trouble(why, true);
              CaseList none = new CaseList(site.output.secrets()::mask);
              none.fail(why);
              keep.accept(new Findings(none.report(), "", null));
            });
  }

  /** On another thread, like all below. */
  SavedFailures failuresSoFar(long outputBytes) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        var files = list(outputBytes);
        return inTurn(() -> withPasses(requireNonNull(watch).atSave(files)));
      } catch (IOException | UncheckedIOException e) {
        if (tries == TRIES_AT_SAVE) {
          throw e;
        }
      }
    }
  }

  private SavedFailures withPasses(SavedFailures failures) throws IOException {
    if (!SavedPasses.areWanted(site.lease)) {
      return failures;
    }
    CaseList cases = new CaseList(this::forAnyAttempt);
    files(true).readSoFar(cases, site.folder.root(), site.folder.output());
    return failures.toBuilder().mergeFrom(cases.passes(site.lease)).build();
  }

  private Findings readAll(boolean optional) throws IOException {
    CaseList cases = new CaseList(this::forAnyAttempt);
    copies = findCopies();
    for (String path : copies) {
      cases.fail("the report " + path + " is a copy of an earlier run's, which came with the job");
    }
    files(optional).readInto(cases, site.folder.root(), site.folder.output());
    if (!requireNonNull(watch).inherited().equals(SavedFailures.getDefaultInstance())) {
      cases.addUnrepeated(unrepeated());
    }
    return new Findings(
        cases.report(), cases.failedCases(), cases.isLong() ? cases.encode() : null);
  }

  private Set<String> findCopies() throws IOException {
    try {
      return Iterables.isEmpty(given)
          ? Set.of()
          : CopiedReports.among(
              List.copyOf(Maps.filterKeys(list(0), it -> !it.isTap()).values()), given);
    } catch (OutputFiles.Unfit | AccessDeniedException _) {
      // The reading of the reports will say so.
      return Set.of();
    }
  }

  private SavedFailures unrepeated() throws IOException {
    try {
      return requireNonNull(watch).atEnd(list(Long.MAX_VALUE));
    } catch (OutputFiles.Unfit | AccessDeniedException _) {
      // That has failed the job already, and is no trouble of the machine's.
      return requireNonNull(watch).inherited();
    }
  }

  private synchronized <T> T inTurn(Transfers.Task<T> reading) throws IOException {
    if (site.spec.getReportsList().contains(ReportSource.OUTPUT) && !site.output.isCopiedWhole()) {
      throw new IOException("the output passed 1 GiB, or did not fit on the disk");
    }
    READERS.acquireUninterruptibly();
    try {
      return reading.run();
    } finally {
      READERS.release();
    }
  }

  private Map<ReportSource, LocalFile> list(long outputBytes) throws IOException {
    return files(true).list(site.folder.root(), site.folder.output(), outputBytes);
  }

  private ReportFiles files(boolean optional) {
    return new ReportFiles(site.lease, site.folder.work(), this::wasGiven, beganMs(), optional);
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
    return copies.contains(file.path()) || file.written().equals(shipped.get(Path.of(file.path())));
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
