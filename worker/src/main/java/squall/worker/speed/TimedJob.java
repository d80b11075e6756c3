package squall.worker.speed;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import squall.api.Attempt;
import squall.api.Lease;
import squall.api.MovableJob;
import squall.api.MovableJobs;
import squall.worker.blame.WorkKind;
import squall.worker.lease.HeldLease;

/** What is known of the speed of one running job, and of what it would need elsewhere. */
final class TimedJob {
  /** So that a job ends, whatever the machines that it meets. */
  private static final int MOST_MOVES = 3;

  final HeldLease held;

  /** As in a SpeedReport. */
  final int kind;

  Witnesses.@Nullable Witness witness;

  /** It is to go at its next save. */
  boolean asked;

  private final Map<String, String> require;
  private final List<String> secrets;
  private final String image;
  private final String setupKey;
  private final long estimateMs;
  private final int moves;
  private final boolean isProbe;
  private final CpuShortage shortage = new CpuShortage();
  private double lostMs;

  TimedJob(HeldLease held, Lease lease) {
    this.held = held;
    kind = kindOf(held, lease);
    require = Map.copyOf(lease.getSpec().getRequireMap());
    secrets = List.copyOf(lease.getSpec().getSecretsList());
    image = lease.getSpec().getImage();
    setupKey = lease.getSetupKey();
    estimateMs = lease.getEstimateMs();
    moves = (int) lease.getAttemptsList().stream().filter(Attempt::getMoved).count();
    isProbe = lease.getProbe();
  }

  /**
   * Fellows are like work whose estimates are within a factor of 1.4. Later attempts have other
   * lengths than first ones, and those of jobs that were moved may all be long.
   */
  private static int kindOf(HeldLease held, Lease lease) {
    WorkKind work = held.kind;
    long estimateMs = lease.getEstimateMs();
    int length = estimateMs == 0 ? 0 : (int) (2 * Math.log((double) estimateMs) / Math.log(2)) + 1;
    int history =
        lease.getAttemptsCount() == 0
            ? 0
            : lease.getAttemptsList().stream().anyMatch(Attempt::getMoved) ? 2 : 1;
    int name = Objects.hash(work.sweep(), work.queue(), work.program(), work.needsHash());
    return (name * 1_000_003 + length * 3 + history) << 1 | (work.isSweep() ? 1 : 0);
  }

  void onCpuSample(long nowMs, long spanMs, double lostInSpanMs) {
    shortage.add(nowMs, spanMs, lostInSpanMs);
    lostMs += lostInSpanMs;
  }

  boolean mayMove() {
    return held.isStaying() && !held.atMostOnce && moves < MOST_MOVES;
  }

  /** Without its jobs. */
  MovableJobs needs() {
    MovableJobs.Builder needs = MovableJobs.newBuilder().setSetupKey(setupKey);
    needs
        .getNeedsBuilder()
        .setQueue(held.queue)
        .setPriority(held.priority)
        .setSlots(held.slots)
        .setMemoryMib(held.memoryMib)
        .putAllUse(held.use)
        .putAllRequire(require)
        .addAllSecrets(secrets)
        .setImage(image);
    return needs.build();
  }

  MovableJob describe(long nowMs) {
    long ranMs = held.ranMs(nowMs);
    return MovableJob.newBuilder()
        .setJobId(held.jobId())
        .setEpoch(held.ref.getEpoch())
        .setKind(kind)
        .setRanMs(ranMs)
        .setCpuFactor(shortage.factor())
        .setServedMs(Math.max(0, ranMs - Math.round(lostMs)))
        .setEstimateMs(estimateMs)
        .setCanSave(held.signalled || held.saves.any() || held.saves.made() > 0)
        .setAsked(asked)
        .setOnlyIfSure(isProbe || moves > 0)
        .build();
  }
}
