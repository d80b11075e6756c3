import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import squall.api.GetSweepRequest;
import squall.api.JobsGrpc;
import squall.api.Sweep;
import squall.client.Channels;
import squall.client.ClientOptions;
import squall.client.ConnectionSettings;
import squall.client.SquallClient;

static final Duration WARM_UP = Duration.ofSeconds(5);

final Histogram micros = new ConcurrentHistogram(2);
final AtomicLong wrongSums = new AtomicLong();

/**
 * Watches a sweep as `squall wait` does, on a connection for each watcher: counts every second, and
 * the forecast every fifth. Takes SWEEP WATCHERS SECONDS.
 */
void main(String[] args) throws InterruptedException {
  int watchers = Integer.parseInt(args[1]);
  int seconds = Integer.parseInt(args[2]);
  Channels channels = new Channels(ConnectionSettings.fromEnvironment(), 2);
  List<Thread> threads = new ArrayList<>();
  for (int i = 0; i < watchers; i++) {
    SquallClient client = SquallClient.connect(channels, ClientOptions.defaults());
    int phase = i;
    threads.add(Thread.ofPlatform().daemon().start(() -> watch(client, args[0], phase)));
    Thread.sleep(Duration.ofSeconds(1).dividedBy(watchers));
  }
  Thread.sleep(WARM_UP);
  micros.reset();
  Thread.sleep(Duration.ofSeconds(seconds));
  IO.println(
      "{\"reads\": %d, \"p50_ms\": %.1f, \"p99_ms\": %.1f, \"max_ms\": %.1f, \"wrong_sums\": %d}"
          .formatted(
              micros.getTotalCount(),
              micros.getValueAtPercentile(50) / 1e3,
              micros.getValueAtPercentile(99) / 1e3,
              micros.getMaxValue() / 1e3,
              wrongSums.get()));
  System.exit(wrongSums.get() == 0 && threads.stream().allMatch(Thread::isAlive) ? 0 : 1);
}

/** A read is timed from the moment that it was due. */
void watch(SquallClient client, String id, int phase) {
  for (long due = System.nanoTime(), read = phase; ; due += 1_000_000_000, read++) {
    while (System.nanoTime() < due) {
      LockSupport.parkNanos(due - System.nanoTime());
    }
    var request = GetSweepRequest.newBuilder().setId(id).setDetail(read % 5 == 0);
    Sweep it = client.call(JobsGrpc.getGetSweepMethod(), request.build());
    micros.recordValue((System.nanoTime() - due) / 1000);
    int sum = it.getQueued() + it.getRunning() + it.getSucceeded() + it.getFailed();
    wrongSums.addAndGet(sum + it.getCancelled() == it.getTotal() ? 0 : 1);
  }
}
