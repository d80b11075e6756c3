package squall.client;

import com.google.common.base.Throwables;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import squall.api.Durations;
import squall.api.SilentWorkers;

/**
 * One call, from its first attempt to its answer. Runs on the client's thread.
 *
 * <p>A slow server cannot be told from a frozen one, so a silent attempt is not abandoned: another
 * starts beside it at the next server, and the first answer wins. Keys make that harmless. No
 * server has two at once, since the second would only wait behind the first. A small call's first
 * copy follows as soon as its server has answered nothing for a moment. Servers fail together, so a
 * second follows if the first copy's server gives no sign of life. Where connections are scarce,
 * the first copy waits longer for a server that answers pings.
 *
 * <p>A refusal says "not saved" only of its own attempt. It is the call's answer only if no other
 * attempt can take effect.
 */
final class Call<Q, R> {
  /** After a refusal, the time that the other attempts have left. Servers answer within it. */
  private static final Duration LAST_WAIT = Duration.ofSeconds(5);

  /** How often it looks whether a spare has greeted. */
  private static final Duration SPARE_CHECK = Duration.ofMillis(20);

  /** How long signs of life may put off a first copy. It leaves time for others within 5 s. */
  private static final Duration LONGEST_SPARING = Duration.ofSeconds(2);

  private static final long FIRST_BACKOFF_MS = 50;
  private static final long LAST_BACKOFF_MS = 800;

  /** Each of its attempts may be refused, and a token that another process left may be old too. */
  private static final int MOST_RENEWALS = 8;

  private final Caller caller;
  private final MethodDescriptor<Q, R> method;
  private final Q request;
  private final Pace pace;
  private final boolean hurried;
  private final RetryBudget retries;
  private final CompletableFuture<R> answer;
  private final long startNanos = System.nanoTime();
  private final List<Attempt> open = new ArrayList<>(1);
  private final Map<String, SquallException> lastFailures = new TreeMap<>();
  private int failures;
  private int silences;
  private int renewals;
  private @Nullable Future<?> timer;
  private @Nullable SquallException refusal;

  /** A refusal that no repeat would change. */
  private @Nullable SquallException verdict;

  /** An attempt that was sent has ended with no word of what became of it. */
  private boolean lostAnOutcome;

  /** The job's worker, if a server has found it silent. */
  private @Nullable String silentWorker;

  private boolean waitingToRetry;
  private boolean awaitsBudget;
  private boolean ended;

  Call(Caller caller, MethodDescriptor<Q, R> method, Q request, CompletableFuture<R> answer) {
    this.caller = caller;
    this.method = method;
    this.request = request;
    this.pace = Pace.of(method, request);
    this.hurried = Pace.isHurried(method, request);
    this.retries = caller.retriesFor(method);
    this.answer = answer;
  }

  void attempt() {
    waitingToRetry = false;
    awaitsBudget = false;
    if (answer.isCancelled()) {
      end();
      return;
    }
    Router router = caller.servers().router();
    Optional<Server> leader =
        hurried && failures + silences == 0 && open.isEmpty()
            ? router.leaderFor(request)
            : Optional.empty();
    Optional<Server> server = leader.or(this::freeServer);
    if (server.isEmpty()) {
      after(Pace.QUICK.patience(), () -> retryAfter(Duration.ZERO));
      return;
    }
    if (hurried) {
      router.using(server.get());
    }
    Attempt attempt = new Attempt(server.get(), leader.isPresent());
    open.add(attempt);
    if (hurried && open.size() == 1 && silences == 0) {
      after(Duration.ofNanos(attempt.patienceNanos), () -> checkEarly(attempt));
    } else if (hurried && open.size() == 2 && silences == 1 && caller.servers().haveAnswered()) {
      after(caller.servers().askForASign(attempt.server), () -> checkForASign(attempt));
    } else {
      after(Pace.QUICK.patience(), () -> checkOn(attempt));
    }
    attempt.start();
  }

  /** Runs until the attempt's whole server is silent and another is free, for a second at most. */
  private void checkEarly(Attempt attempt) {
    Duration left = pace.patience().minus(since(attempt.startNanos));
    long silentNanos = System.nanoTime() - attempt.server.answeredNanos();
    if ((left.isNegative() || silentNanos >= attempt.patienceNanos)
        && attempt.server.isConnected()
        && caller.servers().router().areConnectionsScarce()) {
      spareAConnection(attempt);
    } else if (left.isNegative()) {
      checkOn(attempt);
    } else if (silentNanos < attempt.patienceNanos) {
      long waitNanos = Math.min(left.toNanos() + 1, attempt.patienceNanos - silentNanos);
      after(Duration.ofNanos(waitNanos), () -> checkEarly(attempt));
    } else {
      caller.servers().demote(attempt.server);
      if (freeServer().isEmpty()) {
        after(SPARE_CHECK, () -> checkEarly(attempt));
      } else {
        noteSilence(attempt);
        retryAfter(Duration.ZERO);
      }
    }
  }

  /**
   * A copy takes a handshake and a place. If every client of a slow cluster sent one, they would
   * evict each other and slow it more.
   */
  private void spareAConnection(Attempt attempt) {
    long askedNanos = System.nanoTime();
    after(
        caller.servers().askForASign(attempt.server),
        () -> {
          if (!attempt.server.wasHeardSince(askedNanos)) {
            passOver(attempt);
          } else if (since(attempt.startNanos).compareTo(LONGEST_SPARING) < 0) {
            spareAConnection(attempt);
          } else {
            checkOn(attempt);
          }
        });
  }

  private void passOver(Attempt attempt) {
    noteSilence(attempt);
    caller.servers().demote(attempt.server);
    retryAfter(Duration.ZERO);
  }

  /** A server that is there is only waiting for a partition's leader, as any other would. */
  private void checkForASign(Attempt attempt) {
    if (attempt.server.wasHeardSince(attempt.startNanos)) {
      after(Pace.QUICK.patience().minus(since(attempt.startNanos)), () -> checkOn(attempt));
    } else {
      passOver(attempt);
    }
  }

  private void noteSilence(Attempt attempt) {
    silences++;
    lastFailures.put(attempt.server.url().toString(), Failures.silence(attempt.server.url()));
  }

  private Optional<Server> freeServer() {
    return caller.servers().best(server -> open.stream().anyMatch(at -> at.server.equals(server)));
  }

  /** Runs every second while the newest attempt is silent. */
  private void checkOn(Attempt attempt) {
    // A call that outlasts several attempts may just be long, and must not go to every server.
    Duration patience = pace.patience().multipliedBy(1L << Math.min(silences / 4, 3));
    if (attempt.seemsAlive() && since(attempt.startNanos).compareTo(patience) < 0) {
      after(Pace.QUICK.patience(), () -> checkOn(attempt));
      return;
    }
    noteSilence(attempt);
    // Second copies of so many calls would add to what keeps the first from being answered.
    if (attempt.window != null && attempt.window.isFull()) {
      retries.refused();
    }
    // A server that answers other calls is only waiting for a partition's leader.
    if (attempt.server.answers() == attempt.answersAtStart) {
      caller.servers().demote(attempt.server);
    }
    retryAfter(Duration.ZERO);
  }

  private void onFailure(Server server, SquallException failure) {
    caller.listener().onFailure(server.url(), request, failure);
    failures++;
    if (!failure.isTemporary()) {
      onVerdict(failure);
      return;
    }
    if (verdict != null) {
      settleIfLast(verdict);
      return;
    }
    if (failure.code() == Status.Code.RESOURCE_EXHAUSTED) {
      refusal = failure;
      retries.refused();
      retryAfter(failure.retryAfter().orElse(backoff()));
      return;
    }
    silentWorker = SilentWorkers.namedIn(String.valueOf(failure.getMessage())).orElse(silentWorker);
    lastFailures.put(server.url().toString(), failure);
    caller.servers().demote(server);
    if (lastFailures.size() >= caller.servers().count()
        && lastFailures.values().stream().allMatch(Failures::isUntrusted)
        && !caller.servers().mayTrustASpare()) {
      onVerdict(
          new SquallException(Status.Code.UNAUTHENTICATED, describeFailures(), null, failure));
    } else if (!waitingToRetry) {
      boolean othersUntried = failures < caller.servers().count();
      retryAfter(othersUntried ? Duration.ZERO : failure.retryAfter().orElse(backoff()));
    }
  }

  private boolean mayRenewAfter(SquallException failure) {
    return failure.code() == Status.Code.UNAUTHENTICATED
        && verdict == null
        && caller.credential().canBeRenewed()
        && renewals < MOST_RENEWALS;
  }

  /** The refused attempt saved nothing. A long poll gets its repeat too, however late it is. */
  private void renewAndRepeat(Server server, String refused) {
    renewals++;
    cancelTimer();
    var unused =
        caller
            .credential()
            .renew(refused, server)
            .whenComplete(
                (renewed, failure) -> caller.run(answer, () -> afterRenewal(server, failure)));
  }

  private void afterRenewal(Server server, @Nullable Throwable failure) {
    if (ended) {
      return;
    }
    if (verdict != null) {
      settleIfLast(verdict);
    } else if (failure == null) {
      attempt();
    } else if (Throwables.getRootCause(failure) instanceof SquallException refused) {
      renewals -= refused.isTemporary() ? 1 : 0;
      waitingToRetry = false;
      onFailure(server, refused);
    } else {
      onVerdict(
          new SquallException(
              Status.Code.UNAUTHENTICATED, "The login cannot be renewed: " + failure.getMessage()));
    }
  }

  /** Starts no more attempts, and gives those that were sent a while to succeed or be refused. */
  private void onVerdict(SquallException failure) {
    if (Failures.holdsForEveryAttempt(method)) {
      fail(failure);
      return;
    }
    if (verdict == null) {
      verdict = failure;
      awaitsBudget = false;
      List<Attempt> unsent = open.stream().filter(attempt -> !attempt.wasSent()).toList();
      open.removeAll(unsent);
      unsent.forEach(Attempt::cancel);
      after(LAST_WAIT, () -> fail(Failures.inDoubt(failure)));
    }
    settleIfLast(failure);
  }

  private void settleIfLast(SquallException failure) {
    if (open.isEmpty()) {
      fail(lostAnOutcome ? Failures.inDoubt(failure) : failure);
    }
  }

  private Duration backoff() {
    long ceiling = Math.min(LAST_BACKOFF_MS, FIRST_BACKOFF_MS << Math.min(failures / 2, 10));
    return Duration.ofMillis(ThreadLocalRandom.current().nextLong(ceiling / 2, ceiling));
  }

  private void retryAfter(Duration delay) {
    awaitsBudget = false;
    waitingToRetry = true;
    if (since(startNanos).plus(delay).compareTo(caller.giveUpAfter()) < 0) {
      after(delay, this::askToRepeat);
    } else {
      giveUp();
    }
  }

  private void askToRepeat() {
    if (answer.isCancelled()) {
      end();
      return;
    }
    if (freeServer().isEmpty()) {
      caller.servers().dialAgain();
      waitingToRetry = false;
      after(Pace.QUICK.patience(), () -> retryAfter(Duration.ZERO));
      return;
    }
    after(caller.giveUpAfter().minus(since(startNanos)), this::giveUp);
    awaitsBudget = true;
    retries.repeat(this);
  }

  boolean awaitsRepeat() {
    return awaitsBudget && !ended;
  }

  /** Starts no more attempts, but lets a long one finish while its server is there. */
  private void giveUp() {
    awaitsBudget = false;
    for (Attempt attempt : open) {
      refusal =
          refusal == null && attempt.call == null
              ? Failures.neverSent(attempt.server.url())
              : refusal;
    }
    if (pace.isLong() && open.stream().anyMatch(attempt -> attempt.server.isConnected())) {
      after(Pace.QUICK.patience(), this::giveUp);
    } else if (refusal != null && !lostAnOutcome && open.stream().noneMatch(Attempt::wasSent)) {
      fail(refusal);
    } else if (silentWorker != null) {
      fail(Failures.silentWorker(silentWorker));
    } else {
      String message =
          "The cluster did not answer within %s.\n%s"
              .formatted(Durations.format(caller.giveUpAfter()), describeFailures());
      fail(new SquallException(Status.Code.UNAVAILABLE, message));
    }
  }

  private String describeFailures() {
    List<String> lines = new ArrayList<>();
    lastFailures.values().forEach(failure -> lines.add("  " + failure.getMessage()));
    if (refusal != null) {
      lines.add("  " + refusal.getMessage());
    }
    return String.join("\n", lines);
  }

  void fail(SquallException failure) {
    end();
    caller.deliver(() -> answer.completeExceptionally(failure));
  }

  private void end() {
    ended = true;
    cancelTimer();
    List<Attempt> abandoned = open.stream().filter(attempt -> !attempt.fillsWindow()).toList();
    open.clear();
    abandoned.forEach(Attempt::cancel);
    caller.forget(this);
  }

  private void after(Duration delay, Runnable task) {
    cancelTimer();
    timer = caller.thread().schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }

  private final class Attempt extends ClientCall.Listener<R> {
    final Server server;
    final long startNanos = System.nanoTime();
    final long answersAtStart;
    final long patienceNanos;
    private final boolean wasConnected;
    private final boolean isRepeat = failures + silences > 0;

    /** Null for a call that may rightly take long, and so would keep others out. */
    private final @Nullable Window window;

    private final BooleanSupplier taker = this::takeTurn;

    /** Null while it waits for a place in the window. */
    private FrameChannel.@Nullable FrameCall<Q, R> call;

    private @Nullable R reply;
    private String secret = "";
    private OptionalLong pingedNanos = OptionalLong.empty();

    Attempt(Server server, boolean atLeader) {
      this.server = server;
      this.answersAtStart = server.answers();
      this.patienceNanos =
          atLeader
              ? caller.servers().patienceAtLeaderNanos()
              : caller.servers().patienceNanos(server);
      this.wasConnected = server.isConnected();
      this.window = pace.equals(Pace.QUICK) ? server.windowFor(method) : null;
    }

    void start() {
      if (window == null || window.tryEnter()) {
        send();
      } else {
        window.hold(taker);
      }
    }

    /** Sent late, and behind a full window, it would be carried out and its answer missed. */
    private boolean takeTurn() {
      Duration latest = caller.giveUpAfter().dividedBy(2);
      if (since(Call.this.startNanos).compareTo(latest) > 0) {
        open.remove(this);
        refusal = Failures.neverSent(server.url());
        return false;
      }
      send();
      return true;
    }

    private void send() {
      call =
          server
              .channel()
              .newFrameCall(method, CallOptions.DEFAULT.withDeadlineAfter(pace.limit()));
      secret = server.secret();
      call.start(this, new Metadata());
      call.request(1);
      call.sendMessage(request);
      call.halfClose();
    }

    /** A scan's silence says nothing of its server, which must answer a ping at each look. */
    boolean seemsAlive() {
      if (!server.isConnected() || !pace.isScan()) {
        return server.isConnected();
      }
      boolean hasAnswered = pingedNanos.stream().allMatch(server::wasHeardSince);
      pingedNanos = OptionalLong.of(System.nanoTime());
      server.channel().greet();
      return hasAnswered;
    }

    boolean wasSent() {
      return call != null && call.wasSent();
    }

    /**
     * Only the server's answer shows that it has read this, and has room for another. So it is
     * never cancelled.
     */
    boolean fillsWindow() {
      return window != null && wasSent();
    }

    void cancel() {
      if (call != null) {
        call.cancel("Its call has ended.", null);
      } else if (window != null) {
        window.withdraw(taker);
      }
    }

    private void rateServer() {
      if (server.isToBeLeft()) {
        caller.servers().demote(server);
      } else if (silences > 0) {
        caller.servers().promote(server);
      }
      if (hurried && wasConnected) {
        caller.servers().timed(System.nanoTime() - startNanos);
      }
    }

    @Override
    public void onMessage(R message) {
      reply = message;
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (status.isOk()) {
        server.countAnswer();
      }
      if (window != null) {
        window.leave();
      }
      if (ended || !open.remove(this)) {
        return;
      }
      R received = reply;
      if (status.isOk() && received != null) {
        end();
        rateServer();
        retries.succeeded(isRepeat);
        caller.deliver(() -> answer.complete(received));
      } else {
        SquallException failure = Failures.of(server.url(), status, trailers);
        lostAnOutcome |= failure.code() == Status.Code.UNAVAILABLE && wasSent();
        if (mayRenewAfter(failure)) {
          renewAndRepeat(server, secret);
        } else {
          onFailure(server, failure);
        }
      }
    }
  }
}
