package squall.worker.visits;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.api.Answer;
import squall.api.Live;
import squall.api.OpenFileRequest;

/**
 * An attempt, as those who look into it see it. A future may complete on any thread, and fails only
 * with {@link Refused}. The defaults are for jobs that are no processes.
 */
public interface Host {
  default CompletableFuture<Live> live() {
    return noProcess();
  }

  /** Fails unless {@link #exec} could start a command now. */
  default CompletableFuture<?> mayExec() {
    return noProcess();
  }

  default CompletableFuture<Guest> exec(List<String> command) {
    return noProcess();
  }

  default CompletableFuture<Guest> openFile(OpenFileRequest request) {
    return noProcess();
  }

  private static <T> CompletableFuture<T> noProcess() {
    return failedFuture(new Refused(Answer.Refusal.REFUSAL_INVALID, "The job has no process."));
  }
}
