package squall.worker.process;

import java.util.regex.Pattern;

/**
 * Recognises half a save by what its job said. The kernel tells only the writer of a failed write.
 */
final class CutSaves {
  /** Disks, quotas and ulimit all cut a file at the end of a block. */
  private static final int BLOCK_BYTES = 512;

  private static final Pattern SAYS_WRITE_FAILED =
      Pattern.compile(
          "(?i)no space left on device|quota exceeded|file too large|file size limit exceeded");

  private CutSaves() {}

  static boolean writeFailed(int bytes, String said) {
    return bytes % BLOCK_BYTES == 0 && SAYS_WRITE_FAILED.matcher(said).find();
  }
}
