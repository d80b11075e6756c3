package squall.rig.fleet;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Ability;
import squall.api.Lease;
import squall.api.Outcome;
import squall.rig.check.Evidence;
import squall.rig.part.Records;
import squall.rig.scenario.Behaviour;
import squall.rig.scenario.Workload;
import squall.worker.AttemptResult;
import squall.worker.Runner;
import squall.worker.process.health.CpuMeter;

/** Runs the rig's jobs as timers. They save, resume and end as a process would. */
final class SleepingRunner implements Runner {
  private static final int KILLED = 137;

  private final Harness harness;
  private final @Nullable NamedOutputs outputs;

  SleepingRunner(Harness harness, @Nullable NamedOutputs outputs) {
    this.harness = harness;
    this.outputs = outputs;
  }

  @Override
  public List<Ability> abilities() {
    return outputs == null
        ? List.of(Ability.ABILITY_WATCH)
        : List.of(Ability.ABILITY_WATCH, Ability.ABILITY_FILES);
  }

  @Override
  public Run start(Lease lease, Events events) {
    Behaviour behaviour = Workload.behaviour(lease.getCommandList());
    if (behaviour == null) {
      return handBack(lease, events);
    }
    Sleeper sleeper = new Sleeper(lease, behaviour, events);
    harness.scheduler().execute(events::started);
    sleeper.sleep();
    if (harness.slowdown().starved()) {
      sleeper.sampleCpuAfter(0);
    }
    return sleeper;
  }

  /** Somebody's real job must never get a result that was made up. */
  private Run handBack(Lease lease, Events events) {
    String why =
        "A machine of the rig was given job " + lease.getJobId() + ", which is not its own.";
    harness.history().accept(Records.trouble(harness.clock(), why));
    harness
        .scheduler()
        .execute(() -> events.ended(AttemptResult.of(Outcome.OUTCOME_SETUP_FAILED, 1, why)));
    return new Run() {
      @Override
      public boolean askToSave() {
        return false;
      }

      @Override
      public void stop(Outcome reason) {}

      @Override
      public void fail(Outcome how, String why) {}

      @Override
      public String tail() {
        return "";
      }
    };
  }

  /** The clock by which its jobs get on, which runs slow on a slow machine. */
  private long awakeMs() {
    return (long) (harness.spells().awakeMs(harness.clock().nowMs()) / harness.slowdown().factor());
  }

  private final class Sleeper implements Run, Runnable {
    private final String job;
    private final int epoch;
    private final Behaviour behaviour;
    private final Events events;
    private final long finallyMs;
    private final List<String> files;

    /** When it would have started, had it done all its work here. */
    private final long originMs;

    /** The work in the checkpoint that it resumed from. */
    private final int resumedMs;

    private int nextStopMs;
    private boolean over;

    Sleeper(Lease lease, Behaviour behaviour, Events events) {
      this.job = lease.getJobId();
      this.epoch = lease.getEpoch();
      this.behaviour = behaviour;
      this.events = events;
      files = lease.getSpec().getOutputsList();
      finallyMs = Workload.finallyMs(lease.getSpec());
      resumedMs =
          lease.hasCheckpoint()
              ? Evidence.savePoint(job, 0, lease.getCheckpoint().getData()).getWorkMs()
              : 0;
      originMs =
          awakeMs() - resumedMs + (lease.hasCheckpoint() ? behaviour.recipe().restartMs() : 0);
      nextStopMs = nextStopMs(resumedMs);
    }

    void sleep() {
      long workMs = Math.max(0, originMs + nextStopMs - awakeMs());
      harness.scheduler().schedule((long) Math.ceil(workMs * harness.slowdown().factor()), this);
    }

    /** It saves by the clock, so its saves say nothing of its machine's speed. */
    private int nextStopMs(int doneMs) {
      double factor = harness.slowdown().factor();
      long everyMs = behaviour.recipe().checkpointMs();
      return factor == 1 || everyMs == 0
          ? behaviour.nextStopMs(doneMs)
          : (int) Math.min(behaviour.runMs(), doneMs + (long) Math.ceil(everyMs / factor));
    }

    /** As often as a worker samples a process. */
    void sampleCpuAfter(long sampledMs) {
      long spanMs = CpuMeter.periodAtMs(sampledMs);
      harness
          .scheduler()
          .schedule(
              spanMs,
              () -> {
                if (!over) {
                  events.sampledCpu(spanMs, true, spanMs * (1 - 1 / harness.slowdown().factor()));
                  sampleCpuAfter(sampledMs + spanMs);
                }
              });
    }

    @Override
    public void run() {
      if (over) {
        return;
      }
      int doneMs = doneMs();
      if (isHung()) {
        return;
      }
      if (doneMs == behaviour.runMs()) {
        AttemptResult result =
            AttemptResult.exited(behaviour.exitCode(), Evidence.output(job, epoch, behaviour));
        if (outputs == null || files.isEmpty()) {
          exit(result);
        } else {
          outputs.name(
              job, epoch, files.getFirst(), () -> over, stored -> exit(result.withStored(stored)));
        }
        return;
      }
      if (doneMs >= nextStopMs) {
        nextStopMs = nextStopMs(doneMs);
        save();
      }
      sleep();
    }

    @Override
    public boolean askToSave() {
      boolean saves = behaviour.recipe().checkpointMs() > 0;
      if (saves) {
        harness.scheduler().execute(this::save);
      }
      return saves;
    }

    @Override
    public void stop(Outcome reason) {
      harness.scheduler().execute(() -> end(AttemptResult.exited(0, "")));
    }

    @Override
    public void fail(Outcome how, String why) {
      harness.scheduler().execute(() -> end(AttemptResult.of(how, KILLED, why)));
    }

    @Override
    public String tail() {
      return "";
    }

    /** It prints all the time, until it hangs. */
    @Override
    public CompletableFuture<Long> silentMs() {
      return CompletableFuture.completedFuture(
          isHung() ? awakeMs() - originMs - behaviour.runMs() : 0);
    }

    private boolean isHung() {
      return behaviour.hangs()
          && doneMs() == behaviour.runMs()
          && harness.clock().nowMs() >= behaviour.recipe().hangFromMs();
    }

    private int doneMs() {
      return Math.clamp(
          awakeMs() - originMs, Math.min(resumedMs, behaviour.runMs()), behaviour.runMs());
    }

    private void save() {
      if (!over && !isHung()) {
        int size = behaviour.recipe().checkpointBytes();
        events.saved(Evidence.checkpoint(job, epoch, doneMs(), size));
      }
    }

    private void exit(AttemptResult ending) {
      if (finallyMs == 0) {
        end(ending);
      } else {
        events.decided(ending);
        events.beforeFinally(
            ending, () -> harness.scheduler().schedule(finallyMs, () -> end(ending)));
      }
    }

    private void end(AttemptResult ending) {
      if (!over) {
        over = true;
        events.ended(ending);
      }
    }
  }
}
