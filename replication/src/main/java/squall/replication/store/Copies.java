package squall.replication.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import squall.replication.peers.Roster;
import squall.replication.wire.Report;

/** What the pulses show of other servers' copies of the data. It belongs to the control loop. */
public final class Copies {
  private final Roster roster;

  /** Each group's committed voters, as its leader last told them. */
  private final Map<Integer, List<String>> voters = new HashMap<>();

  private final Map<String, Integer> lossesAtStart;
  private boolean onlyCopy;

  /** {@code onlyCopy} is what was known before this start. */
  public Copies(Roster roster, boolean onlyCopy) {
    this.roster = roster;
    this.onlyCopy = onlyCopy;
    this.lossesAtStart = roster.losses();
  }

  /**
   * Whether this server holds a group that no other voter does. A listed server may hold nothing.
   */
  public boolean onlyCopy() {
    return onlyCopy;
  }

  /** Looks at the last pulses, and says whether {@link #onlyCopy} has changed. */
  public boolean update() {
    groups().forEach(this::noteVoters);
    boolean was = onlyCopy;
    onlyCopy = groups().anyMatch(this::onlyHere) || (was && voters.size() < groups().count());
    return onlyCopy != was;
  }

  /** Whether most voters of every group are seen to hold all that it has committed. */
  public boolean allHeld() {
    return groups().allMatch(this::held);
  }

  /**
   * Whether a group may go on without entries that it once committed, on an operator's word. What
   * its voters then hold is no proof that an older copy is of no use.
   */
  public boolean mayHaveGivenUp() {
    return !roster.losses().equals(lossesAtStart)
        || voters.values().stream().flatMap(List::stream).anyMatch(roster::lost)
        || roster.names().stream()
            .flatMap(name -> roster.pulse(name).getReportsList().stream())
            .anyMatch(report -> report.getSetBackCount() > 0);
  }

  private void noteVoters(int group) {
    Report leader = roster.leaderReport(group);
    if (leader != null && leader.hasMembership()) {
      voters.put(group, leader.getMembership().getVotersList());
    }
  }

  private boolean onlyHere(int group) {
    List<String> known = voters.getOrDefault(group, roster.placement(group).getServersList());
    return roster.report(roster.self(), group).getHoldsData()
        && known.contains(roster.self())
        && known.stream().noneMatch(name -> !name.equals(roster.self()) && mayHold(name, group));
  }

  private boolean mayHold(String server, int group) {
    Report report = roster.report(server, group);
    boolean emptied = roster.reachable(server) && report.getPolling() && !report.getHoldsData();
    return !roster.lost(server) && !emptied;
  }

  private boolean held(int group) {
    Report leader = roster.leaderReport(group);
    List<String> all = leader == null ? List.of() : leader.getMembership().getVotersList();
    long holding =
        all.stream()
            .filter(name -> roster.reachable(name) && roster.report(name, group).getKeepingUp())
            .count();
    return 2 * holding > all.size();
  }

  private IntStream groups() {
    return IntStream.rangeClosed(0, roster.directory().getPartitions());
  }
}
