package squall.cli.worker;

import squall.worker.Scheduler;

/**
 * Collects the whole heap whenever it has doubled. The serial collector would first let garbage
 * fill it to its limit, and that is memory which jobs were promised. See journal/moving-bytes.md.
 */
final class HeapTrimmer {
  private static final long LOOK_MS = 1_000;
  private static final long LEAST_BYTES = 16 << 20;

  private final Scheduler scheduler;
  private long trimmedBytes = Runtime.getRuntime().totalMemory();

  HeapTrimmer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void start() {
    scheduler.schedule(LOOK_MS, this::look);
  }

  private void look() {
    if (Runtime.getRuntime().totalMemory() > 2 * Math.max(LEAST_BYTES, trimmedBytes)) {
      System.gc();
      trimmedBytes = Runtime.getRuntime().totalMemory();
    }
    start();
  }
}
