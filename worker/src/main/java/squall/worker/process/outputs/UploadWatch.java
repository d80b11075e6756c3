package squall.worker.process.outputs;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import squall.worker.linux.EventLoop;
import squall.worker.process.RunnerContext;

/**
 * Tells, once, if an attempt that has only uploads left is just waiting. Lives on the event loop.
 */
public final class UploadWatch {
  private static final long LOOK_MS = 2_000;

  private final RunnerContext context;
  private final BooleanSupplier isStoring;
  private final Runnable onStalled;
  private EventLoop.@Nullable Timer timer;

  public UploadWatch(RunnerContext context, BooleanSupplier isStoring, Runnable onStalled) {
    this.context = context;
    this.isStoring = isStoring;
    this.onStalled = onStalled;
  }

  /** Looks for as long as an upload is left. */
  public void start() {
    if (timer == null) {
      timer = context.loop().schedule(LOOK_MS, this::look);
    }
  }

  /** Or its timer would keep the whole attempt in memory. */
  public void stop() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void look() {
    if (!isStoring.getAsBoolean()) {
      timer = null;
    } else if (context.transfers().isUploading()) {
      timer = context.loop().schedule(LOOK_MS, this::look);
    } else {
      onStalled.run();
    }
  }
}
