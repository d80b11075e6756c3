package squall.worker.speed;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import squall.api.Lease;
import squall.api.MovableJobs;
import squall.api.Move;
import squall.api.Outcome;
import squall.api.Slowness;
import squall.api.SlownessText;
import squall.api.SpeedAdvice;
import squall.api.SpeedReport;
import squall.api.WorkerMessage;
import squall.worker.AttemptResult;
import squall.worker.Observer;
import squall.worker.Scheduler;
import squall.worker.lease.HandBackReason;
import squall.worker.lease.HandBacks;
import squall.worker.lease.HeldLease;

/**
 * Tells the servers how this machine's jobs get on, and hands back those that they would move. Only
 * a server can compare it with the others. See journal/slow-machines.md.
 */
public final class SpeedWatch {
  private static final int MOST_MOVABLE = 128;
  private static final int PROBES = 4;

  private record Alike(String sweep, MovableJobs needs) {}

  private final Scheduler scheduler;
  private final Observer observer;
  private final HandBacks handBacks;
  private final Runnable onChange;
  private final Map<String, TimedJob> running = new LinkedHashMap<>();
  private final Witnesses witnesses = new Witnesses();
  private final Starvation starvation = new Starvation();
  private Slowness slowness = Slowness.getDefaultInstance();

  /** 0 until a server asks for reports. */
  private long periodMs;

  private int probesWanted = PROBES;
  private long sentMs;

  // Unlike the slowness, these outlast a stream.
  private boolean pinned;
  private boolean wasSure;

  private boolean urgent;
  private boolean lastWasEmpty;

  public SpeedWatch(
      Scheduler scheduler, Observer observer, HandBacks handBacks, Runnable onChange) {
    this.scheduler = scheduler;
    this.observer = observer;
    this.handBacks = handBacks;
    this.onChange = onChange;
  }

  public void onStart(HeldLease held, Lease lease) {
    TimedJob job = new TimedJob(held, lease);
    job.witness = witnesses.onStart(held, job.kind);
    running.put(held.jobId(), job);
    probesWanted = Math.max(0, probesWanted - (lease.getProbe() ? 1 : 0));
  }

  /** See {@link squall.worker.Runner.Events#sampledCpu}. */
  public void onCpuSample(HeldLease held, long spanMs, boolean wanted, double lostMs) {
    requireNonNull(running.get(held.jobId())).onCpuSample(scheduler.nowMs(), spanMs, lostMs);
    if (wanted) {
      boolean lasted = starvation.lasts();
      starvation.add(scheduler.nowMs(), spanMs, lostMs);
      if (starvation.lasts() != lasted) {
        reportNow();
      }
    }
  }

  /** A save of the job is on its way to the servers. */
  public void onSave(HeldLease held) {
    TimedJob job = slowness.getFactor() == 0 ? null : running.get(held.jobId());
    if (job != null && job.asked && job.held.equals(held) && held.isStaying()) {
      held.interrupt(new HandBackReason.MachineSlow());
    }
  }

  public void onGone(HeldLease held, AttemptResult ending) {
    Witnesses.Witness witness = requireNonNull(running.remove(held.jobId())).witness;
    if (witness != null) {
      boolean byItself = !held.isDisturbed() && ending.outcome() == Outcome.OUTCOME_UNSPECIFIED;
      witnesses.onGone(witness, held.ranMs(scheduler.nowMs()), byItself, scheduler.nowMs());
    }
  }

  /** A new server knows nothing of this machine, and has not called it slow. */
  public void onOpen() {
    slowness = Slowness.getDefaultInstance();
    urgent = true;
  }

  public void setPeriod(long newPeriodMs) {
    periodMs = newPeriodMs;
  }

  /** Whether a report should not wait for a renewal. */
  public boolean isUrgent() {
    return urgent;
  }

  /** Adds a report if one is due. */
  public void addTo(WorkerMessage.Builder message) {
    long nowMs = scheduler.nowMs();
    // A renewal may come a little early.
    if (!urgent && !(message.hasRenewal() && periodMs > 0 && nowMs - sentMs > periodMs * 7 / 8)) {
      return;
    }
    SpeedReport.Builder report = SpeedReport.newBuilder().setProbesWanted(probesWanted);
    witnesses.addTo(report, nowMs);
    starvation.addTo(report, nowMs);
    if (slowness.getFactor() != 0) {
      addMovable(report, nowMs);
    }
    boolean empty = report.getKindsCount() == 0 && report.getCpuFactor() == 0;
    if (urgent || !(empty && lastWasEmpty)) {
      message.setSpeed(report);
    }
    urgent = false;
    lastWasEmpty = empty;
    sentMs = nowMs;
  }

  private void addMovable(SpeedReport.Builder report, long nowMs) {
    Map<Alike, MovableJobs.Builder> groups = new LinkedHashMap<>();
    running.values().stream()
        .filter(TimedJob::mayMove)
        .limit(MOST_MOVABLE)
        .forEach(
            job ->
                groups
                    .computeIfAbsent(
                        new Alike(job.held.kind.sweep(), job.needs()), it -> it.needs.toBuilder())
                    .addJobs(job.describe(nowMs)));
    groups.values().forEach(report::addMovable);
  }

  public void onAdvice(SpeedAdvice advice) {
    Slowness before = slowness;
    slowness = advice.getSlowness();
    if (slowness.getSure() != wasSure) {
      observer.onNote(
          slowness.getSure()
              ? "This machine is slow: " + SlownessText.of(slowness) + "."
              : "This machine is no longer known to be slow.");
    }
    if (slowness.getFactor() == 0) {
      running.values().forEach(job -> job.asked = false);
      probesWanted = PROBES;
    }
    if (slowness.getLate() != pinned || (slowness.getSure() && !wasSure)) {
      pinned = slowness.getLate();
      witnesses.pin(pinned);
    }
    wasSure = slowness.getSure();
    if ((slowness.getFactor() == 0) != (before.getFactor() == 0)) {
      reportNow();
    }
    advice.getMovesList().forEach(this::obey);
  }

  private void obey(Move move) {
    TimedJob job = running.get(move.getJobId());
    if (job == null || job.held.ref.getEpoch() != move.getEpoch() || !job.mayMove()) {
      return;
    }
    if (move.getRestart()) {
      handBacks.require(job.held, new HandBackReason.MachineSlow());
    } else if (!job.asked) {
      job.asked = true;
      if (job.held.signalled) {
        var _ = handBacks.request(job.held, new HandBackReason.MachineSlow(), () -> {});
      }
    }
  }

  private void reportNow() {
    urgent = true;
    onChange.run();
  }
}
