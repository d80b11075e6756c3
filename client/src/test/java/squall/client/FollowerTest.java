package squall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.CompleteRequest;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.Outputs;
import squall.api.Result;
import squall.api.Selector;

@Timeout(30)
class FollowerTest {
  @ParameterizedTest
  @CsvSource({"-PT5M, 0", "PT2S, 2000", "P30D, 2147483647"})
  void theTimeToADeadlineIsAWaitThoughItHasPassedOrIsFarOff(Duration wait, int sentMs)
      throws IOException {
    try (FakeServer server = new FakeServer();
        SquallClient client =
            SquallClient.connect(ConnectionSettings.of(server.url().toString(), "secret"))) {
      server.on(JobsGrpc.getFollowMethod(), _ -> FollowReply.getDefaultInstance());

      assertThat(client.follow(Selector.getDefaultInstance()).poll(wait)).isEmpty();
      assertThat(server.received(FollowRequest.class))
          .map(FollowRequest::getWaitMs)
          .containsOnly(sentMs);
    }
  }

  @Test
  void outputsTravelCompressedAndAreGivenAsText() throws IOException {
    String output = "all is well\n".repeat(500);
    CompleteRequest.Builder sent = CompleteRequest.newBuilder();
    Outputs.put(sent, output);
    Job job =
        Job.newBuilder()
            .setResult(Result.newBuilder().setDeflatedOutput(sent.getDeflatedOutput()))
            .build();
    Job plain = Job.newBuilder().setResult(Result.newBuilder().setOutput(output)).build();
    try (FakeServer server = new FakeServer();
        SquallClient client =
            SquallClient.connect(ConnectionSettings.of(server.url().toString(), "secret"))) {
      server.on(
          JobsGrpc.getFollowMethod(),
          _ -> FollowReply.newBuilder().addJobs(job).addJobs(plain).build());
      server.on(JobsGrpc.getGetJobMethod(), _ -> job);

      assertThat(client.follow(Selector.getDefaultInstance()).poll(Duration.ZERO))
          .containsExactly(plain, plain);
      assertThat(client.job("j1")).isEqualTo(plain);
      assertThat(server.received(FollowRequest.class)).allMatch(FollowRequest::getAcceptsDeflated);
      assertThat(server.received(JobRequest.class)).allMatch(JobRequest::getAcceptsDeflated);
    }
  }
}
