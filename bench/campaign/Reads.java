import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.util.EventLoopGroups;
import io.netty.channel.EventLoopGroup;
import java.io.File;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.client.Channels;
import squall.client.ClientOptions;
import squall.client.ConnectionSettings;
import squall.client.Keys;
import squall.client.SquallClient;

static final int JOBS_IN_CALL = 20;
static final int CLIENTS = 30;
static final int MAX_UNANSWERED = 3_000;

final ConnectionSettings settings = ConnectionSettings.fromEnvironment();
final EventLoopGroup loops = EventLoopGroups.newEventLoopGroup(3, "http", true);
final Channels channels = new Channels(settings, 3);
final Random random = new Random(1);
volatile Throwable lastFailure;

/** Gives the answer about a job as text, in which its command can be found. */
interface Reader extends Function<String, CompletableFuture<String>> {}

/** What a spell of reading cost the servers. */
record Spell(double readsPerS, double cores) {}

/**
 * Measures the servers' CPU for a status read. Takes `submit FIRST COUNT`, which prints IDs, or
 * `read IDS_FILE CA_FILE LOW_RATE HIGH_RATE SECONDS ROUNDS PROTOCOLS SERVER_PID...`.
 */
void main(String[] args) throws Exception {
  if (args[0].equals("submit")) {
    submit(Integer.parseInt(args[1]), Integer.parseInt(args[2]));
    System.exit(0);
  }
  List<String> ids = Files.readAllLines(Path.of(args[1]));
  int lowRate = Integer.parseInt(args[3]);
  int highRate = Integer.parseInt(args[4]);
  int seconds = Integer.parseInt(args[5]);
  List<ProcessHandle> servers =
      Arrays.stream(args).skip(8).map(pid -> ProcessHandle.of(Long.parseLong(pid)).get()).toList();
  for (String protocol : args[7].split(",")) {
    List<Reader> readers =
        IntStream.range(0, CLIENTS).mapToObj(i -> reader(protocol, i, new File(args[2]))).toList();
    // Until the compilers are done.
    Stream.of(lowRate, highRate, highRate)
        .forEach(rate -> read(readers, ids, rate, seconds, servers));
    for (int round = 0; round < Integer.parseInt(args[6]); round++) {
      Spell low = read(readers, ids, lowRate, seconds, servers);
      Spell high = read(readers, ids, highRate, seconds, servers);
      double micros = 1e6 * (high.cores - low.cores) / (high.readsPerS - low.readsPerS);
      IO.println(
          "%s: %.0f us a read (%.2f cores at %.0f/s, %.2f at %.0f)"
              .formatted(protocol, micros, low.cores, low.readsPerS, high.cores, high.readsPerS));
    }
  }
  System.exit(0);
}

void submit(int first, int count) {
  SquallClient client = SquallClient.connect(channels, ClientOptions.defaults());
  ArrayDeque<CompletableFuture<List<String>>> calls = new ArrayDeque<>();
  for (int from = first; from < first + count; from += JOBS_IN_CALL) {
    String queue = "tests-" + random.nextInt(100);
    List<JobSpec> jobs =
        IntStream.range(from, from + JOBS_IN_CALL).mapToObj(number -> job(queue, number)).toList();
    calls.add(client.submitAsync(Keys.random(), jobs));
    if (calls.size() == 200) {
      IO.println(String.join("\n", calls.remove().join()));
    }
  }
  calls.forEach(call -> IO.println(String.join("\n", call.join())));
}

/** Its command takes about 200 bytes, as in the rig. */
JobSpec job(String queue, int number) {
  return JobSpec.newBuilder()
      .setQueue(queue)
      .addAllCommand(List.of("run-test", name(number), "--suite=firmware/regression/".repeat(6)))
      .addCommand(HexFormat.of().toHexDigits(random.nextLong()))
      .build();
}

String name(int number) {
  return "case-" + number + ".";
}

Reader reader(String protocol, int number, File authority) {
  int server = number % settings.servers().size();
  if (protocol.equals("java")) {
    var client = SquallClient.connect(channels, ClientOptions.defaults().withFirstServer(server));
    return id -> client.jobAsync(id).thenApply(job -> job.getSpec().getCommand(1));
  }
  String address = System.getenv("SQUALL_SERVERS").split(",")[server];
  WebClient web =
      WebClient.builder(address.replace("https", protocol.equals("grpc") ? "h2" : "h1"))
          .factory(
              ClientFactory.builder()
                  .workerGroup(loops, false)
                  .tlsCustomizer(tls -> tls.trustManager(authority))
                  .build())
          .addHeader("authorization", "Bearer " + settings.token().secret())
          .build();
  RequestHeaders getJob =
      RequestHeaders.of(
          HttpMethod.POST,
          "/" + JobsGrpc.getGetJobMethod().getFullMethodName(),
          "content-type",
          "application/grpc");
  return id ->
      (protocol.equals("grpc") ? web.execute(getJob, framed(id)) : web.get("/v1/jobs/" + id))
          .aggregate()
          .thenApply(this::body);
}

/** Throws for a refusal, which in gRPC has its status among the headers. */
String body(AggregatedHttpResponse reply) {
  if (!reply.status().isSuccess() || reply.headers().contains("grpc-status")) {
    throw new IllegalStateException(reply.headers().toString());
  }
  return reply.contentAscii();
}

byte[] framed(String id) {
  ByteString request = JobRequest.newBuilder().setId(id).build().toByteString();
  return ByteBuffer.allocate(5 + request.size())
      .put((byte) 0)
      .putInt(request.size())
      .put(request.toByteArray())
      .array();
}

/** Reads random jobs at an even rate. An answer without the job's own command ends the run. */
Spell read(
    List<Reader> readers, List<String> ids, int rate, int seconds, List<ProcessHandle> servers) {
  LongAdder right = new LongAdder();
  LongAdder failed = new LongAdder();
  double cpuBefore = cpuSeconds(servers);
  long began = System.nanoTime();
  long sent = 0;
  for (double nowS = 0; nowS < seconds; nowS = (System.nanoTime() - began) / 1e9) {
    // A server that falls behind is sent less, as it would otherwise refuse reads.
    for (; sent < nowS * rate && sent - right.sum() - failed.sum() < MAX_UNANSWERED; sent++) {
      int number = random.nextInt(ids.size());
      readers
          .get(random.nextInt(CLIENTS))
          .apply(ids.get(number))
          .whenComplete(
              (text, failure) -> {
                if (failure != null) {
                  lastFailure = failure;
                  failed.increment();
                } else if (text.contains(name(number))) {
                  right.increment();
                } else {
                  IO.println("Wrong answer about " + ids.get(number) + ": " + text);
                  System.exit(1);
                }
              });
    }
    LockSupport.parkNanos(MILLISECONDS.toNanos(1));
  }
  if (failed.sum() > 0) {
    IO.println(failed.sum() + " of " + sent + " reads failed, the last with " + lastFailure);
  }
  return new Spell((double) right.sum() / seconds, (cpuSeconds(servers) - cpuBefore) / seconds);
}

double cpuSeconds(List<ProcessHandle> servers) {
  return servers.stream().mapToLong(s -> s.info().totalCpuDuration().get().toMillis()).sum() / 1e3;
}
