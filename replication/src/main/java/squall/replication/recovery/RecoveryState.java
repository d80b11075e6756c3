package squall.replication.recovery;

import java.util.List;
import java.util.stream.Stream;
import squall.replication.peers.Roster;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Report;

/**
 * What stands between one replica and its work, as its pulses tell. The status words it, and the
 * healer takes no server off the list while any is unsound. Where several hold, it is the one that
 * must be mended first.
 */
public sealed interface RecoveryState {
  /** It takes part, or will by itself once it has polled and caught up. */
  record Sound() implements RecoveryState {}

  /** It has restarted, and servers that may hold what it forgot have not answered. */
  record Waiting(List<String> awaited, boolean trustable) implements RecoveryState {}

  /** Most voters are empty, or once had more than any log holds. The awaited may have that. */
  record MostForgot(List<String> emptied, List<String> setBack, List<String> awaited)
      implements RecoveryState {}

  /** Every server has answered, and none has a copy. */
  record NoCopy() implements RecoveryState {}

  /** Its history lacks an entry that was acknowledged. */
  record GoneBack(CommitPosition missing) implements RecoveryState {}

  /** Its history and those of these servers contradict each other. */
  record Parted(List<String> from) implements RecoveryState {}

  /** Most voters agree on another state than its own. */
  record Outvoted() implements RecoveryState {}

  /** Servers whose answers would let it go on. */
  default List<String> awaited() {
    return List.of();
  }

  static RecoveryState of(Report report) {
    if (report.hasMissing()) {
      return new GoneBack(report.getMissing());
    } else if (report.getNoCopy()) {
      return new NoCopy();
    } else if (report.getEmptiedCount() + report.getSetBackCount() > 0) {
      return new MostForgot(
          report.getEmptiedList(), report.getSetBackList(), report.getWaitsForList());
    } else if (report.getPartedCount() > 0) {
      return new Parted(report.getPartedMap().keySet().stream().sorted().toList());
    } else if (report.getWaitsForCount() > 0) {
      return new Waiting(report.getWaitsForList(), report.getHoldsData() && !report.getDiskIsOld());
    }
    return report.getOutvoted() ? new Outvoted() : new Sound();
  }

  /** Of a server's replicas, as last heard. */
  static Stream<RecoveryState> at(Roster roster, String server) {
    return roster.pulse(server).getReportsList().stream().map(RecoveryState::of);
  }

  /** Whether any replica, as last heard, lacks acknowledged work. */
  static boolean anyGoneBack(Roster roster) {
    return roster.names().stream()
        .flatMap(server -> roster.pulse(server).getReportsList().stream())
        .anyMatch(Report::hasMissing);
  }

  /** Whether no replica within reach needs an absent server or an operator. */
  static boolean allSound(Roster roster) {
    return roster.names().stream()
        .filter(roster::reachable)
        .flatMap(server -> at(roster, server))
        .allMatch(Sound.class::isInstance);
  }
}
