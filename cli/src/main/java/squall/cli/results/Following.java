package squall.cli.results;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Job;
import squall.api.Selector;
import squall.cli.select.Selectors;
import squall.cli.watch.Outages;
import squall.client.Follower;
import squall.client.JobStates;
import squall.client.SquallClient;

/**
 * Writes jobs as they end. It stops after the last of a job or a sweep, and never for a queue.
 *
 * @param cursorFile where to start, and to record how far it has come
 */
record Following(
    SquallClient client, Selector selector, Outages outages, @Nullable Path cursorFile) {
  private static final Duration WAIT = Duration.ofSeconds(1);

  void writeTo(JobWriter writer) throws IOException, InterruptedException {
    boolean resumed = cursorFile != null && Files.exists(cursorFile);
    String cursor = resumed && cursorFile != null ? Files.readString(cursorFile).strip() : "";
    Follower follower = client.follow(selector, cursor);
    long written = 0;
    while (true) {
      // Counted before the poll, so that no job can end unseen between the two.
      long total = outages.read(this::finalTotal);
      if (!resumed && written == total) {
        return;
      }
      List<Job> jobs = outages.read(() -> follower.poll(WAIT));
      jobs.forEach(writer::write);
      writer.flush();
      save(follower.cursor());
      written += jobs.size();
      if (resumed && total >= 0 && jobs.isEmpty() && !follower.isBehind()) {
        return;
      }
    }
  }

  /** How many jobs there are to write in all, or -1 while more may end. */
  private long finalTotal() {
    if (selector.getId().isEmpty()
        || !JobStates.allEnded(Selectors.count(client, Selectors.inAnyState(selector)))) {
      return -1;
    }
    return Selectors.count(client, selector).getTotal();
  }

  private void save(String cursor) throws IOException {
    if (cursorFile != null) {
      Path draft = Files.writeString(Path.of(cursorFile + ".draft"), cursor + "\n");
      Files.move(draft, cursorFile, StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
