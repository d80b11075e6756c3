package squall.rig.check;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import squall.api.JobState;
import squall.rig.trace.Trace;

/** The machines and the leases that they hold. It works out which of their work was useful. */
final class Holders {
  /** A machine that was unwell this shortly before a grant may have got it late. */
  private static final long RECOVERY_MS = 5_000;

  /** Why a holder stopped work on a job. */
  enum Stop {
    FINISHED,
    RELEASED,
    MOVED,
    LOST,
    CANCELLED,
    RUN_ENDED
  }

  private final Int2ObjectOpenHashMap<MachineHistory> machines = new Int2ObjectOpenHashMap<>();
  private final Findings findings;
  private final Orphans orphans;
  private final Backlog backlog;
  private int open;

  Holders(Findings findings, Orphans orphans, Backlog backlog) {
    this.findings = findings;
    this.orphans = orphans;
    this.backlog = backlog;
  }

  int openLeases() {
    return open;
  }

  void joined(int number, int slots, long atMs) {
    if (!machines.containsKey(number)) {
      machines.put(number, new MachineHistory(slots, atMs));
      findings.fleetChanged(atMs, 1, slots);
    }
  }

  void changed(int number, long atMs, int morePauses, int moreCuts) {
    MachineHistory machine = machine(number);
    int before = liveSlots(machine);
    machine.change(atMs, morePauses, moreCuts);
    machine.held.forEach(attempt -> attempt.disturbed = true);
    findings.fleetChanged(atMs, 0, liveSlots(machine) - before);
  }

  /** The machines are gone, and their jobs are orphans. */
  void gone(IntPredicate numbers, long atMs, long silentMs) {
    for (int number : machines.keySet().toIntArray()) {
      if (numbers.test(number)) {
        gone(number, atMs, silentMs);
      }
    }
  }

  void gone(int number, long atMs, long silentMs) {
    MachineHistory machine = machine(number);
    if (!machine.gone) {
      findings.fleetChanged(atMs, -1, -liveSlots(machine));
      machine.gone = true;
      List.copyOf(machine.held).forEach(attempt -> orphan(attempt, atMs, silentMs));
    }
  }

  void start(Attempt attempt) {
    MachineHistory machine = machine(attempt.machine);
    if (machine.gone) {
      orphan(attempt, attempt.startedMs, attempt.startedMs);
      return;
    }
    attempt.open = true;
    attempt.disturbed = !machine.isLive();
    machine.held.add(attempt);
    open++;
    machine.busySlots += attempt.slots;
    if (!machine.hadWork) {
      machine.hadWork = true;
      Trace.note(attempt.startedMs, "first-job", attempt.machine, machine.joinedMs);
      becameBusy(machine, attempt.startedMs, false);
    }
    if (!machine.wasFull && machine.busySlots >= machine.slots) {
      machine.wasFull = true;
      becameBusy(machine, attempt.startedMs, true);
    }
  }

  void stop(Attempt attempt, Stop why, long atMs) {
    if (!attempt.open) {
      return;
    }
    MachineHistory machine = machine(attempt.machine);
    attempt.open = false;
    machine.held.remove(attempt);
    machine.busySlots -= attempt.slots;
    open--;
    JobHistory job = attempt.job;
    if (why == Stop.LOST
        && !job.cancelAsked
        && machine.wellSince(attempt.startedMs - RECOVERY_MS)) {
      findings.healthyLeaseLost(atMs);
      Trace.note(atMs, "lost", attempt.machine, job.id, attempt.epoch, attempt.startedMs);
    }
    long untilMs = Math.max(attempt.startedMs, Math.min(atMs, attempt.outlivedMs));
    findings.held(job.source, attempt.queue, attempt.startedMs, untilMs);
    long leftMs = attempt.timeForMs((long) attempt.runMs - attempt.resumedWorkMs);
    boolean keptAll = keptAll(attempt, why);
    long keptMs =
        keptAll
            ? leftMs
            : attempt.timeForMs(Math.max(0, attempt.savedWorkMs - attempt.resumedWorkMs));
    machine.follow(
        attempt.workingFromMs(),
        keptMs,
        untilMs,
        (from, to) -> findings.worked(job.source, from, to));
    if (!keptAll) {
      long doneMs = machine.follow(attempt.workingFromMs(), leftMs, untilMs, (_, _) -> {});
      long lostMs = Math.max(0, doneMs - keptMs);
      findings.interrupted(atMs, lostMs, why == Stop.RELEASED || why == Stop.MOVED);
      if (why == Stop.MOVED) {
        findings.moved(lostMs * attempt.slots, attempt.extraTime > 0);
      }
    }
  }

  void finish(long atMs) {
    for (MachineHistory machine : machines.values()) {
      List.copyOf(machine.held).forEach(attempt -> stop(attempt, Stop.RUN_ENDED, atMs));
      if (!machine.hadWork) {
        becameBusy(machine, atMs, false);
      }
    }
  }

  /** The time is the scheduler's only if the machine was well, and work waited, throughout. */
  private void becameBusy(MachineHistory machine, long atMs, boolean full) {
    if (backlog.waitedSince(machine.joinedMs) && machine.wellSince(machine.joinedMs)) {
      findings.machineBusy(machine.joinedMs, Math.max(0, atMs - machine.joinedMs), full);
    }
  }

  /** Work counts also where the job failed, was cancelled or is still in hand. */
  private static boolean keptAll(Attempt attempt, Stop why) {
    JobHistory job = attempt.job;
    if (job.end != JobState.JOB_STATE_UNSPECIFIED) {
      return job.endEpoch == attempt.epoch;
    }
    return why == Stop.CANCELLED
        ? job.epoch == attempt.epoch
        : why == Stop.RUN_ENDED && job.stage == Stage.running(attempt.epoch);
  }

  private void orphan(Attempt attempt, long atMs, long silentMs) {
    stop(attempt, Stop.LOST, atMs);
    if (attempt.job.stage == Stage.running(attempt.epoch)) {
      orphans.add(attempt, atMs, silentMs);
    }
  }

  /** A machine that never said that it joined has leases like any other, but no slots. */
  private MachineHistory machine(int number) {
    return machines.computeIfAbsent(number, (int _) -> new MachineHistory(0, 0));
  }

  private static int liveSlots(MachineHistory machine) {
    return machine.isLive() ? machine.slots : 0;
  }
}
