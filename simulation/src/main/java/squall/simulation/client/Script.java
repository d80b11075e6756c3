package squall.simulation.client;

import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.rig.history.Granted;
import squall.simulation.check.Truth;

/**
 * What a simulated job does. It is written in the job's command, so a worker learns it only from
 * the servers.
 *
 * @param saveEveryMs 0 for no checkpoints
 * @param failPercent the chance that an attempt fails
 */
public record Script(int runMs, int saveEveryMs, int failPercent, int checkpointBytes) {
  static final int SMALL_CHECKPOINT_BYTES = 120;
  public static final String HANGS = "HANGS";

  /** A variable with the memory that it needs, in MiB. With less it is killed at its first stop. */
  public static final String NEEDS = "NEEDS";

  private static final String PROGRAM = "script";

  public Script(int runMs, int saveEveryMs, int failPercent) {
    this(runMs, saveEveryMs, failPercent, SMALL_CHECKPOINT_BYTES);
  }

  /** A job that succeeds and saves nothing. */
  public static Script lasting(int runMs) {
    return new Script(runMs, 0, 0);
  }

  /** {@code index} is a number, or a placeholder that the servers are to fill in. */
  public JobSpec.Builder job(int submission, String index) {
    return JobSpec.newBuilder()
        .addAllCommand(
            List.of(
                PROGRAM,
                "" + submission,
                index,
                "" + runMs,
                "" + saveEveryMs,
                "" + failPercent,
                "" + checkpointBytes));
  }

  static String finallyLasting(int ms) {
    return Integer.toString(ms);
  }

  /** 0 if it has no finally script. */
  static int finallyMs(Lease lease) {
    String script = lease.getSpec().getFinallyScript();
    return script.isEmpty() ? 0 : Integer.parseInt(script);
  }

  static Script of(Lease lease) {
    return new Script(
        argument(lease, 3), argument(lease, 4), argument(lease, 5), argument(lease, 6));
  }

  static long token(int submission, int index) {
    return (long) submission << Integer.SIZE | index;
  }

  /** Whether it falls silent for good, where it would have ended. */
  public static boolean hangs(JobSpec job) {
    return job.containsEnv(HANGS);
  }

  static boolean lacksMemory(JobSpec attempt) {
    int limitMib = attempt.getMemoryMib();
    return limitMib != 0 && limitMib < Integer.parseInt(attempt.getEnvOrDefault(NEEDS, "0"));
  }

  /** False for a lease that only lets its holder fail its job. */
  static boolean isIn(Lease lease) {
    return !lease.hasProvisional() || lease.getCommand(0).equals(PROGRAM);
  }

  /** Null if the lease has no script, and its job has since been deleted. */
  static Granted.@Nullable Builder describe(Lease lease, Truth truth) {
    if (isIn(lease)) {
      return describe(lease);
    }
    List<String> own = truth.job(lease.getJobId()).getSpec().getCommandList();
    return own.isEmpty() ? null : describe(Lease.newBuilder().addAllCommand(own).build());
  }

  private static Granted.Builder describe(Lease lease) {
    return Granted.newBuilder().setToken(tokenOf(lease)).setRunMs(of(lease).runMs).setSlots(1);
  }

  int exitCode(Lease lease) {
    return new SplittableRandom(tokenOf(lease) * 31 + lease.getEpoch()).nextInt(100) < failPercent
        ? 1
        : 0;
  }

  /** How much of the work is done at its next checkpoint, or at its end. */
  int nextStopMs(int doneMs) {
    return saveEveryMs == 0 ? runMs : Math.min(runMs, doneMs + saveEveryMs);
  }

  private static long tokenOf(Lease lease) {
    return token(argument(lease, 1), argument(lease, 2));
  }

  private static int argument(Lease lease, int position) {
    return Integer.parseInt(lease.getCommand(position));
  }
}
