package squall.replication.replica;

import java.util.Map;
import java.util.TreeMap;
import squall.replication.wire.Report;

/**
 * The servers that came down to their disk's reserve while this replica sent them a new copy.
 * Dropping that part gives them the same room back, so to send it again at once would keep them at
 * their reserve for good. Each waits until it has more room, or for a time that doubles, since
 * other files may have been the cause.
 */
final class Crowding {
  private static final long FIRST_WAIT_MS = 300_000;
  private static final long LONGEST_WAIT_MS = 3_600_000;
  private static final double GROWTH = 1.125;

  /** A copy that had taken under one part in so many of the room was not why it ran out. */
  private static final long LEAST_SHARE = 64;

  /** The room is what the server had when the snapshot began. */
  private record Try(long roomBytes, long waitMs, long notBeforeMs) {}

  private final ReplicaContext context;
  private final Map<String, Try> tries = new TreeMap<>();

  Crowding(ReplicaContext context) {
    this.context = context;
  }

  void begins(String server) {
    Try last = tries.get(server);
    long waitMs = last == null ? FIRST_WAIT_MS : last.waitMs();
    tries.keySet().retainAll(context.node.roster.names());
    tries.put(server, new Try(roomOf(server), waitMs, Long.MIN_VALUE));
  }

  void ranOut(String server, long sentBytes) {
    Try latest = tries.get(server);
    if (latest != null && sentBytes < latest.roomBytes() / LEAST_SHARE) {
      return;
    }
    tries.computeIfPresent(
        server,
        (_, last) ->
            new Try(
                last.roomBytes(),
                Math.min(2 * last.waitMs(), LONGEST_WAIT_MS),
                context.loop.nowMs() + last.waitMs()));
  }

  void forget(String server) {
    tries.remove(server);
  }

  boolean holdsBack(String server) {
    Try last = tries.get(server);
    return last != null
        && context.loop.nowMs() < last.notBeforeMs()
        && roomOf(server) <= GROWTH * last.roomBytes();
  }

  void describe(Report.Builder report) {
    tries.keySet().stream().filter(this::holdsBack).forEach(report::addCrowdedOut);
  }

  private long roomOf(String server) {
    return context.node.roster.pulse(server).getRoomBytes();
  }
}
