import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.Selector;
import squall.client.ClientOptions;
import squall.client.ConnectionSettings;
import squall.client.Follower;
import squall.client.SquallClient;

static final Duration DRAIN = Duration.ofSeconds(60);

final Set<String> accepted = ConcurrentHashMap.newKeySet();
final Map<String, Integer> results = new ConcurrentHashMap<>();
final Histogram idMs = new ConcurrentHistogram(2);
final Histogram resultMs = new ConcurrentHistogram(2);
volatile long lastIdMs;

/**
 * Submits jobs one by one and follows their results, starting at the first of the servers. It is
 * harness.py in Java, and takes QUEUE JOBS_A_SECOND SECONDS.
 */
void main(String[] args) {
  String queue = args[0];
  int perSecond = Integer.parseInt(args[1]);
  int jobs = perSecond * Integer.parseInt(args[2]);
  SquallClient client =
      SquallClient.connect(
          ConnectionSettings.fromEnvironment(), ClientOptions.defaults().withFirstServer(0));
  Follower follower = client.follow(Selector.newBuilder().setQueue(queue).build());
  var _ = follower.poll(Duration.ZERO);
  IO.println("started");
  long startMs = nowMs();
  Thread.ofPlatform().daemon().start(() -> submit(client, queue, jobs, perSecond, startMs));
  long lastDueMs = startMs + 1000L * jobs / perSecond;
  long giveUpMs = lastDueMs + DRAIN.toMillis();
  int seenMeanwhile = 0;
  while ((results.size() < jobs || accepted.size() < jobs) && nowMs() < giveUpMs) {
    for (Job job : follower.poll(Duration.ofSeconds(1))) {
      results.merge(job.getId(), 1, Integer::sum);
      resultMs.recordValue(Math.max(0, nowMs() - Long.parseLong(job.getSpec().getCommand(1))));
    }
    seenMeanwhile = nowMs() <= lastDueMs ? results.size() : seenMeanwhile;
  }
  report(jobs, startMs, seenMeanwhile * 1e3 / (lastDueMs - startMs));
}

void submit(SquallClient client, String queue, int jobs, int perSecond, long startMs) {
  for (int number = 0; number < jobs; number++) {
    long dueMs = startMs + 1000L * number / perSecond;
    while (nowMs() < dueMs) {
      LockSupport.parkNanos(500_000);
    }
    var job = JobSpec.newBuilder().setQueue(queue).addCommand("true").addCommand("" + dueMs);
    client
        .submitAsync(job.build())
        .thenAccept(
            id -> {
              lastIdMs = nowMs();
              idMs.recordValue(lastIdMs - dueMs);
              accepted.add(id);
            });
  }
}

void report(int jobs, long startMs, double followedPerSecond) {
  boolean onceEach =
      accepted.size() == jobs
          && results.keySet().equals(accepted)
          && results.values().stream().allMatch(times -> times == 1);
  IO.println(
      """
      {"jobs": %d, "submitted_per_s": %.0f, "followed_per_s": %.0f, "id_p50_ms": %d, \
      "id_max_ms": %d, "result_p50_ms": %d, "result_p99_ms": %d, \
      "result_max_ms": %d, "each_result_once": %b}\
      """
          .formatted(
              jobs,
              accepted.size() * 1e3 / (lastIdMs - startMs),
              followedPerSecond,
              idMs.getValueAtPercentile(50),
              idMs.getMaxValue(),
              resultMs.getValueAtPercentile(50),
              resultMs.getValueAtPercentile(99),
              resultMs.getMaxValue(),
              onceEach));
  System.exit(onceEach ? 0 : 1);
}

long nowMs() {
  return System.nanoTime() / 1_000_000;
}
