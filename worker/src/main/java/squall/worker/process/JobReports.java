package squall.worker.process;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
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
import squall.worker.files.OutputFiles;
import squall.worker.reports.CaseList;
import squall.worker.reports.JunitReader;
import squall.worker.reports.TapReader;

/**
 * Reads the reports of test cases that one attempt's command left. Lives on the event loop, except
 * where a method says otherwise.
 */
final class JobReports {
  /** Archives keep times to one or two seconds. */
  private static final long ROUNDING_MS = 2_000;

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
    READERS.acquireUninterruptibly();
    try {
      CaseList cases = new CaseList(site.output.secrets()::mask);
      Set<String> seen = new HashSet<>();
      for (String source : new LinkedHashSet<>(site.spec.getReportsList())) {
        if (source.equals(ReportSource.OUTPUT)) {
          readOutput(optional, cases);
        } else {
          readFiles(ReportSource.parse(source), optional, seen, cases);
        }
      }
      if (cases.isEmpty() && !optional) {
        cases.fail("its reports hold no case");
      }
      return new Findings(
          cases.report(), cases.failedCases(), cases.isLong() ? cases.encode() : null);
    } finally {
      READERS.release();
    }
  }

  private void readOutput(boolean optional, CaseList cases) throws IOException {
    if (!site.output.isCopiedWhole()) {
      throw new IOException("the output passed 1 GiB, or did not fit on the disk");
    }
    LocalFile output = OutputFiles.inside(site.folder.root(), site.folder.output(), "its output");
    if (!TapReader.read(bytes(output), output.path(), cases) && !optional) {
      cases.fail("its output holds no TAP report");
    }
  }

  private void readFiles(ReportSource source, boolean optional, Set<String> seen, CaseList cases)
      throws IOException {
    OutputFiles found = new OutputFiles(site.folder.work(), site.lease);
    try {
      found.add(source.place());
    } catch (OutputFiles.Unfit | AccessDeniedException e) {
      cases.fail("its reports could not be read: " + StoreNotes.reason(e));
    }
    found.linksOut().forEach(link -> cases.fail(link + " is a link out of the job's folder"));
    List<LocalFile> files =
        found.all().stream()
            .filter(file -> !isAsShipped(file))
            .sorted(Comparator.comparing(LocalFile::path))
            .toList();
    if (files.isEmpty() && !optional) {
      cases.fail("it wrote no report '%s' in $SQUALL_JOB_DIR".formatted(source.place()));
    }
    for (LocalFile file : files) {
      if (seen.add(source.isTap() + file.path())) {
        readFile(file, source.isTap(), cases);
      }
    }
  }

  private void readFile(LocalFile file, boolean isTap, CaseList cases) throws IOException {
    String name = "the report " + file.path();
    if (isStale(file)) {
      cases.fail(name + " is older than the job");
    } else if (!isTap) {
      try (InputStream in = bytes(file).openStream()) {
        JunitReader.read(in, name, cases);
      }
    } else if (!TapReader.read(bytes(file), name, cases)) {
      cases.fail(name + " holds no TAP");
    }
  }

  private boolean isAsShipped(LocalFile file) {
    return shipped.contains(Path.of(file.path()))
        && file.written().equals(JobFolder.shippedAt(madeMs));
  }

  /**
   * Whether it was copied or unpacked from an earlier run. A checkpoint may hold reports of the
   * job's own earlier attempts. The file's time of change allows for a clock that was set back.
   */
  private boolean isStale(LocalFile file) throws IOException {
    Lease lease = site.lease;
    long beganMs = madeMs;
    if (lease.getCheckpoint().getSequence() > 0) {
      boolean listsFirst =
          lease.getAttemptsCount() > 0 && lease.getAttempt() == lease.getAttemptsCount() + 1;
      beganMs = listsFirst ? lease.getAttempts(0).getStartedMs() - CLOCK_SKEW_MS : 0;
    }
    var changed =
        (FileTime) Files.getAttribute(site.folder.work().resolve(file.path()), "unix:ctime");
    return file.written().toMillis() < Math.min(beganMs, changed.toMillis()) - ROUNDING_MS;
  }

  private static ByteSource bytes(LocalFile file) {
    return new ByteSource() {
      @Override
      public InputStream openStream() throws IOException {
        return Channels.newInputStream(file.source().open());
      }
    };
  }
}
