import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.util.EventLoopGroups;
import io.netty.channel.EventLoopGroup;
import squall.api.FollowRequest;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.Selector;
import squall.client.Channels;
import squall.client.ClientOptions;
import squall.client.ConnectionSettings;
import squall.client.SquallClient;

static final List<String> PROTOCOLS = List.of("java", "grpc", "json");
static final int CALLERS = 60;
static final int QUEUES = 100;
static final int FOLLOWERS = 500;
static final int SUBMISSIONS_PER_S = 5_000;
static final int READS_PER_S = 10_000;
static final int LIFECYCLES_PER_S = 3_000;
static final int SPELL_S = 5;
static final int MAX_UNANSWERED = 850;

/** The 39 variables of 50 bytes that all jobs share. */
static final Map<String, String> SHARED =
    IntStream.range(1, 40)
        .boxed()
        .collect(Collectors.toMap("SETTING_%02d"::formatted, i -> value(new Random(i).nextLong())));

final ConnectionSettings settings = ConnectionSettings.fromEnvironment();
final String[] urls = System.getenv("SQUALL_SERVERS").split(",");
final EventLoopGroup loops = EventLoopGroups.newEventLoopGroup(3, "http", true);
final Channels channels = new Channels(settings, 3);
final List<SquallClient> clients = IntStream.range(0, CALLERS).mapToObj(this::connect).toList();
final Random random = new Random();
final List<Submitted> submitted = Collections.synchronizedList(new ArrayList<>());
final LongAdder followed = new LongAdder();
volatile boolean following;
List<String> pids;

record Submitted(String id, long seed) {}

record Spell(double callsPerS, double cores, double followedPerS) {}

/** Measures what single calls cost the servers. Takes CA_FILE SERVER_PID.... */
void main(String[] args) throws Exception {
  Thread.currentThread().setUncaughtExceptionHandler((_, e) -> fail(e.toString()));
  pids = List.of(args).subList(1, args.length);
  Map<String, List<Protocol>> callers = new LinkedHashMap<>();
  for (String name : PROTOCOLS) {
    callers.put(
        name,
        IntStream.range(0, CALLERS).mapToObj(i -> caller(name, i, new File(args[0]))).toList());
  }
  // The first round is for the compilers.
  round(callers, _ -> {});
  round(callers, IO::println);
  System.exit(0);
}

void round(Map<String, List<Protocol>> callers, Consumer<String> out) throws Exception {
  List<Protocol> java = callers.get("java");
  double idle = spell(java, 0, this::read).cores;
  for (String name : PROTOCOLS) {
    Spell submits = spell(callers.get(name), SUBMISSIONS_PER_S, caller -> submit(caller, false));
    out.accept(figure("submit", name, submits.cores - idle, submits.callsPerS));
    Spell reads = spell(callers.get(name), READS_PER_S, this::read);
    out.accept(figure("read", name, reads.cores - idle, reads.callsPerS));
  }
  // Followers add little to much, so their spell lies between two others, after one that settles.
  lifecycles(java);
  Spell before = lifecycles(java);
  following = true;
  IntStream.range(0, FOLLOWERS).forEach(number -> follow(number, ""));
  Spell watched = lifecycles(java);
  following = false;
  Spell after = lifecycles(java);
  double each = (before.cores + after.cores - 2 * idle) / (before.callsPerS + after.callsPerS);
  double extra = watched.cores - idle - each * watched.callsPerS;
  out.accept(figure("follow", "java", extra, watched.followedPerS));
}

Spell lifecycles(List<Protocol> callers) throws Exception {
  return spell(callers, LIFECYCLES_PER_S, caller -> submit(caller, true));
}

String figure(String call, String protocol, double cores, double perS) {
  return "{\"call\": \"%s\", \"protocol\": \"%s\", \"micros\": %.0f, \"per_s\": %.0f}"
      .formatted(call, protocol, 1e6 * cores / perS, perS);
}

/** Calls at an even rate, after a pause in which the last spell's jobs end. */
Spell spell(List<Protocol> callers, int perS, Function<Protocol, CompletableFuture<?>> call)
    throws Exception {
  Thread.sleep(1_500);
  LongAdder answered = new LongAdder();
  // A server that falls behind is sent less, as it would otherwise refuse calls.
  Semaphore places = new Semaphore(MAX_UNANSWERED);
  followed.reset();
  ServerCpu before = ServerCpu.read(pids);
  long sent = 0;
  for (double nowS = 0; nowS < SPELL_S; nowS = (System.nanoTime() - before.atNs()) / 1e9) {
    if (sent < nowS * perS && places.tryAcquire()) {
      sent++;
      call.apply(callers.get(random.nextInt(CALLERS)))
          .thenRun(answered::increment)
          .whenComplete((_, _) -> places.release());
    } else {
      LockSupport.parkNanos(100_000);
    }
  }
  double cores = ServerCpu.read(pids).coresSince(before);
  Spell spell =
      new Spell(answered.doubleValue() / SPELL_S, cores, followed.doubleValue() / SPELL_S);
  places.acquire(MAX_UNANSWERED);
  if (answered.sum() < sent) {
    System.err.println((sent - answered.sum()) + " of " + sent + " calls were refused or failed.");
  }
  return spell;
}

CompletableFuture<?> submit(Protocol caller, boolean runs) {
  long seed = random.nextLong();
  JobSpec.Builder job = job(seed).setQueue("q" + random.nextInt(QUEUES));
  if (!runs) {
    job.putRequire("rack", "none");
  }
  return caller
      .submit("k" + seed, job.build())
      .thenAccept(id -> submitted.add(new Submitted(id, seed)));
}

CompletableFuture<?> read(Protocol caller) {
  Submitted one = submitted.get(random.nextInt(submitted.size()));
  JobSpec.Builder sent = job(one.seed);
  return caller
      .read(one.id)
      .thenAccept(
          got -> {
            if (!got.getCommandList().equals(sent.getCommandList())
                || !got.getEnvMap().equals(sent.getEnvMap())) {
              fail("Wrong answer about " + one.id + ": " + got);
            }
          });
}

void follow(int number, String cursor) {
  if (following) {
    var request =
        FollowRequest.newBuilder()
            .setSelector(Selector.newBuilder().setQueue("q" + number % QUEUES))
            .setFromNow(cursor.isEmpty())
            .setCursor(cursor)
            .setAcceptsDeflated(true)
            .setWaitMs(1_000);
    clients
        .get(number % CALLERS)
        .callAsync(JobsGrpc.getFollowMethod(), request.build())
        .whenComplete(
            (reply, _) -> {
              followed.add(reply == null ? 0 : reply.getJobsCount());
              follow(number, reply == null ? cursor : reply.getCursor());
            });
  }
}

JobSpec.Builder job(long seed) {
  String name = "case-" + Long.toHexString(seed);
  return JobSpec.newBuilder()
      .setName(name)
      .addAllCommand(List.of("run-test", name, "--suite=firmware/regression/".repeat(5)))
      .putAllEnv(SHARED)
      .putEnv("CASE_INPUT", value(seed));
}

static String value(long seed) {
  return "/opt/tests/" + HexFormat.of().toHexDigits(seed) + "/release.toml";
}

SquallClient connect(int number) {
  return SquallClient.connect(
      channels, ClientOptions.defaults().withFirstServer(number % urls.length));
}

Protocol caller(String protocol, int number, File authority) {
  if (protocol.equals("java")) {
    return new Protocol.Java(clients.get(number));
  }
  boolean grpc = protocol.equals("grpc");
  WebClient web =
      WebClient.builder(urls[number % urls.length].replace("https", grpc ? "h2" : "h1"))
          .factory(
              ClientFactory.builder()
                  .workerGroup(loops, false)
                  .idleTimeoutMillis(0)
                  .tlsCustomizer(tls -> tls.trustManager(authority))
                  .build())
          .addHeader("authorization", "Bearer " + settings.token().secret())
          .build();
  return grpc ? new Protocol.Grpc(web) : new Protocol.Json(web);
}

void fail(String why) {
  System.err.println(why);
  Runtime.getRuntime().halt(1);
}
