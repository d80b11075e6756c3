import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import squall.api.JobSpec;
import squall.client.ConnectionSettings;
import squall.client.Keys;
import squall.client.SquallClient;

static final int CALLS_AT_ONCE = 200;

/** Fills a queue with plain jobs. Takes QUEUE JOBS JOBS_IN_A_CALL. */
void main(String[] args) {
  int jobs = Integer.parseInt(args[1]);
  int inCall = Integer.parseInt(args[2]);
  JobSpec template = JobSpec.newBuilder().setQueue(args[0]).addCommand("run-test").build();
  ArrayDeque<CompletableFuture<List<String>>> calls = new ArrayDeque<>();
  try (SquallClient client = SquallClient.connect(ConnectionSettings.fromEnvironment())) {
    for (int first = 0; first < jobs; first += inCall) {
      List<JobSpec> batch =
          IntStream.range(first, Math.min(jobs, first + inCall))
              .mapToObj(number -> template.toBuilder().addCommand("case-" + number).build())
              .toList();
      calls.add(client.submitAsync(Keys.random(), batch));
      if (calls.size() == CALLS_AT_ONCE) {
        calls.remove().join();
      }
    }
    calls.forEach(CompletableFuture::join);
  }
}
