package squall.simulation.client;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import squall.api.Ability;
import squall.api.Cause;
import squall.api.Checkpoint;
import squall.api.CountedThings;
import squall.api.Lease;
import squall.api.MemoryGrowth;
import squall.api.Outcome;
import squall.rig.check.Evidence;
import squall.simulation.check.AbortRules;
import squall.simulation.check.Check;
import squall.simulation.check.CutRules;
import squall.simulation.check.SecondRunRules;
import squall.simulation.check.Trace;
import squall.simulation.cluster.Stage;
import squall.worker.AttemptResult;
import squall.worker.Runner;
import squall.worker.Scheduler;
import squall.worker.TimeLimit;
import squall.worker.lease.SpentTime;
import squall.worker.process.health.CpuMeter;

/** Runs each job's {@link Script} on timers. */
public final class ScriptRunner implements Runner {
  public static final String RESOURCE = "board";

  private static final int KILLED = 137;

  private final Scheduler scheduler;
  private final Trace trace;
  private final CutRules cuts;
  private final AbortRules aborts;
  private final SecondRunRules secondRuns;
  private final Set<String> devicesInUse = new HashSet<>();
  private final List<Lease> started = new ArrayList<>();
  private int running;
  Function<Lease, @Nullable Fate> fates = _ -> null;
  private int freeSlots;

  /** By how much its jobs' steps take longer, from their next on. */
  int slowdown = 1;

  /** The share of their time that its jobs are measured to wait for CPU. */
  double cpuWait;

  ScriptRunner(Scheduler scheduler, Stage stage, int slots) {
    freeSlots = slots;
    trace = stage.trace();
    cuts = stage.audit().cuts();
    aborts = stage.audit().aborts();
    secondRuns = stage.audit().secondRuns();
    this.scheduler = scheduler;
  }

  @Override
  public List<Ability> abilities() {
    return List.of(Ability.ABILITY_WATCH);
  }

  @Override
  public Run start(Lease lease, Events events) {
    started.add(lease);
    cuts.started(lease);
    aborts.started(lease);
    running++;
    freeSlots -= lease.getSpec().getSlots();
    trace.require(freeSlots >= 0, Check.MAY_START, "%s began on a full machine.", lease.getJobId());
    List<String> devices =
        Splitter.on(',')
            .omitEmptyStrings()
            .splitToList(lease.getSpec().getEnvOrDefault(CountedThings.variable(RESOURCE), ""));
    boolean ownsThem =
        devices.size() == lease.getSpec().getUseOrDefault(RESOURCE, 0)
            && devices.stream().allMatch(devicesInUse::add);
    trace.require(
        ownsThem, Check.MAY_START, "%s began with the devices %s.", lease.getJobId(), devices);
    Copy copy = new Copy(new Progress(lease), devices, events);
    Fate fate = fates.apply(lease);
    if (Fate.SETUP_FAILS.equals(fate)) {
      scheduler.execute(() -> copy.end(AttemptResult.of(Outcome.OUTCOME_SETUP_FAILED, 1, "")));
      return copy;
    }
    int runMs = fate == null ? Script.of(lease).runMs() : fate.afterMs();
    secondRuns.started(lease, runMs + Script.finallyMs(lease) + lease.getSpec().getSilenceMs());
    if (fate == null) {
      copy.work();
    } else {
      String output = Evidence.output(lease.getJobId(), lease.getEpoch(), fate.exitCode());
      if (fate.savesMidway()) {
        scheduler.schedule(fate.afterMs() / 2, copy::save);
      }
      scheduler.schedule(
          fate.afterMs(),
          () ->
              copy.exitAsAProcess(
                  AttemptResult.exited(fate.exitCode(), output), fate.savesFirst()));
    }
    copy.sampleCpuAfter(0);
    copy.awaitTimeout(SpentTime.beforeMs(lease));
    return copy;
  }

  List<Lease> started() {
    return List.copyOf(started);
  }

  int running() {
    return running;
  }

  private final class Copy implements Run {
    private final Progress progress;
    private final List<String> devices;
    private final Events events;
    private boolean ended;
    private boolean asked;

    /** When it began or last saved, and the most that it can be silent from then on. */
    private long heardMs = scheduler.nowMs();

    private long quietMs;

    private final TimeLimit timeout;

    Copy(Progress progress, List<String> devices, Events events) {
      timeout = new TimeLimit(progress.lease.getSpec().getTimeoutMs());
      this.devices = devices;
      this.progress = progress;
      this.events = events;
    }

    void awaitTimeout(long spentMs) {
      long limitMs = timeout.ms();
      if (timeout.isSet()) {
        scheduler.schedule(
            Math.max(0, limitMs - spentMs),
            () -> {
              if (timeout.ms() == limitMs) {
                end(AttemptResult.of(Outcome.OUTCOME_TIMEOUT, KILLED, ""));
              } else {
                awaitTimeout(Math.max(limitMs, spentMs));
              }
            });
      }
    }

    @Override
    public void extendTimeout(long timeoutMs) {
      timeout.extend(timeoutMs);
    }

    void work() {
      heardMs = scheduler.nowMs();
      quietMs = (long) progress.advance() * slowdown;
      scheduler.schedule(
          quietMs,
          () -> {
            if (Script.lacksMemory(progress.lease.getSpec())) {
              outgrow();
            } else if (progress.isDone() && Script.hangs(progress.lease.getSpec())) {
              quietMs = Long.MAX_VALUE;
            } else if (progress.isDone()) {
              exit(AttemptResult.exited(progress.exitCode(), progress.output()));
            } else if (!ended) {
              events.saved(progress.checkpoint());
              work();
            }
          });
    }

    private void outgrow() {
      if (MemoryGrowth.isPossible(progress.lease.getSpec())) {
        trace.count("jobs that outgrew their memory", ended ? 0 : 1);
        end(
            AttemptResult.of(Outcome.OUTCOME_RELEASED, KILLED, "")
                .withCause(Cause.CAUSE_OUTGREW_MEMORY));
      } else {
        exit(AttemptResult.of(Outcome.OUTCOME_OUT_OF_MEMORY, KILLED, ""));
      }
    }

    void sampleCpuAfter(long sampledMs) {
      if (cpuWait > 0) {
        long spanMs = CpuMeter.periodAtMs(sampledMs);
        scheduler.schedule(
            spanMs,
            () -> {
              if (!ended) {
                events.sampledCpu(spanMs, true, spanMs * cpuWait);
                sampleCpuAfter(sampledMs + spanMs);
              }
            });
      }
    }

    /** It then saves when it would have anyway, if ever. */
    @Override
    public boolean askToSave() {
      asked = !progress.lease.getSpec().getCheckpointSignal().isEmpty();
      return asked;
    }

    @Override
    public void stop(Outcome reason) {
      scheduler.execute(() -> end(AttemptResult.exited(KILLED, "")));
    }

    @Override
    public void fail(Outcome how, String why) {
      scheduler.execute(() -> end(AttemptResult.of(how, KILLED, why)));
    }

    /** A real runner's clock stands still while its machine is paused. */
    @Override
    public CompletableFuture<Long> silentMs() {
      return CompletableFuture.completedFuture(Math.min(quietMs, scheduler.nowMs() - heardMs));
    }

    @Override
    public String tail() {
      return "";
    }

    /** The worker then holds the verdict for a moment, in case a shutdown caused it. */
    void exitAsAProcess(AttemptResult ending, boolean savesFirst) {
      if (!ended) {
        events.decided(ending);
        // A real runner holds each save for a second, so the last comes after the exit.
        if (savesFirst) {
          save();
        }
      }
      exit(ending);
    }

    void save() {
      if (!ended) {
        events.savedUnasked(Checkpoint.newBuilder().setData(progress.checkpoint()).build());
      }
    }

    private void exit(AttemptResult ending) {
      int finallyMs = Script.finallyMs(progress.lease);
      if (finallyMs == 0 || ended) {
        end(ending);
      } else {
        events.decided(ending);
        events.beforeFinally(ending, () -> scheduler.schedule(finallyMs, () -> end(ending)));
      }
    }

    private void end(AttemptResult ending) {
      if (!ended) {
        if (asked && ending.exitCode() != KILLED) {
          events.decided(ending);
        }
        if (ending.exitCode() != KILLED) {
          secondRuns.exited(progress.lease, ScriptRunner.this, ending.exitCode());
        }
        ended = true;
        running--;
        freeSlots += progress.lease.getSpec().getSlots();
        devices.forEach(devicesInUse::remove);
        events.ended(ending);
      }
    }
  }
}
