package squall.worker.process;

import java.util.function.BooleanSupplier;

/**
 * Tells, once, if an attempt that has only uploads left is just waiting. Lives on the event loop.
 */
final class UploadWatch {
  private static final long LOOK_MS = 2_000;

  private final RunnerContext machine;
  private final BooleanSupplier isStoring;
  private final Runnable onStalled;
  private boolean started;

  UploadWatch(RunnerContext machine, BooleanSupplier isStoring, Runnable onStalled) {
    this.machine = machine;
    this.isStoring = isStoring;
    this.onStalled = onStalled;
  }

  /** Looks for as long as an upload is left. */
  void start() {
    if (!started) {
      started = true;
      machine.loop().schedule(LOOK_MS, this::look);
    }
  }

  private void look() {
    if (!isStoring.getAsBoolean()) {
      started = false;
    } else if (machine.transfers().isUploading()) {
      machine.loop().schedule(LOOK_MS, this::look);
    } else {
      onStalled.run();
    }
  }
}
