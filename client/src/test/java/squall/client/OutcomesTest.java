package squall.client;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import io.grpc.Status;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.AdminGrpc;
import squall.api.BackupPage;
import squall.api.ClusterStatus;
import squall.api.Done;
import squall.api.FleetsGrpc;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.ListJobsReply;
import squall.api.Pool;
import squall.api.Queue;
import squall.api.RerunRequest;
import squall.api.Selector;
import squall.api.SetFleetRequest;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;

/** A call is reported as refused only if none of its attempts can take effect. */
@Timeout(60)
class OutcomesTest {
  private static final JobSpec JOB = JobSpec.newBuilder().addCommand("true").build();
  private static final ClientOptions IN_ORDER = ClientOptions.defaults().withFirstServer(0);

  @AutoClose private final FakeServer first = new FakeServer();
  @AutoClose private final FakeServer second = new FakeServer();

  OutcomesTest() throws IOException {}

  private static SquallClient client(ClientOptions options, ServerUrl... servers) {
    var settings = new ConnectionSettings(List.of(servers), AccessToken.parse("secret"), null);
    return SquallClient.connect(settings, options);
  }

  private static <Q, R> Function<Q, R> failing(Status status) {
    return _ -> {
      throw status.withDescription("Nothing was deleted.").asRuntimeException();
    };
  }

  private static Status.Code codeOf(Runnable call) {
    return catchThrowableOfType(SquallException.class, call::run).code();
  }

  private static ActReply act(SquallClient client) {
    return client.call(JobsGrpc.getActMethod(), ActRequest.getDefaultInstance());
  }

  private static ServerUrl urlOf(boolean tls, ServerSocket socket) {
    return new ServerUrl(tls, "127.0.0.1", socket.getLocalPort());
  }

  @Test
  void aRefusalIsNotTheAnswerWhileAnotherAttemptMayStillArrive() {
    first.on(FleetsGrpc.getSetFleetMethod(), _ -> Done.getDefaultInstance());
    first.fallSilent();
    second.on(FleetsGrpc.getSetFleetMethod(), failing(Status.UNAUTHENTICATED));
    try (SquallClient client = client(IN_ORDER, first.url(), second.url())) {
      connectToFirst(client);
      assertThat(
              codeOf(
                  () ->
                      client.call(
                          FleetsGrpc.getSetFleetMethod(), SetFleetRequest.getDefaultInstance())))
          .isEqualTo(Status.Code.UNAVAILABLE);
    }
  }

  /** So that the next attempt there is certainly sent. */
  private static void connectToFirst(SquallClient client) {
    assertThat(codeOf(() -> client.sweep("s1"))).isEqualTo(Status.Code.UNIMPLEMENTED);
  }

  @Test
  void anAttemptThatSucceedsAfterAnotherWasRefusedGivesTheAnswer() {
    CountDownLatch refused = new CountDownLatch(1);
    first.on(
        JobsGrpc.getActMethod(),
        _ -> {
          awaitUninterruptibly(refused);
          return ActReply.newBuilder().setChanged(3).build();
        });
    second.on(JobsGrpc.getActMethod(), failing(Status.FAILED_PRECONDITION));
    ClientOptions options = IN_ORDER.withListener((_, _, _) -> refused.countDown());
    try (SquallClient client = client(options, first.url(), second.url())) {
      assertThat(act(client).getChanged()).isEqualTo(3);
    }
  }

  @Test
  void aRefusalAfterALostAnswerIsAnUnknownOutcome() {
    first.on(JobsGrpc.getActMethod(), failing(Status.UNAVAILABLE));
    second.on(JobsGrpc.getActMethod(), failing(Status.FAILED_PRECONDITION));
    try (SquallClient client = client(IN_ORDER, first.url(), second.url())) {
      var failure = catchThrowableOfType(SquallException.class, () -> act(client));
      assertThat(failure.code()).isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(failure).hasMessageContainingAll("may have taken effect", "Nothing was deleted.");
    }
  }

  @Test
  void soIsOneForBadInputOrRightsWhichALaterCopyMayNotGet() {
    first.on(JobsGrpc.getActMethod(), failing(Status.UNAVAILABLE));
    for (Status status :
        List.of(Status.INVALID_ARGUMENT, Status.PERMISSION_DENIED, Status.NOT_FOUND)) {
      second.on(JobsGrpc.getActMethod(), failing(status));
      try (SquallClient client = client(IN_ORDER, first.url(), second.url())) {
        assertThat(codeOf(() -> act(client))).isEqualTo(Status.Code.UNAVAILABLE);
      }
      try (SquallClient client = client(IN_ORDER, second.url())) {
        assertThat(codeOf(() -> act(client))).isEqualTo(status.getCode());
      }
    }
  }

  /** The lost copy arrives once its bad job has become sound: before the next call, or last. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostCopyOfARefusedBatchMakesNoJobTwice(boolean arrivesEarly) {
    Map<String, List<String>> saved = new ConcurrentHashMap<>();
    Function<SubmitRequest, List<String>> names =
        request -> request.getJobsList().stream().map(JobSpec::getName).toList();
    AtomicReference<SubmitRequest> lost = new AtomicReference<>();
    Runnable arrive = () -> saved.putIfAbsent(lost.get().getKey(), names.apply(lost.get()));
    first.on(
        JobsGrpc.getSubmitMethod(),
        request -> {
          List<String> jobs = names.apply(request);
          if (jobs.contains("bad") && jobs.size() > 1 && lost.get() == null) {
            lost.set(request);
            throw Status.UNAVAILABLE.asRuntimeException();
          }
          if (jobs.contains("bad") && !saved.containsKey(request.getKey())) {
            if (arrivesEarly && request.equals(lost.get())) {
              arrive.run();
            }
            throw Status.INVALID_ARGUMENT.asRuntimeException();
          }
          if (!saved.computeIfAbsent(request.getKey(), _ -> jobs).equals(jobs)) {
            throw Status.FAILED_PRECONDITION.asRuntimeException();
          }
          return SubmitReply.newBuilder().addAllIds(jobs).build();
        });
    try (SquallClient client = client(IN_ORDER, first.url())) {
      // A batch is what comes within a moment, so a slow host may take several rounds to form one.
      while (lost.get() == null) {
        saved.clear();
        List<CompletableFuture<String>> ids =
            Stream.of("a", "bad", "b", "c", "d")
                .map(name -> client.submitAsync(JOB.toBuilder().setName(name).build()))
                .toList();
        List<String> told =
            ids.stream()
                .map(id -> id.exceptionally(e -> "" + ((SquallException) e).code()).join())
                .toList();
        if (lost.get() != null) {
          arrive.run();
          assertThat(told)
              .containsExactly("a", arrivesEarly ? "bad" : "INVALID_ARGUMENT", "b", "c", "d");
          assertThat(Iterables.concat(saved.values()))
              .containsExactlyInAnyOrderElementsOf(
                  told.stream().filter(id -> !id.equals("INVALID_ARGUMENT")).toList());
        }
      }
    }
  }

  @Test
  void aKeyIsNotCalledNewWhileTheServersCannotTell() {
    first.on(
        JobsGrpc.getSubmitMethod(),
        _ -> {
          throw FakeServer.overloaded(120_000);
        });
    second.on(JobsGrpc.getSubmitMethod(), failing(Status.INVALID_ARGUMENT));
    try (SquallClient busy = client(IN_ORDER, first.url());
        SquallClient sound = client(IN_ORDER, second.url())) {
      assertThat(codeOf(() -> Keys.isUsed(busy, "k"))).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
      assertThat(Keys.isUsed(sound, "k")).isFalse();
    }
  }

  @Test
  void attemptsThatWereNeverSentLeaveNoDoubt() throws IOException {
    second.on(JobsGrpc.getActMethod(), failing(Status.FAILED_PRECONDITION));
    ServerUrl dead;
    try (ServerSocket closed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      dead = urlOf(false, closed);
    }
    try (ServerSocket noHandshake = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        SquallClient past = client(IN_ORDER, dead, second.url());
        SquallClient beside = client(IN_ORDER, urlOf(true, noHandshake), second.url())) {
      assertThat(codeOf(() -> act(past))).isEqualTo(Status.Code.FAILED_PRECONDITION);
      assertThat(codeOf(() -> act(beside))).isEqualTo(Status.Code.FAILED_PRECONDITION);
    }
  }

  @Test
  void anUnknownOutcomeStaysSoWhenItsServerThenRefusesConnections() throws IOException {
    second.on(
        JobsGrpc.getSubmitMethod(),
        _ -> {
          throw FakeServer.overloaded(120_000);
        });
    ServerSocket dying = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    CountDownLatch refusedConnection = new CountDownLatch(1);
    AttemptListener listener =
        (server, _, failure) -> {
          if (server.port() == dying.getLocalPort()
              && Throwables.getRootCause(failure) instanceof ConnectException) {
            refusedConnection.countDown();
          }
        };
    // The second server refuses connections until the first has refused one.
    HostNames.LookUp late =
        host -> {
          if (host.equals("second") && refusedConnection.getCount() > 0) {
            return new InetAddress[] {InetAddress.getByName("127.0.0.2")};
          }
          return new InetAddress[] {InetAddress.getLoopbackAddress()};
        };
    var servers = List.of(urlOf(false, dying), new ServerUrl(false, "second", second.url().port()));
    var settings = new ConnectionSettings(servers, AccessToken.parse("secret"), null);
    try (dying;
        Channels channels = new Channels(settings, 1, SslProvider.JDK, late);
        SquallClient client = SquallClient.connect(channels, IN_ORDER.withListener(listener))) {
      var id = client.submitAsync(JOB);
      try (Socket taken = dying.accept()) {
        dying.close();
        assertThat(taken.getInputStream().readNBytes(50)).hasSize(50);
      }
      assertThat(codeOf(() -> SquallClient.await(id))).isEqualTo(Status.Code.UNAVAILABLE);
    }
    assertThat(second.received(SubmitRequest.class)).hasSize(1);
  }

  @Test
  void everySettingCarriesAKeyOfItsOwn() {
    first.on(FleetsGrpc.getSetFleetMethod(), _ -> Done.getDefaultInstance());
    first.on(FleetsGrpc.getSetQueueMethod(), _ -> Queue.getDefaultInstance());
    first.on(FleetsGrpc.getSetPoolMethod(), _ -> Pool.getDefaultInstance());
    try (SquallClient client = client(IN_ORDER, first.url())) {
      client.call(FleetsGrpc.getSetFleetMethod(), SetFleetRequest.getDefaultInstance());
      client.call(FleetsGrpc.getSetQueueMethod(), SetQueueRequest.getDefaultInstance());
      client.setPool("p", 1);
    }
    assertThat(
            List.of(
                first.received(SetFleetRequest.class).get(0).getKey(),
                first.received(SetQueueRequest.class).get(0).getKey(),
                first.received(SetPoolRequest.class).get(0).getKey()))
        .doesNotContain("")
        .doesNotHaveDuplicates();
  }

  @Test
  void noDeleteGoesToServersThatWouldIgnoreItsAge() {
    ActRequest delete = ActRequest.newBuilder().setOlderThanMs(1).build();
    first.on(JobsGrpc.getActMethod(), _ -> ActReply.getDefaultInstance());
    first.on(AdminGrpc.getGetClusterMethod(), _ -> ClusterStatus.getDefaultInstance());
    try (SquallClient client = client(IN_ORDER, first.url())) {
      assertThat(codeOf(() -> client.call(JobsGrpc.getActMethod(), delete)))
          .isEqualTo(Status.Code.FAILED_PRECONDITION);
      assertThat(first.received(ActRequest.class)).isEmpty();

      first.on(
          AdminGrpc.getGetClusterMethod(), _ -> ClusterStatus.newBuilder().setApiLevel(1).build());
      client.call(JobsGrpc.getActMethod(), delete);
      assertThat(first.received(ActRequest.class)).isNotEmpty();
    }
  }

  @Test
  void norDoesARerunWhoseNewLabelsTheyWouldIgnore() {
    RerunRequest rerun = RerunRequest.newBuilder().putRequire("a", "b").build();
    first.on(
        AdminGrpc.getGetClusterMethod(), _ -> ClusterStatus.newBuilder().setApiLevel(2).build());
    try (SquallClient client = client(IN_ORDER, first.url())) {
      assertThat(codeOf(() -> client.call(JobsGrpc.getRerunMethod(), rerun)))
          .isEqualTo(Status.Code.FAILED_PRECONDITION);
    }
  }

  @Test
  void aBackupLogsWhatItCouldNotPin(@TempDir Path folder) throws IOException {
    first.on(
        AdminGrpc.getBackupMethod(), _ -> BackupPage.newBuilder().setWarning("No pin.").build());
    List<String> logged = new ArrayList<>();
    Logger log = Logger.getLogger(SquallClient.class.getName());
    log.setFilter(entry -> !logged.add(entry.getLevel() + " " + entry.getMessage()));
    try (SquallClient client = client(IN_ORDER, first.url())) {
      client.backUp(folder.resolve("backup"));
    } finally {
      log.setFilter(null);
    }

    assertThat(logged).containsExactly("WARNING No pin.");
  }

  @Test
  void aListingWithRerunsIsRefusedWhereItsCountIs() {
    first.on(JobsGrpc.getCountMethod(), failing(Status.FAILED_PRECONDITION));
    first.on(JobsGrpc.getListJobsMethod(), _ -> ListJobsReply.getDefaultInstance());
    Selector.Builder sweep = Selector.newBuilder().setId("s1");
    try (SquallClient client = client(IN_ORDER, first.url())) {
      assertThat(client.list(sweep.build())).isEmpty();
      assertThat(codeOf(() -> client.list(sweep.setWithReruns(true).build())))
          .isEqualTo(Status.Code.FAILED_PRECONDITION);
    }
  }

  @Test
  void nothingToRerunDoesNotHoldForAnAttemptThatComesLater() {
    first.on(JobsGrpc.getRerunMethod(), failing(Status.UNAVAILABLE));
    second.on(JobsGrpc.getRerunMethod(), failing(Status.INVALID_ARGUMENT));
    RerunRequest rerun = RerunRequest.getDefaultInstance();
    try (SquallClient client = client(IN_ORDER, first.url(), second.url())) {
      assertThat(codeOf(() -> client.call(JobsGrpc.getRerunMethod(), rerun)))
          .isEqualTo(Status.Code.UNAVAILABLE);
    }
  }
}
