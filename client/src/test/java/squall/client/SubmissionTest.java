package squall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.grpc.Status;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.Limits;
import squall.api.StageRowsReply;
import squall.api.StageRowsRequest;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;

@Timeout(30)
class SubmissionTest {
  @AutoClose private final FakeServer server = new FakeServer();

  @AutoClose
  private final SquallClient client =
      SquallClient.connect(ConnectionSettings.of(server.url().toString(), "secret"));

  SubmissionTest() throws IOException {
    server.on(JobsGrpc.getSubmitMethod(), SubmissionTest::namesAsIds);
    server.on(JobsGrpc.getStageRowsMethod(), request -> StageRowsReply.getDefaultInstance());
    server.on(
        JobsGrpc.getSubmitSweepMethod(),
        request -> SubmitSweepReply.newBuilder().setId("s1").build());
  }

  private static SubmitReply namesAsIds(SubmitRequest request) {
    List<String> names = request.getJobsList().stream().map(JobSpec::getName).toList();
    if (names.contains("bad")) {
      throw Status.INVALID_ARGUMENT.asRuntimeException();
    }
    return SubmitReply.newBuilder().addAllIds(names).build();
  }

  private CompletableFuture<String> submit(String name, String queue) {
    return client.submitAsync(JobSpec.newBuilder().setName(name).setQueue(queue).build());
  }

  @Test
  void singleJobsShareCallsByQueueAndEachGetsItsOwnId() {
    var ids = IntStream.range(0, 5_000).mapToObj(i -> submit("job" + i, "q" + i % 2)).toList();
    for (int i = 0; i < ids.size(); i++) {
      assertThat(ids.get(i).join()).isEqualTo("job" + i);
    }
    assertThat(server.received(SubmitRequest.class))
        .hasSizeLessThan(ids.size() / 2)
        .allMatch(
            call -> call.getJobsList().stream().map(JobSpec::getQueue).distinct().count() == 1);
  }

  @Test
  void badJobDoesNotFailThoseBatchedWithIt() {
    var ids = IntStream.range(0, 100).mapToObj(i -> submit(i == 40 ? "bad" : "ok", "")).toList();
    assertThatExceptionOfType(SquallException.class)
        .isThrownBy(() -> SquallClient.await(ids.get(40)));
    assertThat(ids.stream().map(id -> id.exceptionally(failure -> "refused").join()))
        .containsOnlyOnce("refused");
  }

  private static Rows rows(int count, String prefix) throws IOException {
    Rows rows = new Rows(List.of("test", "seed"));
    for (int i = 0; i < count; i++) {
      rows.add(List.of(prefix.repeat(20), Integer.toString(i)));
    }
    return rows;
  }

  @Test
  void rowsAreStagedInWholePagesBeforeTheSweepIsSubmitted() throws IOException {
    try (Rows rows = rows(50_001, "t")) {
      assertThat(client.submitSweep(SubmitSweepRequest.getDefaultInstance(), rows)).isEqualTo("s1");
    }
    SubmitSweepRequest sweep = server.received(SubmitSweepRequest.class).get(0);
    List<StageRowsRequest> chunks =
        server.received(StageRowsRequest.class).stream()
            .distinct()
            .sorted(Comparator.comparingInt(StageRowsRequest::getOffset))
            .toList();
    assertThat(chunks)
        .hasSizeGreaterThan(1)
        .allMatch(chunk -> chunk.getOffset() % Limits.ROWS_IN_PAGE == 0)
        .allMatch(chunk -> chunk.getRows(0).getValues(1).equals("" + chunk.getOffset()))
        .allMatch(chunk -> chunk.getKey().equals(sweep.getKey()))
        .allMatch(chunk -> chunk.getRowSet().equals(sweep.getRows()));
    assertThat(chunks.stream().mapToInt(StageRowsRequest::getRowsCount).sum()).isEqualTo(50_001);
    assertThat(sweep.getKey()).isNotEmpty();
  }

  @Test
  void sweepIsNotSubmittedIfARowWasRefused() throws IOException {
    server.on(
        JobsGrpc.getStageRowsMethod(),
        request -> {
          throw Status.INVALID_ARGUMENT.asRuntimeException();
        });
    try (Rows rows = rows(10, "t")) {
      assertThatExceptionOfType(SquallException.class)
          .isThrownBy(() -> client.submitSweep(SubmitSweepRequest.getDefaultInstance(), rows));
    }
    assertThat(server.received(SubmitSweepRequest.class)).isEmpty();
  }

  @Test
  void digestTellsTablesApart() throws IOException {
    try (Rows one = rows(3, "a");
        Rows same = rows(3, "a");
        Rows other = rows(3, "b")) {
      assertThat(one.seal()).isEqualTo(same.seal()).isNotEqualTo(other.seal());
    }
  }
}
