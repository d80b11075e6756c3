package squall.rig.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import squall.api.Ids;
import squall.api.JobsGrpc;
import squall.api.SubmitSweepRequest;
import squall.client.Rows;
import squall.client.SquallClient;
import squall.rig.scenario.Workload;

/** One batch or sweep. Its jobs are made afresh for each try, so a waiting one costs little. */
final class Submission {
  private static final String ESTIMATE = "estimate";

  final String key;
  final int count;
  final long dueMs;
  private final long token;
  private final int queue;
  private final boolean sweep;

  boolean refused;

  /** Some try may have been saved. */
  boolean inDoubt;

  boolean inFlight;

  Submission(long runId, long token, int queue, int count, boolean sweep, long dueMs) {
    this.key = Workload.key(runId, token);
    this.token = token;
    this.queue = queue;
    this.count = count;
    this.sweep = sweep;
    this.dueMs = dueMs;
  }

  /** The token of a job, counted from 0. */
  long token(int job) {
    return Workload.tokenAt(token, job + 1);
  }

  /** Sends it, and gives its jobs' IDs. */
  CompletableFuture<List<String>> send(SquallClient client, Workload workload) {
    if (!sweep) {
      return client.submitAsync(
          key, IntStream.range(0, count).mapToObj(i -> workload.job(queue, token(i))).toList());
    }
    var request = SubmitSweepRequest.newBuilder().setKey(key).setJob(workload.sweep(queue, token));
    if (workload.hasEstimates()) {
      return CompletableFuture.supplyAsync(
          () -> sendRows(client, workload, request), Thread.ofPlatform().daemon()::start);
    }
    return client
        .callAsync(JobsGrpc.getSubmitSweepMethod(), request.setIndexes("1-" + count).build())
        .thenApply(reply -> jobsOf(reply.getId(), reply.getTotal()));
  }

  private List<String> sendRows(
      SquallClient client, Workload workload, SubmitSweepRequest.Builder request) {
    request.getOptionsBuilder().setEstimateColumn(ESTIMATE);
    try (Rows rows = new Rows(List.of(ESTIMATE))) {
      for (int job = 0; job < count; job++) {
        rows.add(List.of(BigDecimal.valueOf(workload.estimateMs(queue, token(job)), 3) + "s"));
      }
      return jobsOf(client.submitSweep(request.build(), rows), count);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> jobsOf(String sweep, int total) {
    return new AbstractList<>() {
      @Override
      public String get(int index) {
        return Ids.ofSweepJob(sweep, index + 1);
      }

      @Override
      public int size() {
        return total;
      }
    };
  }
}
