package squall.server.host.transport;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the replies that one event loop's clients have yet to take. Reads get part of the room,
 * and are refused past it. Other replies, such as leases, must be sent, so past the limit the
 * connection that has been behind for longest is closed.
 */
final class UnsentReplies {
  private static final Logger LOG = LoggerFactory.getLogger(UnsentReplies.class);

  /** A client that has taken no reply for this long loses its connection to one that reads. */
  private static final long STALLED_MS = 5_000;

  /**
   * One that has taken none for this long would not get another page any sooner if it were made.
   */
  private static final long SLOW_MS = 1_000;

  static final ReadyRefusals FULL = new ReadyRefusals("This server's memory for replies is full.");

  /** Stalled readers are dropped and return, so this also bounds the pages made for nothing. */
  private static final long MOST_FOR_READS = 64 << 20;

  private final long limitBytes;
  private final long readsLimitBytes;

  /** Longest behind first. */
  private final SequencedSet<ClientConnection> behind = new LinkedHashSet<>();

  private long totalBytes;

  UnsentReplies(long limitBytes) {
    this.limitBytes = limitBytes;
    readsLimitBytes = Math.min(limitBytes / 2, MOST_FOR_READS);
  }

  int connectionsBehind() {
    return behind.size();
  }

  boolean hasRoomForPage(ClientConnection connection, long bytes) {
    boolean slow =
        connection.unsentBytes > 0 && CallLoop.nowMs() - connection.tookReplyMs > SLOW_MS;
    return !slow && hasRoomForRead(connection, bytes);
  }

  /** Whether a read's reply may be sent. One of any size may, when nothing else is waiting. */
  boolean hasRoomForRead(ClientConnection connection, long bytes) {
    while (totalBytes + bytes > readsLimitBytes && dropIfStalled(STALLED_MS)) {}
    return behind.isEmpty() || connection.unsentBytes + bytes <= readsLimitBytes - totalBytes;
  }

  /**
   * Closes the slowest connection if it has taken nothing for this long, and says whether it did.
   */
  boolean dropIfStalled(long ms) {
    boolean stalled = !behind.isEmpty() && CallLoop.nowMs() - behind.getFirst().tookReplyMs > ms;
    if (stalled) {
      dropSlowest();
    }
    return stalled;
  }

  void add(ClientConnection connection, long bytes) {
    while (totalBytes + bytes > limitBytes && !behind.isEmpty()) {
      dropSlowest();
    }
    if (behind.add(connection)) {
      connection.tookReplyMs = CallLoop.nowMs();
    }
    connection.unsentBytes += bytes;
    totalBytes += bytes;
  }

  void sent(ClientConnection connection, long bytes) {
    long counted = Math.min(bytes, connection.unsentBytes);
    connection.unsentBytes -= counted;
    totalBytes -= counted;
    if (connection.unsentBytes == 0) {
      behind.remove(connection);
    } else {
      connection.tookReplyMs = CallLoop.nowMs();
      behind.addLast(connection);
    }
  }

  private void dropSlowest() {
    ClientConnection slowest = behind.getFirst();
    sent(slowest, slowest.unsentBytes);
    LOG.warn("Dropping {}, which is slow to take its replies.", slowest.channel.remoteAddress());
    ClientConnection.drop(slowest.channel);
  }
}
