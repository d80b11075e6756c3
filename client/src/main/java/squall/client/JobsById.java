package squall.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import squall.api.GetJobsRequest;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.api.Limits;

/** One read of jobs by ID. It asks for fewer at a time whenever they are too large for a reply. */
final class JobsById {
  private final SquallClient client;
  private final List<String> ids;
  private final List<Job> jobs = new ArrayList<>();
  private int next;
  private int atOnce = Limits.ITEMS_IN_CALL;

  JobsById(SquallClient client, List<String> ids) {
    this.client = client;
    this.ids = List.copyOf(ids);
  }

  CompletableFuture<List<Job>> read() {
    if (next == ids.size()) {
      return completedFuture(List.copyOf(jobs));
    }
    List<String> some = ids.subList(next, Math.min(ids.size(), next + atOnce));
    return client
        .callAsync(JobsGrpc.getGetJobsMethod(), GetJobsRequest.newBuilder().addAllIds(some).build())
        .thenAccept(
            reply -> {
              jobs.addAll(reply.getJobsList());
              next += some.size();
            })
        .exceptionallyCompose(
            failure -> {
              atOnce = some.size() / 2;
              return atOnce > 0 && isTooLarge(failure)
                  ? completedFuture(null)
                  : failedFuture(failure);
            })
        .thenCompose(done -> read());
  }

  /** No ID is invalid in this call, so only its size can be. */
  private static boolean isTooLarge(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof SquallException refusal
        && refusal.code() == Status.Code.INVALID_ARGUMENT;
  }
}
