package squall.worker.process.outputs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.partitioningBy;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.OwedCase;
import squall.api.SavedFailures;
import squall.worker.Runner;
import squall.worker.linux.EventLoop;
import squall.worker.process.JobSite;
import squall.worker.process.StoreNotes;
import squall.worker.process.outputs.JobReports.Purpose;
import squall.worker.process.saves.SaveNotes;
import squall.worker.process.tree.ProcessTree;
import squall.worker.reports.ReportWatch;

/**
 * Decides when a running attempt's reports are read: every few seconds, at each save, before we
 * signal the job, and once its processes have gone. Lives on the event loop.
 *
 * <p>A failure's standing follows from the reading that first showed it, however the attempt ends.
 * It is the job's own unless a signal of ours came before that reading, or a TERM to all processes
 * within a second after it.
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

  private static final int NEVER = Integer.MAX_VALUE;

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

  private final Set<Purpose> purposes = EnumSet.noneOf(Purpose.class);
  private int begun;

  /** We signalled the job after the reading with this number was asked for. */
  private int lastUndisturbed = NEVER;

  /** Completes once no failure waits to be confirmed. */
  private CompletableFuture<?> settled = completedFuture(true);

  private String obstacle = "";
  private long outputBytes;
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
    purposes.add(Purpose.SAVE);
    ask(tree);
    return latest;
  }

  /** The save is about to count, so no attempt that resumes would see its failures again. */
  public void onSaveDue(ForSave save) {
    failures.confirm(save.number());
  }

  /** We are about to signal the job, which may cause the failures that later readings find. */
  public void beforeSignal(@Nullable ProcessTree tree) {
    if (tree != null && tree.rootLives() && reports.areUnread() && lastUndisturbed == NEVER) {
      lastUndisturbed = begun + 1;
      askAtOnce(tree, Purpose.EXACT);
    }
  }

  /** The job has plainly ignored our signal, and runs on. */
  public void onSignalIgnored() {
    lastUndisturbed = NEVER;
    settleIn(Runner.SHUTDOWN_RACE_MS, begun);
  }

  /**
   * It has timed out or was failed. What is done to it next may make it skip the case that hung.
   */
  public void onFailed(ProcessTree tree) {
    if (lastUndisturbed == NEVER) {
      askAtOnce(tree, Purpose.SKIPS);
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

  /** Reads them first, so that no failure which the kill causes is taken for the job's own. */
  public void thenKill(@Nullable ProcessTree tree, Runnable kill) {
    beforeSignal(tree);
    whenReadOrSoon(kill);
  }

  public void whenReadOrSoon(Runnable task) {
    var ready = latest.copy();
    when(ready, task);
    if (!ready.isDone()) {
      loop.schedule(MOST_WAIT_BEFORE_KILL_MS, () -> ready.complete(Optional.empty()));
    }
  }

  public void whenRead(Runnable task) {
    when(latest, task);
  }

  /** Runs a task once all that was read has been sent with its last standing. */
  public void whenSettled(Runnable task) {
    when(failures.holdsAny() ? settled : completedFuture(true), task);
  }

  /** For a job with no end of its own, once its processes have gone. Then it runs the task. */
  public void readLast(@Nullable ProcessTree tree, Runnable task) {
    whenRead(
        () -> {
          if (tree != null) {
            askAtOnce(tree, Purpose.EXACT);
          }
          whenRead(lastUndisturbed == NEVER ? () -> whenSettled(task) : task);
        });
  }

  /**
   * The same for one that came to its own end at that time of the loop.
   *
   * @param decisive as in {@link JobReports#read}
   */
  public void readAtOwnEnd(ProcessTree.Result end, long atMs, boolean decisive, Runnable task) {
    Consumer<List<OwedCase>> hold =
        news -> {
          var areCrashes = news.stream().collect(partitioningBy(ReportReadings::isCrash));
          failures.add(areCrashes.getOrDefault(false, List.of()), ++begun, lastUndisturbed);
          failures.sendInDoubt();
          failures.sendCrashes(areCrashes.getOrDefault(true, List.of()));
          if (lastUndisturbed == NEVER) {
            settleIn(atMs + Runner.SHUTDOWN_RACE_MS - loop.nowMs(), begun);
          }
          task.run();
        };
    whenRead(() -> reports.read(end, decisive, hold));
  }

  private static boolean isCrash(OwedCase owed) {
    return owed.getKind() == OwedCase.Kind.KIND_CRASH;
  }

  /** The job is on its way out. */
  public void hurry() {
    hurried = true;
    advance();
  }

  private void when(CompletableFuture<?> ready, Runnable task) {
    if (ready.isDone()) {
      task.run();
    } else {
      var _ = ready.thenRun(() -> loop.execute(task));
    }
  }

  private void watch(ProcessTree tree, boolean owesPlaceholder) {
    loop.schedule(
        owesPlaceholder && begun < READINGS_FOR_PLACEHOLDER ? FOR_PLACEHOLDER_MS : EVERY_MS,
        () -> {
          if (!tree.isGone()) {
            if (!isDue) {
              ask(tree);
            }
            watch(tree, owesPlaceholder);
          }
        });
  }

  private void askAtOnce(ProcessTree tree, Purpose purpose) {
    resting = false;
    purposes.add(purpose);
    ask(tree);
  }

  private void ask(@Nullable ProcessTree tree) {
    if (reports.areUnread()) {
      if (tree != null) {
        tree.drainOutput();
      }
      outputBytes = site.output.ownBytes();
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
    Set<Purpose> wanted = Set.copyOf(purposes);
    int number = ++begun;
    long beganMs = loop.nowMs();
    isDue = false;
    purposes.clear();
    reading = true;
    site.context
        .transfers()
        .start(
            () -> reports.readSoFar(cut, wanted),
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
              hold(List.of(), number);
              onRead(beganMs, () -> result.complete(Optional.empty()));
            });
  }

  /** A shutdown may kill a test, and its suite report that, before the worker hears of it. */
  private void hold(List<OwedCase> news, int number) {
    failures.add(news, number, lastUndisturbed);
    if (number > lastUndisturbed) {
      settle(lastUndisturbed);
      failures.sendInDoubt();
    } else if (!news.isEmpty()) {
      settleIn(Runner.SHUTDOWN_RACE_MS, number);
    }
  }

  private void settleIn(long ms, int number) {
    if (failures.holdsAny()) {
      CompletableFuture<Boolean> done = new CompletableFuture<>();
      settled = CompletableFuture.allOf(settled, done);
      loop.schedule(
          Math.max(0, ms),
          () -> {
            settle(number);
            done.complete(true);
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
    resting = true;
    long restMs = ReportWatch.RESTS_PER_READING * (loop.nowMs() - beganMs);
    loop.schedule(Math.min(MOST_REST_BEFORE_SAVE_MS, restMs), this::onRested);
    tell.run();
    advance();
  }

  private void onRested() {
    resting = false;
    advance();
  }
}
