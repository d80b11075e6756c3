package squall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.GetJobsReply;
import squall.api.GetJobsRequest;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.api.Limits;

@Timeout(30)
class JobsByIdTest {
  private static final List<String> IDS =
      IntStream.range(0, Limits.ITEMS_IN_CALL * 3 / 2).mapToObj(i -> "j" + i).toList();

  @AutoClose private final FakeServer server = new FakeServer();

  @AutoClose
  private final SquallClient client =
      SquallClient.connect(ConnectionSettings.of(server.url().toString(), "secret"));

  JobsByIdTest() throws IOException {}

  @Test
  void moreIdsThanACallTakesAreReadInSeveral() {
    answerAtMost(Limits.ITEMS_IN_CALL);

    assertThat(client.jobs(IDS).stream().map(Job::getId).toList()).isEqualTo(IDS);
    assertThat(server.received(GetJobsRequest.class)).hasSize(2);
  }

  @Test
  void jobsTooLargeForOneReplyAreReadFewerAtATime() {
    answerAtMost(Limits.ITEMS_IN_CALL / 3);

    assertThat(client.jobs(IDS).stream().map(Job::getId).toList()).isEqualTo(IDS);
    assertThat(server.received(GetJobsRequest.class)).hasSize(2 + 6);
  }

  @Test
  void aRefusalOfASingleIdIsPassedOn() {
    answerAtMost(0);

    assertThatExceptionOfType(SquallException.class)
        .isThrownBy(() -> client.jobs(IDS))
        .withMessageContaining("Too large");
  }

  private void answerAtMost(int jobs) {
    server.on(
        JobsGrpc.getGetJobsMethod(),
        request -> {
          if (request.getIdsCount() > jobs) {
            throw Status.INVALID_ARGUMENT.withDescription("Too large.").asRuntimeException();
          }
          GetJobsReply.Builder reply = GetJobsReply.newBuilder();
          request.getIdsList().forEach(id -> reply.addJobsBuilder().setId(id));
          return reply.build();
        });
  }
}
