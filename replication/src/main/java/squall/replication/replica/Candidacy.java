package squall.replication.replica;

import static squall.replication.peers.Roster.STALL_MS;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import squall.platform.Network.Traffic;
import squall.replication.log.Rank;
import squall.replication.wire.Envelope;

/**
 * The ballots of this replica's latest election. A new term would void the votes that are on their
 * way, so the election stays open while a voter that still sends pulses has yet to answer.
 */
final class Candidacy {
  /** A voter may never answer: it ignores a log that is below its floor. */
  private static final long PATIENCE_MS = 8_000;

  private final ReplicaContext context;
  private final LongSupplier clockMs;
  private final Map<String, Envelope> unanswered = new TreeMap<>();

  /** Candidates of the same term that are left to try again first, or the vote would split anew. */
  private final Set<String> rivals = new TreeSet<>();

  private int term;
  private long begunAtMs;

  /** The clock runs slow on a starved loop, where a vote takes longer too. */
  Candidacy(ReplicaContext context, LongSupplier clockMs) {
    this.clockMs = clockMs;
    this.context = context;
  }

  void asked(String voter, Envelope ballot) {
    if (ballot.getTerm() != term) {
      term = ballot.getTerm();
      begunAtMs = clockMs.getAsLong();
      unanswered.clear();
      rivals.clear();
    }
    unanswered.put(voter, ballot);
  }

  void answered(String voter, int itsTerm) {
    if (itsTerm == term) {
      unanswered.remove(voter);
    }
  }

  /** The better log goes first, and of equal logs the lower name. */
  void heardRival(String rival, int itsTerm, Rank theirs) {
    int order =
        theirs.compareTo(
            new Rank(context.log.era(), context.log.lastTerm(), context.log.lastIndex()));
    if (itsTerm == term && (order > 0 || (order == 0 && rival.compareTo(context.node.self) < 0))) {
      rivals.add(rival);
    }
  }

  /**
   * Says whether the election should stay open, and repeats the ballots that may have been lost.
   */
  boolean prolong() {
    if (term != context.log.term() || clockMs.getAsLong() - begunAtMs >= PATIENCE_MS) {
      return false;
    }
    Map<String, Envelope> awaited = Maps.filterKeys(unanswered, this::present);
    awaited.forEach((voter, ballot) -> context.send(voter, Traffic.CONTROL, ballot.toBuilder()));
    return !awaited.isEmpty() || rivals.stream().anyMatch(this::present);
  }

  private boolean present(String server) {
    return context.node.roster.apartMs(server) < STALL_MS && !context.reportOf(server).getPolling();
  }
}
