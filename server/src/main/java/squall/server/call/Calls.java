package squall.server.call;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Loop;

/** Joins gRPC's calls to work that runs on a loop and ends in a future. */
public final class Calls {
  private static final Logger LOG = LoggerFactory.getLogger(Calls.class);

  private Calls() {}

  /**
   * Answers a call. {@code prepare} runs now, on the transport's thread, and is the place for
   * validation and encoding. What it returns runs on the loop. Either may throw a {@link Refusal}.
   * Nothing runs for a caller that has left by the time that the loop gets to it.
   */
  public static <T> void answer(
      Loop loop, StreamObserver<T> caller, Supplier<Supplier<CompletableFuture<T>>> prepare) {
    answerWith(caller, () -> unlessLeft(loop, caller, prepare));
  }

  /** Answers a call with work that begins on this thread, and may throw a {@link Refusal}. */
  public static <T> void answerWith(StreamObserver<T> caller, Supplier<CompletableFuture<T>> work) {
    CompletableFuture<T> reply;
    try {
      reply = work.get();
    } catch (RuntimeException | StackOverflowError e) {
      reply = CompletableFuture.failedFuture(e);
    }
    whenDone(
        reply,
        value -> {
          caller.onNext(value);
          caller.onCompleted();
        },
        failure -> caller.onError(toStatus(failure)));
  }

  /**
   * Does what {@code prepare} gives on a loop, unless its caller has left by then. Call it as the
   * call begins. {@code prepare} may set a handler of its own for a caller who leaves, which
   * replaces that check.
   */
  public static <T> CompletableFuture<T> unlessLeft(
      Loop loop, StreamObserver<T> caller, Supplier<Supplier<CompletableFuture<T>>> prepare) {
    AtomicBoolean left = new AtomicBoolean();
    if (caller instanceof ServerCallStreamObserver<T> call) {
      call.setOnCancelHandler(() -> left.set(true));
    }
    Supplier<CompletableFuture<T>> work = prepare.get();
    return on(
        loop,
        () ->
            left.get()
                ? CompletableFuture.failedFuture(
                    Refusal.Kind.UNAVAILABLE.because("The caller has left."))
                : work.get());
  }

  /** Begins work on a loop. Any thread may call. */
  public static <T> CompletableFuture<T> on(Loop loop, Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.completedFuture(work).thenComposeAsync(Supplier::get, loop);
  }

  /** Answers a call that has nothing to prepare. */
  public static <T> void answerOnLoop(
      Loop loop, StreamObserver<T> caller, Supplier<CompletableFuture<T>> work) {
    answer(loop, caller, () -> work);
  }

  /** The future of a question that answers by callback, as the cluster's do. */
  public static <T> CompletableFuture<T> ask(Consumer<Consumer<T>> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    question.accept(answer::complete);
    return answer;
  }

  /** Runs one of two callbacks. The second is given the cause itself, unwrapped. */
  public static <T> void whenDone(
      CompletableFuture<T> future, Consumer<T> onValue, Consumer<Throwable> onFailure) {
    var _ =
        future
            .handle(
                (value, failure) -> {
                  if (failure == null) {
                    onValue.accept(value);
                  } else {
                    onFailure.accept(cause(failure));
                  }
                  return true;
                })
            .exceptionally(
                bug -> {
                  LOG.error("A callback failed", bug);
                  return false;
                });
  }

  /** The values of all the futures, in order, or a failure of one of them. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /**
   * For the steps after one that saved something, or may have. A step's refusal speaks only of that
   * step, and must not tell the caller that nothing was saved.
   */
  public static <T> CompletableFuture<T> afterSaving(CompletableFuture<T> steps) {
    return steps.exceptionallyCompose(
        failure ->
            CompletableFuture.failedFuture(
                cause(failure) instanceof Refusal refusal ? refusal.afterSaving() : failure));
  }

  /** Completes on the loop after a delay. Call it on that loop. */
  public static CompletableFuture<Boolean> after(Loop loop, long delayMs) {
    CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
    loop.schedule(delayMs, () -> elapsed.complete(true));
    return elapsed;
  }

  public static Throwable cause(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  /** What a caller is told of a failure. One that is no refusal is a bug, and is logged. */
  public static StatusRuntimeException toStatus(Throwable failure) {
    if (failure instanceof StatusRuntimeException status) {
      return status;
    }
    if (failure instanceof Refusal refusal) {
      return refusal.toStatus();
    }
    LOG.error("A call failed", failure);
    return Status.INTERNAL
        .withDescription("The server's log has the cause.")
        .withCause(failure)
        .asRuntimeException();
  }
}
