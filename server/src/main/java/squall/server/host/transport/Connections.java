package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import squall.platform.real.RocksStore;

/**
 * Keeps clients' connections clear of the open-file limit. A few more are accepted for a moment, so
 * that they can be told to go elsewhere, or, if they are a worker's, take the place of a caller's.
 * Those that have shown no valid token are bounded by the heap too, and make way for new ones, as
 * do those with no call open. Any thread may call.
 */
public final class Connections {
  private static final int MAX_OVER_LIMIT = 128;

  /** A socket that was dropped keeps its file until its own loop has closed it. */
  private static final int MAX_CLOSING = 64;

  /** How many connections each newcomer looks at for an unused one. */
  private static final int SEARCHED = 256;

  /** The store, the log, the peers, the jars, and connections that are over the limit. */
  private static final int RESERVED_FILES =
      RocksStore.MAX_OPEN_FILES + 320 + MAX_OVER_LIMIT + MAX_CLOSING;

  private static final double NEARLY_FULL = 0.85;

  private static final long OVER_LIMIT_FOR_S = 3;

  /** A connection's buffers and half-read headers take up to about a quarter of this. */
  private static final long MAX_STRANGERS = Runtime.getRuntime().maxMemory() / (128 << 10);

  /**
   * A client that has a token has shown it by then. At the limit, one that has not loses its place.
   */
  private static final long STRANGERS_GRACE_MS = 3_000;

  private final int limit;
  private final AtomicInteger admitted = new AtomicInteger();

  /** Both are oldest first. */
  private final SequencedSet<Channel> overLimit = new LinkedHashSet<>();

  private final SequencedSet<Channel> maybeCallers = new LinkedHashSet<>();

  /** Admitted, with no valid token so far, and since when. Oldest first. */
  private final SequencedMap<Channel, Long> strangers = new LinkedHashMap<>();

  /** Admitted, with a valid token. The search for an unused one goes round them. */
  private final SequencedSet<Channel> known = new LinkedHashSet<>();

  private final Set<Channel> closing = new HashSet<>();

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

  boolean isNearlyFull() {
    return admitted.get() > NEARLY_FULL * limit;
  }

  synchronized void opened(Channel channel, EventLoop timers) {
    long nowMs = CallLoop.nowMs();
    Map.Entry<Channel, Long> oldest = strangers.firstEntry();
    boolean lingers = oldest != null && nowMs - oldest.getValue() > STRANGERS_GRACE_MS;
    if (oldest != null
        && (strangers.size() >= MAX_STRANGERS || (lingers && admitted.get() >= limit))) {
      admitted.decrementAndGet();
      evict(oldest.getKey());
    }
    if (admitted.get() >= limit) {
      evictUnused(nowMs);
    }
    if (admitted.get() < limit) {
      admitted.incrementAndGet();
      strangers.put(channel, nowMs);
      maybeCallers.add(channel);
    } else {
      if (overLimit.size() >= MAX_OVER_LIMIT) {
        evict(overLimit.getFirst());
      }
      overLimit.add(channel);
      var _ = timers.schedule(() -> dropIfOverLimit(channel), OVER_LIMIT_FOR_S, SECONDS);
    }
    channel.closeFuture().addListener(_ -> closed(channel));
  }

  /**
   * Whether a connection that has said who it is may stay. A worker takes the oldest caller's
   * place, but passes over busy ones, which are few and carry most of the calls.
   */
  synchronized boolean admits(Channel channel, boolean worker) {
    if (worker) {
      maybeCallers.remove(channel);
    }
    int mayPass = Math.min(SEARCHED, maybeCallers.size());
    while (worker && overLimit.contains(channel) && !maybeCallers.isEmpty()) {
      Channel oldest = maybeCallers.removeFirst();
      if (ClientConnection.isBusy(oldest) && mayPass-- > 0) {
        maybeCallers.addLast(oldest);
      } else if (!ClientConnection.carriesWorkersCalls(oldest)) {
        overLimit.remove(channel);
        strangers.put(channel, CallLoop.nowMs());
        evict(oldest);
      }
    }
    return !overLimit.contains(channel) && !closing.contains(channel);
  }

  synchronized void showedToken(Channel channel) {
    if (strangers.remove(channel) != null) {
      known.add(channel);
    }
  }

  private void evictUnused(long nowMs) {
    for (int left = Math.min(SEARCHED, known.size()); left > 0; left--) {
      Channel next = known.getFirst();
      known.addLast(next);
      if (ClientConnection.isUnusedAt(next, nowMs)) {
        admitted.decrementAndGet();
        evict(next);
        return;
      }
    }
  }

  /** Closes one whose place has gone to another. */
  private void evict(Channel channel) {
    strangers.remove(channel);
    maybeCallers.remove(channel);
    known.remove(channel);
    overLimit.remove(channel);
    closing.add(channel);
    paceAccepting(channel);
    ClientConnection.drop(channel);
  }

  /** Otherwise a rush takes the files that the store needs, and that stops the server. */
  private void paceAccepting(Channel accepted) {
    accepted.parent().config().setAutoRead(closing.size() < MAX_CLOSING);
  }

  private synchronized void dropIfOverLimit(Channel channel) {
    if (overLimit.contains(channel)) {
      evict(channel);
    }
  }

  private synchronized void closed(Channel channel) {
    strangers.remove(channel);
    maybeCallers.remove(channel);
    known.remove(channel);
    if (closing.remove(channel)) {
      paceAccepting(channel);
    } else if (!overLimit.remove(channel)) {
      admitted.decrementAndGet();
    }
  }
}
