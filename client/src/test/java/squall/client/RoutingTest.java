package squall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;

@Timeout(120)
class RoutingTest {
  private static final String JOB = "j35s-0";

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
    var settings = new ConnectionSettings(List.of(servers), AccessToken.parse("secret"), null);
    return SquallClient.connect(settings, ClientOptions.defaults().withFirstServer(0));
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

  /** On a crowded machine a ping may be late, and the client then rightly sends its copy. */
  @Test
  void whereConnectionsAreScarceACopyWaitsForAServerThatAnswersPings() throws IOException {
    Duration took = Duration.ZERO;
    while (took.toSeconds() < 2) {
      try (FakeServer full = new FakeServer();
          SquallClient client = client(full.url(), leader.url())) {
        full.on(JobsGrpc.getGetJobMethod(), request -> Job.getDefaultInstance());
        full.advertiseOnlyThatItLeads();
        IntStream.range(0, 2 * Router.WORTHWHILE_CALLS).forEach(_ -> client.job(JOB));
        full.fallSilent();
        long fromNanos = System.nanoTime();

        assertThat(isReadAt(leader, client)).isTrue();
        took = Duration.ofNanos(System.nanoTime() - fromNanos);
      }
    }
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
