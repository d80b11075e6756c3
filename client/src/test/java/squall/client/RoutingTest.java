package squall.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.netty.channel.SingleThreadEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.AdminGrpc;
import squall.api.ClusterStatus;
import squall.api.ClusterStatusRequest;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;

@Timeout(120)
class RoutingTest {
  private static final String JOB = "j35s-0";
  private static final ClientOptions IN_ORDER = ClientOptions.defaults().withFirstServer(0);

  /** Less than a client waits for a new connection, or for one in use. */
  private static final Duration SLOW = Duration.ofMillis(200);

  @AutoClose private final FakeServer first = new FakeServer();
  @AutoClose private final FakeServer leader = new FakeServer();

  RoutingTest() throws IOException {
    for (FakeServer server : List.of(first, leader)) {
      Job answer = Job.newBuilder().setId(server.url().toString()).build();
      server.on(JobsGrpc.getGetJobMethod(), request -> answer);
      server.on(
          JobsGrpc.getSubmitMethod(), request -> SubmitReply.newBuilder().addIds(JOB).build());
      server.advertise(first.url(), leader.url());
      server.advertiseLeaders(leader.url());
    }
  }

  private static SquallClient client(ServerUrl... servers) {
    return SquallClient.connect(settings(servers), IN_ORDER);
  }

  private static ConnectionSettings settings(ServerUrl... servers) {
    return new ConnectionSettings(List.of(servers), AccessToken.parse("secret"), null);
  }

  private static boolean isReadAt(FakeServer server, SquallClient client) {
    return client.job(JOB).getId().equals(server.url().toString());
  }

  private static void readUntilAt(FakeServer server, SquallClient client) {
    while (!isReadAt(server, client)) {}
  }

  @Test
  void busyClientGoesToTheLeaderAndFollowsItsMoves() {
    try (SquallClient client = client(first.url(), leader.url())) {
      readUntilAt(leader, client);
      client.submit("key", List.of(JobSpec.newBuilder().addCommand("true").build()));
      assertThat(leader.received(SubmitRequest.class)).hasSize(1);

      leader.advertiseLeaders(first.url());
      first.advertiseLeaders(first.url());
      readUntilAt(first, client);
    }
  }

  @Test
  void clientLeavesASilentLeaderThatIsStillNamed() {
    try (SquallClient client = client(first.url(), leader.url())) {
      readUntilAt(leader, client);
      leader.fallSilent();
      int before = leader.received(JobRequest.class).size();

      assertThat(isReadAt(first, client)).isTrue();
      assertThat(isReadAt(first, client)).isTrue();
      assertThat(leader.received(JobRequest.class)).hasSize(before + 1);
    }
  }

  @Test
  void whereConnectionsAreScarceACopyWaitsForAServerThatAnswersPings() {
    first.advertiseOnlyThatItLeads();
    leader.advertiseOnlyThatItLeads();
    // So no early copy can win, and take the client away from its first server.
    leader.on(
        JobsGrpc.getGetJobMethod(),
        request -> {
          throw Status.UNAVAILABLE.asRuntimeException();
        });
    try (SquallClient bystander = client(first.url());
        Channels channels = new Channels(settings(first.url(), leader.url()), 1);
        SquallClient client = SquallClient.connect(channels, IN_ORDER)) {
      IntStream.range(0, 2 * Router.WORTHWHILE_CALLS).forEach(_ -> client.job(JOB));
      leader.on(JobsGrpc.getGetJobMethod(), request -> Job.newBuilder().setId("copy").build());
      first.fallSilent();
      letNoPingBeLate((SingleThreadEventLoop) channels.nextThread(), bystander);
      long fromNanos = System.nanoTime();

      assertThat(client.job(JOB).getId()).isEqualTo("copy");

      assertThat(Duration.ofNanos(System.nanoTime() - fromNanos))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
    }
  }

  /**
   * After each turn, the loop waits until the server has dealt with what it was sent. Its next turn
   * reads those answers before it runs any timer. The server has one thread, so the second of two
   * calls by another client comes after them.
   */
  private static void letNoPingBeLate(SingleThreadEventLoop loop, SquallClient bystander) {
    loop.executeAfterEventLoopIteration(
        () -> {
          for (int i = 0; i < 2; i++) {
            var _ =
                bystander
                    .callAsync(
                        AdminGrpc.getGetClusterMethod(), ClusterStatusRequest.getDefaultInstance())
                    .exceptionally(_ -> ClusterStatus.getDefaultInstance())
                    .join();
          }
          if (!loop.isShuttingDown()) {
            loop.execute(() -> letNoPingBeLate(loop, bystander));
          }
        });
  }

  @Test
  void butNotForOneThatHasFrozen() throws Exception {
    first.advertiseOnlyThatItLeads();
    try (MovingAddress freezing = new MovingAddress()) {
      freezing.moveTo(first.url());
      ServerUrl url = new ServerUrl(false, "127.0.0.1", freezing.url().port());
      first.advertise(url, leader.url());
      try (SquallClient client = client(url, leader.url())) {
        IntStream.range(0, 2 * Router.WORTHWHILE_CALLS).forEach(_ -> client.job(JOB));
        freezing.freeze();

        assertThat(isReadAt(leader, client)).isTrue();
      }
    }
  }

  @Test
  void clientGoesToNoLeaderThatItWasNotGiven() {
    int needed = 10 * Router.WORTHWHILE_CALLS;
    List<Boolean> atFirst;
    do {
      atFirst = readsUntilOneIsSlow(needed);
    } while (atFirst.size() < needed);

    assertThat(atFirst).containsOnly(true);
  }

  /** After a slow one a client rightly turns to a spare, so only those before it say anything. */
  private List<Boolean> readsUntilOneIsSlow(int most) {
    List<Boolean> atFirst = new ArrayList<>();
    try (SquallClient client = client(first.url())) {
      for (long lastNanos = System.nanoTime(); atFirst.size() < most; ) {
        boolean here = isReadAt(first, client);
        long nowNanos = System.nanoTime();
        if (nowNanos - lastNanos >= SLOW.toNanos()) {
          break;
        }
        lastNanos = nowNanos;
        atFirst.add(here);
      }
    }
    return atFirst;
  }
}
