package squall.worker.process.guests;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.api.Live;
import squall.worker.linux.MemoryUse;
import squall.worker.linux.Processes;
import squall.worker.process.tree.ProcessTree;
import squall.worker.process.tree.Supervisor;

/** Measures a running job, only when someone asks. Lives on the event loop. */
final class LiveFigures {
  private final Supervisor supervisor;
  private final ProcessTree job;
  private CompletableFuture<Live> latest =
      CompletableFuture.completedFuture(Live.getDefaultInstance());

  LiveFigures(Supervisor supervisor, ProcessTree job) {
    this.supervisor = supervisor;
    this.job = job;
  }

  /** Memory may take long to count, so all who ask meanwhile share one measure. */
  CompletableFuture<Live> measure() {
    if (latest.isDone()) {
      CompletableFuture<Live> measured = new CompletableFuture<>();
      latest = measured;
      List<Integer> pids = job.members();
      long endedMs = job.collectedCpuMs();
      Live.Builder live = Live.newBuilder().setSilentSeconds(job.silentMs() / 1e3);
      supervisor.measure(
          () ->
              live.setCpuSeconds((endedMs + pids.stream().mapToLong(Processes::cpuMs).sum()) / 1e3)
                  .setMemoryBytes(
                      MemoryUse.kib(pids.stream().map(Processes::livingThread).toList()) << 10)
                  .build(),
          measured::complete);
    }
    return latest;
  }
}
