package squall.client;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;

/**
 * Gathers jobs that are submitted one by one into shared submissions. Servers refuse by queue, so
 * each queue has its own batch. A batch never waits for an earlier one, which may be stuck on a
 * silent server.
 */
final class SubmitBatcher {
  private static final int LINGER_MS = 2;
  private static final int BATCH_JOBS = 500;
  private static final int BATCH_BYTES = 1 << 20;
  private static final int UNANSWERED_JOBS = 500_000;

  private record Entry(JobSpec job, CompletableFuture<String> id) {}

  private static final class Batch {
    final List<Entry> entries = new ArrayList<>();
    int bytes;
  }

  private final Caller caller;
  private final Semaphore room = new Semaphore(UNANSWERED_JOBS);

  /** By queue. Used only on the client's thread. */
  private final Map<String, Batch> filling = new HashMap<>();

  SubmitBatcher(Caller caller) {
    this.caller = caller;
  }

  CompletableFuture<String> submit(JobSpec job) {
    if (!room.tryAcquire()) {
      String message = UNANSWERED_JOBS + " jobs are on their way. Wait for their IDs, then go on.";
      return CompletableFuture.failedFuture(
          new SquallException(Status.Code.RESOURCE_EXHAUSTED, message));
    }
    CompletableFuture<String> id = new CompletableFuture<>();
    caller.run(id, () -> add(new Entry(job, id)));
    return id;
  }

  private void add(Entry entry) {
    if (filling.isEmpty()) {
      var unused = caller.thread().schedule(this::flush, LINGER_MS, TimeUnit.MILLISECONDS);
    }
    String queue = entry.job().getQueue();
    Batch batch = filling.computeIfAbsent(queue, name -> new Batch());
    batch.entries.add(entry);
    batch.bytes += entry.job().getSerializedSize();
    if (batch.entries.size() == BATCH_JOBS || batch.bytes >= BATCH_BYTES || caller.isClosed()) {
      filling.remove(queue);
      send(batch.entries);
    }
  }

  /** Sends every batch now. Runs on the client's thread. */
  void flush() {
    filling.values().forEach(batch -> send(batch.entries));
    filling.clear();
  }

  private void send(List<Entry> entries) {
    SubmitRequest.Builder request = SubmitRequest.newBuilder();
    entries.forEach(entry -> request.addJobs(entry.job()));
    var unused =
        caller
            .call(JobsGrpc.getSubmitMethod(), Keys.ensure(request.build()))
            .whenComplete(
                (reply, failure) -> {
                  if (failure == null) {
                    onSaved(entries, reply);
                  } else {
                    onFailed(entries, failure);
                  }
                });
  }

  private void onSaved(List<Entry> entries, SubmitReply reply) {
    room.release(entries.size());
    for (int i = 0; i < entries.size(); i++) {
      entries.get(i).id().complete(reply.getIds(i));
    }
  }

  private void onFailed(List<Entry> entries, Throwable failure) {
    if (entries.size() > 1 && blamesOneJob(failure)) {
      // Nothing was saved, and the others must not suffer for that one.
      send(entries.subList(0, entries.size() / 2));
      send(entries.subList(entries.size() / 2, entries.size()));
      return;
    }
    room.release(entries.size());
    entries.forEach(entry -> entry.id().completeExceptionally(failure));
  }

  private static boolean blamesOneJob(Throwable failure) {
    return failure instanceof SquallException refusal
        && switch (refusal.code()) {
          case INVALID_ARGUMENT, PERMISSION_DENIED, NOT_FOUND -> true;
          default -> false;
        };
  }
}
