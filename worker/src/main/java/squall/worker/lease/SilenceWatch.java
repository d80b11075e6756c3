package squall.worker.lease;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import squall.api.Durations;
import squall.api.Lease;
import squall.api.Outcome;
import squall.worker.Alarm;
import squall.worker.Callbacks;
import squall.worker.Runner;
import squall.worker.Scheduler;

/**
 * Times out the jobs that have neither printed nor saved for as long as their {@code silence_ms}.
 * Output costs it nothing: it asks a job's runner only when that time could be over. The runner's
 * clock decides, since this one runs on while the machine is frozen.
 */
final class SilenceWatch {
  private static final long ASKED = Long.MAX_VALUE;

  private record Watch(long limitMs, long dueMs) {}

  private final Scheduler scheduler;
  private final Alarm alarm;
  private final Map<HeldLease, Watch> watches = new LinkedHashMap<>();

  SilenceWatch(Scheduler scheduler) {
    this.scheduler = scheduler;
    alarm = new Alarm(scheduler, this::review);
  }

  void onStart(HeldLease held, Lease lease) {
    long limitMs = lease.getSpec().getSilenceMs();
    if (limitMs > 0) {
      askIn(held, limitMs, limitMs);
    }
  }

  void onEnd(HeldLease held) {
    watches.remove(held);
  }

  private void askIn(HeldLease held, long limitMs, long delayMs) {
    long dueMs = scheduler.nowMs() + delayMs;
    watches.put(held, new Watch(limitMs, dueMs));
    alarm.setBy(dueMs);
  }

  private void review() {
    for (var each : List.copyOf(watches.entrySet())) {
      Watch watch = each.getValue();
      if (watch.dueMs <= scheduler.nowMs()) {
        ask(each.getKey(), watch.limitMs);
      } else if (watch.dueMs != ASKED) {
        alarm.setBy(watch.dueMs);
      }
    }
  }

  private void ask(HeldLease held, long limitMs) {
    watches.put(held, new Watch(limitMs, ASKED));
    Runner.Run run = held.run();
    if (run != null) {
      Callbacks.then(run.silentMs(), scheduler, ms -> judge(held, run, limitMs, ms));
    }
  }

  private void judge(HeldLease held, Runner.Run run, long limitMs, long silentMs) {
    if (!held.isInterruptible()) {
      return;
    }
    if (silentMs >= limitMs) {
      String limit = Durations.format(Duration.ofMillis(limitMs));
      run.fail(
          Outcome.OUTCOME_TIMEOUT,
          "timed out, as it had neither printed nor saved for " + limit + ".");
    } else {
      askIn(held, limitMs, limitMs - silentMs);
    }
  }
}
