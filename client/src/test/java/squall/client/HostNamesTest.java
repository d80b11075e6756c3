package squall.client;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.Job;
import squall.api.JobsGrpc;

class HostNamesTest {
  @Test
  @Timeout(30)
  void aCallGetsPastTheFrozenAndTheDeadAddressOfAName() throws IOException {
    InetAddress[] all = {
      InetAddress.getAllByName("127.0.0.2")[0],
      InetAddress.getAllByName("127.0.0.3")[0],
      InetAddress.getLoopbackAddress()
    };
    try (FakeServer server = new FakeServer();
        ServerSocket frozen = new ServerSocket(server.url().port(), 10, all[0])) {
      server.on(JobsGrpc.getGetJobMethod(), request -> Job.newBuilder().setId("j1-0").build());
      var settings = ConnectionSettings.of("http://all:" + frozen.getLocalPort(), "secret");
      try (Channels channels = new Channels(settings, 1, SslProvider.JDK, host -> all)) {
        for (int turn = 0; turn < all.length; turn++) {
          try (var client = SquallClient.connect(channels, ClientOptions.defaults())) {
            assertThat(client.job("j1-0").getId()).isEqualTo("j1-0");
          }
        }
      }
    }
  }

  @Test
  @Timeout(30)
  void aNameThatIsNotAnsweredHoldsUpNoOtherServerAndIsLookedUpOnce() throws IOException {
    CountDownLatch over = new CountDownLatch(1);
    AtomicInteger silentLookUps = new AtomicInteger();
    HostNames.LookUp lookUp =
        host -> {
          if (host.equals("sound")) {
            return new InetAddress[] {InetAddress.getLoopbackAddress()};
          }
          silentLookUps.incrementAndGet();
          awaitUninterruptibly(over);
          throw new UnknownHostException(host);
        };
    try (FakeServer server = new FakeServer()) {
      server.on(
          JobsGrpc.getGetJobMethod(), request -> Job.newBuilder().setId(request.getId()).build());
      var settings =
          ConnectionSettings.of("http://silent:1,http://sound:" + server.url().port(), "secret");
      try (Channels channels = new Channels(settings, 1, SslProvider.JDK, lookUp)) {
        for (int i = 0; i < 2; i++) {
          try (var client =
              SquallClient.connect(channels, ClientOptions.defaults().withFirstServer(0))) {
            assertThat(client.job("j1-0").getId()).isEqualTo("j1-0");
          }
        }
      }
      assertThat(silentLookUps).hasValue(1);
    } finally {
      over.countDown();
    }
  }
}
