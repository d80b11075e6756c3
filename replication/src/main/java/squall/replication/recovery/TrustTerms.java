package squall.replication.recovery;

import java.util.random.RandomGenerator;

/**
 * A replica that goes on without a member, on an operator's word, skips some terms at random. If
 * that word was wrong, the member holds committed entries that the next leader lacks. The skip
 * keeps the new entries from looking the same as those. And it tells every leader that this replica
 * helps to elect, whoever restarts meanwhile, since no vote is given in an earlier term.
 *
 * <p>It is small beside a block of {@link LossTerms}, as a trust is no loss.
 */
public final class TrustTerms {
  private static final int LEAST_SKIP = 500;
  private static final int SPREAD = 250;

  /** Above the spread, so that the draws of two replicas are not taken for another trust. */
  private static final int TELLING_GAP = 400;

  private TrustTerms() {}

  static int afterTrust(int term, RandomGenerator random) {
    return Math.addExact(term, LEAST_SKIP + random.nextInt(SPREAD));
  }

  public static boolean skippedBetween(long earlier, int later) {
    return later - earlier >= TELLING_GAP;
  }
}
