package squall.worker.process;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import squall.worker.linux.EventLoop;

/**
 * Tells, once, if an attempt that has only uploads left is just waiting. Lives on the event loop.
 */
final class UploadWatch {
  private static final long LOOK_MS = 2_000;

  private final RunnerContext machine;
  private final BooleanSupplier isStoring;
  private final Runnable onStalled;
  private EventLoop.@Nullable Timer timer;

  UploadWatch(RunnerContext machine, BooleanSupplier isStoring, Runnable onStalled) {
    this.machine = machine;
    this.isStoring = isStoring;
    this.onStalled = onStalled;
  }

  /** Looks for as long as an upload is left. */
  void start() {
    if (timer == null) {
      timer = machine.loop().schedule(LOOK_MS, this::look);
    }
  }

  /** Or its timer would keep the whole attempt in memory. */
  void stop() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void look() {
    if (!isStoring.getAsBoolean()) {
      timer = null;
    } else if (machine.transfers().isUploading()) {
      timer = machine.loop().schedule(LOOK_MS, this::look);
    } else {
      onStalled.run();
    }
  }
}
