package squall.rig.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import squall.api.Ability;
import squall.api.Lease;
import squall.rig.check.Evidence;
import squall.rig.history.Mark;
import squall.rig.part.Records;
import squall.rig.scenario.Behaviour;
import squall.rig.scenario.Workload;
import squall.worker.AttemptResult;
import squall.worker.Runner;

/** Has a worker's own runner run the rig's jobs as shell scripts. Beyond a limit they sleep. */
final class ScriptRunner implements Runner {
  /** A script that needs more than this starts a process for it, at each save. */
  private static final int FILLER_IN_COMMAND = 4096;

  private final String script;
  private final Runner processes;
  private final Runner sleepers;
  private final Harness harness;
  private int room;

  ScriptRunner(Runner processes, int limit, Harness harness) throws IOException {
    this.script = Resources.toString(Resources.getResource(ScriptRunner.class, "job.sh"), UTF_8);
    this.processes = processes;
    this.sleepers = new SleepingRunner(harness, null);
    this.harness = harness;
    this.room = limit;
  }

  @Override
  public List<Ability> abilities() {
    return sleepers.abilities();
  }

  @Override
  public Run start(Lease lease, Events events) {
    Behaviour behaviour = Workload.behaviour(lease.getCommandList());
    // A script prints only at its end, and cannot hang.
    if (behaviour == null || room == 0 || behaviour.hangs() || lease.getSpec().getSilenceMs() > 0) {
      return sleepers.start(lease, events);
    }
    room--;
    harness
        .history()
        .accept(Records.ofMachine(harness.clock(), harness.machine(), Mark.MARK_REAL_JOB));
    return processes.start(
        asScript(lease, behaviour),
        new Events() {
          @Override
          public void saved(ByteString checkpoint) {
            events.saved(checkpoint);
          }

          // Other jobs report at once, as the simulated ones do.
          @Override
          public void decided(AttemptResult soFar) {
            if (Workload.finallyMs(lease.getSpec()) > 0) {
              events.decided(soFar);
            }
          }

          @Override
          public void beforeFinally(AttemptResult ifLost, Runnable begin) {
            events.beforeFinally(ifLost, begin);
          }

          @Override
          public void ended(AttemptResult ending) {
            room++;
            events.ended(ending);
          }
        });
  }

  private Lease asScript(Lease lease, Behaviour job) {
    int filler = Evidence.checkpointFiller(job.recipe().checkpointBytes());
    int passed = Math.min(filler, FILLER_IN_COMMAND);
    Lease.Builder real = lease.toBuilder().clearCommand();
    Stream.of(
            "sh",
            "-c",
            script,
            "job",
            job.runMs(),
            job.firstCheckpointMs(),
            job.recipe().checkpointMs(),
            Evidence.checkpointPrefix(lease.getJobId(), lease.getEpoch()),
            randomText(job.token(), passed),
            filler - passed,
            Evidence.output(lease.getJobId(), lease.getEpoch(), job),
            job.exitCode(),
            job.recipe().restartMs())
        .forEach(word -> real.addCommand(word.toString()));
    if (job.recipe().checkpointMs() > 0) {
      real.getSpecBuilder().setCheckpointSignal("USR1");
    }
    return real.build();
  }

  private static String randomText(long seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes).substring(0, length);
  }
}
