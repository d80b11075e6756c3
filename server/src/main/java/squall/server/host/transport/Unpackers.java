package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * The threads that parse and check large requests, one for each class of call. Such a request may
 * take half a second, and a hundred times its size in objects. So it waits here as bytes, which its
 * class's {@link Budget} bounds, and a flood of them takes one core and no turn of an event loop.
 */
final class Unpackers {
  /** A smaller request takes an event loop a few milliseconds at most. */
  static final int LARGE_BYTES = 16 << 10;

  private static final int IDLE_S = 10;

  private final Map<CallClass, Executor> threads = new EnumMap<>(CallClass.class);

  Unpackers() {
    var factory = Thread.ofPlatform().name("unpack-", 0).daemon().factory();
    for (CallClass callClass : CallClass.values()) {
      threads.put(
          callClass,
          new ThreadPoolExecutor(0, 1, IDLE_S, SECONDS, new LinkedBlockingQueue<>(), factory));
    }
  }

  @SuppressWarnings("NullAway") // Every class has one.
  Executor of(CallClass callClass) {
    return threads.get(callClass);
  }
}
