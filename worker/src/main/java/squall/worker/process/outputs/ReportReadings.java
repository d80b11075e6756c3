package squall.worker.process.outputs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import squall.api.OwedCase;
import squall.api.SavedFailures;
import squall.worker.Runner;
import squall.worker.linux.EventLoop;
import squall.worker.process.JobSite;
import squall.worker.process.StoreNotes;
import squall.worker.process.saves.SaveNotes;
import squall.worker.process.tree.ProcessTree;

/**
 * Decides when a running attempt's reports are read: every few seconds, at each save, before we
 * signal the job, and once its processes have gone. Lives on the event loop.
 */
public final class ReportReadings {
  /**
   * What a reading gives to the saves that it was made for.
   *
   * @param number counts the attempt's readings
   */
  public record ForSave(SavedFailures carried, int number) {}

  private static final long EVERY_MS = 3_000;

  /** A job that owes a placeholder clears it only if it is seen again, and it may not last long. */
  private static final long FOR_PLACEHOLDER_MS = 50;

  /** By then a tool has written its placeholder. */
  private static final int READINGS_FOR_PLACEHOLDER = 400;

  /** Large reports and wide globs are read less often. */
  private static final int RESTS_PER_READING = 9;

  /** A job that keeps rewriting a large report and saving shares a reading among its saves. */
  private static final long MOST_REST_BEFORE_SAVE_MS = 500;

  private static final long MOST_WAIT_BEFORE_KILL_MS = 1_000;

  private final JobSite site;
  private final JobReports reports;
  private final ShownFailures failures;
  private final BooleanSupplier wasSwept;
  private final EventLoop loop;

  private CompletableFuture<Optional<ForSave>> latest =
      completedFuture(Optional.of(new ForSave(SavedFailures.getDefaultInstance(), 0)));

  /** The reading for {@link #latest} has yet to begin. */
  private boolean isDue;

  private boolean isForSave;
  private int begun;

  /** We signalled the job after the reading with this number was asked for. */
  private int lastUndisturbed = Integer.MAX_VALUE;

  private String obstacle = "";
  private long outputBytes;
  private long tookMs;
  private boolean reading;
  private boolean hurried;
  private boolean resting;

  /** {@code wasSwept} tells whether a TERM has gone to all of the worker's processes. */
  public ReportReadings(JobSite site, JobReports reports, BooleanSupplier wasSwept) {
    this.site = site;
    this.reports = reports;
    this.wasSwept = wasSwept;
    failures = reports.failures;
    loop = site.context.loop();
  }

  /** Completes on the loop, with nothing if the reports could not be read. */
  public CompletableFuture<Optional<ForSave>> forSave(@Nullable ProcessTree tree) {
    isForSave = true;
    ask(tree);
    return latest;
  }

  /** The save is about to count, so no attempt that resumes would see its failures again. */
  public void onSaveDue(ForSave save) {
    failures.confirm(save.number());
  }

  /** We are about to signal the job, which may cause the failures that later readings find. */
  public void beforeSignal(@Nullable ProcessTree tree) {
    if (tree != null && reports.areUnread()) {
      resting = false;
      lastUndisturbed = begun + 1;
      ask(tree);
    }
  }

  /** A command may have saved before the loop had it and its output. */
  public void onStarted(ProcessTree tree) {
    if (isDue) {
      ask(tree);
    }
    if (reports.areUnread()) {
      watch(tree, site.lease.getOwed().getCasesList().stream().anyMatch(OwedCase::getAlone));
    }
  }

  /** Why the last reading that failed did so. */
  public String obstacle() {
    return obstacle;
  }

  /** Lets the readings end first, so that they find no failure that the kill has caused. */
  public void thenKill(Runnable kill) {
    if (latest.isDone()) {
      kill.run();
    } else {
      var ready = latest.copy();
      var _ = ready.thenRun(() -> loop.execute(kill));
      loop.schedule(MOST_WAIT_BEFORE_KILL_MS, () -> ready.complete(Optional.empty()));
    }
  }

  public void whenRead(Runnable task) {
    if (latest.isDone()) {
      task.run();
    } else {
      var _ = latest.thenRun(() -> loop.execute(task));
    }
  }

  /** For a job that we have stopped, once its processes have gone. Then it runs the task. */
  public void readLast(ProcessTree tree, Runnable task) {
    int undisturbed = Math.min(lastUndisturbed, begun);
    lastUndisturbed = undisturbed;
    ask(tree);
    whenRead(
        () -> {
          settle(undisturbed);
          failures.sendInDoubt();
          task.run();
        });
  }

  /** The job is on its way out. */
  public void hurry() {
    hurried = true;
    advance();
  }

  private void watch(ProcessTree tree, boolean owesPlaceholder) {
    long inMs = owesPlaceholder && begun < READINGS_FOR_PLACEHOLDER ? FOR_PLACEHOLDER_MS : EVERY_MS;
    loop.schedule(
        Math.max(inMs, RESTS_PER_READING * tookMs),
        () -> {
          if (!hurried) {
            if (latest.isDone()) {
              ask(tree);
            }
            watch(tree, owesPlaceholder);
          }
        });
  }

  private void ask(@Nullable ProcessTree tree) {
    if (reports.areUnread()) {
      if (tree != null) {
        tree.drainOutput();
      }
      outputBytes = site.output.totalBytes();
      latest = isDue ? latest : new CompletableFuture<>();
      isDue = true;
      if (tree != null) {
        advance();
      }
    }
  }

  private void advance() {
    if (!isDue || reading || (resting && !hurried)) {
      return;
    }
    var result = latest;
    long cut = outputBytes;
    boolean saves = isForSave;
    int number = ++begun;
    long beganMs = loop.nowMs();
    isDue = false;
    isForSave = false;
    reading = true;
    site.context
        .transfers()
        .start(
            () -> reports.readSoFar(cut, saves),
            found -> {
              hold(found.news(), number);
              obstacle = found.carried().isPresent() ? obstacle : SaveNotes.TOO_MANY_CASES;
              onRead(
                  beganMs,
                  () -> result.complete(found.carried().map(it -> new ForSave(it, number))));
            },
            e -> {
              obstacle = StoreNotes.reason(e);
              reports.oweLostOutput();
              onRead(beganMs, () -> result.complete(Optional.empty()));
            });
  }

  /** A shutdown may kill a test, and its suite report that, before the worker hears of it. */
  private void hold(List<OwedCase> news, int number) {
    failures.add(news, number);
    if (number > lastUndisturbed) {
      settle(lastUndisturbed);
      failures.sendInDoubt();
    } else if (!news.isEmpty() || number == lastUndisturbed) {
      loop.schedule(
          Runner.SHUTDOWN_RACE_MS,
          () -> {
            if (reports.areUnread()) {
              settle(number);
            }
          });
    }
  }

  private void settle(int number) {
    if (wasSwept.getAsBoolean()) {
      failures.sendInDoubt();
    } else {
      failures.confirm(number);
    }
  }

  private void onRead(long beganMs, Runnable tell) {
    reading = false;
    tookMs = loop.nowMs() - beganMs;
    resting = true;
    loop.schedule(Math.min(MOST_REST_BEFORE_SAVE_MS, RESTS_PER_READING * tookMs), this::onRested);
    tell.run();
    advance();
  }

  private void onRested() {
    resting = false;
    advance();
  }
}
