package squall.server.host.http;

import com.google.common.net.HostAndPort;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import squall.api.AdminGrpc;
import squall.api.CheckScriptsReply;
import squall.api.CheckScriptsRequest;
import squall.api.ClusterStatus;
import squall.api.ClusterStatusRequest;
import squall.api.CompleteRequest;
import squall.api.Counts;
import squall.api.Done;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.Lease;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.LeasesGrpc;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;
import squall.api.RenewReply;
import squall.api.RenewRequest;
import squall.api.Role;
import squall.api.Selector;
import squall.api.ServerMessage;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.api.Token;
import squall.api.TrustServerRequest;
import squall.api.WorkerMessage;
import squall.platform.real.ThreadLoop;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.host.security.TokenTable;
import squall.server.host.security.Tokens;
import squall.server.jobs.input.Stamp;

/** The real port in front of services that only show what reached them. */
final class EchoServer implements AutoCloseable {
  static final String ADMIN = TokenTable.newSecret();
  static final String USER = TokenTable.newSecret();
  static final String READER = TokenTable.newSecret();
  static final String WORKER = TokenTable.newSecret();
  static final TokenTable FOUNDING =
      TokenTable.EMPTY
          .with(token("admin", Role.ROLE_ADMIN, ADMIN))
          .with(token("user", Role.ROLE_USER, USER))
          .with(token("reader", Role.ROLE_READ_ONLY, READER))
          .with(token("worker", Role.ROLE_WORKER, WORKER));

  private static final ServerMessage BULKY_LEASE =
      ServerMessage.newBuilder()
          .addLeases(Lease.newBuilder().addCommand("x".repeat(1 << 20)))
          .build();

  final SettingsOnlyCluster cluster =
      new SettingsOnlyCluster(Map.of(TokenTable.SETTING, FOUNDING.stored()));
  final ThreadLoop loop = new ThreadLoop("host", Throwable::printStackTrace);
  private final ThreadLoop tokensLoop = new ThreadLoop("tokens", Throwable::printStackTrace);
  final Tokens tokens = new Tokens(cluster, tokensLoop);
  final List<String> events = new CopyOnWriteArrayList<>();
  final List<ServerCallStreamObserver<?>> streams = new CopyOnWriteArrayList<>();
  final List<CompleteRequest> results = new CopyOnWriteArrayList<>();
  final CompletableFuture<Boolean> release = new CompletableFuture<>();
  final ApiServer api;
  final int port;
  volatile boolean healthy = true;
  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  EchoServer(int maxConnections) throws IOException {
    this(maxConnections, true);
  }

  EchoServer(int maxConnections, boolean caughtUp) throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    var options =
        new ApiServer.Options(
            HostAndPort.fromParts("127.0.0.1", port),
            null,
            1,
            1,
            maxConnections,
            0,
            32 << 20,
            false);
    api =
        new ApiServer(
            options,
            new ApiServer.Threads(List.of(loop), ForkJoinPool.commonPool(), () -> 0),
            tokens,
            metrics);
    api.start(
        List.of(new Jobs().bindService(), new Leases().bindService(), new Admin().bindService()),
        () -> healthy);
    if (caughtUp) {
      api.caughtUp();
    }
  }

  static Token token(String name, Role role, String secret) {
    return Token.newBuilder().setName(name).setRole(role).setSecret(secret).build();
  }

  double connections() {
    return metrics.get("squall.connections").gauge().value();
  }

  /** Revokes a token with the admin's, and ends its calls. */
  void revoke(String name) {
    tokens
        .recognise("Bearer " + ADMIN, tokensLoop)
        .thenComposeAsync(
            admin -> tokens.change(admin, Stamp.NONE, table -> table.without(name)), tokensLoop)
        .join();
    api.expelRevoked();
  }

  HttpResponse<String> get(String token, String path) {
    return send(request(token, path).GET()).join();
  }

  HttpResponse<String> post(String token, String path, String body) {
    return postAsync(token, path, body).join();
  }

  CompletableFuture<HttpResponse<String>> postAsync(String token, String path, String body) {
    return send(request(token, path).POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  HttpRequest.Builder request(String token, String path) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
    return token.isEmpty() ? request : request.header("Authorization", "Bearer " + token);
  }

  CompletableFuture<HttpResponse<String>> send(HttpRequest.Builder request) {
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  @Override
  public void close() {
    http.shutdownNow();
    api.close();
    loop.close();
    tokensLoop.close();
  }

  private final class Jobs extends JobsGrpc.JobsImplBase {
    /**
     * Answers with the caller's name. The key may ask for a refusal, to be held, to block its
     * thread, or to wait for the loop.
     */
    @Override
    public void submit(SubmitRequest request, StreamObserver<SubmitReply> caller) {
      SubmitReply reply = SubmitReply.newBuilder().addIds(Caller.TOKEN.get().getName()).build();
      switch (request.getKey()) {
        case "overload" ->
            caller.onError(Refusal.overloaded("Full.", 3_000, new Random(1)).toStatus());
        case "conflict" -> caller.onError(Refusal.Kind.CONFLICT.because("Übel.").toStatus());
        case "slow" -> {
          Calls.answerOnLoop(
              loop,
              caller,
              () -> {
                events.add("ran");
                return CompletableFuture.completedFuture(reply);
              });
          events.add("queued");
        }
        case "block" -> {
          events.add("blocked");
          release.join();
          answer(caller, reply);
        }
        case "hold" -> {
          events.add("held");
          var _ = release.thenRun(() -> answer(caller, reply));
        }
        default -> answer(caller, reply);
      }
    }

    @Override
    public void checkScripts(
        CheckScriptsRequest request, StreamObserver<CheckScriptsReply> caller) {
      events.add("blocked");
      release.join();
      answer(caller, CheckScriptsReply.getDefaultInstance());
    }

    @Override
    public void getJob(JobRequest request, StreamObserver<Job> caller) {
      String id = request.getId().equals("large") ? "x".repeat(7 << 20) : request.getId();
      Job.Builder found = Job.newBuilder().setId(id);
      Job job = (id.equals("doubted") ? found.setInDoubt(true) : found).build();
      if (id.equals("slow")) {
        loop.execute(() -> answer(caller, job));
      } else {
        answer(caller, job);
      }
    }

    /** Its token is the size that the page was allowed. */
    @Override
    public void listJobs(ListJobsRequest request, StreamObserver<ListJobsReply> caller) {
      answer(
          caller,
          ListJobsReply.newBuilder().setNextPageToken("" + Caller.PAGE_BYTES.get()).build());
    }

    @Override
    public void count(Selector request, StreamObserver<Counts> caller) {
      answer(caller, Counts.newBuilder().setTotal(4_300_000_000L).build());
    }

    @Override
    public void cancelJob(JobRequest request, StreamObserver<Job> caller) {
      getJob(request, caller);
    }
  }

  private final class Leases extends LeasesGrpc.LeasesImplBase {
    /** Never answers. */
    @Override
    public void acquire(LeaseRequest request, StreamObserver<LeaseReply> caller) {
      ((ServerCallStreamObserver<LeaseReply>) caller).setOnCancelHandler(() -> events.add("left"));
      events.add("parked");
    }

    @Override
    public void renew(RenewRequest request, StreamObserver<RenewReply> caller) {
      answer(caller, RenewReply.getDefaultInstance());
    }

    @Override
    public void complete(CompleteRequest request, StreamObserver<Done> caller) {
      results.add(request);
      answer(caller, Done.getDefaultInstance());
    }

    /**
     * Answers each message, after a lease for each slot on offer, and reads on unless it is from a
     * worker named "stuck".
     */
    @Override
    public StreamObserver<WorkerMessage> work(StreamObserver<ServerMessage> worker) {
      var call = (ServerCallStreamObserver<ServerMessage>) worker;
      call.setOnReadyHandler(() -> events.add("ready"));
      streams.add(call);
      call.disableAutoRequest();
      call.request(1);
      return new StreamObserver<>() {
        @Override
        public void onNext(WorkerMessage message) {
          for (int slot = 0; slot < message.getOffer().getSlots(); slot++) {
            worker.onNext(BULKY_LEASE);
          }
          worker.onNext(ServerMessage.getDefaultInstance());
          if (!message.getHello().getWorker().equals("stuck")) {
            call.request(1);
          }
        }

        @Override
        public void onError(Throwable failure) {
          events.add("broken");
        }

        @Override
        public void onCompleted() {
          worker.onCompleted();
        }
      };
    }
  }

  private static final class Admin extends AdminGrpc.AdminImplBase {
    @Override
    public void getCluster(ClusterStatusRequest request, StreamObserver<ClusterStatus> caller) {
      answer(caller, ClusterStatus.getDefaultInstance());
    }

    @Override
    public void trustServer(TrustServerRequest request, StreamObserver<Done> caller) {
      answer(caller, Done.getDefaultInstance());
    }
  }

  private static <T> void answer(StreamObserver<T> caller, T reply) {
    caller.onNext(reply);
    caller.onCompleted();
  }
}
