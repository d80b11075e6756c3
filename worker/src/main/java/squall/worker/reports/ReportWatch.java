package squall.worker.reports;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import com.google.common.io.ByteSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import squall.api.Case;
import squall.api.CaseState;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.OwedCase;
import squall.api.ReportSource;
import squall.api.SavedFailures;
import squall.client.files.LocalFile;
import squall.worker.reports.ReportFiles.Written;

/**
 * Follows the reports of a running attempt for its {@link Debts}, and reads only what is new in
 * them. It keeps no case in memory until the job owes something, or may hear that it does. For one
 * thread at a time.
 */
public final class ReportWatch {
  /** About what a kept case takes beside its name. */
  private static final int BYTES_OF_CASE = 24;

  /** A TAP report is kept both ways, and a job with more cases fails anyway. */
  private static final long MOST_BYTES = 3L * Limits.STORED_CASES_BYTES;

  /** A step that is slow is left out of a {@link #glance} for so many times as long as it took. */
  public static final int RESTS_PER_READING = 9;

  private final Lease lease;
  private final Ticker clock;
  private final Rest listing = new Rest();
  private final Rest weighing = new Rest();
  private final Map<ReportSource, Rest> rests = new HashMap<>();
  private final Debts debts;
  private final UnaryOperator<String> mask;
  private final CaseTexts texts;
  private final Map<ReportSource, Report> reports = new HashMap<>();

  /** Those that were unfinished at the save that it resumed from, and have not been seen since. */
  private final Set<String> unwritten;

  private List<Written> written = List.of();
  private boolean keepsCases;
  private boolean hasNews;
  private boolean hasNewFailure;
  private boolean notesSkips;
  private long keptBytes;

  /** Takes what blanks the job's secrets out of a text. */
  public ReportWatch(Lease lease, Debts debts, UnaryOperator<String> mask) {
    this(lease, debts, mask, Ticker.systemTicker());
  }

  ReportWatch(Lease lease, Debts debts, UnaryOperator<String> mask, Ticker clock) {
    this.lease = lease;
    this.clock = clock;
    this.debts = debts;
    this.mask = mask;
    texts = new CaseTexts(mask);
    keepsCases = lease.getOwed().getCasesCount() > 0 || lease.getOwed().getWordMayCome();
    unwritten = new LinkedHashSet<>(lease.getCheckpoint().getFailures().getUnfinishedList());
  }

  /**
   * Reads the reports as they are now, with the job's output up to so many bytes. Returns what the
   * servers have yet to hear.
   */
  public List<OwedCase> read(ReportFiles files, Path root, Path output, long outputBytes)
      throws IOException {
    return read(files, root, output, outputBytes, /* mayRest= */ false);
  }

  /** The same, but it leaves out a large report that it has read lately, and not the others. */
  public List<OwedCase> glance(ReportFiles files, Path root, Path output, long outputBytes)
      throws IOException {
    return listing.lasts()
        ? List.of()
        : read(files, root, output, outputBytes, /* mayRest= */ true);
  }

  /** The next reading has the skips that a timeout is to allow a later run. */
  public void noteSkipsNext() {
    keepCases();
    hasNews = true;
    notesSkips = true;
  }

  private List<OwedCase> read(
      ReportFiles files, Path root, Path output, long outputBytes, boolean mayRest)
      throws IOException {
    boolean forSkips = notesSkips;
    notesSkips = false;
    long beganNs = clock.read();
    List<Written> now = files.list(root, output, outputBytes);
    listing.takeAfter(beganNs);
    follow(now, mayRest);
    if (!keepsCases && hasNewFailure) {
      rests.keySet().removeAll(Maps.filterValues(reports, it -> it.failures() > 0).keySet());
      keepCases();
      follow(now, mayRest);
    }
    written = now;
    if (!keepsCases || !hasNews || (mayRest && !hasNewFailure && weighing.lasts())) {
      return List.of();
    }
    return weigh(forSkips);
  }

  private void keepCases() {
    if (!keepsCases) {
      keepsCases = true;
      reports.clear();
    }
  }

  private List<OwedCase> weigh(boolean forSkips) {
    long beganNs = clock.read();
    hasNews = false;
    hasNewFailure = false;
    CaseList cases = new CaseList(mask);
    for (Written one : written) {
      cases.begin(one.report());
      reportOf(one).replay(cases);
    }
    Reading reading = cases.settle(false);
    if (forSkips) {
      debts.noteSkips(reading);
    }
    List<OwedCase> news = debts.take(reading);
    weighing.takeAfter(beganNs);
    return news;
  }

  /** What a save carries, as of the last reading. Empty if that is more than a save can hold. */
  public Optional<SavedFailures> forSave() {
    Set<String> unfinished = new LinkedHashSet<>();
    for (Written one : written) {
      String name = one.report().name();
      unwritten.remove(name);
      if (!reportOf(one).isWhole && mayBeLeftOut(one.source())) {
        unfinished.add(name);
      }
    }
    unfinished.addAll(unwritten);
    SavedFailures saved = debts.forSave().addAllUnfinished(unfinished).build();
    return Optional.of(saved).filter(it -> it.getSerializedSize() <= Limits.SAVED_CASES_BYTES);
  }

  /** A report that the job names in full must be there at its end anyway. */
  private boolean mayBeLeftOut(ReportSource report) {
    return lease.getSpec().getReportsList().stream()
        .map(ReportSource::parse)
        .noneMatch(report::equals);
  }

  private void follow(List<Written> now, boolean mayRest) throws IOException {
    Set<ReportSource> gone = new LinkedHashSet<>(reports.keySet());
    now.forEach(it -> gone.remove(it.source()));
    gone.forEach(this::forget);
    gone.forEach(rests::remove);
    for (Written one : now) {
      Report known = reports.get(one.source());
      Rest rest = rests.computeIfAbsent(one.source(), _ -> new Rest());
      if ((known != null && known.hasRead(one.file())) || (mayRest && rest.lasts())) {
        continue;
      }
      hasNews = true;
      long beganNs = clock.read();
      try {
        if (known != null && !known.canReadOn(one.file())) {
          forget(one.source());
        }
        Report report = reportOf(one);
        int failuresBefore = report.failures();
        report.read(one.file());
        hasNewFailure |= report.failures() > failuresBefore;
      } catch (IOException e) {
        forget(one.source());
        throw e;
      }
      rest.takeAfter(beganNs);
    }
  }

  private Report reportOf(Written one) {
    return reports.computeIfAbsent(one.source(), Report::new);
  }

  private void forget(ReportSource source) {
    Report report = reports.remove(source);
    keptBytes -= report == null ? 0 : report.plain.bytes + report.byProve.bytes;
    hasNews = true;
  }

  /** Keeps one step to a tenth of the time. */
  private final class Rest {
    private long beganNs;
    private long lengthNs;

    void takeAfter(long stepBeganNs) {
      beganNs = clock.read();
      lengthNs = RESTS_PER_READING * (beganNs - stepBeganNs);
    }

    boolean lasts() {
      return lengthNs > 0 && clock.read() - beganNs < lengthNs;
    }
  }

  /** One file, until it is written anew. */
  private final class Report {
    final ReportSource source;
    final Recording plain = new Recording();
    final Recording byProve = new Recording();
    final GrowingTap tap = new GrowingTap(plain, byProve);
    @Nullable LocalFile lastRead;
    boolean isWhole;

    Report(ReportSource source) {
      this.source = source;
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

    int failures() {
      Recording subtests = new Recording();
      tap.showFailedSubtests(subtests);
      return subtests.failures + (tap.isByProve() ? byProve : plain).failures;
    }

    void replay(CaseList cases) {
      (tap.isByProve() ? byProve : plain).calls.forEach(call -> call.accept(cases));
      tap.showFailedSubtests(cases);
      cases.mayBeOfProve(tap.possibleProgram());
      if (!isWhole) {
        cases.onCutShort(false);
      }
    }
  }

  /** What a reader has found. A report that is being written may be at fault in any way. */
  private final class Recording implements CaseSink {
    final List<Consumer<CaseSink>> calls = new ArrayList<>();
    int failures;
    long bytes;

    @Override
    public void add(Case.Builder found, Origin origin) {
      boolean failed = found.getState() == CaseState.CASE_STATE_FAILED;
      failures += failed ? 1 : 0;
      if (keepsCases) {
        Case kept = brief(found, failed);
        keep(kept.getSerializedSize(), sink -> sink.add(kept.toBuilder(), origin));
      }
    }

    @Override
    public void fail(String why) {}

    @Override
    public void onBrokenOff(String program, String message) {
      failures++;
      String said = texts.line(message, CaseTexts.MESSAGE_CHARS);
      keep(program.length() + said.length(), sink -> sink.onBrokenOff(program, said));
    }

    @Override
    public void onFailedSubtest(Case.Builder found) {
      failures++;
    }

    @Override
    public void onSalvaged(Case.Builder found) {
      if (found.getState() == CaseState.CASE_STATE_FAILED) {
        failures++;
        Case kept = brief(found, false);
        keep(kept.getSerializedSize(), sink -> sink.onSalvaged(kept.toBuilder()));
      }
    }

    private Case brief(Case.Builder found, boolean withMessage) {
      boolean hasRoom = withMessage && keptBytes < Limits.STORED_CASES_BYTES / 4;
      String message = hasRoom ? texts.line(found.getMessage(), CaseTexts.MESSAGE_CHARS) : "";
      return found.setName(texts.name(found.getName())).setMessage(message).clearDetail().build();
    }

    private void keep(int size, Consumer<CaseSink> call) {
      if (keepsCases && keptBytes < MOST_BYTES) {
        bytes += size + BYTES_OF_CASE;
        keptBytes += size + BYTES_OF_CASE;
        calls.add(call);
      }
    }
  }
}
