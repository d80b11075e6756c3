package squall.worker.process;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.Lease;
import squall.api.ReportSource;
import squall.api.Stored;
import squall.client.files.LocalFile;
import squall.worker.Trouble;
import squall.worker.reports.CaseList;
import squall.worker.reports.ReportFiles;

/**
 * Reads the reports of test cases that one attempt's command left. Lives on the event loop, except
 * where a method says otherwise.
 */
final class JobReports {

  private static final long CLOCK_SKEW_MS = 60_000;

  /** Each may take tens of megabytes, and all of a machine's jobs may end together. */
  private static final Semaphore READERS = new Semaphore(4);

  private final JobSite site;
  private Set<Path> shipped = Set.of();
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
      madeMs = site.folder.madeMs();
      shipped =
          files.getFilesList().stream()
              .map(file -> Path.of(file.getPath()).normalize())
              .collect(Collectors.toSet());
    }
  }

  boolean areUnread() {
    return report == null && site.spec.getReportsCount() > 0;
  }

  boolean failJob() {
    return report != null && CaseReports.fails(report);
  }

  /** Set if this machine may be to blame for that. */
  @Nullable Trouble trouble() {
    return trouble;
  }

  /** All the cases, for the store, unless the result holds them. Once read, for any thread. */
  @Nullable ByteString longList() {
    return longList;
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
            () -> readAll(optional),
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
  private Findings readAll(boolean optional) throws IOException {
    if (site.spec.getReportsList().contains(ReportSource.OUTPUT) && !site.output.isCopiedWhole()) {
      throw new IOException("the output passed 1 GiB, or did not fit on the disk");
    }
    READERS.acquireUninterruptibly();
    try {
      CaseList cases = new CaseList(site.output.secrets()::mask);
      new ReportFiles(site.lease, site.folder.work(), this::isAsShipped, beganMs(), optional)
          .readInto(cases, site.folder.root(), site.folder.output());
      return new Findings(
          cases.report(), cases.failedCases(), cases.isLong() ? cases.encode() : null);
    } finally {
      READERS.release();
    }
  }

  private boolean isAsShipped(LocalFile file) {
    return shipped.contains(Path.of(file.path()))
        && file.written().equals(JobFolder.shippedAt(madeMs));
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
