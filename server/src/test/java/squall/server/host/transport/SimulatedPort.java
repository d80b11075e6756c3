package squall.server.host.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.Message;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.Role;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.api.Token;
import squall.platform.sim.World;
import squall.server.call.Refusal;
import squall.server.call.SocketLoop;
import squall.server.host.security.TokenCheck;
import squall.server.host.security.Tokens;

/**
 * One real {@link CallLoop} on simulated time, before partitions that do one call after another. As
 * in a real server, a round passes their backlog.
 */
final class SimulatedPort {
  private static final Tokens.Pass USER =
      new Tokens.Pass("", Token.newBuilder().setRole(Role.ROLE_USER).build());

  final ApiMethod submit = method(JobsGrpc.getSubmitMethod());
  final ApiMethod read = method(JobsGrpc.getGetJobMethod());

  /** How long the last call took in the partitions. A renewal would have taken as long. */
  long entryMs;

  /** If not 0, one call in so many is for a partition with no leader, and is never answered. */
  int leaderlessOneIn;

  /** What each call takes beyond its work, as in waiting for beats and syncs. */
  int beatMs;

  /** What an election, or some slow partitions, add to the mean time of an entry. */
  int electionMs;

  /** If not 0, one call in so many is for a slow server's partitions, and takes so much longer. */
  int slowOneIn;

  int slowMs;

  private final MockTicker clock = Ticker.newMockTicker();
  private final EmbeddedChannel thread = EmbeddedChannel.builder().ticker(clock).build();
  private final CallLoop loop;
  private final int microsPerCall;
  private long busyUntilMicros;
  private long begun;
  private int rests;

  SimulatedPort(int callsPerSecond) {
    microsPerCall = 1_000_000 / callsPerSecond;
    List<Executor> services = List.of(Runnable::run);
    var guard =
        new CallGuard(new AnyToken(), services, () -> entryMs + electionMs, 1 << 30, _ -> 1 << 30);
    guard.lend(_ -> new SocketLoop(new World(1).newLoop("unused"), _ -> rests++));
    guard.unpackers = _ -> Runnable::run;
    loop = guard.attachTo(thread).loop;
  }

  ClientConnection connect() {
    ClientConnection connection = new ClientConnection(new EmbeddedChannel(), loop);
    connection.channel.pipeline().addLast(connection.input);
    return connection;
  }

  static boolean isRead(ClientConnection connection) {
    ((EmbeddedChannel) connection.channel).runPendingTasks();
    return connection.channel.config().isAutoRead();
  }

  /** Makes a call. A refusal gives its hint. */
  void call(ClientConnection from, ApiMethod method, Runnable answered, IntConsumer refused) {
    call(from, method, new byte[0], answered, refused);
  }

  void call(
      ClientConnection from,
      ApiMethod method,
      byte[] request,
      Runnable answered,
      IntConsumer refused) {
    IncomingCall call = IncomingCall.of(method, from, new Outcome(answered, refused));
    if (call.open(USER)) {
      call.receive(request);
    }
  }

  int changesWaiting() {
    return loop.queueOf(CallClass.CHANGE).waiting();
  }

  boolean changesAreLate() {
    return loop.guard.load.changesAreLate();
  }

  void after(long ms, Runnable task) {
    var _ = loop.thread.schedule(task, ms, MILLISECONDS);
  }

  /** Whether its loop would sleep through new calls, if a service asked it to. */
  boolean wouldRest() {
    int before = rests;
    requireNonNull(loop.lent).restUntil().accept(0);
    return rests > before;
  }

  void passOneMs() {
    clock.advanceMillis(1);
    thread.runPendingTasks();
  }

  private ApiMethod method(MethodDescriptor<?, ?> which) {
    var definition = new Jobs().bindService().getMethod(which.getFullMethodName());
    return new ApiMethod(definition, new SimpleMeterRegistry());
  }

  private <T> void work(StreamObserver<T> caller, T reply) {
    if (leaderlessOneIn > 0 && begun++ % leaderlessOneIn == 0) {
      return;
    }
    long nowMicros = clock.nanoTime() / 1_000;
    busyUntilMicros = Math.max(busyUntilMicros, nowMicros) + microsPerCall;
    long micros = busyUntilMicros - nowMicros + 1_000L * beatMs;
    long extraMicros = slowOneIn > 0 && begun++ % slowOneIn == 0 ? 1_000L * slowMs : 0;
    Runnable answer =
        () -> {
          entryMs = micros / 1_000;
          caller.onNext(reply);
          caller.onCompleted();
        };
    var _ = loop.thread.schedule(answer, micros + extraMicros, MICROSECONDS);
  }

  private final class Jobs extends JobsGrpc.JobsImplBase {
    @Override
    public void submit(SubmitRequest request, StreamObserver<SubmitReply> caller) {
      work(caller, SubmitReply.getDefaultInstance());
    }

    @Override
    public void getJob(JobRequest request, StreamObserver<Job> caller) {
      work(caller, Job.getDefaultInstance());
    }
  }

  private record Outcome(Runnable answered, IntConsumer refused) implements Exchange {
    @Override
    public int overheadBytes() {
      return 0;
    }

    @Override
    public void send(Message message, Runnable sent) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> reply(Outgoing reply, Runnable sent) {
      sent.run();
      answered.run();
      return completedFuture(true);
    }

    @Override
    public void end(Status status, Metadata trailers, Runnable sent) {
      sent.run();
      refused.accept(Integer.parseInt(trailers.get(Refusal.PUSHBACK_MS)));
    }
  }

  private static final class AnyToken implements TokenCheck {
    @Override
    public CompletableFuture<Tokens.Pass> recognise(@Nullable String header, Executor later) {
      return completedFuture(USER);
    }

    @Override
    public boolean isRevoked(Tokens.Pass pass) {
      return false;
    }

    @Override
    public CompletableFuture<Boolean> catchUp(Executor later) {
      return completedFuture(true);
    }

    @Override
    public Object edition() {
      return this;
    }
  }
}
