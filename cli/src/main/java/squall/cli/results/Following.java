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
import squall.client.Drafts;
import squall.client.Follower;
import squall.client.JobStates;
import squall.client.ListedJob;
import squall.client.SquallClient;

/**
 * Writes jobs as they end. It stops after the last of a job or a sweep, and never for a queue.
 *
 * @param cursorFile where to start, and to record how far it has come
 */
record Following(
    SquallClient client, Selector selector, Outages outages, @Nullable Path cursorFile) {
  private static final Duration WAIT = Duration.ofSeconds(1);
  private static final Duration LAST_WAIT = Duration.ofMillis(200);

  void writeTo(JobWriter writer) throws IOException, InterruptedException {
    boolean resumed = cursorFile != null && Files.exists(cursorFile);
    String saved = resumed && cursorFile != null ? Files.readString(cursorFile).strip() : "";
    Follower follower = client.follow(selector, saved);
    while (true) {
      // Asked before the poll, so that no job can end unseen between the two. No count says when to
      // stop, since a waiver changes what a filter selects.
      boolean ended = outages.read(this::allEnded);
      List<Job> jobs = outages.read(() -> follower.poll(ended ? LAST_WAIT : WAIT));
      jobs.stream().map(ListedJob::of).forEach(writer::write);
      writer.flush();
      if (!follower.cursor().equals(saved)) {
        saved = follower.cursor();
        save(saved);
      }
      if (ended && jobs.isEmpty() && !follower.isBehind()) {
        return;
      }
    }
  }

  private boolean allEnded() {
    return !selector.getId().isEmpty()
        && JobStates.allEnded(Selectors.count(client, Selectors.inAnyState(selector)));
  }

  private void save(String cursor) throws IOException {
    if (cursorFile != null) {
      Path file = Drafts.target(cursorFile);
      Path draft = Files.writeString(Drafts.beside(file), cursor + "\n");
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
