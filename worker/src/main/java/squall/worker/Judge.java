package squall.worker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.Outcome;
import squall.api.Report;

/**
 * Decides whether quick failures are the jobs' fault or this machine's. A recorded failure is
 * final, so it holds verdicts back until a success clears the machine, the failures stop, or there
 * are enough of them to hand back for a second opinion. journal/bad-machines.md has the reasoning.
 */
final class Judge {
  /** A job that ran for longer got far enough to have failed by itself. */
  static final long QUICK_MS = 5_000;

  private static final long HOLD_MS = 500;

  /** A failure that is held for this long is left with the servers, to outlast this machine. */
  private static final long LONG_HOLD_MS = 2_000;

  /** Fewer failures in a row than this are never blamed on the machine. */
  private static final int FEW = 4;

  /** This many are, even when nothing shows that other machines do better. */
  private static final int MANY = 24;

  /**
   * A job gets its verdict once this machine, or all machines, have handed it back so often, unless
   * it has failed only here and another machine could run it.
   */
  private static final int MOST_OWN_DOUBTS = 5;

  static final int MOST_DOUBTS = 15;

  /** A job that has come back so often has waited for about 20 s. */
  private static final int LONG_DOUBTED = 3;

  /** For how long a question about the fleet is repeated while it gets no full answer. */
  private static final long ASKING_MS = 30_000;

  private static final long PROVEN_MS = 600_000;
  private static final long EXCUSE_MS = 60_000;
  private static final long FIRST_PAUSE_MS = 1_000;
  private static final long LONGEST_PAUSE_MS = 300_000;
  private static final long QUARANTINE_MS = 600_000;

  private enum State {
    WORKING,
    ASKING,
    PAUSED,
    QUARANTINED
  }

  /** Jobs whose failures stand at once: a whole family, or those of it that have these needs. */
  private record Excuse(String family, @Nullable JobSpec needs) {
    static Excuse ofFamily(Failure failure) {
      return new Excuse(failure.background().family(), null);
    }

    static Excuse ofNeeds(Failure failure) {
      return new Excuse(failure.background().family(), failure.background().needs());
    }
  }

  final Doubts doubts = new Doubts();

  private final Scheduler scheduler;
  private final Witness witness;
  private final Observer observer;
  private final IntSupplier busySlots;
  private final Predicate<Predicate<HeldLease>> anyRuns;
  private final Probation probation;
  private final BiConsumer<HeldLease, Report> report;
  private final BiConsumer<HeldLease, AttemptResult> reportProvisionally;
  private final Runnable onChange;
  private final Alarm alarm;
  private final List<Failure> held = new ArrayList<>();
  private final List<Failure> victims = new ArrayList<>();
  private final Streak streak = new Streak(MANY);
  private final Set<Excuse> excused = new HashSet<>();
  private final Passes passes = new Passes();
  private State state = State.WORKING;
  private String quarantine = "";
  private long provenUntilMs = Long.MIN_VALUE;
  private long excusedUntilMs = Long.MIN_VALUE;
  private long holdUntilMs;
  private long askUntilMs;
  private long pausedAtMs;
  private int pausesInARow;

  /** Another machine could run the jobs that it last handed back. */
  private boolean awaitsAnother;

  /**
   * Makes a judge that trusts its machine.
   *
   * @param anyRuns whether any job that has started, and is not yet tidied up, passes a test
   */
  Judge(
      Scheduler scheduler,
      Witness witness,
      Observer observer,
      IntSupplier busySlots,
      Predicate<Predicate<HeldLease>> anyRuns,
      BiConsumer<HeldLease, Report> report,
      BiConsumer<HeldLease, AttemptResult> reportProvisionally,
      Runnable onChange) {
    this.scheduler = scheduler;
    this.witness = witness;
    this.observer = observer;
    this.busySlots = busySlots;
    this.anyRuns = anyRuns;
    probation = new Probation(scheduler, onChange);
    this.report = report;
    this.reportProvisionally = reportProvisionally;
    this.onChange = onChange;
    alarm = new Alarm(scheduler, this::onAlarm);
  }

  /** How many of so many slots the machine may use. */
  int allowed(int slots) {
    return switch (state) {
      case WORKING -> slots;
      case QUARANTINED -> Math.min(slots, probation.slots());
      case ASKING, PAUSED -> 0;
    };
  }

  /** Why this machine has taken itself out, or "". */
  String quarantine() {
    return quarantine;
  }

  /** Whether it waits for a second opinion, and so may be in no state to give one. */
  boolean isInDoubt() {
    return pausesInARow > 0 && (state != State.WORKING || !held.isEmpty());
  }

  void onCommand(HeldLease claim, Failure.Background job) {
    if (state == State.QUARANTINED) {
      probation.onTry();
      watchTry(claim, job);
    }
  }

  private void watchTry(HeldLease claim, Failure.Background job) {
    scheduler.schedule(
        QUICK_MS - claim.ranMs(scheduler.nowMs()),
        () -> {
          if (!claim.isInterruptible()) {
            return;
          }
          if (claim.ranMs(scheduler.nowMs()) < QUICK_MS) {
            watchTry(claim, job);
          } else {
            onGettingOn(claim, job);
          }
        });
  }

  private void onGettingOn(HeldLease claim, Failure.Background job) {
    if (state == State.QUARANTINED && probation.isTelling(claim, job)) {
      observer.onNote("Such jobs get on well here again, so the quarantine is over.");
      alarm.clear();
      enter(State.WORKING);
    }
  }

  void onSuccess(HeldLease claim, Failure.Background job) {
    onGettingOn(claim, job);
    doubts.onSuccess();
    passes.onPassHere(claim);
    provenUntilMs = scheduler.nowMs() + PROVEN_MS;
    reportHeld();
    startAfresh();
  }

  private void startAfresh() {
    pausesInARow = 0;
    awaitsAnother = false;
    streak.clear();
  }

  /**
   * Whether a job's saves should stay on this machine for now. A second opinion that resumed from
   * them would only repeat what a broken machine had found.
   */
  boolean withholdsSaves(HeldLease claim) {
    boolean wary = state != State.WORKING || pausesInARow > 0 || !held.isEmpty();
    long ranMs = claim.ranMs(Math.min(scheduler.nowMs(), claim.endedAtMs));
    return claim.verdict == null
        ? claim.isInterruptible() && !claim.askedToSave && ranMs < (wary ? QUICK_MS : 2 * HOLD_MS)
        : !claim.verdict.succeeded() && ranMs < QUICK_MS;
  }

  void onFailure(Failure failure) {
    if (state == State.QUARANTINED && probation.isTry(failure.claim()) && isQuick(failure)) {
      handBack(failure);
      doubts.clear();
    } else if (!mayBeOurFault(failure)) {
      reportPlainly(failure);
    } else if (state == State.PAUSED || state == State.QUARANTINED) {
      handBack(failure);
    } else {
      hold(failure);
    }
  }

  private static boolean isQuick(Failure failure) {
    Outcome outcome = failure.ending().outcome();
    return failure.ranMs() < QUICK_MS
        && (outcome == Outcome.OUTCOME_UNSPECIFIED || outcome == Outcome.OUTCOME_LAUNCH_FAILED)
        && !failure.background().expectedCodes().contains(failure.ending().exitCode());
  }

  private boolean mayBeOurFault(Failure failure) {
    Failure.Background job = failure.background();
    return isQuick(failure)
        && (!hasUsedUpDoubts(failure) || doubts.areAllOurs(failure))
        && !(job.doubts() > job.ourDoubts() && isProven())
        && !isExcused(failure);
  }

  private boolean isExcused(Failure failure) {
    return scheduler.nowMs() < excusedUntilMs
        && (excused.contains(Excuse.ofFamily(failure))
            || excused.contains(Excuse.ofNeeds(failure)));
  }

  private static boolean hasUsedUpDoubts(Failure failure) {
    Failure.Background job = failure.background();
    return job.ourDoubts() >= MOST_OWN_DOUBTS || job.doubts() >= MOST_DOUBTS;
  }

  private void hold(Failure failure) {
    held.add(failure);
    scheduler.schedule(LONG_HOLD_MS, () -> onHeldLong(failure));
    if (state != State.WORKING) {
      return;
    }
    // Jobs that have just started get as long to fail as this one took, and some more.
    holdUntilMs = scheduler.nowMs() + 2 * HOLD_MS + failure.ranMs();
    alarm.setIn(HOLD_MS);
    // Those that only wait for another machine must not keep this one from the jobs behind them.
    if (held.stream().filter(it -> !hasUsedUpDoubts(it)).count() >= MANY) {
      askFleet();
    }
  }

  private void onHeldLong(Failure failure) {
    if (!held.contains(failure)) {
      return;
    }
    if (!failure.claim().hasFinally) {
      reportProvisionally.accept(failure.claim(), failure.ending());
    }
    if (failure.equals(held.getFirst())) {
      witness.fleet(
          fleet -> {
            if (fleet.isOnlyMachine() && state == State.WORKING) {
              reportHeld();
            }
          });
    }
  }

  private void onAlarm() {
    switch (state) {
      case WORKING -> onFailuresStopped();
      case PAUSED -> askAboutVictims();
      case QUARANTINED -> enter(State.WORKING);
      case ASKING -> gatherEvidence();
    }
  }

  private void onFailuresStopped() {
    boolean busy = busySlots.getAsInt() > 0;
    if (busy && (scheduler.nowMs() < holdUntilMs || isAwaitingFailures() || hasYoungSibling())) {
      alarm.setIn(HOLD_MS);
    } else if (busy && (streak.before(held).isEmpty() || anyRuns.test(streak::isOf))) {
      reportHeld();
      if (anyRuns.test(streak::isOf)) {
        streak.clear();
      }
    } else if (isWorthAsking(busy || isProven())) {
      askFleet();
    } else {
      reportHeld();
    }
  }

  /**
   * A machine on which other jobs get on well waits for a second opinion only after many failures.
   * If a sweep's verdicts stand one by one meanwhile, it offers the fourth to the others just once.
   */
  private boolean isWorthAsking(boolean getsOnWell) {
    boolean anyCameBack = held.stream().anyMatch(this::cameBack);
    return getsOnWell
        ? inARow() >= MANY || (isTrickle() && streak.before(held).size() < FEW && !anyCameBack)
        : inARow() >= FEW || anyCameBack;
  }

  /** Whether a sweep's jobs come so few at a time that holding verdicts gathers no evidence. */
  private boolean isTrickle() {
    long earlier = streak.othersBefore(held);
    return earlier > 0
        && earlier + held.size() >= FEW
        && held.stream().anyMatch(it -> !it.background().retried());
  }

  /** It was handed back here, and has had no second opinion. */
  private boolean cameBack(Failure failure) {
    return failure.background().doubts() > 0 && doubts.areAllOurs(failure);
  }

  /** The wait may be long, so it is only for failures that the servers have as provisional. */
  private boolean isAwaitingFailures() {
    return !held.isEmpty()
        && held.stream().allMatch(it -> it.claim().hasFinally)
        && anyRuns.test(
            it ->
                it.verdict != null
                    && !it.verdict.succeeded()
                    && it.ranMs(scheduler.nowMs()) < QUICK_MS);
  }

  /** On a crowded machine a job may take seconds to fail as the last few did at once. */
  private boolean hasYoungSibling() {
    return held.size() > 1
        && anyRuns.test(
            it ->
                it.commandAtMs <= holdUntilMs
                    && scheduler.nowMs() - it.runsFromMs < QUICK_MS
                    && it.family.equals(held.getLast().claim().family));
  }

  private int inARow() {
    return held.size() + streak.before(held).size();
  }

  private boolean isProven() {
    return scheduler.nowMs() < provenUntilMs;
  }

  private void askFleet() {
    enter(State.ASKING);
    alarm.clear();
    askUntilMs = scheduler.nowMs() + ASKING_MS;
    gatherEvidence();
  }

  private void gatherEvidence() {
    if (held.isEmpty()) {
      enter(State.WORKING);
      return;
    }
    Failure subject =
        Collections.max(
            held, Comparator.comparingInt(it -> cameBack(it) ? it.background().doubts() : 0));
    Evidence.gather(
        witness,
        held,
        streak.before(held),
        subject.background().needs(),
        busySlots.getAsInt(),
        it -> onEvidence(it, subject));
  }

  /** The {@code subject} is the job that has come back most often with no second opinion. */
  private void onEvidence(Evidence evidence, Failure subject) {
    if (held.isEmpty()) {
      enter(State.WORKING);
      return;
    }
    // The machine that it waits for may only be moving to another server.
    boolean unsure = evidence.mayMissOthers() || (awaitsAnother && !evidence.anotherFits());
    if (unsure && scheduler.nowMs() < askUntilMs) {
      alarm.setIn(2 * HOLD_MS);
      return;
    }
    awaitsAnother = false;
    boolean many = inARow() >= MANY;
    boolean othersDoBetter =
        evidence.neighboursPass() || (evidence.othersBusy() && held.size() >= FEW);
    boolean untried =
        cameBack(subject)
            || isTrickle()
            || held.stream().anyMatch(it -> passes.areAllElsewhere(it.claim()))
            || (evidence.anotherPauses() && held.size() >= FEW);
    boolean suspicious = many || othersDoBetter || (untried && evidence.anotherFits());
    boolean waitedInVain =
        !evidence.anotherFits()
            && cameBack(subject)
            && (!othersDoBetter || held.size() < FEW || hasUsedUpDoubts(subject));
    if (!suspicious && !waitedInVain) {
      if (evidence.others() && scheduler.nowMs() < othersReportByMs()) {
        alarm.setIn(othersReportByMs() - scheduler.nowMs());
      } else {
        reportHeld();
      }
      enter(State.WORKING);
      return;
    }
    // That another machine's victim fails here too says nothing of the jobs that only we have run.
    if (!othersDoBetter
        && !reportHeld(it -> !doubts.areAllOurs(it) && !mayYetPass(it, evidence)).isEmpty()) {
      pausesInARow = Math.min(pausesInARow, 1);
    }
    if (!evidence.others()) {
      List<Failure> settled = reportHeld(_ -> true);
      if (!settled.isEmpty() && (many || waitedInVain)) {
        excuse(settled, Excuse::ofFamily);
      }
    }
    if (waitedInVain) {
      // Another machine may be able to run rows of the same sweep that need something else.
      excuse(reportHeld(subject::needsTheSameAs), Excuse::ofNeeds);
    }
    if (held.isEmpty()) {
      enter(State.WORKING);
      return;
    }
    provenUntilMs = many ? Long.MIN_VALUE : provenUntilMs;
    if (waitedInVain && held.stream().anyMatch(this::cameBack)) {
      gatherEvidence();
    } else {
      awaitsAnother = evidence.anotherFits();
      pause();
    }
  }

  /** Its sweep gets on elsewhere and not here, so the machine that agreed may be broken too. */
  private boolean mayYetPass(Failure failure, Evidence evidence) {
    String family = failure.background().family();
    long nowMs = scheduler.nowMs();
    return evidence.anotherFits()
        && evidence.othersBusy()
        && evidence.running().contains(family)
        && (pausesInARow < MOST_OWN_DOUBTS || passes.areAllElsewhere(failure.claim()))
        && !anyRuns.test(
            it -> it.family.equals(family) && it.ranMs(nowMs) > failure.ranMs() + HOLD_MS);
  }

  /** Jobs that passed elsewhere while ours failed show only once their verdicts stand. */
  private long othersReportByMs() {
    long lastFailureMs = held.isEmpty() ? Long.MIN_VALUE : held.getLast().claim().decidedAtMs;
    return lastFailureMs + HOLD_MS + Runner.SHUTDOWN_RACE_MS;
  }

  private void pause() {
    observer.onNote(held.size() + " jobs in a row failed at once. Trying them on other machines.");
    if (held.stream().anyMatch(Judge::hasUsedUpDoubts)) {
      observer.onNote(
          "They get no verdict until another machine has room for them, or a job passes here.");
    }
    // Jobs that come one or two at a time are too few to agree on anything.
    boolean tooFew = pausesInARow > 0 && held.size() < FEW && victims.size() < MANY;
    Set<String> again = held.stream().map(it -> it.claim().jobId()).collect(Collectors.toSet());
    victims.removeIf(it -> !tooFew || again.contains(it.claim().jobId()));
    victims.addAll(held);
    held.forEach(this::handBack);
    held.clear();
    pausedAtMs = scheduler.nowMs();
    pausesInARow++;
    enter(State.PAUSED);
    alarm.setIn(HOLD_MS + scheduler.random().nextLong(HOLD_MS));
  }

  private void onVictims(Evidence.Tally fate) {
    long pausedMs = scheduler.nowMs() - pausedAtMs;
    boolean beingTried = fate.running() > 0 || (!fate.passed().isEmpty() && fate.queued() > 0);
    victims.stream()
        .map(Failure::claim)
        .filter(it -> fate.passed().contains(it.jobId()))
        .forEach(passes::onPassElsewhere);
    List<Failure> alike =
        victims.stream()
            .filter(it -> fate.failed().contains(it.claim().jobId()) && speaksForItsFamily(it))
            .toList();
    if (fate.mostlyPassed()) {
      quarantine(fate.passed().size());
    } else if (fate.failAlike() && !alike.isEmpty()) {
      excuse(alike, Excuse::ofFamily);
      enter(State.WORKING);
    } else if (fate.allHaveEnded() || pausedMs >= (beingTried ? LONGEST_PAUSE_MS : pauseMs())) {
      enter(State.WORKING);
    } else {
      alarm.setIn(HOLD_MS + pausedMs / 8);
    }
  }

  /** For a victim that failed elsewhere too. If it waited long, no better machine is free. */
  private boolean speaksForItsFamily(Failure victim) {
    return !passes.areAllElsewhere(victim.claim())
        || victim.background().ourDoubts() >= LONG_DOUBTED;
  }

  private long pauseMs() {
    return Math.min(LONGEST_PAUSE_MS, FIRST_PAUSE_MS << (2 * Math.min(pausesInARow - 1, 5)));
  }

  private void quarantine(long passed) {
    AttemptResult example = victims.getLast().ending();
    probation.begin(victims, busySlots.getAsInt());
    enter(State.QUARANTINED);
    String said = Texts.lastLine(example.output());
    quarantine =
        "%d jobs in a row failed here at once, and %d of them then passed elsewhere. The last exited with %d%s"
            .formatted(
                victims.size(), passed, example.exitCode(), said.isEmpty() ? "." : ": " + said);
    observer.onNote("Quarantined for " + QUARANTINE_MS / 60_000 + " minutes. " + quarantine);
    alarm.setIn(QUARANTINE_MS);
  }

  private void excuse(List<Failure> failures, Function<Failure, Excuse> reach) {
    if (scheduler.nowMs() >= excusedUntilMs || excused.size() > MANY * MANY) {
      excused.clear();
    }
    failures.stream().map(reach).forEach(excused::add);
    excusedUntilMs = scheduler.nowMs() + EXCUSE_MS;
    startAfresh();
  }

  private void enter(State next) {
    state = next;
    quarantine = "";
    onChange.run();
  }

  private void reportHeld() {
    var _ = reportHeld(_ -> true);
  }

  private List<Failure> reportHeld(Predicate<Failure> which) {
    List<Failure> reported = held.stream().filter(which).toList();
    held.removeIf(which);
    reported.forEach(this::reportPlainly);
    reported.forEach(streak::add);
    return reported;
  }

  private void reportPlainly(Failure failure) {
    report.accept(failure.claim(), failure.claim().completion(failure.ending()));
  }

  private void handBack(Failure failure) {
    AttemptResult ending = failure.ending();
    HeldLease claim = failure.claim();
    doubts.add(claim.ref, ending);
    claim.withheldSave = null;
    report.accept(claim, claim.release(Outcome.OUTCOME_MACHINE_IN_DOUBT, ending.output(), ending));
  }

  private void askAboutVictims() {
    List<String> ids =
        victims.stream().map(it -> it.claim().jobId()).limit(Limits.ITEMS_IN_CALL).toList();
    witness.jobs(ids, jobs -> onVictims(Evidence.Tally.of(jobs, victims)));
  }
}
