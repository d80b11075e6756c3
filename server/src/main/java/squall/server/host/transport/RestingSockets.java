package squall.server.host.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop's wait for its sockets, which can be told to sleep through their news for a while.
 * Tasks and timers still wake it, but it reads the sockets again only as the rest ends.
 */
final class RestingSockets implements IoHandler {
  /** A request may take a few reads of its socket, and should not miss its beat for that. */
  private static final int POLLS_ON_WAKING = 3;

  /** A timer that was set for the end of a rest may come this much sooner. */
  private static final long EARLY_NANOS = 200_000;

  private static final IoHandlerContext WITHOUT_WAITING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final IoHandler sockets;
  private volatile @Nullable Thread sleeper;
  private long restUntilNanos = System.nanoTime();
  private boolean drained;

  RestingSockets(IoHandler sockets) {
    this.sockets = sockets;
  }

  /** Only its own loop may call. */
  void restFor(long nanos) {
    restUntilNanos = System.nanoTime() + nanos;
  }

  @Override
  public int run(IoHandlerContext context) {
    long nowNanos = System.nanoTime();
    if (nowNanos - restUntilNanos >= 0) {
      drained = false;
      return sockets.run(context);
    }
    if (!drained) {
      return poll(1);
    }
    // Whoever adds a task after this is set will see it. Earlier tasks are seen below.
    sleeper = Thread.currentThread();
    if (context.canBlock()) {
      LockSupport.parkNanos(Math.min(restUntilNanos - nowNanos, context.delayNanos(nowNanos)));
    }
    sleeper = null;
    return restUntilNanos - System.nanoTime() > EARLY_NANOS ? 0 : poll(POLLS_ON_WAKING);
  }

  private int poll(int times) {
    int events = 0;
    drained = false;
    for (int i = 0; i < times && !drained; i++) {
      int more = sockets.run(WITHOUT_WAITING);
      drained = more == 0;
      events += more;
    }
    return events;
  }

  @Override
  public void wakeup() {
    Thread asleep = sleeper;
    if (asleep != null) {
      LockSupport.unpark(asleep);
    } else {
      sockets.wakeup();
    }
  }

  @Override
  public void initialize() {
    sockets.initialize();
  }

  @Override
  public void prepareToDestroy() {
    sockets.prepareToDestroy();
  }

  @Override
  public void destroy() {
    sockets.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return sockets.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return sockets.isCompatible(type);
  }
}
