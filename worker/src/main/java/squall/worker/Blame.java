package squall.worker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Finding;
import squall.api.Finding.Stage;
import squall.api.Inquiry;
import squall.api.Inquiry.Step;
import squall.api.Outcome;
import squall.worker.SweepBars.Reason;

/**
 * Keeps this machine's doubtful failures provisional until there is evidence. One stands once the
 * machine passes like work that began no earlier, or once {@link SecondRuns} sees no point in more
 * runs elsewhere. It is erased only if there is first enough {@link Evidence} from its own kind of
 * work. Anything less at most stops new work.
 */
final class Blame {
  /** A failure that took longer is doubtful only as one of several in a row. */
  static final long QUICK_MS = 60_000;

  private static final int SEVERAL = 5;

  /** How long a failure waits for others that would change what is done with it. */
  private static final long COMPANY_MS = 10_000;

  /**
   * A job that has relapsed so often, over so long, is not kept for a conviction that is far off.
   */
  private static final int MOST_ROUNDS = 4;

  private static final long ROUNDS_MS = 180_000;
  private static final int MOST_OPEN = 512;
  private static final int KINDS_REMEMBERED = 256;
  private static final long REVIEW_MS = 250;
  private static final long ASK_AGAIN_MS = 3_000;
  private static final long LONGEST_SILENCE_MS = 15_000;
  private static final String TRIAL_PASSED = "A trial job got on well";

  private final Scheduler scheduler;
  private final Collection<HeldLease> leases;
  private final WorkerCapacity room;
  private final FailureReports reports;
  private final Runnable onChange;
  private final MachineQuarantine quarantine;
  private final SweepBars bars;
  private final Alarm alarm;
  private final Map<String, ProvisionalFailure> byJob = new LinkedHashMap<>();
  private final List<Inquiry> inquiries = new ArrayList<>();

  /** The kinds of work of which the last job to end here passed. */
  private final SequencedSet<WorkKind> passing = new LinkedHashSet<>();

  /** The kinds of work that this machine was found to be broken for, until a trial passes. */
  private final Set<WorkKind> broken = new HashSet<>();

  private final PassesElsewhere passesElsewhere = new PassesElsewhere();
  private final FailingSweeps sweeps = new FailingSweeps();

  /** A job that passes after failing here also sets its count of those that stood to 0. */
  private FailureRow row = new FailureRow();

  /** The slowest failure in that row since the last of another kind. */
  private @Nullable ProvisionalFailure slowest;

  /** For so long it counts as failing work that leaves no failure open. */
  private long failsUntilMs = Long.MIN_VALUE;

  private @Nullable WorkKind suspectedFor;

  /** It is quarantined for work that passes elsewhere, which the servers are to know. */
  private boolean failsWhatPasses;

  private boolean draining;
  private boolean leaving;

  // What a trial must match: the widest and the longest of the failures that led to it.
  private int trialSlots;
  private long trialMs;

  Blame(
      Scheduler scheduler,
      Observer observer,
      Collection<HeldLease> leases,
      WorkerCapacity room,
      FailureReports reports,
      Runnable onChange) {
    this.scheduler = scheduler;
    this.leases = leases;
    this.room = room;
    this.reports = reports;
    this.onChange = onChange;
    quarantine = new MachineQuarantine(scheduler, observer, onChange);
    bars = new SweepBars(scheduler);
    alarm = new Alarm(scheduler, this::review);
  }

  int provisionalFailures() {
    return byJob.size();
  }

  /** How many of those still have their leases. */
  int held() {
    return byJob.isEmpty() ? 0 : (int) open().filter(it -> !it.referred).count();
  }

  /** How many of them it can expect to be judged soon. */
  int pending() {
    return byJob.isEmpty() ? 0 : (int) byJob.values().stream().filter(it -> !it.isPaused()).count();
  }

  boolean isInDoubt() {
    return bars.anyIsFailing()
        || scheduler.nowMs() < failsUntilMs
        || (!byJob.isEmpty() && open().anyMatch(it -> it.referred || isOneOfSeveral(it)));
  }

  private boolean isOneOfSeveral(ProvisionalFailure failure) {
    return Math.max(row.doubtful, sweeps.of(failure.lease.kind).doubtful) >= SEVERAL;
  }

  boolean takesOnlySecondRuns() {
    return hasFailedEnough() || bars.awaitServers() || (quarantine.isOn() && returningSlots() > 0);
  }

  /** To be judged by. Failures that stand earn it more, unless they have led to a bar. */
  private boolean hasFailedEnough() {
    int earned = bars.isEmpty() ? Math.min(row.stood, MOST_OPEN) : 0;
    int enough = Evidence.ENOUGH + room.busySlots() + earned;
    return byJob.size() >= enough
        && byJob.values().stream().filter(it -> !it.isPaused() && !bars.has(it.lease.kind)).count()
            >= enough;
  }

  List<String> barredSweeps() {
    return quarantine.isOn() ? List.of() : bars.sweeps();
  }

  /** The partition also sends a refuted job back unasked, after another machine's relapse. */
  private static boolean mayReturn(ProvisionalFailure failure) {
    return (failure.step == Step.STEP_RETURN || failure.finding.getStage() == Stage.STAGE_RETURNING)
        && !failure.isPaused();
  }

  private int returningSlots() {
    return open()
        .filter(it -> mayReturn(it) && it.refutations() > 0)
        .mapToInt(it -> it.lease.slots)
        .max()
        .orElse(0);
  }

  String quarantine() {
    return quarantine.reason();
  }

  /** How many of so many slots the machine may use. */
  int allowed(int slots) {
    if (!quarantine.isOn()) {
      return bars.allowed(slots, room.busySlots());
    }
    return returningSlots() > 0
        ? Math.min(slots, room.busySlots() + returningSlots())
        : quarantine.allowed(slots, room.busySlots(), trialSlots);
  }

  /** A machine that drains can run no job again, and one that leaves can await nothing. */
  void setPlans(boolean draining, boolean leaving) {
    boolean changed = draining != this.draining || leaving != this.leaving;
    this.draining = draining;
    this.leaving = leaving;
    if (changed) {
      review();
    }
  }

  /** Those that are due. Whoever sends them clears the list. */
  List<Inquiry> inquiries() {
    return inquiries;
  }

  void onStart(HeldLease lease) {
    if (!lease.isSecondRun) {
      quarantine.onStart();
      bars.onFirstRun(lease);
    } else if (!lease.hasRetryLeft) {
      askIfStillNeeded(lease);
    }
    if (quarantine.isOn()) {
      alarm.setUnlessSet(REVIEW_MS);
    }
  }

  /** The failure may come to stand meanwhile, and its verdict would wait for this run's end. */
  private void askIfStillNeeded(HeldLease secondRun) {
    scheduler.schedule(
        LONGEST_SILENCE_MS,
        () -> {
          if (secondRun.isInterruptible()) {
            inquiries.add(
                Inquiry.newBuilder()
                    .setJobId(secondRun.jobId())
                    .setEpoch(secondRun.ref.getEpoch())
                    .build());
            onChange.run();
            askIfStillNeeded(secondRun);
          }
        });
  }

  /**
   * Whether a job's saves should stay on this machine for now. Those of a first run do only once
   * its command has ended: a second run that resumed from the last would only repeat what a broken
   * machine had found. And a job that went back with its second run's saves would skip the work
   * that it is to fail again.
   */
  boolean withholdsSaves(HeldLease lease) {
    AttemptResult verdict = lease.verdict();
    if (verdict != null) {
      return ProvisionalFailure.mayComeOfMachine(lease, verdict);
    }
    return lease.isSecondRun
        && lease.isInterruptible()
        && !lease.isDisturbed()
        && !hasRun(lease, SecondRuns.LONGEST_MS);
  }

  void onPass(HeldLease lease) {
    if (mayHaveSkippedTheFault(lease)) {
      return;
    }
    row = new FailureRow();
    trustWith(lease.kind);
    passing.addLast(lease.kind);
    if (passing.size() > KINDS_REMEMBERED) {
      passing.removeFirst();
    }
    if (quarantine.isTrial(lease)) {
      endQuarantine(TRIAL_PASSED);
    }
    if (!byJob.isEmpty()) {
      open().forEach(it -> it.notePass(lease));
      open().filter(it -> it.isVouchedForBy(lease)).toList().forEach(this::stand);
    }
  }

  private void trustWith(WorkKind kind) {
    sweeps.forget(kind);
    passesElsewhere.forget(kind);
    bars.lift(kind);
  }

  /** A run that resumed from a save, and soon passed, may have had nothing left to fail. */
  private boolean mayHaveSkippedTheFault(HeldLease lease) {
    return lease.resumed
        && row.doubtful > 0
        && slowest != null
        && !byJob.containsKey(lease.jobId())
        && !hasRun(lease, slowest.outlastMs());
  }

  void onFailure(HeldLease lease, AttemptResult ending) {
    ProvisionalFailure failure = new ProvisionalFailure(lease, ending, scheduler.nowMs());
    if (ending.passed(lease.skipOn) || (lease.isSecondRun && failure.getsNoSecondRun())) {
      reports.complete(lease, ending);
      return;
    }
    row.add(failure);
    sweeps.add(failure);
    if (failure.mayComeOfMachine
        && (slowest == null
            || row.doubtful == 1
            || !slowest.lease.kind.equals(lease.kind)
            || failure.ranMs > slowest.ranMs)) {
      slowest = failure;
    }
    boolean mayGetCompany =
        hasOthersLike(failure)
            || leases.stream().anyMatch(it -> it.isRunning() && it.kind.equals(lease.kind));
    boolean isInARow = Math.max(row.firstRuns, sweeps.of(lease.kind).firstRuns) >= SEVERAL;
    if (failure.getsNoSecondRun() && isInARow) {
      failsUntilMs = scheduler.nowMs() + asGoodAsAPassMs(failure, true);
    }
    if (failure.getsNoSecondRun()
        ? isInARow || quarantine.isOn()
        : isDoubtful(failure) || mayGetCompany) {
      ProvisionalFailure before = byJob.put(lease.jobId(), failure);
      failure.rounds = before == null || !lease.isSecondRun ? 0 : before.refutations();
      failure.firstEndedAtMs =
          failure.rounds > 0 && before != null ? before.firstEndedAtMs : failure.endedAtMs;
      failure.otherWorkPassed = before != null && lease.isSecondRun && before.otherWorkPassed;
      alarm.setBy(scheduler.nowMs());
    } else {
      passing.remove(lease.kind);
      reports.complete(lease, ending);
    }
  }

  /** Any other failure is open only for the moment in which several more may join it. */
  private boolean isDoubtful(ProvisionalFailure failure) {
    failure.doubtful |=
        (failure.ranMs < QUICK_MS && failure.ending.outcome() != Outcome.OUTCOME_TIMEOUT)
            || quarantine.isOn()
            || isOneOfSeveral(failure)
            || failure.lease.isSecondRun;
    return failure.doubtful;
  }

  void onFinding(Finding finding) {
    bars.onFinding(finding);
    if (finding.getStage() == Stage.STAGE_CLOSED) {
      cutShort(
          finding.getJobId(), it -> !it.hasRetryLeft && it.ref.getEpoch() == finding.getEpoch());
    }
    ProvisionalFailure failure = byJob.get(finding.getJobId());
    if (failure == null || failure.lease.ref.getEpoch() != finding.getEpoch()) {
      return;
    }
    long nowMs = scheduler.nowMs();
    failure.mayMeetOlderWorker = finding.getOlderWorkers();
    if (failure.mayMeetOlderWorker && !needsFindings(failure, nowMs)) {
      return;
    }
    failure.hear(finding, nowMs);
    long pauseMs = Math.clamp((nowMs - failure.waitsSinceMs) / 4, REVIEW_MS, LONGEST_SILENCE_MS);
    failure.askAtMs = nowMs + (failure.isOpen() ? pauseMs : REVIEW_MS);
    if (finding.getRefuted()) {
      row.stood = 0;
    }
    if (finding.getRefuted() || finding.getLikeWorkGetsOn()) {
      row.waitedInVainMs = 0;
      sweeps.of(failure.lease.kind).waitedInVainMs = 0;
    }
    if (failure.isWaiting()) {
      compareWithOthers(failure, nowMs);
    }
    Stage waiting = failure.referred ? Stage.STAGE_WAITING : Stage.STAGE_HELD;
    if (finding.getStage() == Stage.STAGE_CLOSED) {
      stand(failure);
      byJob.remove(finding.getJobId());
    } else if (isExcused(failure) && failure.isOpen() && hasAnotherMachine(finding)) {
      erase(failure);
    } else if (finding.getStage() == waiting && failure.isOpen()) {
      awaitAnotherOrStand(failure, nowMs);
    }
    alarm.setBy(nowMs);
  }

  /**
   * A machine whose jobs save its false findings fails their second runs too, so none relapses. Nor
   * does a job that gets no second run. It shows only by failing all of some work that others pass.
   */
  private void compareWithOthers(ProvisionalFailure failure, long nowMs) {
    WorkKind kind = failure.lease.kind;
    Finding found = failure.finding;
    boolean passes = passesElsewhere.hear(kind, found, nowMs, QUICK_MS + 2 * failure.ranMs);
    if (!passes
        && failure.getsNoSecondRun()
        && (quarantine.hasLasted(SecondRuns.LONGEST_MS)
            || bars.hasLasted(kind, SecondRuns.LONGEST_MS))) {
      onWaitInVain(kind, SecondRuns.LONGEST_MS);
    }
    boolean leavesIt = isLeftToOthers(failure);
    boolean othersDoBetter = passes && 2L * found.getOthersInDoubt() < found.getOthers();
    if (!passes && !leavesIt) {
      bars.liftIf(Reason.FAILS_HERE, it -> it.lease.kind.equals(kind));
    } else if ((leavesIt || othersDoBetter)
        && !quarantine.isOn()
        && !runs(it -> it.kind.equals(kind) && hasRun(it, failure.outlastMs()))) {
      keepFrom(failure, passes);
    }
    if (!quarantine.isOn() || !kind.equals(suspectedFor)) {
      return;
    }
    if (passes && !failsWhatPasses) {
      failsWhatPasses = true;
      inquiries.add(failure.inquiry(true));
    } else if (!passes && !(leavesIt && failure.lease.atMostOnce) && broken.isEmpty()) {
      row.stood = 0;
      endQuarantine("That work does not pass elsewhere");
    }
  }

  /**
   * A machine that fails all work is quarantined if no bar can help, or if others pass it and the
   * failures are not of a kind that is mostly a job's own mistake.
   */
  private void keepFrom(ProvisionalFailure failure, boolean othersPass) {
    HeldLease lease = failure.lease;
    boolean failsAll = row.callsForAStop();
    boolean barred =
        (failsAll || sweeps.of(lease.kind).callsForAStop()) && bars.add(failure, Reason.FAILS_HERE);
    if (failsAll && (!barred || (othersPass && failure.mayComeOfMachine))) {
      suspectedFor = lease.kind;
      String why = othersPass ? "while like work passed elsewhere" : "with no second run";
      beginQuarantine("%d jobs in a row failed here, %s".formatted(row.firstRuns, why), failure);
    }
  }

  private void onWaitInVain(WorkKind kind, long ms) {
    row.waitedInVainMs = Math.max(row.waitedInVainMs, ms);
    sweeps.of(kind).waitedInVainMs = waitedInVainMs(kind);
  }

  private long waitedInVainMs(WorkKind kind) {
    return Math.max(row.waitedInVainMs, sweeps.of(kind).waitedInVainMs);
  }

  /**
   * Such a failure is never erased, so it is enough that other machines have yet to fail theirs.
   * Only a job that may never run again is worth stopping other work for.
   */
  private boolean isLeftToOthers(ProvisionalFailure failure) {
    return failure.getsNoSecondRun()
        && !failure.goesOn
        && (failure.lease.atMostOnce || bars.hasRoomFor(failure.lease.kind))
        && failure.finding.getOthers() > 0
        && !SecondRuns.allFail(failure.finding)
        && waitedInVainMs(failure.lease.kind) < SecondRuns.LONGEST_MS;
  }

  private void beginQuarantine(String why, ProvisionalFailure last) {
    AttemptResult example = last.ending;
    String said = Texts.lastLine(example.output());
    quarantine.begin(
        "%s. The last exited with %d%s"
            .formatted(why, example.exitCode(), said.isEmpty() ? "." : ": " + said),
        bars.trialWaitMs(last.lease.kind));
    trialSlots = open().mapToInt(it -> it.lease.slots).max().orElse(last.lease.slots);
    trialMs =
        open().mapToLong(it -> asGoodAsAPassMs(it, true)).max().orElse(asGoodAsAPassMs(last, true));
  }

  private void endQuarantine(String why) {
    quarantine.end(why);
    broken.clear();
    failsWhatPasses = false;
  }

  private boolean isExcused(ProvisionalFailure failure) {
    return broken.contains(failure.lease.kind) && !failure.getsNoSecondRun();
  }

  private static boolean hasAnotherMachine(Finding job) {
    return job.getOthers() > 0 || job.getRefuted() || job.getStage() == Stage.STAGE_RUNNING;
  }

  private void awaitAnotherOrStand(ProvisionalFailure failure, long nowMs) {
    SecondRuns.TrackRecord machine =
        new SecondRuns.TrackRecord(
            looksSound(failure),
            isRefuted(),
            isOneOfSeveral(failure),
            hasOthersLike(failure) || !bars.isEmpty(),
            waitedInVainMs(failure.lease.kind),
            !broken.isEmpty());
    long patienceMs = SecondRuns.patienceMs(failure, machine, nowMs);
    if (nowMs - failure.waitsSinceMs >= patienceMs) {
      if (failure.referred && machine.failsAll()) {
        onWaitInVain(failure.lease.kind, patienceMs);
      }
      passing.remove(failure.lease.kind);
      stand(failure);
    } else if (!failure.referred && (failure.finding.getOthers() > 0 || quarantine.isOn())) {
      passing.remove(failure.lease.kind);
      reports.refer(failure);
    } else if (failure.onlyAwaitsRoom(nowMs) && hasFailedEnough() && !isRefuted()) {
      var _ = bars.add(failure, Reason.AWAITS_ROOM);
    }
  }

  private boolean looksSound(ProvisionalFailure failure) {
    WorkKind kind = failure.lease.kind;
    return !failure.referred
        && (passing.contains(kind)
            || runs(it -> it.kind.equals(kind) && hasRun(it, failure.outlastMs())))
        && !hasOthersLike(failure)
        && failure.rounds == 0;
  }

  private boolean hasOthersLike(ProvisionalFailure failure) {
    return open().anyMatch(it -> !it.equals(failure) && it.lease.kind.equals(failure.lease.kind));
  }

  private void review() {
    long nowMs = scheduler.nowMs();
    byJob.values().removeIf(it -> !it.referred && !it.lease.isHeld());
    if (runs(it -> quarantine.isTrial(it) && hasRun(it, trialMs))) {
      endQuarantine(TRIAL_PASSED);
      row.interrupt();
    }
    boolean waryOfAll = row.doubtful >= SEVERAL || isRefuted();
    for (ProvisionalFailure failure : open().toList()) {
      boolean wary = waryOfAll || isOneOfSeveral(failure);
      if (isOutlasted(failure, wary)) {
        row.interrupt();
        trustWith(failure.lease.kind);
        stand(failure);
      } else if (leaving && isExcused(failure)) {
        erase(failure);
      } else if (leaving && wary && failure.holdsSaveForRetry()) {
        // To complete it would hand the retry a save that may be a false finding.
        if (nowMs >= failure.lease.verdictStandsAtMs()) {
          reports.refer(failure);
        }
      } else if (leaving || cannotRunAgain(failure, nowMs)) {
        stand(failure);
      } else if (!isDoubtful(failure) && nowMs - failure.endedAtMs >= COMPANY_MS) {
        passing.remove(failure.lease.kind);
        stand(failure);
      }
    }
    weighRefutations();
    byJob.values().forEach(failure -> pursue(failure, nowMs));
    bars.liftIf(Reason.AWAITS_ROOM, cause -> !awaitsRoom(cause.lease.kind));
    bars.liftIf(Reason.FAILS_HERE, cause -> isOutlasted(cause, true));
    bars.review(inquiries::add);
    if (!byJob.isEmpty() || !bars.isEmpty() || (quarantine.isOn() && room.busySlots() > 0)) {
      alarm.setBy(nowMs + REVIEW_MS);
    }
    onChange.run();
  }

  private boolean awaitsRoom(WorkKind kind) {
    return open().anyMatch(it -> it.lease.kind.equals(kind) && it.isWaiting());
  }

  private boolean isOutlasted(ProvisionalFailure failure, boolean wary) {
    return runs(it -> failure.isVouchedForBy(it) && hasRun(it, asGoodAsAPassMs(failure, wary)));
  }

  private static long asGoodAsAPassMs(ProvisionalFailure failure, boolean wary) {
    long surelyMs = QUICK_MS + 2 * failure.ranMs;
    return wary ? surelyMs : Math.min(surelyMs, 10_000 + 10 * failure.ranMs);
  }

  private boolean cannotRunAgain(ProvisionalFailure failure, long nowMs) {
    return mayReturn(failure) && (draining || nowMs - failure.waitsSinceMs > SecondRuns.LONGEST_MS);
  }

  /** Once there are enough, or too few to come, the jobs that passed elsewhere run here again. */
  private void weighRefutations() {
    List<ProvisionalFailure> refuted =
        open()
            .filter(it -> it.refutations() > 0 && !isExcused(it) && !runs(it::isVouchedForBy))
            .toList();
    int enough = broken.isEmpty() ? Evidence.ENOUGH : Evidence.ENOUGH_ONCE_BROKEN;
    List<ProvisionalFailure> relapsed = Evidence.strongest(refuted, it -> it.rounds);
    int relapses = relapsed.stream().mapToInt(it -> it.rounds).sum();
    if (relapses >= enough) {
      convict(relapses, relapsed);
      return;
    }
    boolean areTooFew = Evidence.weigh(open().toList(), Blame::refutationsInSight) < enough;
    int jobs = Evidence.weigh(refuted, _ -> 1);
    boolean allReturn =
        areTooFew || Evidence.weigh(refuted, ProvisionalFailure::refutations) >= enough;
    for (ProvisionalFailure failure : refuted) {
      if (jobs * MOST_ROUNDS < enough
          && failure.rounds >= MOST_ROUNDS
          && failure.endedAtMs - failure.firstEndedAtMs > ROUNDS_MS) {
        stand(failure);
      } else if (allReturn && failure.finding.getStage() == Stage.STAGE_PASSED) {
        take(failure, Step.STEP_RETURN);
      }
    }
  }

  private static int refutationsInSight(ProvisionalFailure failure) {
    Finding found = failure.finding;
    boolean mayYetBeRefuted =
        !found.getRefuted()
            && (found.getStage() != Stage.STAGE_WAITING || found.getFailedOn() == 1);
    return failure.refutations() + (mayYetBeRefuted ? 1 : 0);
  }

  private void convict(int relapses, List<ProvisionalFailure> relapsed) {
    if (broken.isEmpty()) {
      beginQuarantine(
          relapses + " times a job failed here, passed elsewhere and failed here again",
          relapsed.getLast());
    }
    relapsed.forEach(it -> broken.add(it.lease.kind));
    open().filter(this::isExcused).toList().forEach(this::erase);
  }

  private void erase(ProvisionalFailure failure) {
    take(failure, Step.STEP_ERASE);
    if (!failure.referred) {
      byJob.remove(failure.lease.jobId());
      reports.erase(failure.lease, failure.ending);
    }
  }

  private void stand(ProvisionalFailure failure) {
    if (!failure.isOpen()) {
      return;
    }
    row.stood++;
    sweeps.of(failure.lease.kind).stood++;
    take(failure, Step.STEP_STAND);
    if (failure.referred) {
      cutShort(failure.lease.jobId(), _ -> true);
    } else {
      byJob.remove(failure.lease.jobId());
      reports.complete(failure.lease, failure.ending);
    }
  }

  private void cutShort(String jobId, Predicate<HeldLease> test) {
    leases.stream()
        .filter(it -> it.isSecondRun && it.jobId().equals(jobId) && test.test(it))
        .findAny()
        .ifPresent(reports::cutShort);
  }

  private void take(ProvisionalFailure failure, Step step) {
    if (failure.step != step) {
      failure.step = step;
      failure.askAtMs = scheduler.nowMs();
      alarm.setBy(failure.askAtMs);
    }
  }

  /** Nothing leaves this machine while a shutdown could still void the exit. */
  private void pursue(ProvisionalFailure failure, long nowMs) {
    if (nowMs < failure.lease.verdictStandsAtMs()) {
      alarm.setBy(failure.lease.verdictStandsAtMs());
      return;
    }
    reports.post(failure);
    if (nowMs >= failure.askAtMs && needsFindings(failure, nowMs)) {
      failure.askAtMs = nowMs + ASK_AGAIN_MS;
      inquiries.add(failure.inquiry(failsWhatPasses));
    }
  }

  private boolean needsFindings(ProvisionalFailure failure, long nowMs) {
    return failure.referred || failure.getsNoSecondRun() || !awaitsOthers(failure, nowMs);
  }

  /** A second run costs about what the first did, so a busy machine waits a while for like work. */
  private boolean awaitsOthers(ProvisionalFailure failure, long nowMs) {
    boolean relapsesMayCome =
        failure.rounds > 0
            && nowMs - failure.endedAtMs < COMPANY_MS
            && Evidence.weigh(open().toList(), ProvisionalFailure::refutations) >= Evidence.ENOUGH;
    // One that uses a retry gets no second run until there are several, so it lets them come.
    boolean severalMayCome =
        failure.lease.hasRetryLeft
            && row.doubtful < SEVERAL
            && hasOthersLike(failure)
            && nowMs - failure.endedAtMs < Math.min(failure.outlastMs(), 5_000);
    boolean moreMayCome =
        room.busySlots() > 0
            && row.doubtful < SEVERAL
            && !failure.lease.isSecondRun
            && nowMs - failure.endedAtMs < Math.min(2 * failure.ranMs, QUICK_MS / 2);
    boolean passMayCome = runs(failure::isVouchedForBy) && !row.isLong();
    boolean slotsAreIdle =
        nowMs - failure.endedAtMs >= COMPANY_MS && room.spare().covers(failure.lease);
    return !isDoubtful(failure)
        || relapsesMayCome
        || severalMayCome
        || ((moreMayCome || passMayCome) && (!slotsAreIdle || failure.mayMeetOlderWorker));
  }

  private boolean isRefuted() {
    return open().anyMatch(it -> it.refutations() > 0);
  }

  private boolean runs(Predicate<HeldLease> test) {
    return leases.stream().anyMatch(it -> it.isUnfailed() && test.test(it));
  }

  private boolean hasRun(HeldLease lease, long ms) {
    return lease.ranMs(scheduler.nowMs()) >= ms;
  }

  private Stream<ProvisionalFailure> open() {
    return byJob.values().stream().filter(ProvisionalFailure::isOpen);
  }
}
