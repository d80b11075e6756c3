package squall.cli.exports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.core.model.BatchIds.MAX_PARTITIONS;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.GetSweepRequest;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.Outlook;
import squall.api.Pace;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.output.Text;
import squall.cli.select.JobSource;
import squall.cli.select.Selectors;
import squall.client.JobStates;
import squall.core.failures.FailuresQuery;
import squall.core.filter.Fold;
import squall.core.filter.Scopes;
import squall.core.model.BatchIds;
import squall.core.proto.Scope;

/**
 * Answers about one ID or queue from an export, as its cluster would have. It refuses a question
 * whose answer could depend on jobs that the export left out.
 */
public final class ExportedJobs implements JobSource, Closeable {
  private final Path file;
  private final Spool spool;
  private final Excerpt excerpt;

  private ExportedJobs(Path file, Spool spool, Excerpt excerpt) {
    this.file = file;
    this.spool = spool;
    this.excerpt = excerpt;
  }

  /** Reads the whole file, so that one which is not whole gives no answer at all. */
  public static ExportedJobs read(Path file, Selector asked) throws IOException {
    return read(file, asked, _ -> true);
  }

  /**
   * For a caller who, if a whole sweep is meant, asks only for {@link #sweep}. That answer does not
   * depend on the jobs once all have ended, so the file's summary may stand in for them.
   */
  public static ExportedJobs readForStatus(Path file, Selector asked) throws IOException {
    boolean mayBeWhole =
        asked.equals(Selector.getDefaultInstance()) || Selectors.isWholeSweep(asked);
    if (!mayBeWhole || !Summary.vouchesFor(file)) {
      return read(file, asked);
    }
    try (Spool none = new Spool()) {
      Excerpt head = new Excerpt(asked, none, _ -> true);
      ExportFile.readHead(file, head);
      Sweep line = head.findSweep(head.asked().getId());
      if (line == null
          || !Selectors.isWholeSweep(head.asked())
          || !JobStates.allEnded(JobStates.counts(line))) {
        return read(file, asked);
      }
      ExportedJobs jobs = new ExportedJobs(file, none, head);
      var _ = jobs.scope(head.asked());
      return jobs;
    }
  }

  /** As {@link #read(Path, Selector)}, but its messages keep only some fields. */
  public static ExportedJobs read(Path file, Selector asked, Predicate<FieldDescriptor> fields)
      throws IOException {
    Spool spool = new Spool();
    try {
      Excerpt excerpt = new Excerpt(asked, spool, fields);
      ExportFile.read(file, excerpt);
      Optional<String> gap = excerpt.gap();
      if (gap.isPresent()) {
        throw ExportFile.notWhole(file, gap.get());
      }
      Optional<String> doubted = excerpt.lackingFailures();
      if (doubted.isPresent()) {
        throw CliException.usage(
            "%s was written by an older command, which left out which cancelled jobs of %s had"
                + " failed. So it gives no verdict with reruns. Export it again with this command.",
            file, doubted.get());
      }
      spool.flush();
      ExportedJobs jobs = new ExportedJobs(file, spool, excerpt);
      var _ = jobs.scope(excerpt.asked());
      jobs.checkPass(excerpt.asked());
      return jobs;
    } catch (IOException | RuntimeException e) {
      spool.close();
      throw e;
    }
  }

  /** What was asked for, or if that named no ID or queue, what was exported. */
  public Selector selector() {
    return excerpt.asked();
  }

  public long madeMs() {
    return excerpt.madeMs();
  }

  /** Refuses a question about cases, if the file may lack some. */
  public void checkHasCases() {
    Optional<String> job = excerpt.lackingCases();
    if (job.isPresent()) {
      throw CliException.usage(
          "%s was written by the command of Squall 0.5.0, and may lack the cases of a failed"
              + " attempt of %s. Export it again with this command, or compare with --by-job.",
          file, job.get());
    }
  }

  /** Among the jobs of that ID or queue. */
  public long unfinished() {
    return excerpt.unfinished();
  }

  @Override
  public Job job(String id) {
    return list(Selectors.of(id)).iterator().next();
  }

  /** A sweep's line is written before its jobs, which may have moved on. */
  @Override
  public Sweep sweep(GetSweepRequest request) {
    Sweep line = line(request.getId());
    if (!request.getDetail()) {
      return line;
    }
    if (JobStates.allEnded(JobStates.counts(line))) {
      return withOutlook(line);
    }
    Sweep.Builder sweep = line.toBuilder().clearForecast().clearOutlook().clearNotes();
    return JobCounts.copyTo(sweep, count(Selectors.of(request.getId()))).build();
  }

  /** Exports of 0.3.0 have none. */
  private static Sweep withOutlook(Sweep ended) {
    long deadlineMs = ended.getOptions().getDeadlineMs();
    long lateMs = ended.getUsage().getLastResultMs() - deadlineMs;
    if (ended.hasOutlook() || deadlineMs == 0 || lateMs <= 0) {
      return ended;
    }
    return ended.toBuilder()
        .setOutlook(Outlook.newBuilder().setPace(Pace.PACE_ENDED_LATE).setLateMs(lateMs))
        .build();
  }

  @Override
  public Counts count(Selector selector) {
    Scope scope = scope(selector);
    Counts.Builder sum = Counts.newBuilder().setFilteredByState(Scopes.isByState(scope));
    if (selector.getWithReruns()) {
      sum.setReruns(scope.getRerunsCount());
    }
    excerpt.forEachState(scope, (counts, _) -> JobCounts.add(sum, counts));
    return sum.build();
  }

  @Override
  public Iterable<Job> list(Selector selector) {
    Scope scope = scope(selector);
    return () -> excerpt.select(scope).iterator();
  }

  @Override
  public FailuresReply failures(FailuresRequest request) {
    Scope scope = scope(request.getSelector());
    FailuresQuery.check(scope, request);
    checkCovers(Selectors.inAnyState(request.getSelector()));
    return FailuresQuery.answer(new Scans(excerpt), scope, request).join();
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }

  private Scope scope(Selector selector) {
    String id = selector.getId();
    Scope.Builder scope =
        Scopes.of(selector, MAX_PARTITIONS).orElseThrow(() -> lacks(id)).toBuilder();
    if (Ids.isSweep(id)) {
      var _ = line(id);
    } else if (!id.isEmpty() && spool.size() == 0) {
      throw lacks(id);
    }
    checkCovers(selector);
    Sweep sweep = excerpt.findSweep(BatchIds.sweepText(scope.getBatch()));
    if (sweep != null) {
      Scopes.checkKeys(scope.build(), sweep.getColumnsList(), sweep.getJob());
    }
    if (selector.getWithReruns()) {
      excerpt.family().stream()
          .skip(1)
          .map(rerun -> BatchIds.parseSweep(line(rerun).getId(), MAX_PARTITIONS).orElseThrow())
          .sorted()
          .forEach(scope::addReruns);
    }
    return scope.build();
  }

  private void checkPass(Selector asked) {
    if (asked.getWithReruns()
        && mayLackRuns(line(asked.getId()))
        && JobCounts.allSucceeded(count(Selectors.inAnyState(asked)))) {
      throw CliException.usage("%s Then export it again.", Fold.whyNoPass(asked.getId()));
    }
  }

  /** An older command drops the field, but keeps the note. */
  private static boolean mayLackRuns(Sweep sweep) {
    return sweep.getMayLackRuns() || sweep.getNotesList().contains(Fold.whyNoPass(sweep.getId()));
  }

  private void checkCovers(Selector asked) {
    Selector exported = excerpt.exported();
    String id = asked.getId();
    boolean oneJob = !id.isEmpty() && !Ids.isSweep(id);
    boolean named =
        id.isEmpty()
            ? exported.getId().isEmpty()
                && (exported.getQueue().isEmpty() || exported.getQueue().equals(asked.getQueue()))
            : exported.getId().isEmpty() || Ids.isSweep(exported.getId());
    boolean asNarrow =
        asked.getWhereMap().entrySet().containsAll(exported.getWhereMap().entrySet())
            && asked.getWhereNotList().containsAll(exported.getWhereNotList())
            && (exported.getIndexes().isEmpty() || exported.getIndexes().equals(asked.getIndexes()))
            && !(asked.getWithReruns() && Selectors.isByState(exported));
    if (!oneJob && !(named && asNarrow)) {
      throw CliException.usage(
          "%s holds only the jobs of %s, and this answer depends on others. Ask about those, or"
              + " read a wider export.",
          file, Selectors.arguments(exported));
    }
  }

  private Sweep line(String id) {
    Sweep sweep = excerpt.findSweep(id);
    if (sweep == null) {
      throw lacks(id);
    }
    return sweep;
  }

  private CliException lacks(String id) {
    String exported = Selectors.arguments(excerpt.exported());
    return CliException.usage(
        "%s holds no job or sweep with the ID '%s'. It is an export of %s.",
        file, Text.line(id), exported.isEmpty() ? "a whole cluster" : exported);
  }

  private record Scans(Excerpt excerpt) implements FailuresQuery.Jobs {
    @Override
    public CompletableFuture<?> each(Scope scope, int bytesAtOnce, Consumer<Job> visitor) {
      excerpt.select(scope).forEach(visitor);
      return completedFuture(true);
    }

    @Override
    public CompletableFuture<?> some(Scope scope, int count, Consumer<Job> visitor) {
      excerpt.select(scope).limit(count).forEach(visitor);
      return completedFuture(true);
    }

    @Override
    public CompletableFuture<RoaringBitmap> indexes(Scope scope) {
      RoaringBitmap indexes = new RoaringBitmap();
      excerpt.forEachState(scope, (_, index) -> indexes.add(index));
      return completedFuture(indexes);
    }
  }
}
