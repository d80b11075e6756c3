import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import squall.api.JobSpec;
import squall.client.ConnectionSettings;
import squall.client.Keys;
import squall.client.SquallClient;

static final int CALLS_AT_ONCE = 200;

/** Fills a queue with plain jobs. Takes QUEUE JOBS JOBS_IN_A_CALL [queues|seeds]. */
void main(String[] args) {
  int jobs = Integer.parseInt(args[1]);
  int inCall = Integer.parseInt(args[2]);
  JobSpec template = JobSpec.newBuilder().setQueue(args[0]).addCommand("run-test").build();
  ArrayDeque<CompletableFuture<List<String>>> calls = new ArrayDeque<>();
  try (SquallClient client = SquallClient.connect(ConnectionSettings.fromEnvironment())) {
    for (int first = 0; first < jobs; first += inCall) {
      List<JobSpec> batch =
          IntStream.range(first, Math.min(jobs, first + inCall))
              .mapToObj(number -> job(template, number, args.length > 3 ? args[3] : ""))
              .toList();
      calls.add(client.submitAsync(Keys.random(), batch));
      if (calls.size() == CALLS_AT_ONCE) {
        calls.remove().join();
      }
    }
    calls.forEach(CompletableFuture::join);
  }
}

/** Each job may have a queue of its own, or a seed of its own beside one setup script. */
JobSpec job(JobSpec template, int number, String own) {
  JobSpec.Builder job = template.toBuilder().addCommand("case-" + number);
  return switch (own) {
    case "queues" -> job.setQueue(template.getQueue() + "-" + number).build();
    case "seeds" -> job.setSetupScript("true").putEnv("SEED", "" + number).build();
    default -> job.build();
  };
}
