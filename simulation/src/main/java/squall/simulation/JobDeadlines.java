package squall.simulation;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import squall.api.JobState;
import squall.simulation.client.Submission.Receipt;
import squall.simulation.client.Submitter;
import squall.simulation.cluster.Stage;

/**
 * Gives each job the same patience, from now or from its acceptance. All of them together have no
 * more, but for the time in which a full backlog rightly keeps a submission out. The clock stops
 * while a second run is under way, since under a limit the others must wait for it.
 */
final class JobDeadlines {
  private record Deadline(long atMs, List<String> jobs) {}

  private final Stage stage;
  private final Submitter submitter;
  private final long patienceMs;
  private final Queue<Deadline> ofEach = new ArrayDeque<>();
  private long ofAllMs;
  private long lookedMs;
  private int receiptsSeen;

  JobDeadlines(Stage stage, Submitter submitter, long patienceMs) {
    this.stage = stage;
    this.submitter = submitter;
    this.patienceMs = patienceMs;
    lookedMs = clockMs(stage);
    ofAllMs = lookedMs + patienceMs;
  }

  /** It is to be asked often. */
  boolean anyMissed() {
    long nowMs = clockMs(stage);
    long limit = stage.setup().backlogLimit();
    if (limit == 0) {
      return nowMs > ofAllMs;
    }
    if (!submitter.isIdle() && stage.audit().truth().unfinished() >= limit) {
      ofAllMs += nowMs - lookedMs;
    }
    lookedMs = nowMs;
    List<Receipt> receipts = submitter.receipts();
    while (receiptsSeen < receipts.size()) {
      ofEach.add(new Deadline(nowMs + patienceMs, receipts.get(receiptsSeen++).ids()));
    }
    while (!ofEach.isEmpty() && nowMs > ofEach.element().atMs) {
      if (ofEach.remove().jobs.stream().anyMatch(this::isUnfinished)) {
        return true;
      }
    }
    return nowMs > ofAllMs;
  }

  static long clockMs(Stage stage) {
    return stage.nowMs() - stage.audit().secondRuns().takenMs();
  }

  private boolean isUnfinished(String job) {
    JobState state = stage.audit().truth().job(job).getState();
    return state == JobState.JOB_STATE_QUEUED || state == JobState.JOB_STATE_RUNNING;
  }
}
