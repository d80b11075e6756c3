package squall.worker.process.saves;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import squall.api.Checkpoint;
import squall.api.SavedFailures;
import squall.worker.Runner;
import squall.worker.linux.EventLoop;
import squall.worker.process.outputs.ReportReadings;

/**
 * Holds each of an attempt's saves for a second. A shutdown may kill a test, and its suite save
 * that, before the worker hears of the shutdown. Lives on the event loop.
 */
final class HeldSaves {
  /**
   * One save.
   *
   * @param ranMs how much of its time limit the command had used
   * @param answers it was made after the checkpoint signal
   * @param failures see {@link ReportReadings#forSave}. It is not due until they are known
   */
  record Save(
      SaveData data,
      long madeAtMs,
      long ranMs,
      boolean answers,
      CompletableFuture<Optional<ReportReadings.ForSave>> failures) {
    /** For one whose failures were read: all but its bytes. */
    Checkpoint.Builder checkpoint() {
      SavedFailures found = failures.join().orElseThrow().carried();
      return found.getSerializedSize() == 0
          ? Checkpoint.newBuilder()
          : Checkpoint.newBuilder().setFailures(found);
    }
  }

  private final EventLoop loop;
  private final BiConsumer<Save, Runnable> onDue;
  private final Deque<Save> saves = new ArrayDeque<>();
  private @Nullable Runnable afterLast;
  private EventLoop.@Nullable Timer timer;
  private boolean answersWait;

  /** The one that {@code onDue} has. */
  private @Nullable Save due;

  /** {@code onDue} gets one save at a time, and a task to run when it is done with it. */
  HeldSaves(EventLoop loop, BiConsumer<Save, Runnable> onDue) {
    this.loop = loop;
    this.onDue = onDue;
  }

  /** The oldest stays, so that a job which never pauses still has one come due each second. */
  void add(Save save) {
    if (saves.size() > 1 && saves.getLast().answers() == save.answers()) {
      saves.removeLast();
    }
    saves.add(save);
    if (!save.failures().isDone()) {
      var _ = save.failures().thenRun(() -> loop.execute(this::advance));
    }
    advance();
  }

  /** Holds answers until {@link #settleAnswers}. */
  void withholdAnswers(boolean whether) {
    answersWait = whether;
  }

  boolean withholdsAnswers() {
    return answersWait;
  }

  void settleAnswers(boolean theyCount) {
    saves.removeIf(save -> answersWait && save.answers() && !theyCount);
    answersWait = false;
    advance();
  }

  boolean holds(SaveData data) {
    return saves.stream().anyMatch(save -> save.data().equals(data))
        || (due != null && due.data().equals(data));
  }

  void dropAll() {
    saves.clear();
  }

  /** Runs a task once none is left. */
  void whenEmpty(Runnable task) {
    afterLast = task;
    advance();
  }

  private void advance() {
    if (due != null) {
      return;
    }
    Save oldest = saves.peek();
    if (oldest == null) {
      Runnable task = afterLast;
      afterLast = null;
      if (task != null) {
        task.run();
      }
    } else if (oldest.failures().isDone() && !(answersWait && oldest.answers())) {
      long leftMs = oldest.madeAtMs() + Runner.SHUTDOWN_RACE_MS - loop.nowMs();
      if (leftMs <= 0) {
        due = saves.remove();
        onDue.accept(oldest, this::onDone);
      } else {
        wakeIn(leftMs);
      }
    }
  }

  private void wakeIn(long ms) {
    if (timer != null) {
      timer.cancel();
    }
    timer = loop.schedule(ms, this::advance);
  }

  private void onDone() {
    due = null;
    advance();
  }
}
