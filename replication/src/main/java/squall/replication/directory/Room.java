package squall.replication.directory;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.replication.peers.Roster;
import squall.replication.wire.Report;

/** Which servers' disks have room for which replicas, by the last pulses and for one plan. */
final class Room {
  /** Sizes are estimates, and a disk should not end up just at its reserve. */
  private static final double MARGIN = 1.125;

  private final Roster roster;
  private final Map<Integer, Long> sizes = new HashMap<>();
  private final Map<String, Long> promised = new HashMap<>();

  Room(Roster roster) {
    this.roster = roster;
    for (int group = 0; group <= roster.directory().getPartitions(); group++) {
      for (String server : roster.placement(group).getServersList()) {
        promise(group, server);
      }
    }
  }

  boolean fits(int group, String server) {
    return roster.report(server, group).getHoldsData()
        || (!heldBack(roster.leaderReport(group), server)
            && promised.getOrDefault(server, 0L) + size(group)
                < roster.pulse(server).getRoomBytes());
  }

  /** Sets room aside for a copy, unless the server has it already. */
  void promise(int group, String server) {
    if (!roster.report(server, group).getHoldsData()) {
      promised.merge(server, size(group), Long::sum);
    }
  }

  /**
   * Whether a server came down to its reserve while it was sent a new replica, and gets no more.
   */
  static boolean ranOut(Roster roster, int group, String server) {
    Report leader = roster.leaderReport(group);
    return leader != null
        && leader.getMembership().getLearnersList().contains(server)
        && (roster.pulse(server).getBelowReserve() || heldBack(leader, server))
        && !roster.report(server, group).getKeepingUp();
  }

  private static boolean heldBack(@Nullable Report leader, String server) {
    return leader != null && leader.getCrowdedOutList().contains(server);
  }

  private long size(int group) {
    return sizes.computeIfAbsent(group, _ -> (long) (MARGIN * largestCopy(group)));
  }

  private long largestCopy(int group) {
    return roster.names().stream()
        .filter(roster::reachable)
        .mapToLong(server -> roster.report(server, group).getStoredBytes())
        .max()
        .orElse(0);
  }
}
