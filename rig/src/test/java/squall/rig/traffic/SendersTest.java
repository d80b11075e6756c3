package squall.rig.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobState;
import squall.api.JobsGrpc;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.client.ConnectionSettings;
import squall.rig.history.Batch;
import squall.rig.history.Calls;
import squall.rig.history.Event;
import squall.rig.part.PartId;
import squall.rig.part.RunClock;
import squall.rig.part.Script;
import squall.rig.scenario.ScenarioReader;

/** Readers and floods, against servers that answer, refuse or keep silent. */
@Timeout(60)
class SendersTest {
  private static final String SCENARIO =
      """
      seed = 1
      duration_s = 60
      fleet = { shapes = [[1, 1]], cap = 1 }
      [[source]]
      name = "a"
      run = { dist = "uniform", min_s = 1, max_s = 1 }
      """;
  private static final Job QUEUED =
      Job.newBuilder().setId("j").setState(JobState.JOB_STATE_QUEUED).build();

  private final List<Server> servers = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final AtomicInteger received = new AtomicInteger();

  /** A server warns of every call that was open when its connection closed. */
  private final Logger serverLog = Logger.getLogger("io.grpc.netty.NettyServerHandler");

  @BeforeEach
  void quietenServers() {
    serverLog.setLevel(Level.SEVERE);
  }

  @AfterEach
  void stopServers() {
    servers.forEach(Server::shutdownNow);
  }

  @Test
  void aReadThatIsRefusedIsNeitherRepeatedNorTimed() throws Exception {
    serve(SendersTest::refuse);
    send("count = 1\n[readers]\nrate_per_s = 100", _ -> sum(Calls::getRefused) >= 50);
    assertThat(sum(Calls::getRefused)).isLessThanOrEqualTo(sum(Calls::getOffered));
    assertThat(sum(Calls::getDueMsCount)).isEqualTo(sum(Calls::getFailed));
    assertThat(events).noneMatch(event -> event.getCalls().getHintMissing());
  }

  @Test
  void aRefusalWithNoHintIsRecorded() throws Exception {
    serve(out -> out.onError(Status.RESOURCE_EXHAUSTED.asException()));
    send("count = 1\n[readers]\nrate_per_s = 100", _ -> sum(Calls::getRefused) > 0);
    assertThat(events).anyMatch(event -> event.getCalls().getHintMissing());
  }

  @Test
  void aFloodThatNobodyAnswersIsHeldBackOnceItsConnectionIsFull() throws Exception {
    serve(_ -> {});
    send(
        "count = 1\n[[flood]]\nkind = 'reads'\nrate_per_s = 10000\nconnections = 1",
        _ -> received.get() >= 2_048 && sum(Calls::getHeldBack) > 10_000);
    assertThat(received).hasValue(2_048);
    assertThat(sum(Calls::getFailed)).isEqualTo(2_048);
    assertThat(sum(Calls::getOffered)).isEqualTo(sum(Calls::getHeldBack) + 2_048);
  }

  @Test
  void readersLeaveASilentServer() throws Exception {
    serve(_ -> {});
    serve(out -> answer(out, QUEUED));
    send(
        "count = 1\n[readers]\nrate_per_s = 100\nend_s = 2",
        event -> event.getAtMs() > 3_000 && sum(Calls::getAnswered) == sum(Calls::getOffered));
    assertThat(sum(Calls::getAnswered)).isGreaterThan(100);
    assertThat(events).anyMatch(event -> event.getRead().getState() == QUEUED.getState());
  }

  @Test
  void aFloodOfConnectionsReadsOnceOnEach() throws Exception {
    serve(out -> answer(out, QUEUED));
    send(
        "count = 1\n[[flood]]\nkind = 'connections'\nrate_per_s = 50",
        _ -> sum(Calls::getAnswered) >= 20);
    assertThat(received.get()).isBetween(20, sum(Calls::getOffered));
  }

  @Test
  void pagesArriveOnlyIfTheyAreRead() throws Exception {
    serve(_ -> {});
    String flood = "\n[[flood]]\nkind = 'pages'\nrate_per_s = 5\nconnections = 2\n";
    send(
        "count = 1" + flood + flood + "read_bytes_per_s = 20e6", _ -> sum(Calls::getAnswered) >= 6);
    assertThat(events)
        .filteredOn(event -> event.getCalls().getAnswered() > 0)
        .allMatch(event -> event.getCalls().getTraffic() == 1);
  }

  @Test
  void theCheckerLearnsOfEveryJobThatAFloodMayHaveSaved() throws Exception {
    serve(_ -> {});
    send("flood = true\nrate_per_s = 300", _ -> sum(Calls::getAnswered) >= 30);
    int accepted = jobs(Batch.Step.STEP_ACCEPTED, Batch::getJobsCount);
    int inDoubt = jobs(Batch.Step.STEP_IN_DOUBT, Batch::getTokensCount);
    int refused = jobs(Batch.Step.STEP_GIVEN_UP, Batch::getCount);
    assertThat(List.of(accepted, inDoubt, refused)).allMatch(count -> count > 0);
    assertThat(accepted + inDoubt + refused)
        .isEqualTo(jobs(Batch.Step.STEP_OFFERED, Batch::getCount));
  }

  private int sum(ToIntFunction<Calls> figure) {
    return events.stream().map(Event::getCalls).mapToInt(figure).sum();
  }

  private int jobs(Batch.Step step, ToIntFunction<Batch> figure) {
    return events.stream()
        .map(Event::getBatch)
        .filter(batch -> batch.getStep() == step)
        .mapToInt(figure)
        .sum();
  }

  /** Sends a scenario's traffic until some event, and keeps all the events. */
  private void send(String toml, Predicate<Event> last) throws InterruptedException {
    String urls =
        servers.stream()
            .map(server -> "http://127.0.0.1:" + server.getPort())
            .collect(Collectors.joining(","));
    Script script =
        new Script(
            ScenarioReader.parse(SCENARIO + toml, "test", null, null),
            new RunClock(System.currentTimeMillis() + 500),
            ConnectionSettings.of(urls, "any"));
    KnownJobs jobs = new KnownJobs(1, new SplittableRandom(1));
    jobs.add(QUEUED.getId());
    BlockingQueue<Event> history = new LinkedBlockingQueue<>();
    Senders senders = new Senders(PartId.parse("clients:1/1"), script, jobs);
    senders.start(history::add);
    try {
      do {
        events.add(history.take());
      } while (!last.test(events.getLast()));
    } finally {
      senders.stop();
    }
    history.drainTo(events);
    assertThat(events).noneMatch(Event::hasTrouble);
  }

  private void serve(Consumer<StreamObserver<Job>> read) throws IOException {
    var jobs =
        new JobsGrpc.JobsImplBase() {
          @Override
          public void getJob(JobRequest request, StreamObserver<Job> out) {
            received.incrementAndGet();
            read.accept(out);
          }

          @Override
          public void listJobs(ListJobsRequest request, StreamObserver<ListJobsReply> out) {
            answer(out, ListJobsReply.newBuilder().setNextPageToken("x".repeat(1 << 20)).build());
          }

          // Accepts one in three, refuses the next, and leaves the third unanswered.
          @Override
          public void submit(SubmitRequest request, StreamObserver<SubmitReply> out) {
            switch (received.incrementAndGet() % 3) {
              case 0 -> answer(out, SubmitReply.newBuilder().addIds(request.getKey()).build());
              case 1 -> refuse(out);
              default -> {}
            }
          }
        };
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    servers.add(NettyServerBuilder.forAddress(address).directExecutor().addService(jobs).build());
    servers.getLast().start();
  }

  private static <R> void answer(StreamObserver<R> out, R reply) {
    out.onNext(reply);
    out.onCompleted();
  }

  private static void refuse(StreamObserver<?> out) {
    Metadata hint = new Metadata();
    hint.put(Metadata.Key.of("grpc-retry-pushback-ms", Metadata.ASCII_STRING_MARSHALLER), "1");
    out.onError(Status.RESOURCE_EXHAUSTED.asException(hint));
  }
}
