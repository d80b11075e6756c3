package squall.replication.replica;

import static squall.replication.peers.Roster.STALL_MS;

import java.util.List;
import squall.replication.log.GroupLog;
import squall.replication.peers.Roster;

/**
 * Times how long a replica's log has had no new command although it heard a majority of the voters.
 * If the replica is elected, all in its group's log is at least that old.
 */
final class Interregnum {
  private final ReplicaContext context;
  private final GroupLog log;
  private final Roster roster;
  private long lastIndex;
  private int lastTerm;
  private long countedUntilMs;
  private long lengthMs;
  private boolean hadMajority;

  Interregnum(ReplicaContext context) {
    this.context = context;
    log = context.log;
    roster = context.node.roster;
    countedUntilMs = roster.awakeMs(context.loop.nowMs());
  }

  /** Call it whenever the log may have changed. An election's own entry ends nothing. */
  void watchLog() {
    if (log.lastIndex() != lastIndex || log.lastTerm() != lastTerm) {
      if (log.lastIndex() != lastIndex + 1 || log.lastTerm() == lastTerm) {
        lengthMs = 0;
        countedUntilMs = roster.awakeMs(context.loop.nowMs());
      }
      lastIndex = log.lastIndex();
      lastTerm = log.lastTerm();
    }
  }

  /** Call it once a tick too. */
  long lengthMs() {
    watchLog();
    long nowMs = roster.awakeMs(context.loop.nowMs());
    boolean majority = hearsMajority();
    if (hadMajority && majority) {
      lengthMs += nowMs - countedUntilMs;
    }
    hadMajority = majority;
    countedUntilMs = nowMs;
    return lengthMs;
  }

  private boolean hearsMajority() {
    List<String> voters = log.membership().getVotersList();
    return 2 * voters.stream().filter(this::canVote).count() > voters.size();
  }

  private boolean canVote(String voter) {
    return roster.apartMs(voter) < STALL_MS
        && !roster.pulse(voter).getLogFailing()
        && !context.reportOf(voter).getPolling();
  }
}
