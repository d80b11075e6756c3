package squall.worker;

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
import squall.worker.ReportQueue.Window;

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
final class ReportSender {
  private static final long LEAST_RETRY_MS = 50;

  private static final long OVERTAKE_MS = 500;
  private static final long OVERTAKE_AGAIN_MS = 5_000;

  private record Sent(HeldLease claim, Report report, Window window, long atMs) {}

  private record Owe(HeldLease claim, OweRequest request) {}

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
  ReportSender(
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
  void setGather(long ms) {
    gatherMs = ms;
  }

  /** Whether it has something to say now that is worth a message of its own. */
  boolean isDue() {
    return !overtaking.isEmpty()
        || mayOwe()
        || urgent.isDue(true)
        || light.isDue(due)
        || (!heavy.isEmpty() && heavy.values().stream().anyMatch(queue -> queue.isDue(due)));
  }

  void hurry() {
    due = true;
    onReady.run();
  }

  /** Sends whatever the claim has to report, now or after its present report is answered. */
  void post(HeldLease claim) {
    if (!hasReport(claim)) {
      return;
    }
    if (!claim.sending.inFlight) {
      queueFor(claim).add(claim);
    }
    if (failureBehindStoredSave(claim) != null && heldUp.add(claim)) {
      scheduler.schedule(OVERTAKE_MS, () -> overtake(claim));
    }
    claim.sending.unsentSinceMs = Math.min(claim.sending.unsentSinceMs, scheduler.nowMs());
    if (isUrgent(claim) || claim.sending.unsentSinceMs + gatherMs <= scheduler.nowMs()) {
      hurry();
    } else {
      gathered.setBy(claim.sending.unsentSinceMs + gatherMs);
    }
  }

  void owe(HeldLease claim, OwedCases added) {
    claim.sending.unansweredOwes++;
    OweRequest.Builder request =
        OweRequest.newBuilder().setId(claim.jobId()).setEpoch(claim.ref.getEpoch());
    queue(new Owe(claim, request.setOwed(added).build()));
  }

  private void queue(Owe owe) {
    owes.add(owe);
    onReady.run();
  }

  private boolean mayOwe() {
    return !owes.isEmpty() && lightWindow.hasRoom();
  }

  private void overtake(HeldLease claim) {
    CompleteRequest failure = failureBehindStoredSave(claim);
    if (failure == null) {
      heldUp.remove(claim);
      return;
    }
    if (!overtaking.contains(failure)) {
      overtaking.add(failure);
    }
    scheduler.schedule(OVERTAKE_AGAIN_MS, () -> overtake(claim));
    hurry();
  }

  /** Leaves a verdict with the servers, for the job's next holder if this machine is lost. */
  void postProvisional(HeldLease claim, AttemptResult ifLost, Runnable onAnswer) {
    if (claim.verdict() == null || !claim.isHeld()) {
      onAnswer.run();
      return;
    }
    claim.sending.provisional =
        new Sending.Provisional(LeaseReports.provisional(claim, ifLost), onAnswer);
    post(claim);
  }

  /** Queues again all that the last stream left unanswered. The new one starts with no credit. */
  void onOpen() {
    light.forgetCredit();
    heavy.values().forEach(ReportQueue::forgetCredit);
    inFlight.values().forEach(this::sendAgain);
    inFlight.clear();
    lightWindow.bytes = 0;
    heavyWindow.bytes = 0;
  }

  /** Adds what may go, results first, and returns the bytes that are now unanswered. */
  long fill(WorkerMessage.Builder message) {
    overtaking.forEach(it -> message.addReportsBuilder().setId(nextId++).setProvisional(it));
    overtaking.clear();
    while (mayOwe()) {
      Owe owe = owes.remove();
      Report report = Report.newBuilder().setId(nextId++).setOwe(owe.request()).build();
      send(message, owe.claim(), report, lightWindow);
    }
    fill(message, urgent);
    fill(message, light);
    heavy.values().forEach(queue -> fill(message, queue));
    heavy.values().removeIf(ReportQueue::isIdle);
    due = false;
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

  void onCredit(Credit credit) {
    ReportQueue queue = credit.getQueue().isEmpty() ? light : heavy.remove(credit.getQueue());
    if (queue != null) {
      queue.grant(credit.getBytes());

      if (!credit.getQueue().isEmpty()) {
        heavy.put(credit.getQueue(), queue);
      }
    }
  }

  void onAccepted(long id) {
    Sent sent = answered(id);
    if (sent != null) {
      moveOn(sent);
    }
  }

  void onRejected(Rejection rejection) {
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
      onClosed.accept(sent.claim(), how);
    }
  }

  private void sendAgain(Sent sent) {
    if (sent.report().hasOwe()) {
      queue(new Owe(sent.claim(), sent.report().getOwe()));
    } else {
      repost(sent.claim());
    }
  }

  private ReportQueue queueFor(HeldLease claim) {
    if (isUrgent(claim)) {
      return urgent;
    }
    return claim.saves.isNextHeavy(scheduler.nowMs())
        ? heavy.computeIfAbsent(claim.queue, name -> new ReportQueue(name, heavyWindow))
        : light;
  }

  private void fill(WorkerMessage.Builder message, ReportQueue queue) {
    for (HeldLease claim; (claim = queue.poll()) != null; ) {
      claim.sending.inFlight = true;
      claim.sending.unsentSinceMs = Long.MAX_VALUE;
      send(message, claim, nextReport(claim), queue.window);
    }
    queue.endMessage(message);
  }

  private void send(WorkerMessage.Builder message, HeldLease claim, Report report, Window window) {
    inFlight.put(report.getId(), new Sent(claim, report, window, scheduler.nowMs()));
    window.bytes += report.getSerializedSize();
    message.addReports(report);
  }

  /** Whether it has one that may go now. */
  static boolean hasReport(HeldLease claim) {
    return !claim.isOver()
        && claim.sending.unansweredOwes == 0
        && (claim.saves.unaccepted() != null || hasEnding(claim));
  }

  private static boolean hasEnding(HeldLease claim) {
    return claim.last() != null || claim.sending.provisional != null;
  }

  /** Whether what it has to report should wait for nothing. */
  private static boolean isUrgent(HeldLease claim) {
    return hasEnding(claim) || claim.isDisturbed();
  }

  private Report nextReport(HeldLease claim) {
    CheckpointRequest save = claim.saves.unaccepted();
    Report.Builder next = save != null ? Report.newBuilder().setCheckpoint(save) : ending(claim);
    return next.setId(nextId++).build();
  }

  private static Report.Builder ending(HeldLease claim) {
    Report last = claim.last();
    return last != null
        ? last.toBuilder()
        : Report.newBuilder().setProvisional(requireNonNull(claim.sending.provisional).result());
  }

  /** The failure that it is to report, if a checkpoint that needs the store must go first. */
  private static @Nullable CompleteRequest failureBehindStoredSave(HeldLease claim) {
    if (!claim.saves.mayWaitForStore() || !hasReport(claim) || !hasEnding(claim)) {
      return null;
    }
    Report.Builder next = ending(claim);
    CompleteRequest result =
        switch (next.getKindCase()) {
          case COMPLETE -> next.getComplete();
          case PROVISIONAL -> next.getProvisional();
          default -> next.getRelease().getProvisional();
        };
    return AttemptResult.of(result.getOutcome(), result.getExitCode(), "").passed(claim.skipOn)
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
    HeldLease claim = sent.claim();
    if (sent.report().hasOwe()) {
      if (--claim.sending.unansweredOwes == 0) {
        post(claim);
        onNothingOwed.accept(claim);
      }
      return;
    }
    if (sent.report().hasProvisional()) {
      Sending.Provisional newest = requireNonNull(claim.sending.provisional);
      if (newest.result().equals(sent.report().getProvisional())) {
        claim.sending.provisional = null;
        newest.onAnswer().run();
      }
      repost(claim);
      return;
    }
    if (!sent.report().hasCheckpoint()) {
      onClosed.accept(claim, Outcome.OUTCOME_RELEASED);
      return;
    }
    claim.saves.onAccepted(sent.report().getCheckpoint().getSequence(), sent.atMs());
    repost(claim);
  }

  /** A verdict matters more than its trimmings, so a refused result is sent once more, bare. */
  private void onInvalid(Sent sent, String why) {
    observer.onNote("A report on job " + sent.claim().jobId() + " was refused: " + why);
    String note = "squall: this job's output and data were refused: " + why;
    if (sent.report().hasComplete() && !sent.report().getComplete().getOutput().equals(note)) {
      Report.Builder bare = sent.report().toBuilder();
      bare.getCompleteBuilder().clearData().clearDeflatedOutput().setOutput(note);
      sent.claim().endWith(bare.build());
      repost(sent.claim());
    } else {
      moveOn(sent);
    }
  }

  private void repost(HeldLease claim) {
    claim.sending.inFlight = false;
    post(claim);
  }
}
