package squall.worker.process;

import java.util.regex.Pattern;

/**
 * Recognises half a save by what its job said meanwhile. The kernel tells a failed write only to
 * the writer, and the writer's death only to its parent.
 */
final class CutSaves {
  /** Disks, quotas and ulimit all cut a file at the end of a block. */
  private static final int BLOCK_BYTES = 512;

  private static final Pattern SAYS_WRITE_FAILED =
      Pattern.compile(
          "(?i)no space left on device|quota exceeded|file too large|file size limit exceeded"
              + "|input/output error");

  /** As dash and bash put it. TERM is left out, as a job's last save often follows one. */
  private static final Pattern SAYS_DIED =
      Pattern.compile(
          "(.{0,300}line \\d+: +\\d+ )?(Killed|Segmentation fault|Aborted|Bus error)( +\\(core"
              + " dumped\\))?(  .*)?");

  private static final int LAST_LINES = 3;

  private CutSaves() {}

  static boolean writeFailed(int bytes, String said) {
    return bytes % BLOCK_BYTES == 0 && SAYS_WRITE_FAILED.matcher(said).find();
  }

  static boolean writerDied(String said) {
    return said.lines().toList().reversed().stream()
        .limit(LAST_LINES)
        .anyMatch(SAYS_DIED.asMatchPredicate());
  }
}
