package squall.rig.bench;

import java.time.Duration;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;
import squall.api.Counts;
import squall.client.ConnectionSettings;
import squall.rig.part.Processes;

/**
 * Counts lifecycles on a new cluster: a durable submission, a lease, some durable checkpoints and a
 * durable result. It warms up, measures, drains, and then reads every job back.
 */
public final class Bench {
  private static final Duration DRAIN = Duration.ofSeconds(30);
  private static final long NOTE_EVERY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long POLL_MS = 20;

  private final Load load;
  private final ConnectionSettings cluster;
  private final LongSupplier serverCpuMs;
  private final Consumer<String> progress;
  private final Ledger ledger;

  public Bench(
      Load load, ConnectionSettings cluster, LongSupplier serverCpuMs, Consumer<String> progress) {
    this.load = load;
    this.cluster = cluster;
    this.serverCpuMs = serverCpuMs;
    this.progress = progress;
    ledger = new Ledger(load.batch());
  }

  public Figures run() throws InterruptedException {
    try (Driver driver = new Driver(load, cluster, ledger)) {
      driver.start();
      watch("Warming up", load.warmup(), () -> false);
      var _ = ledger.takeSubmitMicros();
      Totals measured = watch("Measuring", load.measure(), () -> false);
      Histogram submitMicros = ledger.takeSubmitMicros();
      driver.stopSubmitting();
      watch("Draining", DRAIN, this::isDrained);
      if (!isDrained()) {
        ledger.onError("%d jobs did not end.".formatted(ledger.issued() - ledger.lifecycles()));
      }
      progress.accept(String.format(Locale.ROOT, "Reading %,d jobs back", ledger.issued()));
      return figures(measured, submitMicros, driver.audit());
    }
  }

  private boolean isDrained() {
    return ledger.lifecycles() == ledger.issued();
  }

  /** Returns what happened in a phase. The first error ends it, since the run is then void. */
  private Totals watch(String phase, Duration length, BooleanSupplier isOver)
      throws InterruptedException {
    Totals start = totals();
    Totals noted = start;
    while (System.nanoTime() - start.nanos() < length.toNanos()
        && !isOver.getAsBoolean()
        && ledger.errors() == 0) {
      Thread.sleep(POLL_MS);
      if (System.nanoTime() - noted.nanos() >= NOTE_EVERY_NANOS) {
        Totals now = totals();
        progress.accept(phase + ": " + now.since(noted).describe());
        noted = now;
      }
    }
    return totals().since(start);
  }

  private Totals totals() {
    return new Totals(
        System.nanoTime(),
        ledger.lifecycles(),
        serverCpuMs.getAsLong(),
        Processes.cpuMs(ProcessHandle.current()));
  }

  private Figures figures(Totals measured, Histogram submitMicros, Counts counts) {
    return new Figures(
        "squall",
        "batch=%d workers=%d".formatted(load.batch(), load.workers()),
        load.checkpoints(),
        load.queues(),
        load.window(),
        round(measured.seconds(), 1),
        Math.round(measured.lifecycles() / measured.seconds()),
        round((double) measured.serverCpuMs() / Math.max(1, measured.lifecycles()), 4),
        round(submitMicros.getValueAtPercentile(50) / 1e3, 1),
        round(submitMicros.getValueAtPercentile(99) / 1e3, 1),
        round(measured.cores(measured.serverCpuMs()), 1),
        round(measured.cores(measured.driverCpuMs()), 1),
        ledger.issued(),
        ledger.lifecycles(),
        ledger.checkpoints(),
        ledger.retries(),
        ledger.errors(),
        ledger.firstErrors(),
        counts.getQueued() + counts.getRunning(),
        counts.getSucceeded(),
        ledger.errors() == 0 && ledger.lifecycles() > 0);
  }

  private static double round(double value, int places) {
    double scale = Math.pow(10, places);
    return Math.round(value * scale) / scale;
  }

  /** Running totals, or the difference of two. */
  private record Totals(long nanos, long lifecycles, long serverCpuMs, long driverCpuMs) {
    Totals since(Totals before) {
      return new Totals(
          nanos - before.nanos,
          lifecycles - before.lifecycles,
          serverCpuMs - before.serverCpuMs,
          driverCpuMs - before.driverCpuMs);
    }

    double seconds() {
      return nanos / 1e9;
    }

    double cores(long cpuMs) {
      return cpuMs / 1e3 / seconds();
    }

    String describe() {
      return String.format(
          Locale.ROOT,
          "%,.0f lifecycles/s; servers %.1f cores, driver %.1f",
          lifecycles / seconds(),
          cores(serverCpuMs),
          cores(driverCpuMs));
    }
  }
}
