package squall.replication.replica;

import static squall.replication.peers.Roster.STALL_MS;

import java.util.List;
import squall.replication.peers.Roster;
import squall.replication.wire.Report;

/** Times how long a replica has had no leader, while a majority was there to elect one. */
final class Vacancy {
  private final Seat seat;
  private long lastedMs;
  private long countedUntilMs;
  private boolean hadMajority;

  Vacancy(Seat seat) {
    this.seat = seat;
  }

  /** It has heard a leader, or has been one. So all of its log is older than this moment. */
  void filled() {
    lastedMs = 0;
    hadMajority = false;
  }

  void tick() {
    long nowMs = seat.site.roster.awakeMs(seat.loop.nowMs());
    List<String> voters = seat.log.membership().getVotersList();
    boolean hasMajority = 2 * voters.stream().filter(this::canVote).count() > voters.size();
    if (hadMajority && hasMajority) {
      lastedMs += nowMs - countedUntilMs;
    }
    hadMajority = hasMajority;
    countedUntilMs = nowMs;
  }

  long lastedMs() {
    return lastedMs;
  }

  private boolean canVote(String voter) {
    Roster roster = seat.site.roster;
    Report report = seat.reportOf(voter);
    return roster.apartMs(voter) < STALL_MS
        && report.getTerm() > 0
        && !report.getPolling()
        && !roster.pulse(voter).getDiskFull();
  }
}
