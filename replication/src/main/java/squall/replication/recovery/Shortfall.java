package squall.replication.recovery;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.replication.log.Rank;
import squall.replication.wire.Position;

/**
 * What a replica's {@link SyncWatermark} has shown its disk to have lost. It is noted in the mark
 * and on the disk, so that it outlasts another old disk or a reboot, until the replica has caught
 * up or an operator accepts the loss.
 */
final class Shortfall {
  private static final Logger LOG = LoggerFactory.getLogger(Shortfall.class);

  private final RecoveryContext context;
  private boolean exists;
  private boolean noted;
  private Rank had = Rank.NONE;

  Shortfall(RecoveryContext context) {
    this.context = context;
  }

  /** At the start, before anything is written. */
  void measure() {
    Position note = context.storage.identity().getShortfallsMap().get(context.group);
    noted = note != null;
    Rank before = note == null ? Rank.NONE : Rank.of(note);
    Rank highest = before.below(context.mark.highest()) ? context.mark.highest() : before;
    if (context.log.syncedRank().below(highest)) {
      LOG.warn(
          "This server's copy of {} ends at entry {}, but it once had entry {}. Its disk is old,"
              + " empty or damaged.",
          context,
          context.log.lastIndex(),
          highest.index());
      note(highest);
    }
    exists = context.mark.isAheadOf(context.log) || !had.equals(Rank.NONE);
    // No term is used twice, or two different entries could look the same.
    context.log.raiseTerm(Math.max(had.term(), context.mark.term()));
  }

  /** Whether the disk lacks a term or an entry that it once had. */
  boolean exists() {
    return exists;
  }

  /** The last entry that the log once had, if it no longer does. Otherwise {@link Rank#NONE}. */
  Rank had() {
    return had;
  }

  /** An operator gives up the lost entries that no server has. The rest are still missed. */
  void giveUpBeyond(Rank left) {
    if (!left.below(had)) {
      return;
    }
    LOG.warn("On an operator's word, {} gives up its entries after {}.", context, left.index());
    context.log.raiseTerm(LossTerms.afterLoss(context.log.term()));
    context.mark.follow(context.log.syncedTerm(), context.log.syncedRank(), context.mark.floor());
    if (context.log.syncedRank().below(left)) {
      note(left);
    } else {
      end();
    }
  }

  void end() {
    exists = false;
    had = Rank.NONE;
    context.mark.setLost(had);
    if (noted) {
      noted = false;
      context.storage.amend(identity -> identity.removeShortfalls(context.group));
    }
  }

  private void note(Rank last) {
    had = last;
    context.mark.setLost(had);
    noted = true;
    context.storage.amend(identity -> identity.putShortfalls(context.group, last.position()));
  }
}
