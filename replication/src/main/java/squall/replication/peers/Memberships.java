package squall.replication.peers;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import squall.replication.log.Rank;
import squall.replication.wire.Membership;

/** Questions about a membership. */
public final class Memberships {
  private Memberships() {}

  /** Voters, then learners. */
  public static List<String> members(Membership membership) {
    return Stream.concat(membership.getVotersList().stream(), membership.getLearnersList().stream())
        .toList();
  }

  public static List<String> members(List<Membership> memberships) {
    return memberships.stream().flatMap(each -> members(each).stream()).distinct().toList();
  }

  public static boolean votes(Membership membership, String server) {
    return membership.getVotersList().contains(server);
  }

  /** Whether the servers are a majority of the voters of each of the memberships. */
  public static boolean isMajority(Collection<String> servers, List<Membership> memberships) {
    return memberships.stream()
        .map(Membership::getVotersList)
        .allMatch(voters -> 2 * voters.stream().filter(servers::contains).count() > voters.size());
  }

  public static Rank rank(Membership membership) {
    return new Rank(membership.getEra(), membership.getTerm(), membership.getIndex());
  }

  /** So many voters have been declared lost that the rest can never be a majority. */
  public static boolean stranded(Membership membership, Roster roster) {
    long lost = membership.getVotersList().stream().filter(roster::lost).count();
    return lost > 0 && 2 * lost >= membership.getVotersCount();
  }
}
