package squall.replication.directory;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import squall.replication.peers.Roster;
import squall.replication.recovery.RecoveryState;

/** Judges from the last pulses whether a server may be declared lost. */
final class LossGuard {
  private final Roster roster;

  LossGuard(Roster roster) {
    this.roster = roster;
  }

  /** Why it may not, if so. */
  Optional<String> objection(String name) {
    List<RecoveryState> states =
        roster.names().stream().flatMap(server -> RecoveryState.at(roster, server)).toList();
    if (roster.lost(name)) {
      return Optional.empty();
    } else if (roster.listing(name) == null
        && roster.retired(name) == null
        && states.stream().noneMatch(state -> state.awaited().contains(name))) {
      return Optional.of("The cluster has no server named " + name + ".");
    } else if (roster.isEstranged(name)) {
      return Optional.of(RefusalAdvice.describe(name, requireNonNull(roster.refusal(name))));
    } else if (roster.running(name)
        && states.stream()
            .noneMatch(
                state ->
                    state instanceof RecoveryState.MostForgot most
                        && most.emptied().contains(name))) {
      return Optional.of(
          "Server " + name + " is running. Remove it without --lost, or stop it first.");
    }
    return IntStream.range(0, roster.directory().getPartitions())
        .filter(partition -> mayHoldOnlyCopy(name, partition))
        .mapToObj(
            partition ->
                "Server %s may have the only copy of partition %d. Start it, or another that has one. With no copy left, restore a backup."
                    .formatted(name, partition))
        .findFirst();
  }

  /**
   * A placement says only where a partition should be, and moves on while its holders are away. So
   * it clears no server, and only a server's own word shows that it has a copy.
   */
  private boolean mayHoldOnlyCopy(String name, int partition) {
    boolean mayHold =
        !roster.everHeard(name)
            || roster.report(name, partition).getHoldsData()
            || roster.placement(partition).getServersList().contains(name);
    return mayHold
        && roster.names().stream()
            .filter(other -> !other.equals(name) && !roster.lost(other))
            .noneMatch(other -> roster.report(other, partition).getHoldsData());
  }
}
