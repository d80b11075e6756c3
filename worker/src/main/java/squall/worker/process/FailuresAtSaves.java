package squall.worker.process;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.SavedFailures;
import squall.worker.linux.EventLoop;

/**
 * Finds the failed cases that each of an attempt's saves must carry, in the second for which the
 * save is held anyway. Lives on the event loop.
 */
final class FailuresAtSaves {
  /** A job that keeps rewriting a large report and saving shares a reading among its saves. */
  private static final long MOST_REST_MS = 500;

  private static final int RESTS_PER_READING = 9;
  private static final long MOST_WAIT_BEFORE_KILL_MS = 1_000;
  private static final long READ_AHEAD_MS = 10_000;

  private final JobSite site;
  private final JobReports reports;
  private final EventLoop loop;

  private CompletableFuture<Optional<SavedFailures>> latest =
      completedFuture(Optional.of(SavedFailures.getDefaultInstance()));

  /** The reading for {@link #latest} has yet to begin. */
  private boolean isOwed;

  private volatile CompletableFuture<Optional<SavedFailures>> undisturbed =
      completedFuture(Optional.empty());

  private String obstacle = "";
  private long outputBytes;
  private boolean reading;
  private boolean hurried;
  private boolean resting;

  FailuresAtSaves(JobSite site, JobReports reports) {
    this.site = site;
    this.reports = reports;
    loop = site.machine.loop();
  }

  /** Completes on the loop, with nothing if the reports could not be read. */
  CompletableFuture<Optional<SavedFailures>> forSave(@Nullable ProcessTree tree) {
    if (reports.areUnread()) {
      if (tree != null) {
        tree.drainOutput();
      }
      outputBytes = site.output.totalBytes();
      latest = isOwed ? latest : new CompletableFuture<>();
      isOwed = true;
      if (tree != null) {
        advance();
      }
    }
    return latest;
  }

  /** We are about to signal the job, and no failure that this causes may count. */
  void beforeSignal(@Nullable ProcessTree tree) {
    if (tree != null && reports.areUnread()) {
      resting = false;
      undisturbed = forSave(tree);
    }
  }

  /** What the reports showed then, if that has been read. */
  Optional<SavedFailures> undisturbed() {
    return undisturbed.getNow(Optional.empty());
  }

  /** A command may have saved before the loop had it and its output. */
  void onStarted(ProcessTree tree) {
    if (isOwed) {
      var _ = forSave(tree);
    }
    if (reports.areUnread() && !site.spec.getCheckpointSignal().isEmpty()) {
      readAhead(tree);
    }
  }

  /** Why the last reading that failed did so. */
  String obstacle() {
    return obstacle;
  }

  /** A job may save only as its machine goes, which leaves no time to read a gigabyte. */
  private void readAhead(ProcessTree tree) {
    loop.schedule(
        READ_AHEAD_MS,
        () -> {
          if (!hurried) {
            var _ = forSave(tree);
            readAhead(tree);
          }
        });
  }

  /** Lets the readings end first, so that no save carries a failure that the kill has caused. */
  void thenKill(Runnable kill) {
    if (latest.isDone()) {
      kill.run();
    } else {
      var ready = latest.copy();
      var _ = ready.thenRun(() -> loop.execute(kill));
      loop.schedule(MOST_WAIT_BEFORE_KILL_MS, () -> ready.complete(Optional.empty()));
    }
  }

  void whenRead(Runnable task) {
    if (latest.isDone()) {
      task.run();
    } else {
      var _ = latest.thenRun(() -> loop.execute(task));
    }
  }

  /** The job is on its way out. */
  void hurry() {
    hurried = true;
    advance();
  }

  private void advance() {
    if (!isOwed || reading || (resting && !hurried)) {
      return;
    }
    isOwed = false;
    reading = true;
    var result = latest;
    long cut = outputBytes;
    long beganMs = loop.nowMs();
    site.machine
        .transfers()
        .start(
            () -> reports.failuresSoFar(cut),
            found -> onRead(beganMs, () -> result.complete(Optional.of(found))),
            e -> {
              obstacle = StoreNotes.reason(e);
              onRead(beganMs, () -> result.complete(Optional.empty()));
            });
  }

  private void onRead(long beganMs, Runnable tell) {
    reading = false;
    long restMs = Math.min(MOST_REST_MS, RESTS_PER_READING * (loop.nowMs() - beganMs));
    resting = true;
    loop.schedule(restMs, this::onRested);
    tell.run();
    advance();
  }

  private void onRested() {
    resting = false;
    advance();
  }
}
