package squall.worker.blame;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import squall.api.Finding;
import squall.api.Finding.Stage;
import squall.api.Inquiry;
import squall.api.Inquiry.Step;
import squall.worker.Alarm;
import squall.worker.AttemptResult;
import squall.worker.Observer;
import squall.worker.Scheduler;
import squall.worker.capacity.WorkerCapacity;
import squall.worker.lease.HeldLease;

/**
 * Keeps this machine's failures provisional until it is known whether they are its own fault. One
 * stands once the machine passes like work that began no earlier, or just before if the fleet's
 * rate explains it ({@link TrackRecord}), or once {@link SecondRuns} sees no point in more runs
 * elsewhere. It is erased only if there is first enough {@link Evidence} from its own kind of work.
 */
public final class Blame {
  /** How long a failure waits for others that would change what is done with it. */
  private static final long COMPANY_MS = 10_000;

  /** By then its slot has its sweep's next job. A lone job's submitter may be watching. */
  private static final long NEXT_JOB_MS = 1_000;

  /** A job that has relapsed so often, over an hour, is not kept for a far-off conviction. */
  private static final int MOST_ROUNDS = 4;

  private static final long REVIEW_MS = 250;
  private static final long ASK_AGAIN_MS = 3_000;
  private static final long LONGEST_SILENCE_MS = 15_000;

  public final Restraint restraint;
  private final Scheduler scheduler;
  private final RunningJobs running;
  private final WorkerCapacity capacity;
  private final FailureReports reports;
  private final Runnable onChange;
  private final MachineQuarantine quarantine;
  private final Alarm alarm;
  private final TrackRecords records = new TrackRecords();
  private final Map<String, ProvisionalFailure> byJob = new LinkedHashMap<>();
  private final List<Inquiry> inquiries = new ArrayList<>();
  private boolean draining;
  private boolean leaving;

  public Blame(
      Scheduler scheduler,
      Observer observer,
      Collection<HeldLease> leases,
      WorkerCapacity capacity,
      FailureReports reports,
      Runnable onChange) {
    this.scheduler = scheduler;
    this.capacity = capacity;
    this.reports = reports;
    this.onChange = onChange;
    quarantine = new MachineQuarantine(scheduler, observer, onChange);
    running = new RunningJobs(leases, scheduler);
    restraint =
        new Restraint(capacity, running, records, byJob.values(), quarantine, inquiries::add);
    alarm = new Alarm(scheduler, this::review);
  }

  public int provisionalFailures() {
    return byJob.size();
  }

  /** How many of those still have their leases. */
  public int held() {
    return byJob.isEmpty() ? 0 : (int) open().filter(it -> !it.referred).count();
  }

  /** How many of them it can expect to be judged soon. */
  public int pending() {
    return byJob.isEmpty() ? 0 : (int) byJob.values().stream().filter(it -> !it.isPaused()).count();
  }

  /** A machine that drains can run no job again, and one that leaves can await nothing. */
  public void setPlans(boolean draining, boolean leaving) {
    boolean changed = draining != this.draining || leaving != this.leaving;
    this.draining = draining;
    this.leaving = leaving;
    if (changed) {
      review();
    }
  }

  /** Those that are due. Whoever sends them clears the list. */
  public List<Inquiry> inquiries() {
    return inquiries;
  }

  public void onStart(HeldLease lease) {
    if (!lease.isSecondRun) {
      restraint.onFirstRun(lease);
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
  public boolean withholdsSaves(HeldLease lease) {
    AttemptResult verdict = lease.verdict();
    if (verdict != null) {
      return ProvisionalFailure.mayComeOfMachine(lease, verdict);
    }
    return lease.isSecondRun
        && lease.isInterruptible()
        && !lease.isDisturbed()
        && lease.ranMs(scheduler.nowMs()) < SecondRuns.LONGEST_MS;
  }

  public void onPass(HeldLease lease) {
    TrackRecord record = records.of(lease.kind);
    if (mayHaveSkippedTheFault(lease, record)) {
      return;
    }
    restraint.onPass(lease);
    if (!byJob.isEmpty()) {
      open().forEach(it -> it.notePass(lease));
      open().filter(it -> it.isVouchedForBy(lease)).toList().forEach(this::stand);
    }
    record.onPass(lease, scheduler.nowMs());
    clearRecords(lease.kind);
  }

  /** Some job of that kind has spoken for the machine, and the failures before it have stood. */
  private void clearRecords(WorkKind kind) {
    records.allWork.clear(0);
    records
        .of(kind)
        .clear(byJob.isEmpty() ? 0 : (int) open().filter(it -> it.lease.kind.equals(kind)).count());
  }

  /** A run that resumed from a save, and soon passed, may have had nothing left to fail. */
  private boolean mayHaveSkippedTheFault(HeldLease lease, TrackRecord record) {
    return lease.resumed
        && record.failures > 0
        && !byJob.containsKey(lease.jobId())
        && lease.ranMs(scheduler.nowMs()) < ProvisionalFailure.outlastMs(record.slowestMs);
  }

  public void onFailure(HeldLease lease, AttemptResult ending) {
    ProvisionalFailure failure = new ProvisionalFailure(lease, ending, scheduler.nowMs());
    if (ending.passed(lease.skipOn) || (lease.isSecondRun && failure.getsNoSecondRun())) {
      reports.complete(lease, ending);
      return;
    }
    records.allWork.onFailure(failure);
    records.of(lease.kind).onFailure(failure);
    restraint.onFailure(failure);
    if (isDoubtful(failure) || !failure.getsNoSecondRun()) {
      ProvisionalFailure before = byJob.put(lease.jobId(), failure);
      if (before != null && lease.isSecondRun) {
        failure.follow(before);
      }
      alarm.setBy(scheduler.nowMs());
    } else {
      records.of(lease.kind).passedLast = false;
      reports.complete(lease, ending);
    }
  }

  /**
   * It only decides whether to ask the servers. Any other failure is open only while {@link
   * #mayGetCompany}.
   */
  private boolean isDoubtful(ProvisionalFailure failure) {
    failure.doubtful |=
        quarantine.isOn()
            || failure.isCheapToRepeat()
            || records.hasFailedSeveral(failure.lease.kind);
    return failure.doubtful;
  }

  /**
   * Whether it began with a job that passed, and the machine fails no more often than the fleet.
   * That does not settle a job which other machines have failed: they may have broken together.
   */
  private boolean isExplained(ProvisionalFailure failure) {
    return records.isWithinChance(failure.lease.kind)
        && !records.isInDoubt(failure.lease.kind)
        && !quarantine.isOn()
        && !isRefuted()
        && failure.finding.getFailedOn() == 1;
  }

  public void onFinding(Finding finding) {
    restraint.onFinding(finding);
    if (finding.getStage() == Stage.STAGE_CLOSED) {
      cutShort(
          finding.getJobId(), it -> !it.hasRetryLeft && it.ref.getEpoch() == finding.getEpoch());
    }
    ProvisionalFailure failure = byJob.get(finding.getJobId());
    if (failure == null || failure.lease.ref.getEpoch() != finding.getEpoch()) {
      return;
    }
    long nowMs = scheduler.nowMs();
    TrackRecord record = records.of(failure.lease.kind);
    failure.hear(finding, nowMs);
    long pauseMs = Math.clamp((nowMs - failure.waitsSinceMs) / 4, REVIEW_MS, LONGEST_SILENCE_MS);
    failure.askAtMs = nowMs + (failure.isOpen() ? pauseMs : REVIEW_MS);
    if (finding.getRefuted()) {
      records.allWork.stood = 0;
    }
    if (finding.getRefuted() || finding.getLikeWorkGetsOn()) {
      records.allWork.waitedInVainMs = 0;
      record.waitedInVainMs = 0;
    }
    if (failure.isWaiting()) {
      record.hear(finding, nowMs);
      restraint.compareWithOthers(failure);
    }
    Stage waiting = failure.referred ? Stage.STAGE_WAITING : Stage.STAGE_HELD;
    if (finding.getStage() == Stage.STAGE_CLOSED) {
      stand(failure);
      byJob.remove(finding.getJobId());
    } else if (isExcused(failure) && failure.isOpen() && hasAnotherMachine(finding)) {
      erase(failure);
    } else if (needsNoJudgement(failure)) {
      stand(failure);
    } else if (finding.getStage() == waiting && failure.isOpen()) {
      awaitAnotherOrStand(failure, record, nowMs);
    }
    alarm.setBy(nowMs);
  }

  /** Its job has passed with a retry to spare, and nothing else speaks against the machine. */
  private boolean needsNoJudgement(ProvisionalFailure failure) {
    return failure.finding.getStage() == Stage.STAGE_PASSED
        && failure.finding.getRetriesSuffice()
        && failure.rounds == 0
        && !quarantine.isOn()
        && !records.isInDoubt(failure.lease.kind);
  }

  private boolean isExcused(ProvisionalFailure failure) {
    return quarantine.isBrokenFor(failure.lease.kind) && !failure.getsNoSecondRun();
  }

  private static boolean hasAnotherMachine(Finding job) {
    return job.getOthers() > 0 || job.getRefuted() || job.getStage() == Stage.STAGE_RUNNING;
  }

  private void awaitAnotherOrStand(ProvisionalFailure failure, TrackRecord record, long nowMs) {
    WorkKind kind = failure.lease.kind;
    boolean isAlone = !hasOthersLike(failure);
    SecondRuns.Machine machine =
        new SecondRuns.Machine(
            record.hasPassed(),
            isAlone
                && !failure.referred
                && failure.rounds == 0
                && (record.passedLast || running.outlast(failure)),
            isRefuted(),
            records.isInDoubt(kind),
            record.gotOnElsewhereSince(nowMs - failure.surelyOutlastMs()),
            !isAlone || restraint.hasBars(),
            records.waitedInVainMs(kind),
            Math.max(0, nowMs - record.lateSinceMs),
            quarantine.isProven());
    long patienceMs = isExplained(failure) ? 0 : SecondRuns.patienceMs(failure, machine, nowMs);
    if (nowMs - failure.waitsSinceMs >= patienceMs) {
      if (failure.referred && machine.inDoubt()) {
        records.onWaitInVain(kind, patienceMs);
      }
      record.passedLast = false;
      stand(failure);
    } else if (!failure.referred && (failure.finding.getOthers() > 0 || quarantine.isOn())) {
      record.passedLast = false;
      reports.refer(failure);
    } else if (failure.onlyAwaitsRoom(nowMs) && !machine.refuted()) {
      restraint.onLongWait(failure);
    }
  }

  private boolean hasOthersLike(ProvisionalFailure failure) {
    return open().anyMatch(it -> !it.equals(failure) && failure.isLike(it.lease));
  }

  private void review() {
    long nowMs = scheduler.nowMs();
    byJob.values().removeIf(it -> !it.referred && !it.lease.isHeld());
    boolean needsReview = restraint.review();
    boolean isRefuted = isRefuted();
    for (ProvisionalFailure failure : open().toList()) {
      boolean wary = isRefuted || records.isInDoubt(failure.lease.kind);
      if (running.anyHasRun(asGoodAsAPassMs(failure, wary), failure::isVouchedForBy)) {
        stand(failure);
        clearRecords(failure.lease.kind);
      } else if (leaving && isExcused(failure)) {
        erase(failure);
      } else if (leaving && wary && failure.holdsSaveForRetry()) {
        // To complete it would hand the retry a save that may be a false finding.
        if (nowMs >= failure.lease.verdictStandsAtMs()) {
          reports.refer(failure);
        }
      } else if (leaving || cannotRunAgain(failure, nowMs)) {
        stand(failure);
      } else if (!isDoubtful(failure) && !mayGetCompany(failure, nowMs)) {
        records.of(failure.lease.kind).passedLast = false;
        stand(failure);
      }
    }
    weighRefutations();
    byJob.values().forEach(failure -> pursue(failure, nowMs));
    if (!byJob.isEmpty() || needsReview || restraint.hasBars()) {
      alarm.setBy(nowMs + REVIEW_MS);
    }
    onChange.run();
  }

  /**
   * Whether the machine's next jobs may yet put it in doubt. To wait for them takes no slot, and
   * their sweep cannot end meanwhile. It would only hold up a retry.
   */
  private boolean mayGetCompany(ProvisionalFailure failure, long nowMs) {
    boolean awaitsLaterJob =
        running.leases().stream().anyMatch(it -> it.isRunning() && failure.isVouchedForBy(it))
            || (failure.lease.kind.isSweep()
                && open()
                    .anyMatch(
                        it -> failure.isLike(it.lease) && nowMs - it.endedAtMs < NEXT_JOB_MS));
    return (awaitsLaterJob && !failure.lease.hasRetryLeft)
        || (nowMs - failure.endedAtMs < COMPANY_MS
            && (hasOthersLike(failure) || running.any(failure::isLike)));
  }

  private static long asGoodAsAPassMs(ProvisionalFailure failure, boolean wary) {
    long surelyMs = failure.surelyOutlastMs();
    return wary ? surelyMs : Math.min(surelyMs, 10_000 + 10 * failure.ranMs);
  }

  private boolean cannotRunAgain(ProvisionalFailure failure, long nowMs) {
    return failure.mayReturn()
        && (draining || nowMs - failure.waitsSinceMs > SecondRuns.LONGEST_MS);
  }

  /** Once there are enough, or too few to come, the jobs that passed elsewhere run here again. */
  private void weighRefutations() {
    List<ProvisionalFailure> refuted =
        open()
            .filter(
                it -> it.refutations() > 0 && !isExcused(it) && !running.any(it::isVouchedForBy))
            .toList();
    int enough = quarantine.isProven() ? Evidence.ENOUGH_ONCE_BROKEN : Evidence.ENOUGH;
    List<ProvisionalFailure> relapsed = Evidence.strongest(refuted, it -> it.rounds);
    int relapses = relapsed.stream().mapToInt(it -> it.rounds).sum();
    if (relapses >= enough) {
      if (!awaitsOtherWork(relapsed)) {
        convict(relapses, relapsed);
      }
      return;
    }
    boolean areTooFew = Evidence.weigh(open().toList(), Blame::refutationsInSight) < enough;
    int jobs = Evidence.weigh(refuted, _ -> 1);
    boolean allReturn =
        areTooFew || Evidence.weigh(refuted, ProvisionalFailure::refutations) >= enough;
    for (ProvisionalFailure failure : refuted) {
      if (jobs * MOST_ROUNDS < enough
          && failure.rounds >= MOST_ROUNDS
          && failure.endedAtMs - failure.firstEndedAtMs > SecondRuns.LONGEST_MS) {
        stand(failure);
      } else if (allReturn && failure.finding.getStage() == Stage.STAGE_PASSED) {
        take(failure, Step.STEP_RETURN);
      }
    }
  }

  /**
   * Relapses of unlike work add up only on a machine that passes nothing. Failures come sooner than
   * passes, so the jobs that began with them must first have had their time.
   */
  private boolean awaitsOtherWork(List<ProvisionalFailure> relapsed) {
    long nowMs = scheduler.nowMs();
    return !relapsed.stream().allMatch(it -> it.isLike(relapsed.getFirst().lease))
        && relapsed.stream()
            .anyMatch(
                it -> nowMs - it.endedAtMs < it.surelyOutlastMs() && running.any(it::precedes));
  }

  private static int refutationsInSight(ProvisionalFailure failure) {
    Finding found = failure.finding;
    boolean mayYetBeRefuted =
        !found.getRefuted()
            && (found.getStage() != Stage.STAGE_WAITING || found.getFailedOn() == 1);
    return failure.refutations() + (mayYetBeRefuted ? 1 : 0);
  }

  private void convict(int relapses, List<ProvisionalFailure> relapsed) {
    if (!quarantine.isProven()) {
      restraint.beginQuarantine(
          relapses + " times a job failed here, passed elsewhere and failed here again",
          relapsed.getLast());
    }
    relapsed.forEach(it -> quarantine.addBroken(it.lease.kind));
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
    records.allWork.stood++;
    records.of(failure.lease.kind).stood++;
    take(failure, Step.STEP_STAND);
    if (failure.referred) {
      cutShort(failure.lease.jobId(), _ -> true);
    } else {
      byJob.remove(failure.lease.jobId());
      reports.complete(failure.lease, failure.ending);
    }
  }

  private void cutShort(String jobId, Predicate<HeldLease> test) {
    running.leases().stream()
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
      failure.onAsked(nowMs);
      inquiries.add(failure.inquiry(restraint.isSuspected()));
    }
  }

  private boolean needsFindings(ProvisionalFailure failure, long nowMs) {
    return failure.referred || failure.getsNoSecondRun() || !awaitsOthers(failure, nowMs);
  }

  /** A second run costs about what the first did, so a machine first waits for its other jobs. */
  private boolean awaitsOthers(ProvisionalFailure failure, long nowMs) {
    long ageMs = nowMs - failure.endedAtMs;
    boolean relapsesMayCome =
        failure.rounds > 0
            && ageMs < COMPANY_MS
            && Evidence.weigh(open().toList(), ProvisionalFailure::refutations) >= Evidence.ENOUGH;
    boolean likeWorkMayTell =
        running.any(failure.lease.isSecondRun ? failure::isVouchedForBy : failure::isLike)
            && ageMs < failure.surelyOutlastMs()
            && !records.hasFailedTooMany(failure.lease.kind);
    boolean likeWorkMayCome =
        capacity.busySlots() > 0
            && !failure.lease.isSecondRun
            && !records.isInDoubt(failure.lease.kind)
            && ageMs < Math.min(2 * failure.ranMs, ProvisionalFailure.QUICK_MS / 2);
    // With idle slots, a second run gives a lone failure its verdict sooner, and harms nothing.
    boolean isDue =
        ageMs >= COMPANY_MS && capacity.spare().covers(failure.lease) && !hasOthersLike(failure);
    return !isDoubtful(failure)
        || relapsesMayCome
        || ((likeWorkMayTell || likeWorkMayCome) && !isDue);
  }

  private boolean isRefuted() {
    return open().anyMatch(it -> it.refutations() > 0);
  }

  private Stream<ProvisionalFailure> open() {
    return byJob.values().stream().filter(ProvisionalFailure::isOpen);
  }
}
