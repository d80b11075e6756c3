package squall.replication.recovery;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import squall.replication.log.Rank;
import squall.replication.peers.Memberships;
import squall.replication.wire.Membership;
import squall.replication.wire.PollAnswer;

/** One server's answer to a {@link RestartPoll}. */
record ServerAnswer(String server, long start, int term, PollAnswer answer) {
  static final Comparator<ServerAnswer> BY_LOG =
      Comparator.comparing(ServerAnswer::rank).thenComparingLong(ServerAnswer::settled);

  static List<String> servers(Collection<ServerAnswer> answers) {
    return answers.stream().map(ServerAnswer::server).toList();
  }

  Rank rank() {
    int era = blank() ? 0 : latest().getEra();
    return new Rank(era, answer.getLastTerm(), answer.getLastIndex());
  }

  Membership latest() {
    return answer.getMembershipsList().getLast();
  }

  boolean blank() {
    return answer.getMembershipsCount() == 0;
  }

  /** Whether it holds nothing, or its log once had an entry that is beyond another's. */
  boolean forgot(ServerAnswer other) {
    return blank() || other.rank().below(Rank.of(answer.getHad()));
  }

  /**
   * Whether it has seen a better log than another's, and so cannot vouch for that one's members.
   */
  boolean knowsBetterThan(ServerAnswer other) {
    return other.rank().below(Rank.of(answer.getFloor()));
  }

  /** Whether these are a majority of each of its memberships, from the last committed one on. */
  boolean isMajority(Collection<ServerAnswer> servers) {
    return Memberships.isMajority(servers(servers), answer.getMembershipsList());
  }

  long incarnation() {
    return incarnationOf(server);
  }

  /** Whether it has recorded the very incarnation that another answered under. */
  boolean knows(ServerAnswer other) {
    return incarnationOf(other.server) == other.incarnation();
  }

  /** Whether another takes part already, or else this one knows no other incarnation of it. */
  boolean accepts(ServerAnswer other) {
    return other.answer.getJoined()
        || knows(other)
        || incarnationOf(other.server) == Incarnations.NONE;
  }

  private long incarnationOf(String name) {
    return answer.getIncarnationsOrDefault(name, Incarnations.NONE);
  }

  private long settled() {
    return blank() ? 0 : answer.getMemberships(0).getIndex();
  }
}
