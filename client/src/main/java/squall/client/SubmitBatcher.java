package squall.client;

import com.google.common.collect.Lists;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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
    String key = Keys.random();
    send(
        entries, key, reply -> onSaved(entries, reply), failure -> onFailed(entries, key, failure));
  }

  private void send(
      List<Entry> entries,
      String key,
      Consumer<SubmitReply> onSaved,
      Consumer<Throwable> onFailed) {
    SubmitRequest.Builder request = SubmitRequest.newBuilder().setKey(key);
    entries.forEach(entry -> request.addJobs(entry.job()));
    var unused =
        caller
            .call(JobsGrpc.getSubmitMethod(), Keys.ensure(request.build()))
            .whenComplete(
                (reply, failure) -> {
                  if (failure == null) {
                    onSaved.accept(reply);
                  } else {
                    onFailed.accept(failure);
                  }
                });
  }

  private void onSaved(List<Entry> entries, SubmitReply reply) {
    room.release(entries.size());
    for (int i = 0; i < entries.size(); i++) {
      entries.get(i).id().complete(reply.getIds(i));
    }
  }

  /** The others must not suffer for one bad job. */
  private void onFailed(List<Entry> entries, String key, Throwable failure) {
    if (entries.size() == 1 || !blamesOneJob(failure)) {
      fail(entries, failure);
    } else if (isInDoubt(failure)) {
      new Doubt(entries, key, failure).onRefused(entries, failure);
    } else {
      halves(entries).forEach(this::send);
    }
  }

  private void fail(List<Entry> entries, Throwable failure) {
    room.release(entries.size());
    entries.forEach(entry -> entry.id().completeExceptionally(failure));
  }

  private static List<List<Entry>> halves(List<Entry> entries) {
    return Lists.partition(entries, (entries.size() + 1) / 2);
  }

  private static boolean blamesOneJob(Throwable failure) {
    return switch (refusedAs(failure)) {
      case INVALID_ARGUMENT, PERMISSION_DENIED, NOT_FOUND -> true;
      default -> false;
    };
  }

  private static Status.Code refusedAs(Throwable failure) {
    return failure instanceof SquallException it
        ? Failures.refusalIn(it).code()
        : Status.Code.UNKNOWN;
  }

  private static boolean isInDoubt(Throwable failure) {
    return failure instanceof SquallException it && it.code() == Status.Code.UNAVAILABLE;
  }

  /**
   * A batch that was refused, while another copy of it may yet be saved. Its parts go one by one
   * under its own key, which only one request can have. Once that is known, the rest are free.
   */
  private final class Doubt {
    private final List<Entry> batch;
    private final String key;
    private final Throwable unknown;
    private final Deque<List<Entry>> untried = new ArrayDeque<>();
    private final Deque<List<Entry>> maybeSaved = new ArrayDeque<>();
    private boolean isKeyTaken;

    Doubt(List<Entry> batch, String key, Throwable unknown) {
      this.batch = batch;
      this.key = key;
      this.unknown = unknown;
    }

    void onRefused(List<Entry> part, Throwable failure) {
      boolean isConflict = refusedAs(failure) == Status.Code.FAILED_PRECONDITION;
      if (!isKeyTaken && isInDoubt(failure)) {
        maybeSaved.add(part);
      }
      isKeyTaken |= isConflict;
      if (part.size() > 1 && !isKeyTaken) {
        untried.addAll(halves(part));
      }
      List<Entry> next = (isKeyTaken ? maybeSaved : untried).poll();
      if (next == null || !(isConflict || blamesOneJob(failure))) {
        fail(batch, unknown);
      } else {
        send(next, key, reply -> onKeyWon(next, reply), again -> onRefused(next, again));
      }
    }

    private void onKeyWon(List<Entry> part, SubmitReply reply) {
      Set<Entry> saved = Set.copyOf(part);
      List<Entry> rest = batch.stream().filter(entry -> !saved.contains(entry)).toList();
      if (!rest.isEmpty()) {
        send(rest);
      }
      onSaved(part, reply);
    }
  }
}
