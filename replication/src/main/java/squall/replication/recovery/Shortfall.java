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

  private final RecoveryContext seat;
  private boolean exists;
  private boolean noted;
  private Rank had = Rank.NONE;

  Shortfall(RecoveryContext seat) {
    this.seat = seat;
  }

  /** At the start, before anything is written. */
  void measure() {
    Position note = seat.storage.identity().getShortfallsMap().get(seat.group);
    noted = note != null;
    Rank before = note == null ? Rank.NONE : Rank.of(note);
    Rank highest = before.below(seat.mark.highest()) ? seat.mark.highest() : before;
    if (seat.log.syncedRank().below(highest)) {
      LOG.warn(
          "This server's copy of {} ends at entry {}, but it once had entry {}. Its disk is old,"
              + " empty or damaged.",
          seat,
          seat.log.lastIndex(),
          highest.index());
      note(highest);
    }
    exists = seat.mark.isAheadOf(seat.log) || !had.equals(Rank.NONE);
    // No term is used twice, or two different entries could look the same.
    seat.log.raiseTerm(Math.max(had.term(), seat.mark.term()));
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
    LOG.warn("On an operator's word, {} gives up its entries after {}.", seat, left.index());
    seat.log.raiseTerm(LossTerms.afterLoss(seat.log.term()));
    seat.mark.follow(seat.log.syncedTerm(), seat.log.syncedRank(), seat.mark.floor());
    if (seat.log.syncedRank().below(left)) {
      note(left);
    } else {
      end();
    }
  }

  void end() {
    exists = false;
    had = Rank.NONE;
    seat.mark.setLost(had);
    if (noted) {
      noted = false;
      seat.storage.amend(identity -> identity.removeShortfalls(seat.group));
    }
  }

  private void note(Rank last) {
    had = last;
    seat.mark.setLost(had);
    noted = true;
    seat.storage.amend(identity -> identity.putShortfalls(seat.group, last.position()));
  }
}
