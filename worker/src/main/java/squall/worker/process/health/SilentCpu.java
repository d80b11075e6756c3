package squall.worker.process.health;

import squall.worker.linux.CpuWaits;
import squall.worker.linux.EventLoop;
import squall.worker.process.tree.ProcessTree;

/**
 * Measures whether a job has been starved since it last printed or saved. How it fared before says
 * nothing of that silence, and a job that is not silent is not sampled. Lives on the event loop.
 */
public final class SilentCpu {
  private final EventLoop loop;
  private final ProcessTree job;
  private final int slots;
  private final long periodMs;
  private CpuMeter meter;
  private long sampledAtMs;
  private EventLoop.Timer timer;

  public SilentCpu(EventLoop loop, ProcessTree job, int slots, long silenceMs) {
    this.loop = loop;
    this.job = job;
    this.slots = slots;
    periodMs = CpuMeter.periodMs(silenceMs);
    meter = new CpuMeter(slots);
    timer = loop.schedule(periodMs, this::sample);
  }

  private void sample() {
    long silentMs = job.silentMs();
    if (loop.nowMs() - silentMs > sampledAtMs) {
      meter = new CpuMeter(slots);
    } else {
      meter.sample(
          silentMs,
          job.members().stream().flatMap(pid -> CpuWaits.ofThreads(pid).stream()).toList());
    }
    sampledAtMs = loop.nowMs();
    timer = loop.schedule(periodMs, this::sample);
  }

  /** Stops sampling, and returns what it found. */
  public CpuMeter stop() {
    timer.cancel();
    return meter;
  }
}
