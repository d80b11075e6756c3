package squall.worker.reports;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import squall.api.Case;
import squall.api.CaseState;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.ReportSource;
import squall.api.SavedFailures;
import squall.client.files.LocalFile;

/**
 * Follows the reports of a running attempt, for the failed cases that its saves must carry. A
 * report may be half written, so it is no fault that one is cut short. For one thread at a time.
 */
public final class ReportWatch {
  /** They only tell namesakes apart, and every job of a machine may keep this megabyte or two. */
  private static final int MOST_NAMES = 50_000;

  private final UnaryOperator<String> mask;
  private final FailureSet inherited;

  /** From its checkpoint, and from reports that it has since replaced. None has run again. */
  private final FailureSet earlier = new FailureSet();

  private final Map<ReportSource, Report> reports = new LinkedHashMap<>();

  private int names;
  private int failed;

  /** Takes what blanks the job's secrets out of a text. */
  public ReportWatch(Lease lease, UnaryOperator<String> mask) {
    this.mask = mask;
    inherited = FailureSet.of(lease.getCheckpoint().getFailures());
    earlier.addAll(inherited);
  }

  /** Reads what is new in these, which are all that it has now, up to their given sizes. */
  public SavedFailures atSave(Map<ReportSource, LocalFile> files) throws IOException {
    read(files);
    FailureSet all = new FailureSet();
    all.addAll(earlier);
    reports.values().forEach(report -> all.addAll(report.failures()));
    SavedFailures found = all.encode();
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
    return report.failures();
  }

  private void forgetNames() {
    names = 0;
    for (Report report : reports.values()) {
      report.plain.texts.forgetNames();
      report.byProve.texts.forgetNames();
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

    Report(ReportSource source) {
      this.source = source;
      plain = new Tally(source.place());
      byProve = new Tally(source.place());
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
      } else {
        try (InputStream in = bytes.slice(0, file.bytes()).openStream()) {
          JunitReader.read(in, source.place(), plain);
        }
      }
      lastRead = file;
    }

    FailureSet failures() {
      return tap.isByProve() ? byProve.failures : plain.failures;
    }
  }

  private final class Tally implements CaseSink {
    final String report;
    final CaseTexts texts = new CaseTexts(mask);
    final FailureSet failures = new FailureSet();

    Tally(String report) {
      this.report = report;
    }

    @Override
    public void add(Case.Builder found) {
      if (names >= MOST_NAMES) {
        forgetNames();
      }
      names++;
      String name = texts.uniqueName(found.getName());
      if (found.getState() != CaseState.CASE_STATE_SKIPPED) {
        earlier.remove(name, report);
      }
      if (found.getState() == CaseState.CASE_STATE_FAILED) {
        keep(found.setName(name));
      }
    }

    private void keep(Case.Builder found) {
      if (!isFull()) {
        failed -= failures.size();
        String message = texts.line(found.getMessage(), CaseTexts.MESSAGE_CHARS);
        failures.add(found.setMessage(message).clearDetail().build(), report);
        failed += failures.size();
      }
    }

    @Override
    public void fail(String why) {}

    @Override
    public void failSuite(String suite, String message) {
      add(failedFixture(suite, message));
    }

    @Override
    public void onBrokenOff(String program, String message) {
      keep(failedFixture(program.isEmpty() ? FailureSet.WHOLE_REPORT : program, message));
    }

    private static Case.Builder failedFixture(String name, String message) {
      return Case.newBuilder()
          .setName(name)
          .setState(CaseState.CASE_STATE_FAILED)
          .setFixture(true)
          .setMessage(message);
    }
  }
}
