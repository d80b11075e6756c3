package squall.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static squall.api.Frames.CLIENT_PROTOCOL;
import static squall.api.Frames.WORKER_PROTOCOL;
import static squall.server.host.http.EchoServer.USER;
import static squall.server.host.http.EchoServer.WORKER;

import io.grpc.Status;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Frames;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.LeasesGrpc;
import squall.api.Limits;
import squall.api.RenewRequest;
import squall.api.SubmitRequest;
import squall.api.WorkerMessage;

/** Overload sheds the least important work, and nothing else notices. */
class LoadSheddingTest {
  private static final JobRequest READ = JobRequest.newBuilder().setId("j1-0").build();
  private static final SubmitRequest SUBMISSION = SubmitRequest.getDefaultInstance();

  // Like real calls, these two are answered by way of the loop.
  private static final JobRequest SLOW_READ = JobRequest.newBuilder().setId("slow").build();
  private static final SubmitRequest SLOW_SUBMISSION =
      SubmitRequest.newBuilder().setKey("slow").build();

  private static final WorkerMessage RENEWAL = WorkerMessage.getDefaultInstance();

  @AutoClose private final EchoServer server = new EchoServer(1_000);

  LoadSheddingTest() throws IOException {}

  @Test
  void aServerThatIsBehindRefusesReadsWithAHintAndStillServesTheRest() throws IOException {
    server.loop.execute(server.release::join);
    try (FrameClient poller = caller();
        FrameClient submitter = caller();
        FrameClient worker = new FrameClient(server, WORKER_PROTOCOL, WORKER)) {
      List<FrameClient.Answer> answers = poll(poller, 400);

      assertThat(answers).filteredOn(answer -> answer.status().isOk()).hasSizeBetween(1, 200);
      assertThat(answers)
          .filteredOn(answer -> !answer.status().isOk())
          .allMatch(answer -> answer.status().getCode() == Status.Code.RESOURCE_EXHAUSTED)
          .allMatch(answer -> answer.hintMs() > 0);
      assertThat(submitter.call(JobsGrpc.getSubmitMethod(), SUBMISSION).status().isOk()).isTrue();
      assertThat(worker.call(LeasesGrpc.getWorkMethod(), RENEWAL).status().isOk()).isTrue();

      server.release.complete(true);
      assertThat(poll(poller, 50)).allMatch(answer -> answer.status().isOk());
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aReaderThatWasPausedIsAnsweredOrRefusedThoughSubmissionsKeepWaiting() throws Exception {
    server.loop.execute(server.release::join);
    try (FrameClient submitter = caller();
        FrameClient reader = caller();
        var threads = Executors.newSingleThreadExecutor()) {
      // One at a time, they use up their credit. From then on one is always waiting.
      while (submitter.call(JobsGrpc.getSubmitMethod(), SUBMISSION).status().isOk()) {}
      var reads = threads.submit(() -> poll(reader, 1_000));
      while (!reads.isDone()) {
        var _ = submitter.open(JobsGrpc.getSubmitMethod(), SUBMISSION);
        submitter.flush();
        Thread.sleep(500);
      }

      assertThat(reads.get()).allMatch(answer -> answer.status().isOk() || answer.hintMs() > 0);
    } finally {
      server.release.complete(true);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void submissionsThatWereLeftUnreadForLongAreRefusedBeforeTheirCallerGivesUp() throws Exception {
    server.loop.execute(server.release::join);
    try (FrameClient submitter = caller()) {
      for (int i = 0; i < 3_000; i++) {
        var _ = submitter.open(JobsGrpc.getSubmitMethod(), SUBMISSION);
      }
      for (int i = 0; i < 3_000; i++) {
        assertThat(submitter.read()).matches(it -> it.status().isOk() || it.hintMs() > 0);
      }
    } finally {
      server.release.complete(true);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStuckLoopSwallowsFewSubmissions() throws Exception {
    server.loop.execute(server.release::join);
    try (FrameClient submitter = caller()) {
      for (int i = 0; i < 3_000; i++) {
        var _ = submitter.open(JobsGrpc.getSubmitMethod(), SLOW_SUBMISSION);
      }
      assertThat(answers(submitter, 2_850)).allMatch(answer -> answer.hintMs() > 0);
    } finally {
      server.release.complete(true);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStuckLoopSwallowsFewReads() throws IOException {
    server.loop.execute(server.release::join);
    try (FrameClient poller = caller()) {
      ask(poller, SLOW_READ, 1_200);

      assertThat(answers(poller, 1_000)).allMatch(answer -> answer.hintMs() > 0);
    } finally {
      server.release.complete(true);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aSlowCheckOfScriptsHoldsUpNoSubmission() {
    String jobs = "{\"command\": [\"t\"]},".repeat(2_000) + "{}";
    try {
      var check =
          server.postAsync(
              USER, "/v1/query/scripts", "{\"indexes\": \"" + "1".repeat(20_000) + "\"}");
      await().atMost(Duration.ofSeconds(30)).until(() -> server.events.contains("blocked"));
      var small = server.postAsync(USER, "/v1/query/scripts", "{}");

      assertThat(server.post(USER, "/v1/jobs", "{\"jobs\": [" + jobs + "]}").statusCode())
          .isEqualTo(200);

      server.release.complete(true);
      assertThat(check.join().statusCode()).isEqualTo(200);
      assertThat(small.join().statusCode()).isIn(200, 429);
    } finally {
      server.release.complete(true);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void largeSubmissionsAreUnpackedOneAtATimeAndHoldUpNoRenewalOverHttp() {
    String jobs = "{\"command\": [\"t\"]},".repeat(10_000) + "{}";
    String leases = "{\"jobId\": \"j1-0\"},".repeat(9_000) + "{}";
    try {
      var first =
          server.postAsync(USER, "/v1/jobs", "{\"key\": \"block\", \"jobs\": [" + jobs + "]}");
      await().atMost(Duration.ofSeconds(30)).until(() -> server.events.contains("blocked"));
      var second = server.postAsync(USER, "/v1/jobs", "{\"jobs\": [" + jobs + "]}");

      assertThat(server.post(WORKER, "/v1/leases/renew", "{}").statusCode()).isEqualTo(200);
      assertThat(
              server
                  .post(WORKER, "/v1/leases/renew", "{\"leases\": [" + leases + "]}")
                  .statusCode())
          .isEqualTo(200);
      assertThat(server.post(USER, "/v1/jobs", "{}").statusCode()).isEqualTo(200);
      assertThat(second).isNotDone();

      server.release.complete(true);
      assertThat(first.join().statusCode()).isEqualTo(200);
      assertThat(second.join().statusCode()).isIn(200, 429);
    } finally {
      server.release.complete(true);
    }
  }

  @Test
  void aServerThatIsBusyCatchingUpSendsCallersElsewhereButTakesRenewals() throws IOException {
    try (EchoServer starting = new EchoServer(10, false);
        FrameClient user = new FrameClient(starting, CLIENT_PROTOCOL, USER);
        FrameClient worker = new FrameClient(starting, WORKER_PROTOCOL, WORKER)) {
      Callable<Status> submit = () -> user.call(JobsGrpc.getSubmitMethod(), SUBMISSION).status();
      var patiently = await().atMost(Duration.ofSeconds(30));
      assertThat(user.call(JobsGrpc.getSubmitMethod(), SUBMISSION).status().isOk()).isTrue();

      starting.loop.execute(starting.release::join);
      Status refusal = patiently.until(submit, status -> !status.isOk());
      assertThat(refusal.getCode()).isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(refusal.getDescription()).contains("catching up", "was not saved");
      RenewRequest renewal = RenewRequest.getDefaultInstance();
      assertThat(worker.call(LeasesGrpc.getRenewMethod(), renewal).status().isOk()).isTrue();

      starting.release.complete(true);
      patiently.until(submit, Status::isOk);
    }
  }

  @Test
  void aConnectionThatAlsoSubmitsIsNeverLeftUnreadForItsReads() throws IOException {
    server.loop.execute(server.release::join);
    try (FrameClient mixed = caller()) {
      var _ = mixed.call(JobsGrpc.getSubmitMethod(), SUBMISSION);
      for (int i = 0; i < 1_000; i++) {
        var _ = mixed.open(JobsGrpc.getGetJobMethod(), READ);
      }
      int submission = mixed.open(JobsGrpc.getSubmitMethod(), SUBMISSION);

      int readsAhead = 0;
      while (mixed.read().call() != submission) {
        readsAhead++;
      }
      assertThat(readsAhead).isLessThan(900);
    } finally {
      server.release.complete(true);
    }
  }

  @Test
  void openCallsAreBoundedAndTheHeaviestConnectionIsRefusedFirst() throws IOException {
    SubmitRequest held = SubmitRequest.newBuilder().setKey("hold").build();
    try (FrameClient heavy = caller();
        FrameClient light = caller()) {
      for (int i = 0; i < 3_000; i++) {
        var _ = heavy.open(JobsGrpc.getSubmitMethod(), held);
      }

      assertThat(heavy.read().status().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
      assertThat(light.call(JobsGrpc.getSubmitMethod(), SUBMISSION).status().isOk()).isTrue();
      assertThat(server.events).hasSizeLessThan(3_000);
    }
  }

  @Test
  void repliesThatAreNotTakenAreBoundedAndThenLoseTheirConnection() throws IOException {
    JobRequest large = JobRequest.newBuilder().setId("large").build();
    List<FrameClient> stalled = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      stalled.add(caller());
      var _ = stalled.getLast().open(JobsGrpc.getGetJobMethod(), large);
      stalled.getLast().flush();
    }
    var patiently = await().atMost(Duration.ofSeconds(30));

    try (FrameClient prompt = caller()) {
      patiently.until(
          () ->
              String.valueOf(prompt.call(JobsGrpc.getGetJobMethod(), large).status())
                  .contains("memory for replies"));
      assertThat(prompt.call(JobsGrpc.getGetJobMethod(), READ).status().isOk()).isTrue();
      patiently.until(() -> prompt.call(JobsGrpc.getGetJobMethod(), large).status().isOk());
    }
    for (FrameClient client : stalled) {
      client.close();
    }
  }

  @Test
  void pagesAreShorterWhileAnotherCallerIsSlowToTakeItsReplies() throws IOException {
    Callable<String> page = () -> server.post(USER, "/v1/query/list", "{}").body();
    var patiently = await().atMost(Duration.ofSeconds(30));
    try (FrameClient stalled = caller()) {
      var _ = stalled.open(JobsGrpc.getGetJobMethod(), READ.toBuilder().setId("large").build());
      stalled.flush();

      patiently.until(page, body -> body.contains("" + Limits.PAGE_BYTES / 2));
    }
    patiently.until(page, body -> body.contains("" + Limits.PAGE_BYTES));
  }

  @Test
  void aNewConnectionThatCannotBeServedSoonIsToldToGoElsewhere() {
    try {
      var blocking = server.postAsync(USER, "/v1/jobs", "{\"key\": \"block\"}");
      await().atMost(Duration.ofSeconds(30)).until(() -> server.events.contains("blocked"));
      String large = " ".repeat(1 << 20) + "{}";

      HttpResponse<String> refusal =
          server
              .postAsync(USER, "/v1/jobs", large)
              .applyToEither(server.postAsync(USER, "/v1/jobs", large), first -> first)
              .join();

      assertThat(refusal.statusCode()).isEqualTo(503);
      assertThat(refusal.body()).contains("UNAVAILABLE", "was not saved", "retryAfterMs");
      assertThat(refusal.headers().firstValue("Retry-After")).isPresent();
      server.release.complete(true);
      assertThat(blocking.join().statusCode()).isEqualTo(200);
    } finally {
      server.release.complete(true);
    }
  }

  @Test
  void atTheLimitOfConnectionsAWorkerTakesACallersPlace() throws IOException {
    try (EchoServer small = new EchoServer(1);
        FrameClient first = new FrameClient(small, CLIENT_PROTOCOL, USER)) {
      assertThat(first.call(JobsGrpc.getGetJobMethod(), READ).status().isOk()).isTrue();

      try (FrameClient worker = new FrameClient(small, WORKER_PROTOCOL, WORKER);
          FrameClient late = new FrameClient(small, CLIENT_PROTOCOL, USER)) {
        assertThat(worker.call(LeasesGrpc.getWorkMethod(), RENEWAL).status().isOk()).isTrue();
        assertThatIOException().isThrownBy(first::read);
        FrameClient.Answer refusal = late.call(JobsGrpc.getGetJobMethod(), READ);
        assertThat(refusal.status().getDescription()).contains("its limit");
        assertThat(refusal.hintMs()).isPositive();
      }
    }
  }

  @Test
  void andAnyoneThatOfAWorkerWithNoCallOpen() throws IOException {
    try (EchoServer small = new EchoServer(1);
        FrameClient gone = new FrameClient(small, WORKER_PROTOCOL, WORKER)) {
      gone.frame(
          gone.call(LeasesGrpc.getWorkMethod(), RENEWAL).call(), Frames.MESSAGE, new byte[] {-1});
      gone.flush();
      assertThat(gone.read().status().isOk()).isFalse();

      try (FrameClient user = new FrameClient(small, CLIENT_PROTOCOL, USER)) {
        assertThat(user.call(JobsGrpc.getGetJobMethod(), READ).status().isOk()).isTrue();
      }
    }
  }

  @Test
  void orOfACallerThatNeverMadeACall() throws IOException {
    try (EchoServer small = new EchoServer(1);
        FrameClient idle = new FrameClient(small, CLIENT_PROTOCOL, USER)) {
      idle.flush();
      await().until(() -> small.connections() == 1);

      // An idle connection is closed anyway, but only after 45 s.
      await()
          .atMost(Duration.ofSeconds(40))
          .until(
              () -> {
                try (FrameClient user = new FrameClient(small, CLIENT_PROTOCOL, USER)) {
                  return user.call(JobsGrpc.getGetJobMethod(), READ).status().isOk();
                }
              });
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {WORKER_PROTOCOL, CLIENT_PROTOCOL})
  void butWorkersNeverShutCallersOutWhicheverProtocolTheySpeak(String protocol) throws IOException {
    List<FrameClient> workers = new ArrayList<>();
    try (EchoServer small = new EchoServer(8)) {
      List<Status> answers = new ArrayList<>();
      while (workers.size() < 12) {
        workers.add(new FrameClient(small, protocol, WORKER));
        answers.add(workers.getLast().call(LeasesGrpc.getWorkMethod(), RENEWAL).status());
      }

      try (FrameClient user = new FrameClient(small, CLIENT_PROTOCOL, USER)) {
        assertThat(user.call(JobsGrpc.getGetJobMethod(), READ).status().isOk()).isTrue();
      }
      assertThat(answers.subList(0, 7)).allMatch(Status::isOk);
      assertThat(answers.subList(7, 12))
          .map(Status::getDescription)
          .allMatch(why -> why.contains("7 workers' connections"));
    } finally {
      for (FrameClient worker : workers) {
        worker.close();
      }
    }
  }

  private FrameClient caller() throws IOException {
    return new FrameClient(server, CLIENT_PROTOCOL, USER);
  }

  private static List<FrameClient.Answer> poll(FrameClient client, int reads) throws IOException {
    ask(client, READ, reads);
    return answers(client, reads);
  }

  private static void ask(FrameClient client, JobRequest read, int times) throws IOException {
    for (int i = 0; i < times; i++) {
      var _ = client.open(JobsGrpc.getGetJobMethod(), read);
    }
  }

  private static List<FrameClient.Answer> answers(FrameClient client, int reads)
      throws IOException {
    List<FrameClient.Answer> answers = new ArrayList<>();
    while (answers.size() < reads) {
      answers.add(client.read());
    }
    return answers;
  }
}
