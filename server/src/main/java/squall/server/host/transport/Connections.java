package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import squall.platform.real.RocksStore;

/**
 * Keeps clients' connections clear of the open-file limit. A few more are accepted for a moment, so
 * that they can be told to go elsewhere, or, if they are a worker's, take the place of a caller's.
 * Any thread may call.
 */
public final class Connections {
  private static final int MAX_OVER_LIMIT = 128;

  /** The store, the log, the peers, the jars, and connections that are over the limit. */
  private static final int RESERVED_FILES = RocksStore.MAX_OPEN_FILES + 384 + MAX_OVER_LIMIT;

  private static final long OVER_LIMIT_FOR_S = 3;

  private final int limit;
  private final AtomicInteger admitted = new AtomicInteger();

  /** Both are oldest first. */
  private final SequencedSet<Channel> overLimit = new LinkedHashSet<>();

  private final SequencedSet<Channel> maybeCallers = new LinkedHashSet<>();

  public Connections(int limit) {
    this.limit = limit;
  }

  /** This process's limit on open files. The JVM has raised it as far as it may. */
  public static long openFileLimit() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getMaxFileDescriptorCount();
  }

  /** How many clients a server can hold under a limit. A small server needs little reserve. */
  public static int roomUnder(long openFileLimit) {
    return Math.clamp(Math.max(openFileLimit - RESERVED_FILES, openFileLimit / 4), 1, 1 << 24);
  }

  public int open() {
    return admitted.get();
  }

  public int limit() {
    return limit;
  }

  synchronized void opened(Channel channel, EventLoop timers) {
    if (admitted.get() < limit) {
      admitted.incrementAndGet();
      maybeCallers.add(channel);
    } else {
      if (overLimit.size() >= MAX_OVER_LIMIT) {
        ClientConnection.drop(overLimit.getFirst());
      }
      overLimit.add(channel);
      var _ = timers.schedule(() -> dropIfOverLimit(channel), OVER_LIMIT_FOR_S, SECONDS);
    }
    channel.closeFuture().addListener(_ -> closed(channel));
  }

  /** Whether a connection that has said who it is may stay. */
  synchronized boolean admits(Channel channel, boolean worker) {
    if (worker) {
      maybeCallers.remove(channel);
    }
    while (worker && overLimit.contains(channel) && !maybeCallers.isEmpty()) {
      Channel oldest = maybeCallers.removeFirst();
      if (!ClientConnection.carriesWorkersCalls(oldest)) {
        overLimit.remove(channel);
        overLimit.add(oldest);
        ClientConnection.drop(oldest);
      }
    }
    return !overLimit.contains(channel);
  }

  private synchronized void dropIfOverLimit(Channel channel) {
    if (overLimit.contains(channel)) {
      ClientConnection.drop(channel);
    }
  }

  private synchronized void closed(Channel channel) {
    maybeCallers.remove(channel);
    if (!overLimit.remove(channel)) {
      admitted.decrementAndGet();
    }
  }
}
