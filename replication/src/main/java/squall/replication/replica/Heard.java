package squall.replication.replica;

import java.util.Collection;
import java.util.Comparator;
import squall.replication.log.Rank;
import squall.replication.wire.Membership;
import squall.replication.wire.PollAnswer;

/** One server's answer to a {@link RestartPoll}. */
record Heard(String server, long start, int term, PollAnswer answer) {
  static final Comparator<Heard> BY_LOG =
      Comparator.comparing(Heard::rank).thenComparingLong(Heard::settled);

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

  /** Whether these are a majority of each of its memberships, from the last committed one on. */
  boolean isMajority(Collection<Heard> servers) {
    return answer.getMembershipsList().stream()
        .allMatch(
            membership ->
                2 * servers.stream().filter(s -> Memberships.votes(membership, s.server)).count()
                    > membership.getVotersCount());
  }

  /** Whether its log has the last membership that another knows to be committed. */
  boolean knowsMembersOf(Heard other) {
    return rank().era() == other.rank().era()
        && (other.settled() <= settled()
            || answer.getMembershipsList().contains(other.answer.getMemberships(0)));
  }

  /** Whether no mark that it left on another machine can be resumed with the help of these. */
  boolean hasAnnouncedItselfTo(Collection<Heard> members) {
    return answer.getJoined()
        || members.stream()
            .allMatch(
                m -> m.server.equals(server) || answer.getWithdrawnByList().contains(m.start));
  }

  /** Whether it takes part already, or else holds the ticket that another now issues to it. */
  boolean isAcceptedBy(Heard other) {
    long held = answer.getTickets().getHeldOrDefault(other.server, 0);
    return answer.getJoined()
        || server.equals(other.server)
        || (held != 0 && held == other.answer.getTickets().getIssuedOrDefault(server, 0));
  }

  private long settled() {
    return blank() ? 0 : answer.getMemberships(0).getIndex();
  }
}
