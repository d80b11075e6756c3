package squall.client;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.grpc.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;

/** What a client sends to a server that has fallen behind. */
@Timeout(120)
class BacklogTest {
  @AutoClose private final FakeServer server = new FakeServer();

  BacklogTest() throws IOException {}

  @Test
  void aServerThatFellBehindIsSentNoMoreThanAWindowAndItsLateAnswersCount() {
    CountDownLatch caughtUp = new CountDownLatch(1);
    server.on(JobsGrpc.getGetJobMethod(), _ -> Job.getDefaultInstance());
    server.on(
        JobsGrpc.getSubmitMethod(),
        request -> {
          awaitUninterruptibly(caughtUp);
          return SubmitReply.newBuilder().addIds(request.getKey()).build();
        });
    try (SquallClient client =
        SquallClient.connect(ConnectionSettings.of(server.url().toString(), "secret"))) {
      List<String> keys = IntStream.range(0, 2 * Window.CALLS).mapToObj(i -> "k" + i).toList();
      var answers = keys.stream().map(key -> client.submitAsync(key, List.of())).toList();
      assertThat(client.job("j1-0")).as("reads go past them").isNotNull();
      sleepUninterruptibly(Duration.ofMillis(2_500));
      List<SubmitRequest> sent = server.received(SubmitRequest.class);
      caughtUp.countDown();

      assertThat(sent.stream().map(SubmitRequest::getKey).distinct().count())
          .isLessThanOrEqualTo(Window.CALLS);
      assertThat(answers.stream().map(answer -> answer.join().get(0))).isEqualTo(keys);
      assertThat(server.received(SubmitRequest.class).size()).isEqualTo(keys.size());
    }
  }

  @Test
  void callsThatWereGivenUpMakeNoRoomForMoreUntilTheServerHasAnsweredThem() throws IOException {
    var impatient = ClientOptions.defaults().withGiveUpAfter(Duration.ofMillis(1));
    try (ServerSocket unread = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        SquallClient client =
            SquallClient.connect(
                ConnectionSettings.of("http://127.0.0.1:" + unread.getLocalPort(), "secret"),
                impatient)) {
      assertThat(codeOf(client.jobAsync("j1-0")))
          .as("it connects")
          .isEqualTo(Status.Code.UNAVAILABLE);
      var answers =
          IntStream.range(0, Window.CALLS)
              .mapToObj(i -> client.submitAsync("k" + i, List.of()))
              .toList();
      assertThat(answers).allMatch(answer -> codeOf(answer) == Status.Code.UNAVAILABLE);

      assertThat(codeOf(client.submitAsync("late", List.of())))
          .as("it is never sent")
          .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    }
  }

  private static Status.Code codeOf(Future<?> answer) {
    return catchThrowableOfType(SquallException.class, () -> SquallClient.await(answer)).code();
  }
}
