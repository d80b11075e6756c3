package squall.worker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import squall.api.Finding;
import squall.api.Inquiry;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.Outcome;
import squall.api.Renewal;
import squall.api.RenewalAnswer;
import squall.api.Strikes;
import squall.api.Tail;
import squall.worker.LeaseState.Copy;

/** The leases that a worker holds: admits them, starts their jobs, and forgets them. */
final class HeldLeases {
  final WorkerCapacity room;
  final ReportSender outbox;
  final LastReports reports;
  final Shutdown shutdown;
  final HandBacks handBacks;
  final Slices slices;
  final Evictions evictions;
  final Blame blame;
  final SlotThrottle throttle;
  final Lookahead lookahead;
  final FailedSetups failedSetups;
  final Troubles troubles;
  final InterimVerdicts interimVerdicts;
  final String worker;
  final Runnable onChange;
  final SetupProgress setups = new SetupProgress();

  private final int slots;
  private final WaitingLeases waiting;
  private final Renewals renewals;
  private final Devices devices;
  private final Scheduler scheduler;
  private final Runner runner;
  private final Observer observer;

  /** Each job's newest lease, until that is closed and its job is gone. */
  private final Map<String, HeldLease> byJob = new LinkedHashMap<>();

  private int running;

  HeldLeases(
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
    room = new WorkerCapacity(settings, new SuspectPlaces(settings.slots(), scheduler, onChange));
    devices = new Devices(settings);
    outbox = new ReportSender(scheduler, observer, onChange, this::close, this::forgetIfDone);
    reports = new LastReports(scheduler, room, outbox);
    shutdown = new Shutdown(scheduler, byJob.values(), reports);
    interimVerdicts = new InterimVerdicts(scheduler, outbox);
    handBacks = new HandBacks(scheduler);
    slices = new Slices(scheduler, handBacks, renewals::renewNow);
    evictions = new Evictions(room, handBacks, byJob.values(), this::startIfReady, reports::refuse);
    blame =
        new Blame(
            scheduler,
            observer,
            byJob.values(),
            room,
            new FailureReports(reports, outbox),
            onChange);
    throttle = new SlotThrottle(settings.slots(), scheduler, observer, onChange);
    slots = settings.slots();
    lookahead = new Lookahead(slots, scheduler, onChange);
    waiting = new WaitingLeases(scheduler, room, lookahead, reports::refuse);
    troubles = new Troubles(scheduler, throttle, room::busySlots, reports::report, this::inquire);
    failedSetups = new FailedSetups(scheduler, onChange);
  }

  int size() {
    return byJob.size();
  }

  List<HeldLease> all() {
    return List.copyOf(byJob.values());
  }

  /** The leases that run or wait for the servers. */
  int backlog() {
    return byJob.size() - reports.held() - blame.held() - waiting.size();
  }

  /** How many slots its leases may take together, with at most so many leased ahead. */
  int slotsToOffer(int mostAhead) {
    return isHeldBack()
        ? blame.restraint.allowed(throttle.slots())
        : slots + Math.min(mostAhead, lookahead.slots());
  }

  private boolean isHeldBack() {
    return blame.restraint.allowed(throttle.slots()) < slots;
  }

  /** Starts the waiting jobs for which there is room. */
  void startWaiting() {
    while (waiting.size() > 0 && !isHeldBack()) {
      HeldLease claim = waiting.next();
      if (claim == null) {
        return;
      }
      claim.admittedAtMs = scheduler.nowMs();
      startIfReady(claim);
    }
  }

  /** Why this machine has taken itself out, or "". */
  String quarantine() {
    String reason = blame.restraint.quarantine.reason();
    return reason.isEmpty() ? throttle.whyClosed() : reason;
  }

  private void inquire(Inquiry inquiry) {
    blame.inquiries().add(inquiry);
    onChange.run();
  }

  void onFinding(Finding finding) {
    blame.onFinding(finding);
    troubles.onFinding(finding);
  }

  boolean isEmpty() {
    return byJob.isEmpty() && running == 0;
  }

  boolean runsJobs() {
    return running > 0;
  }

  /** Whether it runs jobs, and each of them has a checkpoint and is not being tidied up. */
  boolean movable() {
    for (HeldLease claim : byJob.values()) {
      if (claim.isRunning()
          && (!claim.saves.any() || claim.atMostOnce || claim.verdict() != null)) {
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
  void admit(Lease lease, boolean mayHaveExpired) {
    HeldLease claim = new HeldLease(lease);
    claim.admittedAtMs = scheduler.nowMs();

    boolean doubtful = mayHaveExpired || claim.isSuspect() || wasLostHere(lease);
    boolean fits = room.spare().covers(claim);
    boolean preempts = !fits && !lease.hasProvisional() && lease.getSpec().getPreempt();
    if (preempts) {
      evictions.admit(claim);
    }
    if (doubtful || preempts) {
      claim.awaitRenewal(renewals.renewNow());
    }
    room.take(claim);
    HeldLease old = byJob.get(claim.jobId());
    if (old != null && old.ref.getEpoch() >= lease.getEpoch()) {
      room.freeUnstarted(claim);
      return;
    }
    byJob.put(claim.jobId(), claim);
    if (old != null) {
      replace(old, claim);
    }
    if (lease.hasProvisional()) {
      reports.finish(claim, LeaseReports.completion(claim, lease.getProvisional()));
    } else if (shutdown.isLeaving()) {
      reports.release(claim);
    } else if (Strikes.areTooMany(lease)) {
      reports.finish(claim, LeaseReports.completion(claim, Accusation.against(lease)));
    } else if (!room.suspects.admit(claim)) {
      reports.refuse(claim);
    } else if (preempts || (fits && waiting.size() == 0)) {
      startIfReady(claim);
    } else {
      waiting.add(claim);
    }
  }

  /** The servers then count the loss of this lease only if it has been renewed. */
  private boolean wasLostHere(Lease lease) {
    return lease.getAttemptsCount() > 0
        && lease.getAttemptsList().stream()
            .anyMatch(
                it -> it.getOutcome() == Outcome.OUTCOME_LOST && it.getWorker().equals(worker));
  }

  void addTo(Renewal.Builder renewal) {
    for (HeldLease claim : byJob.values()) {
      if (!claim.isOver()) {
        renewal.addLeases(claim.ref);
      }
    }
    slices.addTo(renewal);
  }

  void onRenewed(RenewalAnswer answer) {
    for (LeaseRef lost : answer.getLostList()) {
      HeldLease claim = byJob.get(lost.getJobId());
      // Our own last report may be what ended the lease. Its answer will tell.
      if (claim != null && claim.ref.getEpoch() == lost.getEpoch() && claim.last() == null) {
        close(claim, lost.getCancelled() ? Outcome.OUTCOME_CANCELLED : Outcome.OUTCOME_LOST);
      }
    }
    for (LeaseRef changed : answer.getReprioritizedList()) {
      HeldLease claim = byJob.get(changed.getJobId());
      if (claim != null && claim.ref.getEpoch() == changed.getEpoch()) {
        claim.priority = changed.getPriority();
      }
    }
    if (answer.getUnconfirmed()) {
      return;
    }
    for (HeldLease claim : byJob.values()) {
      if (claim.awaitedRenewal() != 0 && claim.awaitedRenewal() <= answer.getId()) {
        claim.awaitRenewal(0);
        startIfReady(claim);
      }
    }
    evictions.onRenewed(answer.getId());
    slices.onRenewed(answer);
  }

  Tail tail(Tail question) {
    HeldLease claim = byJob.get(question.getJobId());
    Runner.Run run = claim == null ? null : claim.run();
    Tail.Builder answer = question.toBuilder();
    if (run == null) {
      return answer.setAbsent(true).build();
    }
    OutputEnd end = run.outputEnd();
    return answer.setOutput(end.text()).setOffset(end.offset()).build();
  }

  private void replace(HeldLease old, HeldLease claim) {
    HeldLease copy = old.isRunning() ? old : old.predecessor;
    close(old, Outcome.OUTCOME_LOST);
    if (copy != null && copy.isRunning()) {
      claim.predecessor = copy;
    }
  }

  private void startIfReady(HeldLease claim) {
    if (!(claim.copy() instanceof Copy.Waiting(Lease granted, long awaitedRenewal))
        || claim.seat == WorkerCapacity.Seat.AWAITED
        || awaitedRenewal != 0
        || claim.predecessor != null
        || evictions.delays(claim)) {
      return;
    }
    Lease lease = devices.take(claim, granted);
    if (lease != null) {
      running++;
      blame.onStart(claim);
      slices.onStart(claim, lease);
      claim.onStart(runner.start(lease, new RunningAttempt(this, scheduler, claim, lease)));
    }
  }

  /** Lets jobs that need no store run on. Devices stay with a job until its finally script. */
  void vacate(HeldLease claim) {
    if (claim.use.isEmpty()) {
      room.free(claim);
      room.suspects.release(claim);
      evictions.review();
      onChange.run();
    }
  }

  /** Frees what a job used, has its lease concluded unless that is over, and starts what waited. */
  void onEnded(HeldLease claim, Runnable conclude) {
    running--;
    room.free(claim);
    if (!claim.use.isEmpty()) {
      devices.giveBack(claim);
      byJob.values().forEach(this::startIfReady);
    }
    slices.onEnd(claim);
    evictions.review();
    setups.stopAwaiting(claim);
    if (!claim.isOver()) {
      conclude.run();
    }
    room.suspects.onGone(claim);
    forgetIfDone(claim);
    HeldLease successor = byJob.get(claim.jobId());
    if (successor != null && claim.equals(successor.predecessor)) {
      successor.predecessor = null;
      startIfReady(successor);
      forgetIfDone(successor);
    }
  }

  private void close(HeldLease claim, Outcome reason) {
    if (claim.isInterruptible()) {
      String why = reason == Outcome.OUTCOME_CANCELLED ? "it was cancelled" : "its lease is lost";
      observer.onNote("Stopping job " + claim.jobId() + ": " + why + ".");
    }
    if (reason == Outcome.OUTCOME_LOST && !claim.isOver()) {
      LeaseReports.afterLoss(claim).map(claim::epilogue).ifPresent(outbox::post);
    }
    room.freeUnstarted(claim);
    claim.close(reason);
    forgetIfDone(claim);
  }

  private void forgetIfDone(HeldLease claim) {
    boolean done =
        claim.isOver()
            && !claim.isRunning()
            && claim.predecessor == null
            && claim.sending.unansweredOwes == 0;
    if (done && byJob.remove(claim.jobId(), claim) && claim.isCancelled()) {
      LeaseReports.afterCancel(claim)
          .map(claim::epilogue)
          .ifPresent(
              epilogue -> {
                byJob.put(claim.jobId(), epilogue);
                outbox.post(epilogue);
              });
    }
    onChange.run();
  }
}
