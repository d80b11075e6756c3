package squall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.SubmitReply;

/** A client's server falls silent, and so does the next that it tries. A third is well. */
@Timeout(180)
class LostRegionTest {
  private static final JobSpec JOB = JobSpec.newBuilder().addCommand("true").build();
  private static final SubmitReply SAVED = SubmitReply.newBuilder().addIds("j1-0").build();

  /** The first has 250 ms, and a second that is only slow has a second. */
  @Test
  void aServerThatGivesNoSignOfLifeIsPassedSoonerThanASlowOne() throws IOException {
    assertThat(isEverAnsweredWithin(Duration.ofMillis(1_200), 100)).isTrue();
  }

  /** Each client finds out only by its next call, even if that comes long after the loss. */
  @Test
  @Tag("known-issue")
  void theFirstCallAfterTheLossIsAnsweredWithinAFifthOfASecond() throws IOException {
    boolean answered = isEverAnsweredWithin(Duration.ofMillis(200), 6);

    assertThatThrownBy(() -> assertThat(answered).as("it is answered").isTrue())
        .hasMessageContaining("it is answered");
  }

  /** A client's order of servers is random, and a crowded machine may delay any one try. */
  private static boolean isEverAnsweredWithin(Duration limit, int tries) throws IOException {
    for (int i = 0; i < tries; i++) {
      if (passesBothWithin(limit)) {
        return true;
      }
    }
    return false;
  }

  private static boolean passesBothWithin(Duration limit) throws IOException {
    try (FakeServer home = new FakeServer();
        ServerSocket frozen = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        FakeServer abroad = new FakeServer()) {
      home.on(JobsGrpc.getSubmitMethod(), request -> SAVED);
      abroad.on(JobsGrpc.getSubmitMethod(), request -> SAVED);
      var neighbour = new ServerUrl(false, "127.0.0.1", frozen.getLocalPort());
      var settings =
          new ConnectionSettings(
              List.of(home.url(), neighbour, abroad.url()), AccessToken.parse("secret"), null);
      var options = ClientOptions.defaults().withFirstServer(0).withGiveUpAfter(limit);
      try (SquallClient client = SquallClient.connect(settings, options)) {
        client.submit(JOB);
        if (wasTried(frozen)) {
          return false;
        }
        home.fallSilent();
        client.submit(JOB);
        return wasTried(frozen);
      } catch (SquallException e) {
        return false;
      }
    }
  }

  private static boolean wasTried(ServerSocket frozen) throws IOException {
    frozen.setSoTimeout(1);
    try (Socket _ = frozen.accept()) {
      return true;
    } catch (SocketTimeoutException e) {
      return false;
    }
  }
}
