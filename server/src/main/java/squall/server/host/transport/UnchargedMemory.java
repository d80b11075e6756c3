package squall.server.host.transport;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds what some of one event loop's connections hold beyond their calls' budgets: requests for
 * any path that are not yet answered, and refusals and the protocol's own replies that are not yet
 * taken. A client that reads holds next to none, so past the limit those with most are closed.
 */
final class UnchargedMemory {
  private final long limitBytes;

  /** As last weighed, which is after each piece of input. Since then it may have shrunk. */
  private final Map<ClientConnection, Long> weights = new HashMap<>();

  private long totalBytes;

  UnchargedMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void weigh(ClientConnection connection) {
    note(connection, connection.unchargedBytes());
    if (totalBytes > limitBytes) {
      shed();
    }
  }

  void forget(ClientConnection connection) {
    note(connection, 0);
  }

  private void note(ClientConnection connection, long bytes) {
    Long before = bytes == 0 ? weights.remove(connection) : weights.put(connection, bytes);
    totalBytes += bytes - (before == null ? 0 : before);
  }

  /** Frees a quarter of the room, so that all are seldom weighed. */
  private void shed() {
    List.copyOf(weights.keySet()).forEach(each -> note(each, each.unchargedBytes()));
    List<Map.Entry<ClientConnection, Long>> byWeight =
        new ArrayList<>(Map.copyOf(weights).entrySet());
    byWeight.sort(Map.Entry.comparingByValue());
    while (totalBytes > limitBytes * 3 / 4 && !byWeight.isEmpty()) {
      ClientConnection heaviest = byWeight.removeLast().getKey();
      forget(heaviest);
      ClientConnection.drop(heaviest.channel);
    }
  }
}
