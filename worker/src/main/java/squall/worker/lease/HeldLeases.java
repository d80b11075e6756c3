package squall.worker.lease;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import squall.api.Aborts;
import squall.api.Crashes;
import squall.api.EndOrder;
import squall.api.Finding;
import squall.api.Inquiry;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.Outcome;
import squall.api.Renewal;
import squall.api.RenewalAnswer;
import squall.api.Strikes;
import squall.worker.AttemptResult;
import squall.worker.Observer;
import squall.worker.Runner;
import squall.worker.Scheduler;
import squall.worker.WorkerConfig;
import squall.worker.blame.Blame;
import squall.worker.blame.FailedSetups;
import squall.worker.blame.FailureReports;
import squall.worker.blame.SuspectPlaces;
import squall.worker.capacity.Devices;
import squall.worker.capacity.Lookahead;
import squall.worker.capacity.SlotThrottle;
import squall.worker.capacity.WorkerCapacity;
import squall.worker.connection.Renewals;
import squall.worker.connection.ReportSender;
import squall.worker.lease.LeaseState.Copy;
import squall.worker.speed.SpeedWatch;

/** The leases that a worker holds: admits them, starts their jobs, and forgets them. */
public final class HeldLeases {
  public final WorkerCapacity capacity;
  public final ReportSender sender;
  final LastReports reports;
  public final Shutdown shutdown;
  final HandBacks handBacks;
  final Slices slices;
  public final SpeedWatch speed;
  public final Evictions evictions;
  public final Blame blame;
  public final SlotThrottle throttle;
  public final Lookahead lookahead;
  public final FailedSetups failedSetups;
  final Troubles troubles;
  public final JobQuestions questions;
  final InterimVerdicts interimVerdicts;
  final String worker;
  final Runnable onChange;
  public final SetupProgress setups = new SetupProgress();

  private final int slots;
  private final WaitingLeases waiting;
  private final Renewals renewals;
  private final Devices devices;
  private final SilenceWatch silences;
  private final Scheduler scheduler;
  private final Runner runner;
  private final Observer observer;

  /** Each job's newest lease, until that is closed and its job is gone. */
  private final Map<String, HeldLease> byJob = new LinkedHashMap<>();

  /** Jobs that preempt, and are prepared or being prepared while their victims still run. */
  private final Map<HeldLease, Preparation> unlaunched = new HashMap<>(0);

  private record Preparation(Lease granted, boolean done) {}

  private int running;

  public HeldLeases(
      WorkerConfig settings,
      Scheduler scheduler,
      Runner runner,
      Observer observer,
      Renewals renewals,
      Runnable onChange) {
    this.renewals = renewals;
    this.worker = settings.name();
    this.scheduler = scheduler;
    this.runner = runner;
    this.observer = observer;
    this.onChange = onChange;
    capacity =
        new WorkerCapacity(settings, new SuspectPlaces(settings.slots(), scheduler, onChange));
    devices = new Devices(settings);
    sender = new ReportSender(scheduler, observer, onChange, this::close, this::forgetIfDone);
    reports = new LastReports(scheduler, capacity, sender);
    shutdown = new Shutdown(scheduler, byJob.values(), reports);
    interimVerdicts = new InterimVerdicts(scheduler, sender);
    handBacks = new HandBacks(scheduler);
    speed = new SpeedWatch(scheduler, observer, handBacks, onChange);
    slices = new Slices(scheduler, handBacks, renewals::renewNow);
    evictions =
        new Evictions(capacity, handBacks, byJob.values(), this::startIfReady, this::refuse);
    blame =
        new Blame(
            scheduler,
            observer,
            byJob.values(),
            capacity,
            new FailureReports(reports, sender),
            onChange);
    throttle = new SlotThrottle(settings.slots(), scheduler, observer, onChange);
    slots = settings.slots();
    lookahead = new Lookahead(slots, scheduler, onChange);
    waiting = new WaitingLeases(scheduler, capacity, lookahead, reports::refuse);
    troubles =
        new Troubles(scheduler, throttle, capacity::busySlots, reports::report, this::inquire);
    failedSetups = new FailedSetups(scheduler, onChange);
    silences = new SilenceWatch(scheduler);
    questions = new JobQuestions(scheduler, byJob::get);
  }

  public int size() {
    return byJob.size();
  }

  List<HeldLease> all() {
    return List.copyOf(byJob.values());
  }

  /** The leases that run or wait for the servers. */
  public int backlog() {
    return byJob.size() - reports.held() - blame.held() - waiting.size();
  }

  /** How many slots its leases may take together, with at most so many leased ahead. */
  public int slotsToOffer(int mostAhead) {
    return isHeldBack()
        ? blame.restraint.allowed(throttle.slots())
        : slots + Math.min(mostAhead, lookahead.slots());
  }

  private boolean isHeldBack() {
    return blame.restraint.allowed(throttle.slots()) < slots;
  }

  /** Starts the waiting jobs for which there is room. */
  public void startWaiting() {
    while (waiting.size() > 0 && !isHeldBack()) {
      HeldLease held = waiting.next();
      if (held == null) {
        return;
      }
      held.admittedAtMs = scheduler.nowMs();
      startIfReady(held);
    }
  }

  /** Why this machine has taken itself out, or "". */
  public String quarantine() {
    String reason = blame.restraint.quarantine.reason();
    return reason.isEmpty() ? throttle.whyClosed() : reason;
  }

  private void inquire(Inquiry inquiry) {
    blame.inquiries().add(inquiry);
    onChange.run();
  }

  public void onFinding(Finding finding) {
    blame.onFinding(finding);
    troubles.onFinding(finding);
  }

  public boolean isEmpty() {
    return byJob.isEmpty() && running == 0;
  }

  public boolean runsJobs() {
    return running > 0;
  }

  /** Whether it runs jobs, and each of them has a checkpoint and is not being tidied up. */
  public boolean movable() {
    for (HeldLease held : byJob.values()) {
      if (held.isRunning() && (!held.saves.any() || held.atMostOnce || held.verdict() != null)) {
        return false;
      }
    }
    return running > 0;
  }

  /**
   * Takes a lease.
   *
   * @param mayHaveExpired if so, a renewal must confirm it before its job starts
   */
  public void admit(Lease lease, boolean mayHaveExpired) {
    HeldLease held = new HeldLease(lease);
    held.admittedAtMs = scheduler.nowMs();

    boolean doubtful = mayHaveExpired || held.isSuspect() || wasLostHere(lease);
    boolean fits = capacity.spare().covers(held);
    boolean preempts = !fits && !lease.hasProvisional() && lease.getSpec().getPreempt();
    if (preempts) {
      evictions.admit(held, runner.canPrepare());
    }
    if (doubtful || preempts) {
      held.awaitRenewal(renewals.renewNow());
    }
    capacity.take(held);
    HeldLease old = byJob.get(held.jobId());
    if (old != null && old.ref.getEpoch() >= lease.getEpoch()) {
      capacity.freeUnstarted(held);
      return;
    }
    byJob.put(held.jobId(), held);
    if (old != null) {
      if (ranElsewhereSince(old, lease)) {
        old.withholdGrace();
      }
      replace(old, held);
    }
    if (lease.hasProvisional()) {
      reports.finish(held, LeaseReports.completion(held, lease.getProvisional()));
    } else if (shutdown.isLeaving()) {
      reports.release(held);
    } else if (Strikes.areTooMany(lease)) {
      reports.finish(held, LeaseReports.completion(held, Accusation.against(lease)));
    } else if (!capacity.suspects.admit(held)) {
      reports.refuse(held);
    } else if (preempts || (fits && waiting.size() == 0)) {
      startIfReady(held);
    } else {
      waiting.add(held);
    }
  }

  private boolean ranElsewhereSince(HeldLease old, Lease lease) {
    return lease.getAttemptsList().stream()
        .anyMatch(it -> it.getEpoch() > old.ref.getEpoch() && !it.getWorker().equals(worker));
  }

  /** The servers then count the loss of this lease only if it has been renewed. */
  private boolean wasLostHere(Lease lease) {
    return lease.getAttemptsCount() > 0
        && lease.getAttemptsList().stream()
            .anyMatch(
                it -> it.getOutcome() == Outcome.OUTCOME_LOST && it.getWorker().equals(worker));
  }

  public void addTo(Renewal.Builder renewal) {
    addLeasesTo(renewal);
    slices.addTo(renewal);
  }

  public void addLeasesTo(Renewal.Builder renewal) {
    for (HeldLease held : byJob.values()) {
      if (!held.isOver()) {
        renewal.addLeases(held.ref);
      }
    }
  }

  public void onRenewed(RenewalAnswer answer) {
    for (LeaseRef lost : answer.getLostList()) {
      HeldLease held = byJob.get(lost.getJobId());
      // Our own last report may be what ended the lease. Its answer will tell.
      if (held != null && held.ref.getEpoch() == lost.getEpoch() && held.last() == null) {
        if (lost.getSuperseded()) {
          held.withholdGrace();
        }
        close(held, lost.getCancelled() ? Outcome.OUTCOME_CANCELLED : Outcome.OUTCOME_LOST);
      }
    }
    for (LeaseRef changed : answer.getReprioritizedList()) {
      HeldLease held = byJob.get(changed.getJobId());
      if (held != null && held.ref.getEpoch() == changed.getEpoch()) {
        held.priority = changed.getPriority();
        held.hasRetryLeft |= changed.getRetryLeft();
      }
    }
    for (LeaseRef extended : answer.getExtendedList()) {
      HeldLease held = byJob.get(extended.getJobId());
      if (held != null && held.ref.getEpoch() == extended.getEpoch()) {
        held.extendTimeout(extended.getTimeoutMs());
      }
    }
    for (LeaseRef ordered : answer.getOrderedList()) {
      HeldLease held = byJob.get(ordered.getJobId());
      if (held != null && held.ref.getEpoch() == ordered.getEpoch()) {
        obey(held, ordered.getEndOrder());
      }
    }
    if (answer.getUnconfirmed()) {
      return;
    }
    for (HeldLease held : byJob.values()) {
      if (held.awaitedRenewal() != 0 && held.awaitedRenewal() <= answer.getId()) {
        held.awaitRenewal(0);
        startIfReady(held);
      }
    }
    evictions.onRenewed(answer.getId());
    slices.onRenewed(answer);
  }

  /** Each renewal repeats the order, so a job that has yet to start hears of it once it has. */
  private void obey(HeldLease held, EndOrder order) {
    switch (order.getKindCase()) {
      case REQUEUE -> handBacks.require(held, new HandBackReason.Requeued(order.getBy()));
      case FAIL -> abort(held, Aborts.describe(order.getFail()));
      case KIND_NOT_SET -> {}
    }
  }

  /** Only a job that has started has an output and files to keep. */
  private void abort(HeldLease held, String why) {
    if (held.isWaiting()) {
      AttemptResult unstarted =
          AttemptResult.of(Outcome.OUTCOME_ABORTED, Crashes.NO_EXIT_CODE, "squall: " + why + "\n");
      reports.finish(held, LeaseReports.completion(held, unstarted));
    } else if (held.copy() instanceof Copy.Running(Runner.Run run)) {
      run.fail(Outcome.OUTCOME_ABORTED, why);
    }
  }

  private void replace(HeldLease old, HeldLease held) {
    HeldLease copy = old.isRunning() ? old : old.predecessor;
    close(old, Outcome.OUTCOME_LOST);
    if (copy != null && copy.isRunning()) {
      held.predecessor = copy;
    }
  }

  private void startIfReady(HeldLease held) {
    launchIfReady(held);
    if (!(held.copy() instanceof Copy.Waiting(Lease granted, long awaitedRenewal))
        || held.seat == WorkerCapacity.Seat.AWAITED
        || awaitedRenewal != 0
        || held.predecessor != null
        || (evictions.delays(held) && !runner.canPrepare())) {
      return;
    }
    boolean early = evictions.delays(held) && runner.canPrepare();
    Lease lease = early ? granted : devices.take(held, granted);
    if (lease != null) {
      running++;
      blame.onStart(held);
      slices.onStart(held, lease);
      silences.onStart(held, lease);
      speed.onStart(held, lease);
      RunningAttempt attempt = new RunningAttempt(this, scheduler, held, lease);
      held.onStart(early ? runner.prepare(lease, attempt) : runner.start(lease, attempt));
      if (early) {
        unlaunched.put(held, new Preparation(lease, false));
      }
    }
  }

  void onPrepared(HeldLease held) {
    unlaunched.computeIfPresent(held, (_, begun) -> new Preparation(begun.granted, true));
    if (evictions.delays(held)) {
      evictions.onPrepared(held, renewals.renewNow());
    }
    launchIfReady(held);
  }

  private void launchIfReady(HeldLease held) {
    if (!unlaunched.isEmpty()
        && unlaunched.get(held) instanceof Preparation(Lease granted, boolean done)
        && done
        && held.isStaying()
        && !evictions.delays(held)) {
      Lease equipped = devices.take(held, granted);
      if (equipped != null) {
        unlaunched.remove(held);
        requireNonNull(held.run()).launch(equipped);
      }
    }
  }

  private void refuse(HeldLease held) {
    if (held.isWaiting()) {
      reports.refuse(held);
    } else {
      held.interrupt(new HandBackReason.NoRoom());
    }
  }

  /** Lets jobs that need no store run on. Devices stay with a job until its finally script. */
  void vacate(HeldLease held) {
    if (held.use.isEmpty()) {
      capacity.free(held);
      capacity.suspects.release(held);
      evictions.review();
      onChange.run();
    }
  }

  /** Frees what a job used, has its lease concluded unless that is over, and starts what waited. */
  void onEnded(HeldLease held, Runnable conclude) {
    running--;
    capacity.free(held);
    if (unlaunched.remove(held) == null && !held.use.isEmpty()) {
      devices.giveBack(held);
      byJob.values().forEach(this::startIfReady);
    }
    slices.onEnd(held);
    silences.onEnd(held);
    evictions.review();
    setups.stopAwaiting(held);
    if (!held.isOver()) {
      conclude.run();
    }
    capacity.suspects.onGone(held);
    forgetIfDone(held);
    HeldLease successor = byJob.get(held.jobId());
    if (successor != null && held.equals(successor.predecessor)) {
      successor.predecessor = null;
      startIfReady(successor);
      forgetIfDone(successor);
    }
  }

  private void close(HeldLease held, Outcome reason) {
    if (held.isInterruptible()) {
      String why = reason == Outcome.OUTCOME_CANCELLED ? "it was cancelled" : "its lease is lost";
      observer.onNote("Stopping job " + held.jobId() + ": " + why + ".");
    }
    if (reason == Outcome.OUTCOME_LOST && !held.isOver()) {
      LeaseReports.afterLoss(held).map(held::epilogue).ifPresent(sender::post);
      held.owesWordOfFailure = !hasToldAll(held);
    }
    capacity.freeUnstarted(held);
    held.close(reason);
    forgetIfDone(held);
  }

  private static boolean hasToldAll(HeldLease held) {
    return !held.isRunning() && held.sending.unansweredOwes == 0;
  }

  /** A crash counts only once word of the failure has followed it. */
  private void tellFailureLast(HeldLease held) {
    if (held.owesWordOfFailure && held.hasShownCrash && hasToldAll(held)) {
      held.owesWordOfFailure = false;
      LeaseReports.afterLoss(held)
          .filter(it -> it.getRelease().getFailedUnheard())
          .map(held::epilogue)
          .ifPresent(sender::post);
    }
  }

  private void forgetIfDone(HeldLease held) {
    tellFailureLast(held);
    boolean done = held.isOver() && held.predecessor == null && hasToldAll(held);
    if (done && byJob.remove(held.jobId(), held) && held.isCancelled()) {
      LeaseReports.afterCancel(held)
          .map(held::epilogue)
          .ifPresent(
              epilogue -> {
                byJob.put(held.jobId(), epilogue);
                sender.post(epilogue);
              });
    }
    onChange.run();
  }
}
