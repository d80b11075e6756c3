package squall.worker.connection;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Credit;
import squall.api.Outcome;
import squall.api.OweRequest;
import squall.api.OwedCases;
import squall.api.Rejection;
import squall.api.Report;
import squall.api.WorkerMessage;
import squall.worker.Alarm;
import squall.worker.AttemptResult;
import squall.worker.Observer;
import squall.worker.Scheduler;
import squall.worker.connection.ReportQueue.Window;
import squall.worker.lease.HeldLease;

/**
 * Delivers reports until they are answered. A lease has one in flight at a time, which puts its
 * checkpoint before its release, and lets a newer save replace one that is still waiting.
 *
 * <p>A checkpoint needs credit from the server, unless its job is stopping. Heavy ones have credit
 * for each queue, and all others share one.
 *
 * <p>Additions to a job's owed cases wait for nothing else, and go even once the lease is over. The
 * lease's other reports wait for their answers, so no save or ending can be applied ahead of them.
 */
public final class ReportSender {
  private static final long LEAST_RETRY_MS = 50;

  private static final long OVERTAKE_MS = 500;
  private static final long OVERTAKE_AGAIN_MS = 5_000;

  private record Sent(HeldLease lease, Report report, Window window, long atMs) {}

  private record Owe(HeldLease lease, OweRequest request) {}

  private final Scheduler scheduler;
  private final Observer observer;
  private final Runnable onReady;
  private final BiConsumer<HeldLease, Outcome> onClosed;
  private final Consumer<HeldLease> onNothingOwed;
  private final Queue<Owe> owes = new ArrayDeque<>(0);
  private final Window lightWindow = new Window();
  private final Window heavyWindow = new Window();
  private final ReportQueue urgent = new ReportQueue(null, lightWindow);
  private final ReportQueue light = new ReportQueue("", lightWindow);

  /** By their jobs' queue, in the order in which they got credit. */
  private final Map<String, ReportQueue> heavy = new LinkedHashMap<>(2);

  private final Map<Long, Sent> inFlight = new LinkedHashMap<>(4);

  /** The leases whose failures wait behind a stored checkpoint, and so for the store. */
  private final Set<HeldLease> heldUp = new HashSet<>();

  /** Copies of those failures, which go out of turn. Their answers do not matter. */
  private final List<CompleteRequest> overtaking = new ArrayList<>();

  private final Alarm gathered;
  private long gatherMs;

  /** What is queued has waited long enough for a message to ride on. */
  private boolean due;

  private long nextId = 1;

  /**
   * Makes an empty outbox.
   *
   * @param onReady told when there may be something to send
   * @param onClosed told when a lease is over, and what to tell its job if that still runs
   * @param onNothingOwed told when all of a lease's additions to the owed cases are answered
   */
  public ReportSender(
      Scheduler scheduler,
      Observer observer,
      Runnable onReady,
      BiConsumer<HeldLease, Outcome> onClosed,
      Consumer<HeldLease> onNothingOwed) {
    this.onNothingOwed = onNothingOwed;
    this.scheduler = scheduler;
    this.observer = observer;
    this.onReady = onReady;
    this.onClosed = onClosed;
    gathered = new Alarm(scheduler, this::hurry);
  }

  /** Sets how long a checkpoint may wait for a message that goes anyway. */
  public void setGather(long ms) {
    gatherMs = ms;
  }

  /** Whether it has something to say now that is worth a message of its own. */
  public boolean isDue() {
    return !overtaking.isEmpty()
        || mayOwe()
        || urgent.isDue(true)
        || light.isDue(due)
        || (!heavy.isEmpty() && heavy.values().stream().anyMatch(queue -> queue.isDue(due)));
  }

  public void hurry() {
    due = true;
    onReady.run();
  }

  /** Sends whatever the lease has to report, now or after its present report is answered. */
  public void post(HeldLease lease) {
    if (!hasReport(lease)) {
      return;
    }
    if (!lease.sending.inFlight) {
      queueFor(lease).add(lease);
    }
    if (failureBehindStoredSave(lease) != null && heldUp.add(lease)) {
      scheduler.schedule(OVERTAKE_MS, () -> overtake(lease));
    }
    lease.sending.unsentSinceMs = Math.min(lease.sending.unsentSinceMs, scheduler.nowMs());
    if (isUrgent(lease) || lease.sending.unsentSinceMs + gatherMs <= scheduler.nowMs()) {
      hurry();
    } else {
      gathered.setBy(lease.sending.unsentSinceMs + gatherMs);
    }
  }

  public void owe(HeldLease lease, OwedCases added) {
    lease.sending.unansweredOwes++;
    OweRequest.Builder request =
        OweRequest.newBuilder().setId(lease.jobId()).setEpoch(lease.ref.getEpoch());
    queue(new Owe(lease, request.setOwed(added).build()));
  }

  private void queue(Owe owe) {
    owes.add(owe);
    onReady.run();
  }

  private boolean mayOwe() {
    return !owes.isEmpty() && lightWindow.hasRoom();
  }

  private void overtake(HeldLease lease) {
    CompleteRequest failure = failureBehindStoredSave(lease);
    if (failure == null) {
      heldUp.remove(lease);
      return;
    }
    if (!overtaking.contains(failure)) {
      overtaking.add(failure);
    }
    scheduler.schedule(OVERTAKE_AGAIN_MS, () -> overtake(lease));
    hurry();
  }

  /** Leaves a verdict with the servers, for the job's next holder if this machine is lost. */
  public void postProvisional(HeldLease lease, CompleteRequest ifLost, Runnable onAnswer) {
    if (lease.verdict() == null || !lease.isHeld()) {
      onAnswer.run();
      return;
    }
    lease.sending.provisional = new Sending.Provisional(ifLost, onAnswer);
    post(lease);
  }

  /** Queues again all that the last stream left unanswered. The new one starts with no credit. */
  public void onOpen() {
    light.forgetCredit();
    heavy.values().forEach(ReportQueue::forgetCredit);
    inFlight.values().forEach(this::sendAgain);
    inFlight.clear();
    lightWindow.bytes = 0;
    heavyWindow.bytes = 0;
  }

  /** Adds what may go, results first, and returns the bytes that are now unanswered. */
  public long fill(WorkerMessage.Builder message) {
    overtaking.forEach(it -> message.addReportsBuilder().setId(nextId++).setProvisional(it));
    overtaking.clear();
    while (mayOwe()) {
      Owe owe = owes.remove();
      Report report = Report.newBuilder().setId(nextId++).setOwe(owe.request()).build();
      send(message, owe.lease(), report, lightWindow);
    }
    fill(message, urgent);
    fill(message, light);
    heavy.values().forEach(queue -> fill(message, queue));
    heavy.values().removeIf(ReportQueue::isIdle);
    due = false;
    gathered.clear();
    return lightWindow.bytes + heavyWindow.bytes;
  }

  public boolean awaitsAnswer() {
    return !inFlight.isEmpty();
  }

  /** How long the oldest unanswered report has waited. */
  public long longestWaitMs() {
    return inFlight.isEmpty() ? 0 : scheduler.nowMs() - inFlight.values().iterator().next().atMs();
  }

  public void onCredit(Credit credit) {
    ReportQueue queue = credit.getQueue().isEmpty() ? light : heavy.remove(credit.getQueue());
    if (queue != null) {
      queue.grant(credit.getBytes());

      if (!credit.getQueue().isEmpty()) {
        heavy.put(credit.getQueue(), queue);
      }
    }
  }

  public void onAccepted(long id) {
    Sent sent = answered(id);
    if (sent != null) {
      moveOn(sent);
    }
  }

  public void onRejected(Rejection rejection) {
    Sent sent = answered(rejection.getId());
    if (sent == null) {
      return;
    }
    switch (rejection.getKind()) {
      case KIND_STALE -> onOver(sent, Outcome.OUTCOME_LOST);
      case KIND_CANCELLED -> onOver(sent, Outcome.OUTCOME_CANCELLED);
      case KIND_OLD_SEQUENCE -> moveOn(sent);
      case KIND_INVALID -> onInvalid(sent, rejection.getMessage());
      case KIND_TRY_AGAIN, KIND_UNSPECIFIED, UNRECOGNIZED ->
          scheduler.schedule(
              Math.max(LEAST_RETRY_MS, rejection.getRetryAfterMs()), () -> sendAgain(sent));
    }
  }

  private void onOver(Sent sent, Outcome how) {
    if (sent.report().hasOwe()) {
      moveOn(sent); // The lease's own last report may be what ended it.
    } else {
      onClosed.accept(sent.lease(), how);
    }
  }

  private void sendAgain(Sent sent) {
    if (sent.report().hasOwe()) {
      queue(new Owe(sent.lease(), sent.report().getOwe()));
    } else {
      repost(sent.lease());
    }
  }

  private ReportQueue queueFor(HeldLease lease) {
    if (isUrgent(lease)) {
      return urgent;
    }
    return lease.saves.isNextHeavy(scheduler.nowMs())
        ? heavy.computeIfAbsent(lease.queue, name -> new ReportQueue(name, heavyWindow))
        : light;
  }

  private void fill(WorkerMessage.Builder message, ReportQueue queue) {
    for (HeldLease lease; (lease = queue.poll()) != null; ) {
      lease.sending.inFlight = true;
      lease.sending.unsentSinceMs = Long.MAX_VALUE;
      send(message, lease, nextReport(lease), queue.window);
    }
    queue.endMessage(message);
  }

  private void send(WorkerMessage.Builder message, HeldLease lease, Report report, Window window) {
    inFlight.put(report.getId(), new Sent(lease, report, window, scheduler.nowMs()));
    window.bytes += report.getSerializedSize();
    message.addReports(report);
  }

  /** Whether it has one that may go now. */
  static boolean hasReport(HeldLease lease) {
    return !lease.isOver()
        && lease.sending.unansweredOwes == 0
        && (lease.saves.unaccepted() != null || hasEnding(lease));
  }

  private static boolean hasEnding(HeldLease lease) {
    return lease.last() != null || lease.sending.provisional != null;
  }

  /** Whether what it has to report should wait for nothing. */
  private static boolean isUrgent(HeldLease lease) {
    return hasEnding(lease) || lease.isDisturbed();
  }

  private Report nextReport(HeldLease lease) {
    CheckpointRequest save = lease.saves.unaccepted();
    Report.Builder next = save != null ? Report.newBuilder().setCheckpoint(save) : ending(lease);
    return next.setId(nextId++).build();
  }

  private static Report.Builder ending(HeldLease lease) {
    Report last = lease.last();
    return last != null
        ? last.toBuilder()
        : Report.newBuilder().setProvisional(requireNonNull(lease.sending.provisional).result());
  }

  /** The failure that it is to report, if a checkpoint that needs the store must go first. */
  private static @Nullable CompleteRequest failureBehindStoredSave(HeldLease lease) {
    if (!lease.saves.mayWaitForStore() || !hasReport(lease) || !hasEnding(lease)) {
      return null;
    }
    Report.Builder next = ending(lease);
    CompleteRequest result =
        switch (next.getKindCase()) {
          case COMPLETE -> next.getComplete();
          case PROVISIONAL -> next.getProvisional();
          default -> next.getRelease().getProvisional();
        };
    return AttemptResult.of(result.getOutcome(), result.getExitCode(), "").passed(lease.skipOn)
        ? null
        : result;
  }

  private @Nullable Sent answered(long id) {
    Sent sent = inFlight.remove(id);
    if (sent != null) {
      sent.window().bytes -= sent.report().getSerializedSize();
    }
    return sent;
  }

  private void moveOn(Sent sent) {
    HeldLease lease = sent.lease();
    if (sent.report().hasOwe()) {
      if (--lease.sending.unansweredOwes == 0) {
        post(lease);
        onNothingOwed.accept(lease);
      }
      return;
    }
    if (sent.report().hasProvisional()) {
      Sending.Provisional newest = requireNonNull(lease.sending.provisional);
      if (newest.result().equals(sent.report().getProvisional())) {
        lease.sending.provisional = null;
        newest.onAnswer().run();
      }
      repost(lease);
      return;
    }
    if (!sent.report().hasCheckpoint()) {
      onClosed.accept(lease, Outcome.OUTCOME_RELEASED);
      return;
    }
    lease.saves.onAccepted(sent.report().getCheckpoint().getSequence(), sent.atMs());
    repost(lease);
  }

  /** A verdict matters more than its trimmings, so a refused result is sent once more, bare. */
  private void onInvalid(Sent sent, String why) {
    observer.onNote("A report on job " + sent.lease().jobId() + " was refused: " + why);
    String note = "squall: this job's output and data were refused: " + why;
    if (sent.report().hasComplete() && !sent.report().getComplete().getOutput().equals(note)) {
      Report.Builder bare = sent.report().toBuilder();
      bare.getCompleteBuilder().clearData().clearDeflatedOutput().setOutput(note);
      sent.lease().endWith(bare.build());
      repost(sent.lease());
    } else {
      moveOn(sent);
    }
  }

  private void repost(HeldLease lease) {
    lease.sending.inFlight = false;
    post(lease);
  }
}
