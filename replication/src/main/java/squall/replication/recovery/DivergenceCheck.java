package squall.replication.recovery;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.replication.ReplicatedStateMachine;
import squall.replication.wire.Report;
import squall.replication.wire.StateHash;

/**
 * Finds out whether a majority of the voters agree on another state than this replica's. Two that
 * differ cannot tell which is wrong, so less than that decides nothing. Hashes are of samples, so a
 * later match clears nothing: only a new copy or an operator does.
 */
final class DivergenceCheck {
  private static final Logger LOG = LoggerFactory.getLogger(DivergenceCheck.class);

  /** Enough for replicas that lag a little to meet at one entry. */
  private static final int KEPT = 4;

  private final RecoveryContext context;
  private final Deque<StateHash> recent = new ArrayDeque<>();
  private long lineage;
  private boolean outvoted;

  DivergenceCheck(RecoveryContext context) {
    this.context = context;
  }

  /** The replica now has the copy of this lineage. */
  void begin(long lineage) {
    this.lineage = lineage;
    recent.clear();
    Long noted = context.storage.identity().getOutvotedMap().get(context.group);
    outvoted = noted != null && noted == lineage && !context.log.blank();
  }

  boolean outvoted() {
    return outvoted;
  }

  /** An operator takes this copy as it is. Voters that still contradict it outvote it again. */
  void overrule() {
    if (outvoted) {
      LOG.warn("On an operator's word, this server's copy of {} answers again.", context);
      outvoted = false;
      context.storage.amend(identity -> identity.removeOutvoted(context.group));
    }
  }

  void tick(ReplicatedStateMachine.@Nullable Fingerprint latest) {
    if (latest != null && (recent.isEmpty() || recent.getLast().getIndex() != latest.index())) {
      recent.add(StateHash.newBuilder().setIndex(latest.index()).setHash(latest.hash()).build());
      if (recent.size() > KEPT) {
        recent.remove();
      }
    }
    if (!outvoted && recent.stream().anyMatch(this::contradicted)) {
      LOG.error(
          "Most copies of {} differ from this server's, which answers no more for it.", context);
      outvoted = true;
      long of = lineage;
      context.storage.amend(identity -> identity.putOutvoted(context.group, of));
    }
  }

  void describe(Report.Builder report) {
    report.addAllHashes(recent).setOutvoted(outvoted);
  }

  private boolean contradicted(StateHash own) {
    List<String> voters = context.log.membership().getVotersList();
    return voters.stream()
        .filter(voter -> !voter.equals(context.self))
        .map(context::reportOf)
        .filter(report -> report.getEra() == context.log.era())
        .flatMap(report -> report.getHashesList().stream())
        .filter(theirs -> theirs.getIndex() == own.getIndex() && !theirs.equals(own))
        .collect(groupingBy(StateHash::getHash, counting()))
        .values()
        .stream()
        .anyMatch(agreeing -> 2 * agreeing > voters.size());
  }
}
