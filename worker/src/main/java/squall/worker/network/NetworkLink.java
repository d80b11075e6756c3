package squall.worker.network;

import com.google.common.collect.Lists;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import squall.api.Files;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.LeasesGrpc;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.client.Channels;
import squall.client.FrameChannel;
import squall.client.ServerUrl;
import squall.client.SquallClient;
import squall.client.SquallException;
import squall.worker.Callbacks;
import squall.worker.connection.ServerTransport;

/**
 * One worker's link over real sockets. Each stream has a connection of its own, and the worker's
 * few other calls borrow the oldest that is open, as any others are only being tried.
 */
public final class NetworkLink implements ServerTransport {

  private static final long CALL_MS = 30_000;

  /** Lends a link the channel for each of its streams. */
  public interface Lender {
    FrameChannel open(ServerUrl server, boolean holdsLeases);

    void done(FrameChannel channel);

    /** The cluster's servers, as one of its channels last heard. */
    List<ServerUrl> listed();
  }

  private final List<ServerUrl> servers;
  private final Lender lender;
  private final Executor scheduler;
  private final Deque<FrameChannel> open = new ConcurrentLinkedDeque<>();

  /** Listeners and answers run on {@code scheduler}. */
  public NetworkLink(Channels channels, Executor scheduler) {
    this(channels.settings().servers(), new Own(channels), scheduler);
  }

  /** A link whose channels are another's to make, and perhaps to share. */
  public NetworkLink(List<ServerUrl> servers, Lender lender, Executor scheduler) {
    this.servers = servers;
    this.lender = lender;
    this.scheduler = scheduler;
  }

  @Override
  public List<String> given() {
    return Lists.transform(servers, ServerUrl::toString);
  }

  @Override
  public List<String> listed() {
    return Lists.transform(lender.listed(), ServerUrl::toString);
  }

  @Override
  public Stream open(String url, Listener listener) {
    FrameChannel channel = lender.open(ServerUrl.parse(url), listener.holdsLeases());
    open.add(channel);
    ClientCall<WorkerMessage, ServerMessage> call =
        channel.newCall(LeasesGrpc.getWorkMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(ServerMessage message) {
            scheduler.execute(() -> listener.onMessage(message));
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            scheduler.execute(() -> listener.onBreak(status));
          }
        },
        new Metadata());
    // The worker's offers and its own reports bound what a server has to say.
    call.request(Integer.MAX_VALUE);
    return new Stream() {
      @Override
      public void send(WorkerMessage message) {
        call.sendMessage(message);
      }

      @Override
      public void close() {
        call.cancel("The worker has moved on.", null);
        open.remove(channel);
        lender.done(channel);
      }
    };
  }

  /** Fetches the files shipped with a job, or nothing if that fails. Any thread may call this. */
  public void files(String jobId, Consumer<Optional<Files>> answer) {
    CompletableFuture<Files> reply = new CompletableFuture<>();
    ask(JobsGrpc.getGetFilesMethod(), JobRequest.newBuilder().setId(jobId).build(), reply);
    Callbacks.then(reply.handle((files, _) -> Optional.ofNullable(files)), scheduler, answer);
  }

  /** Makes one try at a call, and waits for it. For any thread but the scheduler's. */
  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    ask(method, request, reply);
    return SquallClient.await(reply);
  }

  /** The same, with no wait. Any thread may call this. */
  public <Q, R> void ask(MethodDescriptor<Q, R> method, Q request, CompletableFuture<R> reply) {
    FrameChannel channel = open.peekFirst();
    if (channel == null) {
      reply.completeExceptionally(
          new SquallException(Status.Code.UNAVAILABLE, "no server answers"));
      return;
    }
    ClientCall<Q, R> call =
        channel.newCall(
            method, CallOptions.DEFAULT.withDeadlineAfter(CALL_MS, TimeUnit.MILLISECONDS));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(R message) {
            reply.complete(message);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            String why = Objects.toString(status.getDescription(), status.getCode().name());
            reply.completeExceptionally(new SquallException(status.getCode(), why));
          }
        },
        new Metadata());
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
  }

  private static final class Own implements Lender {
    private final Channels channels;
    private volatile List<ServerUrl> listed = List.of();

    Own(Channels channels) {
      this.channels = channels;
    }

    @Override
    public FrameChannel open(ServerUrl server, boolean holdsLeases) {
      FrameChannel channel = channels.openForWorker(server, holdsLeases);
      channel.onServers(urls -> listed = urls);
      return channel;
    }

    @Override
    public List<ServerUrl> listed() {
      return listed;
    }

    @Override
    public void done(FrameChannel channel) {
      channel.close();
    }
  }
}
