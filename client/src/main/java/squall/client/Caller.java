package squall.client;

import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import squall.api.Methods;

/** Makes calls to whichever server answers. One network thread owns all of its state. */
final class Caller {
  private final Channels channels;
  private final EventLoop thread;
  private final RetryBudget readRetries;
  private final RetryBudget otherRetries;
  private final Servers servers;
  private final ClientOptions options;
  private final Set<Call<?, ?>> unanswered = new HashSet<>();
  private final Map<Integer, Caller> neighbours = new HashMap<>();
  private boolean closed;

  Caller(Channels channels, ClientOptions options) {
    this(channels, channels.nextThread(), options, 0, new Servers.Lists());
  }

  private Caller(
      Channels channels, EventLoop thread, ClientOptions options, int shift, Servers.Lists lists) {
    this.channels = channels;
    this.thread = thread;
    this.servers = new Servers(channels, thread, options.firstServer() + shift, lists);
    this.readRetries = new RetryBudget(thread);
    this.otherRetries = new RetryBudget(thread);
    this.options = options;
  }

  /** May be called from any thread. */
  <Q, R> CompletableFuture<R> call(MethodDescriptor<Q, R> method, Q request) {
    CompletableFuture<R> answer = new CompletableFuture<>();
    Call<Q, R> call = new Call<>(this, method, request, answer);
    run(answer, () -> start(call));
    return answer;
  }

  /**
   * The same, at the server that was given so many places after the first. Each shift has its own
   * connection, and leaves a bad server by itself.
   */
  <Q, R> CompletableFuture<R> callShifted(int shift, MethodDescriptor<Q, R> method, Q request) {
    CompletableFuture<R> answer = new CompletableFuture<>();
    run(
        answer,
        () -> {
          Caller other = shifted(shift % channels.settings().servers().size());
          other.start(new Call<>(other, method, request, answer));
        });
    return answer;
  }

  private Caller shifted(int shift) {
    return shift == 0 || closed
        ? this
        : neighbours.computeIfAbsent(
            shift, by -> new Caller(channels, thread, options, by, servers.lists()));
  }

  /** Runs a task on the client's thread, or fails {@code answer} if that has stopped. */
  void run(CompletableFuture<?> answer, Runnable task) {
    try {
      thread.execute(task);
    } catch (RejectedExecutionException e) {
      answer.completeExceptionally(Failures.closed());
    }
  }

  private void start(Call<?, ?> call) {
    if (closed) {
      call.fail(Failures.closed());
    } else {
      unanswered.add(call);
      call.attempt();
    }
  }

  void forget(Call<?, ?> call) {
    unanswered.remove(call);
  }

  /** Hands an answer over, away from the network thread, so that its receiver may block. */
  void deliver(Runnable completion) {

    options.callbacks().execute(completion);
  }

  void close() {
    closed = true;
    List.copyOf(unanswered).forEach(call -> call.fail(Failures.closed()));
    servers.close();
    neighbours.values().forEach(Caller::close);
  }

  boolean isClosed() {
    return closed;
  }

  ScheduledExecutorService thread() {
    return thread;
  }

  /** Reads have their own, so that a storm of them never holds up a submission. */
  RetryBudget retriesFor(MethodDescriptor<?, ?> method) {
    return Methods.isRead(method) ? readRetries : otherRetries;
  }

  Credential credential() {
    return channels.credential();
  }

  Servers servers() {
    return servers;
  }

  AttemptListener listener() {
    return options.listener();
  }

  Duration giveUpAfter() {
    return options.giveUpAfter();
  }
}
