package squall.rig.traffic;

import java.util.ArrayList;
import java.util.List;

/** Opens a new connection for each status read. */
final class ConnectionFlood extends Sender {
  /** Keeps a process with its most loops inside its limit of open files. */
  private static final int MAX_OPEN = 2_000;

  private static final long GIVE_UP_MS = 10_000;

  private final class Visit {
    final long dueMs;
    final Connection connection;
    long closeMs;
    boolean counted;

    Visit(int server, long dueMs) {
      this.dueMs = dueMs;
      closeMs = dueMs + GIVE_UP_MS;
      connection = share.dialer().open(server, share.loop(), Connection.Reading.FAST, this::read);
    }

    void read() {
      reads.start(connection, reads.pick(), this::end);
      connection.flush();
    }

    void end(Outcome outcome) {
      if (!counted) {
        counted = true;
        closeMs = share.nowMs() + holdMs;
        count(outcome, dueMs);
      }
    }

    void close() {
      connection.close();
      end(Outcome.FAILED);
    }
  }

  private final StatusReads reads;
  private final long holdMs;
  private final List<Visit> open = new ArrayList<>();

  ConnectionFlood(Share share, long holdMs) {
    super(share);
    this.holdMs = holdMs;
    reads = new StatusReads(share, 0);
  }

  @Override
  boolean send(long dueMs) {
    return open.size() < MAX_OPEN
        && open.add(new Visit(share.random().nextInt(share.dialer().servers()), dueMs));
  }

  @Override
  void flush() {}

  @Override
  void tick() {
    long nowMs = share.nowMs();
    open.stream()
        .filter(visit -> visit.connection.isClosed() || nowMs >= visit.closeMs)
        .forEach(Visit::close);
    open.removeIf(visit -> visit.counted && visit.connection.isClosed());
  }

  @Override
  void close() {
    open.forEach(Visit::close);
  }
}
