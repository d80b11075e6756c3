package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import squall.server.config.Thresholds;

/**
 * Keeps clients' connections clear of the open-file limit. A few more are accepted for a moment, so
 * that they can be told to go elsewhere. Workers have a share of the places: within it they take
 * those of callers, and beyond it they get none. Those that have shown no valid token are bounded
 * by the heap too, and make way for new ones, as do those with no call open. Any thread may call.
 */
public final class Connections {
  private static final int MAX_OVER_LIMIT = 128;

  /** A socket that was dropped keeps its file until its own loop has closed it. */
  private static final int MAX_CLOSING = 64;

  /** How many connections each newcomer looks at for an unused one. */
  private static final int SEARCHED = 256;

  /** The files that it holds beyond its limit. */
  static final int MOST_UNADMITTED = MAX_OVER_LIMIT + MAX_CLOSING;

  /** One place in so many, beyond the workers' share, may go to a worker that holds leases. */
  private static final int FOR_LEASE_HOLDERS = 64;

  private static final double NEARLY_FULL = 0.85;

  private static final long OVER_LIMIT_FOR_S = 3;

  /** A connection's buffers and half-read headers take up to about a quarter of this. */
  private static final long MAX_STRANGERS = Runtime.getRuntime().maxMemory() / (128 << 10);

  /**
   * A client that has a token has shown it by then. At the limit, one that has not loses its place.
   */
  private static final long STRANGERS_GRACE_MS = 3_000;

  private final int limit;
  private final LongSupplier clockMs;
  private final AtomicInteger admitted = new AtomicInteger();

  /** Both are oldest first. */
  private final SequencedSet<Channel> overLimit = new LinkedHashSet<>();

  private final SequencedSet<Channel> maybeCallers = new LinkedHashSet<>();

  /** Admitted, and said or seen to be workers'. The search for an unused one goes round them. */
  private final SequencedSet<Channel> workers = new LinkedHashSet<>();

  /** Admitted, with no valid token so far, and since when. Oldest first. */
  private final SequencedMap<Channel, Long> strangers = new LinkedHashMap<>();

  /** Workers' that could show no token yet, as they wait for their handshakes. Oldest first. */
  private final SequencedSet<Channel> inLine = new LinkedHashSet<>();

  /** Admitted, with a valid token. The search for an unused one goes round them. */
  private final SequencedSet<Channel> known = new LinkedHashSet<>();

  private final Set<Channel> closing = new HashSet<>();

  public Connections(int limit) {
    this(limit, CallLoop::nowMs);
  }

  Connections(int limit, LongSupplier clockMs) {
    this.limit = limit;
    this.clockMs = clockMs;
  }

  public int open() {
    return admitted.get();
  }

  public int limit() {
    return limit;
  }

  int workersLimit() {
    return Thresholds.workersAmong(limit);
  }

  boolean isNearlyFull() {
    return admitted.get() > NEARLY_FULL * limit;
  }

  synchronized void opened(Channel channel) {
    long nowMs = clockMs.getAsLong();
    Map.Entry<Channel, Long> oldest = strangers.firstEntry();
    if (strangers.size() + inLine.size() >= MAX_STRANGERS) {
      evict(oldest == null ? inLine.getFirst() : oldest.getKey());
    } else if (oldest != null && admitted.get() >= limit && isUnused(oldest.getKey(), nowMs)) {
      evict(oldest.getKey());
    }
    if (admitted.get() >= limit) {
      evictUnused(known);
    }
    if (admitted.get() < limit) {
      admit(channel);
    } else {
      turnAway(channel);
    }
    channel.closeFuture().addListener(_ -> closed(channel));
  }

  /** Whether a connection that has said who it is may stay. */
  boolean admits(Channel channel, boolean worker) {
    return admits(channel, worker, workersLimit());
  }

  /**
   * New machines may have filled the workers' share, and this one must not lose its jobs for it.
   */
  boolean admitsLeaseHolder(Channel channel) {
    return admits(channel, true, workersLimit() + limit / FOR_LEASE_HOLDERS);
  }

  private synchronized boolean admits(Channel channel, boolean worker, int mostWorkers) {
    if (workers.contains(channel)) {
      return true;
    }
    if (worker && holdsOrAwaitsPlace(channel)) {
      if (workers.size() >= workersLimit()) {
        evictUnused(workers);
      }
      if (workers.size() >= mostWorkers) {
        turnAway(channel);
        return false;
      }
      if (overLimit.contains(channel) && admitted.get() >= limit) {
        evictCaller();
      }
    }
    if (admitted.get() < limit && overLimit.remove(channel)) {
      admit(channel);
    }
    if (worker && maybeCallers.remove(channel)) {
      workers.add(channel);
      return true;
    }
    return maybeCallers.contains(channel);
  }

  /** The wait for a handshake is this server's doing, and does not count against a worker. */
  synchronized void joinsLine(Channel worker) {
    if (strangers.remove(worker) != null) {
      inLine.add(worker);
    }
  }

  synchronized void leavesLine(Channel channel) {
    if (inLine.remove(channel)) {
      strangers.put(channel, clockMs.getAsLong());
    }
  }

  synchronized void showedToken(Channel channel) {
    if (strangers.remove(channel) != null) {
      known.add(channel);
    }
  }

  private boolean holdsOrAwaitsPlace(Channel channel) {
    return maybeCallers.contains(channel) || overLimit.contains(channel);
  }

  private void admit(Channel channel) {
    admitted.incrementAndGet();
    strangers.put(channel, clockMs.getAsLong());
    maybeCallers.add(channel);
  }

  /** It stays for long enough to be told so. */
  private void turnAway(Channel channel) {
    if (overLimit.contains(channel)) {
      return;
    }
    release(channel);
    if (overLimit.size() >= MAX_OVER_LIMIT) {
      evict(overLimit.getFirst());
    }
    overLimit.add(channel);
    var _ =
        channel
            .parent()
            .eventLoop()
            .schedule(() -> dropIfOverLimit(channel), OVER_LIMIT_FOR_S, SECONDS);
  }

  /** The oldest, but it passes over busy ones, which are few and carry most of the calls. */
  private void evictCaller() {
    int mayPass = Math.min(SEARCHED, maybeCallers.size());
    while (mayPass-- > 0 && ClientConnection.isBusy(maybeCallers.getFirst())) {
      maybeCallers.addLast(maybeCallers.getFirst());
    }
    if (!maybeCallers.isEmpty()) {
      evict(maybeCallers.getFirst());
    }
  }

  private void evictUnused(SequencedSet<Channel> among) {
    long nowMs = clockMs.getAsLong();
    for (int left = Math.min(SEARCHED, among.size()); left > 0; left--) {
      Channel next = among.getFirst();
      among.addLast(next);
      if (isUnused(next, nowMs)) {
        evict(next);
        return;
      }
    }
  }

  private boolean isUnused(Channel channel, long nowMs) {
    Long strangerSinceMs = strangers.get(channel);
    return strangerSinceMs == null
        ? ClientConnection.isUnusedAt(channel, nowMs)
        : nowMs - strangerSinceMs > STRANGERS_GRACE_MS;
  }

  /** Closes one whose place is wanted for another. */
  private void evict(Channel channel) {
    release(channel);
    closing.add(channel);
    paceAccepting(channel);
    ClientConnection.drop(channel);
  }

  private void release(Channel channel) {
    strangers.remove(channel);
    inLine.remove(channel);
    known.remove(channel);
    overLimit.remove(channel);
    if (maybeCallers.remove(channel) || workers.remove(channel)) {
      admitted.decrementAndGet();
    }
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
    release(channel);
    if (closing.remove(channel)) {
      paceAccepting(channel);
    }
  }
}
