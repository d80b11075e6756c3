package squall.cli.results;

import com.google.common.graph.Traverser;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import squall.api.Sweep;
import squall.client.JobStates;
import squall.client.Polling;
import squall.client.SquallClient;

/**
 * Waits for the workers of runs that have just been cancelled, since they may yet tell of a failed
 * case. That takes a lease's time at most.
 */
final class CancelledRuns {
  private CancelledRuns() {}

  /** Reads a sweep once none is awaited, or at once if it has not ended. */
  static Sweep settled(Supplier<Sweep> reading) {
    try {
      return Polling.until(
          reading,
          sweep -> sweep.getUnsettled() == 0 || !JobStates.allEnded(JobStates.counts(sweep)),
          outage -> {
            throw outage;
          });
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    }
  }

  /** For a sweep, its reruns and theirs. */
  static void awaitFamily(SquallClient client, String sweep) {
    Traverser.<String>forTree(id -> settled(() -> client.sweep(id)).getRerunsList())
        .breadthFirst(sweep)
        .forEach(_ -> {});
  }
}
