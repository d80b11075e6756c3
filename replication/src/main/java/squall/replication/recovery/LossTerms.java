package squall.replication.recovery;

/**
 * Terms come in blocks, and a group that may have given up committed entries goes on in a later
 * one. So no term of the lost history is used twice, and every later leader can tell from its own
 * term that there was a loss.
 */
public final class LossTerms {
  private static final int BLOCK = 100_000;

  private LossTerms() {}

  static int afterLoss(int term) {
    return Math.addExact(term, BLOCK);
  }

  public static int firstOfBlock(int term) {
    return term - term % BLOCK;
  }
}
