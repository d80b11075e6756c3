package squall.replication.recovery;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.replication.Answer;
import squall.replication.log.GroupLog;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Report;
import squall.replication.wire.TermStart;

/**
 * Proof that a group has gone back in time: a position that was committed, and that its history
 * lacks. A caller or a returning server brings it. It is kept on the disk and passed to the other
 * replicas, and none answers until an operator has accepted the loss.
 */
final class MissingWork {
  private static final Logger LOG = LoggerFactory.getLogger(MissingWork.class);

  private final RecoveryContext context;
  private final GroupLog log;
  private @Nullable CommitPosition proof;

  MissingWork(RecoveryContext context) {
    this.context = context;
    this.log = context.log;
    proof = context.storage.identity().getMissingMap().get(context.group);
  }

  boolean exists() {
    return proof != null;
  }

  Optional<CommitPosition> proof() {
    return Optional.ofNullable(proof);
  }

  /** The term of the missing entry, or 0. */
  int term() {
    return proof == null ? 0 : proof.getTerm();
  }

  /**
   * Whether the log up to an entry lacks a position that it must answer for. One of former voters
   * does not count: their old disks can run beside a sound group.
   */
  boolean isShownBy(CommitPosition position, long through) {
    return position.getVotersIndex() >= log.votersIndexAt(through) && isOwed(position, through);
  }

  void note(CommitPosition position) {
    if (proof == null && isOwed(position, log.commit())) {
      LOG.error(
          "This server's copy of {} lacks entry {} of term {}, which was acknowledged. It answers"
              + " nothing more. See `squall cluster status`.",
          context,
          position.getIndex(),
          position.getTerm());
      boolean onlyItsCheckTells =
          log.hasAnotherAt(position) && !log.terms().contradicts(position, log.commit());
      CommitPosition lasting =
          onlyItsCheckTells ? position.toBuilder().setDiffers(true).build() : position;
      proof = lasting;
      context.storage.amend(identity -> identity.putMissing(context.group, lasting));
    }
  }

  /** That the peer's log has another entry there says nothing of a log that has this very one. */
  void noteFromPeer(CommitPosition position) {
    boolean hasIt =
        position.getIndex() > log.baseIndex() && log.surelyIncludes(position, log.lastIndex());
    if (!hasIt) {
      note(position);
    }
  }

  void tick() {
    if (proof != null && !isOwed(proof, log.commit())) {
      end();
    }
  }

  void end() {
    if (proof != null) {
      proof = null;
      context.storage.amend(identity -> identity.removeMissing(context.group));
    }
  }

  void describe(Report.Builder report) {
    if (proof != null) {
      report.setMissing(proof);
    }
  }

  Answer refusal() {
    return new Answer.Refused(
        "Server %s has gone back in time: %s lacks acknowledged work. See `squall cluster status`."
            .formatted(context.self, context));
  }

  /** What came before an operator's last word was given up by it. */
  private boolean isOwed(CommitPosition position, long through) {
    TermStart own = log.terms().at(through);
    boolean givenUp =
        own != null
            && (position.getOverruledMs() < own.getOverruledMs()
                || position.getTerm() < LossTerms.firstOfBlock(own.getTerm()));
    return !givenUp && (position.getDiffers() || !log.includes(position, through));
  }
}
