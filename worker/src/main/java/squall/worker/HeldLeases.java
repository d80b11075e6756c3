package squall.worker;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.Outcome;
import squall.api.Renewal;
import squall.api.RenewalAnswer;
import squall.api.Report;
import squall.api.Tail;

/** The leases that a worker holds: starts and stops their jobs, and says what each reports. */
final class HeldLeases {
  private static final AttemptResult UNUSED = AttemptResult.exited(0, "");

  private static final int KILLED_BY_TERM = 128 + 15;

  private static final long REVIEW_SAVE_MS = 250;

  final WorkerCapacity room;
  final ReportSender outbox;
  final HandBacks handBacks;
  final Slices slices;
  final Evictions evictions;
  final Judge judge;
  final SlotThrottle throttle;
  final FailedSetups failedSetups;
  final SetupProgress setups = new SetupProgress();

  private final Troubles troubles;
  private final CrashLimit losses;
  private final Renewals renewals;
  private final FinallyScripts finallyScripts;
  private final Devices devices;
  private final String worker;
  private final Scheduler scheduler;
  private final Runner runner;
  private final Observer observer;
  private final Runnable onChange;

  /** Each job's newest lease, until that is closed and its job is gone. */
  private final Map<String, HeldLease> byJob = new LinkedHashMap<>();

  private int running;

  /** The verdicts that only wait until no shutdown can void them. */
  private int held;

  private boolean hasHadPreemptor;
  private boolean leaving;
  private boolean shuttingDown;

  HeldLeases(
      WorkerConfig settings,
      Scheduler scheduler,
      Runner runner,
      Witness witness,
      Observer observer,
      Renewals renewals,
      Runnable onChange) {
    this.renewals = renewals;
    this.worker = settings.name();
    this.scheduler = scheduler;
    this.runner = runner;
    this.observer = observer;
    this.onChange = onChange;
    room = new WorkerCapacity(settings);
    devices = new Devices(settings);
    outbox = new ReportSender(scheduler, observer, onChange, this::close);
    finallyScripts = new FinallyScripts(scheduler, outbox);
    handBacks = new HandBacks(scheduler);
    slices = new Slices(scheduler, handBacks, renewals::renewNow);
    evictions = new Evictions(room, handBacks, byJob.values(), this::startIfReady, this::refuse);
    losses = new CrashLimit(worker);
    judge =
        new Judge(
            scheduler,
            witness,
            observer,
            room::busySlots,
            test -> byJob.values().stream().anyMatch(it -> it.run != null && test.test(it)),
            this::report,
            (claim, ending) -> outbox.postProvisional(claim, ending, () -> {}),
            onChange);
    throttle = new SlotThrottle(settings.slots(), scheduler, observer, onChange);
    troubles = new Troubles(throttle, witness, room::busySlots, this::report);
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
    return byJob.size() - held;
  }

  /** Why this machine has taken itself out, or "". */
  String quarantine() {
    return judge.quarantine().isEmpty() ? throttle.whyClosed() : judge.quarantine();
  }

  boolean isInDoubt() {
    return judge.isInDoubt();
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
      if (claim.run != null && (!claim.hasSaved() || claim.verdict != null)) {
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
    claim.charge = judge.doubts.chargeFor(lease);
    boolean doubtful = mayHaveExpired || losses.needsRenewal(lease);
    boolean fits = room.spare().covers(claim);
    boolean preempts = !fits && lease.getSpec().getPreempt();
    hasHadPreemptor |= lease.getSpec().getPreempt();
    if (preempts) {
      evictions.admit(claim);
    }
    claim.awaitedRenewal = doubtful || preempts ? renewals.renewNow() : 0;
    room.take(claim);
    HeldLease old = byJob.get(claim.jobId());
    if (old != null && old.ref.getEpoch() >= lease.getEpoch()) {
      neverStart(claim);
      return;
    }
    byJob.put(claim.jobId(), claim);
    if (old != null) {
      replace(old, claim);
    }
    String accusation = losses.accusation(lease) + claim.signals.accusation();
    AttemptResult unrecorded = lease.hasProvisional() ? null : judge.doubts.takeUnrecorded(lease);
    if (unrecorded != null) {
      finish(
          claim, claim.release(Outcome.OUTCOME_MACHINE_IN_DOUBT, unrecorded.output(), unrecorded));
    } else if (lease.hasProvisional()) {
      finish(claim, claim.completion(lease.getProvisional()));
    } else if (leaving) {
      release(claim, UNUSED);
    } else if (!accusation.isEmpty()) {
      String why = "squall: not run again. " + accusation + "\n";
      finish(claim, claim.completion(AttemptResult.of(Outcome.OUTCOME_KILLS_MACHINES, -1, why)));
    } else if (fits || preempts || !hasHadPreemptor) {
      startIfReady(claim);
    } else {
      // A job that preempts was granted later than this one, but arrived first.
      refuse(claim);
    }
  }

  void addTo(Renewal.Builder renewal) {
    for (HeldLease claim : byJob.values()) {
      if (!claim.closed) {
        renewal.addLeases(claim.ref);
      }
    }
    slices.addTo(renewal);
  }

  void onRenewed(RenewalAnswer answer) {
    for (LeaseRef lost : answer.getLostList()) {
      HeldLease claim = byJob.get(lost.getJobId());
      // Our own last report may be what ended the lease. Its answer will tell.
      if (claim != null && claim.ref.getEpoch() == lost.getEpoch() && claim.last == null) {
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
      if (claim.awaitedRenewal != 0 && claim.awaitedRenewal <= answer.getId()) {
        claim.awaitedRenewal = 0;
        startIfReady(claim);
      }
    }
    evictions.review();
    slices.onRenewed(answer);
  }

  Tail tail(Tail question) {
    HeldLease claim = byJob.get(question.getJobId());
    Runner.Run run = claim == null ? null : claim.run;
    Tail.Builder answer = question.toBuilder();
    if (run == null) {
      return answer.setAbsent(true).build();
    }
    OutputEnd end = run.outputEnd();
    return answer.setOutput(end.text()).setOffset(end.offset()).build();
  }

  /**
   * Voids the verdicts that the same shutdown may have caused.
   *
   * @param mayBeAskedFor a job could have caused it, as by calling for a reboot
   */
  void onShutdown(boolean mayBeAskedFor) {
    boolean unexplained = mayBeAskedFor && !leaving;
    shuttingDown = true;
    for (HeldLease claim : byJob.values()) {
      if (claim.run != null && claim.run.hasToldWorkerToStop()) {
        claim.signals.onStoppedWorker();
        unexplained = false;
      }
    }
    for (HeldLease claim : byJob.values()) {
      claim.metShutdown |= unexplained && claim.unstarted == null;
    }
    voidFreshVerdicts();
  }

  /** The same for a shutdown that has reached only the jobs so far. */
  void onJobsSignalled() {
    for (HeldLease claim : byJob.values()) {
      if (claim.commandAtMs <= scheduler.nowMs()) {
        claim.signals.onSweep(worker);
      }
    }
    voidFreshVerdicts();
  }

  private boolean mayComeOfLeaving(HeldLease claim, AttemptResult exit) {
    return exit.outcome() == Outcome.OUTCOME_UNSPECIFIED
        && (shuttingDown
            || claim.signals.voidsExit()
            || (leaving && exit.exitCode() == KILLED_BY_TERM));
  }

  private void voidFreshVerdicts() {
    for (HeldLease claim : all()) {
      AttemptResult exit = claim.verdict;
      if (exit != null
          && scheduler.nowMs() < claim.verdictStandsAtMs()
          && mayComeOfLeaving(claim, exit)) {
        claim.voidExit(exit);
        if (claim.run == null) {
          release(claim, exit);
        } else {
          claim.stop(Outcome.OUTCOME_RELEASED);
        }
      }
    }
  }

  /** Starts no more jobs. */
  void onLeaving() {
    leaving = true;
    voidFreshVerdicts();
    for (HeldLease claim : all()) {
      if (claim.unstarted != null) {
        release(claim, UNUSED);
      }
    }
  }

  /** Ends the leases even of jobs that are still stopping or being tidied up. */
  void releaseAll() {
    for (HeldLease claim : byJob.values()) {
      AttemptResult verdict = claim.verdict;
      if (verdict == null || verdict.trouble() != null) {
        release(claim, UNUSED);
      } else {
        AttemptResult ending =
            claim.run == null ? verdict : verdict.withOutput(claim.run.abandon());
        finish(claim, claim.completion(ending));
      }
    }
  }

  private void replace(HeldLease old, HeldLease claim) {
    HeldLease copy = old.run != null ? old : old.predecessor;
    close(old, Outcome.OUTCOME_LOST);
    if (copy != null && copy.run != null) {
      claim.predecessor = copy;
    }
  }

  private void startIfReady(HeldLease claim) {
    if (claim.unstarted == null
        || claim.awaitedRenewal != 0
        || claim.predecessor != null
        || evictions.delays(claim)) {
      return;
    }
    Lease lease = devices.take(claim, claim.unstarted);
    if (lease != null) {
      claim.unstarted = null;
      running++;
      slices.onStart(claim, lease);
      claim.run = runner.start(lease, new Attempt(claim, lease));
    }
  }

  private void release(HeldLease claim, AttemptResult usage) {
    Report.Builder report = claim.release(Outcome.OUTCOME_RELEASED, "", usage).toBuilder();
    claim.releaseMark.accept(report.getReleaseBuilder());
    report.getReleaseBuilder().setDetail(claim.signals.detail(report.getRelease().getDetail()));
    finish(claim, report.build());
  }

  private void refuse(HeldLease claim) {
    finish(
        claim, claim.release(Outcome.OUTCOME_RELEASED, "its machine had no room for it", UNUSED));
  }

  /** Ends the lease of a job that has ended, but with a verdict only once that stands. */
  private void report(HeldLease claim, Report last) {
    if (!last.hasComplete() || scheduler.nowMs() >= claim.verdictStandsAtMs()) {
      finish(claim, last);
      return;
    }
    held++;
    scheduler.schedule(
        claim.verdictStandsAtMs() - scheduler.nowMs(),
        () -> {
          held--;
          finish(claim, last);
        });
  }

  private void finish(HeldLease claim, Report last) {
    if (claim.last == null) {
      passOnSave(claim);
      if (last.hasComplete() && claim.verdict != null && claim.verdict.succeeded()) {
        claim.checkpoint = null;
      }
      claim.last = withTimes(last, claim);
      neverStart(claim);
      outbox.post(claim);
    }
  }

  private static void passOnSave(HeldLease claim) {
    if (claim.withheldSave != null && !claim.closed) {
      claim.save(claim.withheldSave);
    }
    claim.withheldSave = null;
  }

  private Report withTimes(Report last, HeldLease claim) {
    long nowMs = scheduler.nowMs();
    long endedAtMs = Math.min(nowMs, claim.endedAtMs);
    Report.Builder timed = last.toBuilder();
    if (last.hasComplete()) {
      timed
          .getCompleteBuilder()
          .setWithheldMs((int) (nowMs - endedAtMs))
          .setRanMs(endedAtMs - claim.admittedAtMs);
    } else if (last.hasRelease()) {
      timed.getReleaseBuilder().setRanMs(nowMs - claim.admittedAtMs);
    }
    return timed.build();
  }

  private void close(HeldLease claim, Outcome reason) {
    if (claim.isInterruptible()) {
      String why = reason == Outcome.OUTCOME_CANCELLED ? "it was cancelled" : "its lease is lost";
      observer.onNote("Stopping job " + claim.jobId() + ": " + why + ".");
    }
    if (reason == Outcome.OUTCOME_LOST && !claim.closed) {
      losses.onOutlived(claim.ref);
    }
    claim.closed = true;
    claim.cancelled |= reason == Outcome.OUTCOME_CANCELLED;
    claim.checkpoint = null;
    neverStart(claim);
    claim.stop(reason);
    forgetIfDone(claim);
  }

  /** A shutdown just after a suspect's exit would be held against it and the next one alike. */
  private void keepSuspectsApart(HeldLease ended) {
    if (ended.suspect && scheduler.nowMs() < ended.verdictStandsAtMs()) {
      room.keepSuspectsPlace(1);
      scheduler.schedule(
          ended.verdictStandsAtMs() - scheduler.nowMs(),
          () -> {
            room.keepSuspectsPlace(-1);
            onChange.run();
          });
    }
  }

  private void clearSuspect(HeldLease claim) {
    if (claim.suspect && claim.isInterruptible()) {
      claim.suspect = false;
      room.keepSuspectsPlace(-1);
      onChange.run();
    }
  }

  private void neverStart(HeldLease claim) {
    if (claim.unstarted != null) {
      claim.unstarted = null;
      room.free(claim);
    }
  }

  private void forgetIfDone(HeldLease claim) {
    boolean done = claim.closed && claim.run == null && claim.predecessor == null;
    if (done
        && byJob.remove(claim.jobId(), claim)
        && claim.cancelled
        && !claim.lastWords.isEmpty()) {
      HeldLease epilogue = claim.epilogue();
      byJob.put(claim.jobId(), epilogue);
      outbox.post(epilogue);
    }
    onChange.run();
  }

  /** Hears from one running job. */
  private final class Attempt implements Runner.Events {
    private final HeldLease claim;
    private final Failure.Background background;
    private final String setupKey;
    private final OptionalLong clearedAfterMs;

    Attempt(HeldLease claim, Lease lease) {
      this.claim = claim;
      background = Failure.Background.of(lease, worker);
      setupKey = lease.getSetupKey();
      clearedAfterMs = claim.suspect ? CrashLimit.clearedAfterMs(lease) : OptionalLong.empty();
      if (setupKey.isEmpty()) {
        onCommand();
      } else {
        setups.await(claim);
      }
    }

    private void onCommand() {
      claim.commandAtMs = scheduler.nowMs();
      claim.runsFromMs = claim.commandAtMs;
      judge.onCommand(claim, background);
      clearedAfterMs.ifPresent(ms -> scheduler.schedule(ms, () -> clearSuspect(claim)));
    }

    @Override
    public AttemptResult asRecorded(AttemptResult ending) {
      return claim.asRecorded(ending);
    }

    @Override
    public void setUp() {
      onCommand();
      setups.pass(claim, setupKey);
      slices.onSetUp(claim);
      onChange.run();
    }

    @Override
    public void starting() {
      claim.runsFromMs = Long.MAX_VALUE;
    }

    @Override
    public void started() {
      claim.runsFromMs = scheduler.nowMs();
    }

    @Override
    public void saved(ByteString checkpoint) {
      savedUnasked(checkpoint);
      if (claim.askedToSave) {
        claim.stopForRelease();
      }
    }

    @Override
    public void savedUnasked(ByteString checkpoint) {
      if (!claim.closed && claim.last == null) {
        boolean awaited = claim.withheldSave != null;
        claim.withheldSave = checkpoint;
        slices.onSave(claim);
        if (!awaited || !judge.withholdsSaves(claim)) {
          reviewSave();
        }
      }
    }

    private void reviewSave() {
      if (claim.withheldSave == null || claim.closed) {
        return;
      }
      if (judge.withholdsSaves(claim)) {
        scheduler.schedule(REVIEW_SAVE_MS, this::reviewSave);
      } else {
        passOnSave(claim);
        outbox.post(claim);
      }
    }

    @Override
    public void decided(AttemptResult soFar) {
      if (claim.verdict == null) {
        if (mayComeOfLeaving(claim, soFar)) {
          claim.voidExit(soFar);
          return;
        }
        claim.decidedAtMs = scheduler.nowMs();
      }
      claim.verdict = soFar;
    }

    @Override
    public void beforeFinally(AttemptResult ifLost, Runnable begin) {
      finallyScripts.onDue(claim, ifLost, begin);
    }

    @Override
    public void ended(AttemptResult ending) {
      claim.run = null;
      claim.endedAtMs = scheduler.nowMs();
      claim.lastWords = Texts.detail(ending.output());
      running--;
      room.free(claim);
      keepSuspectsApart(claim);
      if (!claim.use.isEmpty()) {
        devices.giveBack(claim);
        byJob.values().forEach(HeldLeases.this::startIfReady);
      }
      slices.onEnd(claim);
      evictions.review();
      setups.stopAwaiting(claim);
      if (!claim.closed) {
        conclude(ending);
      }
      forgetIfDone(claim);
      HeldLease successor = byJob.get(claim.jobId());
      if (successor != null && claim.equals(successor.predecessor)) {
        successor.predecessor = null;
        startIfReady(successor);
        forgetIfDone(successor);
      }
    }

    private void conclude(AttemptResult ending) {
      // Lost files count even so, or a job that is always interrupted would never get its own.
      boolean lostFiles = ending.trouble() != null && ending.trouble().voidsPass();
      if (claim.verdict == null
          && !lostFiles
          && (claim.stopping || claim.askedToSave || claim.voided || shuttingDown)) {
        // Even exit code 0 may mean only "I have saved", so the next holder must find out.
        release(claim, ending);
      } else if (ending.outcome() == Outcome.OUTCOME_SETUP_FAILED) {
        failedSetups.add(setupKey, ending.output());
        setups.fail(setupKey);
        finish(claim, claim.release(ending.outcome(), ending.output(), ending));
      } else {
        claim.verdict = ending;
        weigh(ending);
      }
    }

    private void weigh(AttemptResult ending) {
      if (ending.trouble() != null) {
        troubles.onTrouble(failure(ending), ending.trouble());
      } else if (ending.succeeded()) {
        report(claim, claim.completion(ending));
        troubles.onSuccess();
        judge.onSuccess(claim, background);
      } else {
        judge.onFailure(failure(ending));
      }
    }

    private Failure failure(AttemptResult ending) {
      return new Failure(claim, background, ending, claim.ranMs(scheduler.nowMs()));
    }
  }
}
