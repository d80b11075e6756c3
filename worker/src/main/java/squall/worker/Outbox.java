package squall.worker;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import squall.api.CheckpointRequest;
import squall.api.Outcome;
import squall.api.Rejection;
import squall.api.Report;
import squall.api.Rest;
import squall.api.WorkerMessage;

/**
 * Delivers reports until they are answered. A lease has one in flight at a time, which puts its
 * checkpoint before its release, and lets a newer save replace one that is still waiting.
 */
final class Outbox {
  /**
   * No report is sent while this many bytes of its kind, heavy saves or the rest, are unanswered.
   * That bounds a message, and what a renewal can find ahead of it in the socket, to this plus one
   * report of each kind.
   */
  private static final int WINDOW_BYTES = 256 << 10;

  /**
   * After trouble, checkpoints start again from this much, and gain one for each round trip. A
   * fleet that sent all of them to each server that it tried would keep a slow cluster from
   * recovering.
   */
  private static final int FIRST_WINDOW_BYTES = 1 << 10;

  private static final long LEAST_RETRY_MS = 50;

  private record Sent(Claim claim, Report report, Window window, long atMs) {}

  /** The bytes of one kind that are unanswered. */
  private static final class Window {
    long bytes;
  }

  private final Scheduler scheduler;
  private final Observer observer;
  private final Runnable onReady;
  private final BiConsumer<Claim, Outcome> onClosed;
  private final ArrayDeque<Claim> results = new ArrayDeque<>(2);
  private final ArrayDeque<Claim> checkpoints = new ArrayDeque<>(2);
  private final HeavySaves heavy;
  private final Window lightWindow = new Window();
  private final Window heavyWindow = new Window();
  private final Map<Long, Sent> inFlight = new LinkedHashMap<>(4);
  private final Alarm gathered;
  private long gatherMs;

  /** What is queued has waited long enough for a message to ride on. */
  private boolean due;

  private long checkpointWindowBytes = WINDOW_BYTES;

  /** A server that turned one checkpoint away has no room for the others either. */
  private long checkpointsRestUntilMs = Long.MIN_VALUE;

  private long nextId = 1;

  /**
   * Makes an empty outbox.
   *
   * @param onReady told when there may be something to send
   * @param onClosed told when a lease is over, and what to tell its job if that still runs
   */
  Outbox(
      Scheduler scheduler,
      Observer observer,
      Runnable onReady,
      BiConsumer<Claim, Outcome> onClosed) {
    this.scheduler = scheduler;
    this.observer = observer;
    this.onReady = onReady;
    this.onClosed = onClosed;
    gathered = new Alarm(scheduler, this::hurry);
    heavy = new HeavySaves(scheduler, this::hurry);
  }

  /** Sets how long a checkpoint may wait for a message that goes anyway. */
  void setGather(long ms) {
    gatherMs = ms;
  }

  /** Whether it has a report that can go now, and is worth a message of its own. */
  boolean isDue() {
    return due && next() != null;
  }

  void hurry() {
    due = true;
    onReady.run();
  }

  /** Sends whatever the claim has to report, now or after its present report is answered. */
  void post(Claim claim) {
    if (claim.closed || (claim.checkpoint == null && claim.last == null)) {
      return;
    }
    if (!claim.inOutbox || leavesItsLine(claim)) {
      enqueue(claim);
    }
    claim.unsentSinceMs = Math.min(claim.unsentSinceMs, scheduler.nowMs());
    if (claim.isUrgent() || claim.unsentSinceMs + gatherMs <= scheduler.nowMs()) {
      hurry();
    } else {
      gathered.setBy(claim.unsentSinceMs + gatherMs);
    }
  }

  /** Queues again all that the last stream left unanswered. */
  void onOpen() {
    if (awaitsAnswer()) {
      checkpointWindowBytes = FIRST_WINDOW_BYTES;
    }
    inFlight.values().forEach(sent -> repost(sent.claim()));
    inFlight.clear();
    lightWindow.bytes = 0;
    heavyWindow.bytes = 0;
  }

  /** Adds the reports that fit, results first, and returns the bytes that are now unanswered. */
  long fill(WorkerMessage.Builder message) {
    for (Claim claim; (claim = next()) != null; ) {
      Window window = take(claim);
      Report report = nextReport(claim);
      claim.unsentSinceMs = Long.MAX_VALUE;
      if (report == null) {
        claim.inOutbox = false;
      } else {
        inFlight.put(report.getId(), new Sent(claim, report, window, scheduler.nowMs()));
        window.bytes += report.getSerializedSize();
        message.addReports(report);
      }
    }
    due = !(results.isEmpty() && checkpoints.isEmpty() && heavy.first() == null);
    gathered.clear();
    return lightWindow.bytes + heavyWindow.bytes;
  }

  boolean awaitsAnswer() {
    return !inFlight.isEmpty();
  }

  /** How long the oldest unanswered report has waited. */
  long longestWaitMs() {
    return inFlight.isEmpty() ? 0 : scheduler.nowMs() - inFlight.values().iterator().next().atMs();
  }

  void onRest(Rest rest) {
    heavy.rest(rest);
  }

  void onAccepted(long id) {
    Sent sent = answered(id);
    if (sent != null) {
      long bytes = sent.report().getSerializedSize();
      checkpointWindowBytes =
          Math.min(WINDOW_BYTES, checkpointWindowBytes + 1 + bytes * bytes / checkpointWindowBytes);
      moveOn(sent);
    }
  }

  void onRejected(Rejection rejection) {
    Sent sent = answered(rejection.getId());
    if (sent == null) {
      return;
    }
    Claim claim = sent.claim();
    switch (rejection.getKind()) {
      case KIND_STALE -> onClosed.accept(claim, Outcome.OUTCOME_LOST);
      case KIND_CANCELLED -> onClosed.accept(claim, Outcome.OUTCOME_CANCELLED);
      case KIND_OLD_SEQUENCE -> moveOn(sent);
      case KIND_INVALID -> onInvalid(sent, rejection.getMessage());
      case KIND_TRY_AGAIN, KIND_UNSPECIFIED, UNRECOGNIZED -> {
        checkpointWindowBytes = Math.max(FIRST_WINDOW_BYTES, checkpointWindowBytes / 2);
        long waitMs = Math.max(LEAST_RETRY_MS, rejection.getRetryAfterMs());
        if (sent.report().hasCheckpoint() && sent.window() == lightWindow) {
          checkpointsRestUntilMs = scheduler.nowMs() + waitMs;
        }
        scheduler.schedule(waitMs, () -> repost(claim));
      }
    }
  }

  /** Takes a claim out of a line that has become too slow for what it has to report. */
  private boolean leavesItsLine(Claim claim) {
    return (claim.isUrgent() && heavy.remove(claim))
        || (claim.last != null && checkpoints.remove(claim));
  }

  private void enqueue(Claim claim) {
    claim.inOutbox = true;
    if (!claim.isUrgent() && claim.hasHeavySave(scheduler.nowMs())) {
      heavy.add(claim);
    } else {
      (claim.last == null ? checkpoints : results).add(claim);
    }
  }

  /** Whose report can go now, if any. */
  private @Nullable Claim next() {
    long checkpointLimit = scheduler.nowMs() < checkpointsRestUntilMs ? 0 : checkpointWindowBytes;
    long lightLimit = results.isEmpty() ? checkpointLimit : WINDOW_BYTES;
    Claim light = lightWindow.bytes < lightLimit ? firstLightLine().peek() : null;
    return light == null && heavyWindow.bytes < checkpointWindowBytes ? heavy.first() : light;
  }

  /** Takes the next out of its line, and returns the window that it counts against. */
  private Window take(Claim next) {
    if (heavy.remove(next)) {
      return heavyWindow;
    }
    firstLightLine().remove();
    return lightWindow;
  }

  private ArrayDeque<Claim> firstLightLine() {
    return results.isEmpty() ? checkpoints : results;
  }

  private @Nullable Report nextReport(Claim claim) {
    if (claim.closed) {
      return null;
    }
    if (claim.checkpoint != null) {
      Report.Builder save = Report.newBuilder().setId(nextId++).setCheckpoint(claim.checkpoint);
      if (claim.hasHeavySave(scheduler.nowMs())) {
        save.setHeavyInQueue(claim.queue);
      }
      claim.savedMs = scheduler.nowMs();
      return save.build();
    }
    return claim.last == null ? null : claim.last.toBuilder().setId(nextId++).build();
  }

  private @Nullable Sent answered(long id) {
    Sent sent = inFlight.remove(id);
    if (sent != null) {
      sent.window().bytes -= sent.report().getSerializedSize();
    }
    return sent;
  }

  private void moveOn(Sent sent) {
    Claim claim = sent.claim();
    if (!sent.report().hasCheckpoint()) {
      onClosed.accept(claim, Outcome.OUTCOME_RELEASED);
      return;
    }
    CheckpointRequest newest = claim.checkpoint;
    if (newest != null && newest.getSequence() == sent.report().getCheckpoint().getSequence()) {
      claim.checkpoint = null;
    }
    repost(claim);
  }

  /** A verdict matters more than its trimmings, so a refused result is sent once more, bare. */
  private void onInvalid(Sent sent, String why) {
    observer.onNote("A report on job " + sent.claim().jobId() + " was refused: " + why);
    String note = "squall: this job's output and data were refused: " + why;
    if (sent.report().hasComplete() && !sent.report().getComplete().getOutput().equals(note)) {
      Report.Builder bare = sent.report().toBuilder();
      bare.getCompleteBuilder().clearData().setOutput(note);
      sent.claim().last = bare.build();
      repost(sent.claim());
    } else {
      moveOn(sent);
    }
  }

  private void repost(Claim claim) {
    claim.inOutbox = false;
    post(claim);
  }
}
