package squall.rig.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** A share's connections, equally many to each server. They take calls in turn. */
final class Pool {
  private static final long REOPEN_EVERY_MS = 500;

  /** Tries to start a call. */
  interface Attempt {
    boolean startOn(Connection connection, int server);
  }

  private final Share share;
  private final IntFunction<Connection.Reading> reading;
  private final int servers;
  private final List<Connection> connections = new ArrayList<>();

  /** Those that take no more calls, and may still have some open. */
  private final List<Connection> replaced = new ArrayList<>();

  private int next;
  private long reopenedMs;

  /** Opens the connections. {@code reading} is given each one's number among its server's. */
  Pool(Share share, IntFunction<Connection.Reading> reading) {
    this.share = share;
    this.reading = reading;
    servers = share.dialer().servers();
    while (connections.size() < Math.ceilDiv(share.connections(), servers) * servers) {
      connections.add(open(connections.size()));
    }
    next = share.random().nextInt(connections.size());
  }

  /** Offers a call to the next connection of each server. Returns whether one took it. */
  boolean offer(Attempt attempt) {
    for (int tries = 0; tries < servers; tries++) {
      next = (next + 1) % connections.size();
      if (attempt.startOn(connections.get(next), next % servers)) {
        return true;
      }
    }
    return false;
  }

  /** The same for one server alone. */
  boolean offer(int server, Attempt attempt) {
    next = (next + 1) % connections.size();
    return attempt.startOn(connections.get(next - next % servers + server), server);
  }

  List<Connection> connections() {
    return connections;
  }

  void flush() {
    connections.forEach(Connection::flush);
  }

  /** Replaces the connections that are over. */
  void reopen() {
    if (share.nowMs() - reopenedMs >= REOPEN_EVERY_MS) {
      reopenedMs = share.nowMs();
      replaced.removeIf(Connection::isClosed);
      for (int place = 0; place < connections.size(); place++) {
        if (connections.get(place).isOver()) {
          replaced.add(connections.set(place, open(place)));
        }
      }
    }
  }

  void close() {
    connections.forEach(Connection::close);
    replaced.forEach(Connection::close);
  }

  private Connection open(int place) {
    return share
        .dialer()
        .open(place % servers, share.loop(), reading.apply(place / servers), () -> {});
  }
}
