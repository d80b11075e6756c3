package squall.worker.process;

import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * Recognises half a save by what its job said. The kernel tells only the writer of a failed write.
 */
final class CutSaves {
  /** Disks, quotas and ulimit all cut a file at the end of a block. */
  private static final int BLOCK_BYTES = 512;

  private static final Pattern SAYS_OVER_A_LIMIT =
      Pattern.compile("(?i)quota exceeded|file too large|file size limit exceeded");

  private CutSaves() {}

  /** While the save's own disk has room, news of a full one is about another. */
  static boolean writeFailed(int bytes, String said, BooleanSupplier diskMayHaveBeenFull) {
    return bytes % BLOCK_BYTES == 0
        && (SAYS_OVER_A_LIMIT.matcher(said).find()
            || (Health.saysNoSpace(said) && diskMayHaveBeenFull.getAsBoolean()));
  }
}
