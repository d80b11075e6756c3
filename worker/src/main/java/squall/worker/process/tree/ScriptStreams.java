package squall.worker.process.tree;

import java.util.List;
import squall.api.Lease;
import squall.worker.linux.Processes;

/**
 * Tells when a Slurm script prints, though its streams go straight to files. The shell of {@code
 * slurm/job.sh} keeps them open, and their offsets move only with this job's writes, whoever else
 * appends to those files. Lives on the event loop.
 */
public final class ScriptStreams {
  private static final String SHELL = "\"$SQUALL_JOB_DIR/.slurm/job.sh\"";
  private static final List<Integer> DESCRIPTORS = List.of(5, 6);

  private final int pid;
  private long offsets;

  ScriptStreams(int pid) {
    this.pid = pid;
  }

  /** Whether it was submitted with {@code --sbatch}. */
  public static boolean areKeptBy(Lease lease) {
    return lease.getCommandList().stream().anyMatch(word -> word.contains(SHELL));
  }

  /** Since the last call. */
  boolean haveMoved() {
    long before = offsets;
    offsets = DESCRIPTORS.stream().mapToLong(it -> Processes.offset(pid, it)).sum();
    return offsets != before;
  }
}
