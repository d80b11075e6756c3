package squall.replication.directory;

import java.util.ArrayList;
import java.util.List;
import squall.replication.peers.Roster;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Report;

/** What the status says of servers that have gone back in time. */
final class LostHistories {
  private LostHistories() {}

  static List<String> problems(Roster roster) {
    List<String> problems = new ArrayList<>();
    for (String name : roster.names().stream().filter(roster::reachable).toList()) {
      List<Report> reports = roster.pulse(name).getReportsList();
      reports.stream()
          .filter(Report::hasMissing)
          .findFirst()
          .ifPresent(report -> problems.add(describeMissing(roster, name, report.getMissing())));
      List<String> parted =
          reports.stream().flatMap(it -> it.getPartedMap().keySet().stream()).distinct().toList();
      if (!parted.isEmpty()) {
        problems.add(
            "The history of server %s has parted from that of %s, so they ignore each other. Keep their data folders."
                .formatted(name, String.join(", ", parted)));
      }
    }
    return problems;
  }

  private static String describeMissing(Roster roster, String name, CommitPosition entry) {
    boolean ofPartition = entry.getGroup() < roster.directory().getPartitions();
    return ("Server %1$s lacks acknowledged work, such as entry %2$d of %3$s: a disk or a machine"
            + " has gone back in time. If other servers have that work, stop those that lack it and"
            + " declare them lost there. To go on without it: `squall cluster trust %1$s"
            + " --accept-loss`")
        .formatted(
            name,
            entry.getIndex(),
            ofPartition ? "partition " + entry.getGroup() : "the directory");
  }
}
