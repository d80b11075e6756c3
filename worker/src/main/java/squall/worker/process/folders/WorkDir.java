package squall.worker.process.folders;

import java.nio.file.Path;

/**
 * Where a worker makes its own folder. A file that a cleaner removes there looks like one that the
 * job removed, and a suite that has lost its tests may pass. See journal/job-folders.md.
 */
public sealed interface WorkDir {
  Path path();

  /** It is one of Squall's own, or lies in one. */
  record Standard(Path path) implements WorkDir {}

  /** The operator has said that nothing cleans it. */
  record NotCleaned(Path path) implements WorkDir {}

  /**
   * Something may clean it, so the worker's folder there is read-only. The worker reaches it
   * through a mount below {@code standard}.
   */
  record Protected(Path path, Path standard) implements WorkDir {}
}
