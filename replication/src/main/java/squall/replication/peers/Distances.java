package squall.replication.peers;

import java.util.List;
import java.util.stream.IntStream;
import squall.replication.wire.Report;

/**
 * The part of a command's time that is mere distance: the way from this server to the partition's
 * leader, and from there to its nearest majority. It says nothing of load. The control loop works
 * it out from the usual round trips in the pulses, and any thread may ask.
 */
public final class Distances {
  private final Roster roster;

  /** By partition, or empty where all servers are near each other. */
  private volatile int[] commandsMs = {};

  Distances(Roster roster) {
    this.roster = roster;
  }

  public int ofCommandMs(int partition) {
    int[] known = commandsMs;
    return partition < known.length ? known[partition] : 0;
  }

  void review() {
    boolean anyFar = roster.names().stream().anyMatch(it -> roster.pulse(it).getUsualMsCount() > 0);
    commandsMs =
        IntStream.range(0, anyFar ? roster.directory().getPartitions() : 0)
            .map(this::workOutMs)
            .toArray();
  }

  private int workOutMs(int partition) {
    Report report = roster.leaderReport(partition);
    if (report == null) {
      return ofCommandMs(partition);
    }
    String leader = report.getLeader();
    List<String> voters = report.getMembership().getVotersList();
    int majorityMs =
        voters.stream()
            .filter(roster::reachable)
            .mapToInt(voter -> betweenMs(leader, voter))
            .sorted()
            .skip(voters.size() / 2)
            .findFirst()
            .orElse(0);
    return betweenMs(roster.self(), leader) + majorityMs;
  }

  private int betweenMs(String one, String other) {
    return roster.pulse(one).getUsualMsOrDefault(other, 0);
  }
}
