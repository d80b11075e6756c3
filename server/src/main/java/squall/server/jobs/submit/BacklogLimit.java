package squall.server.jobs.submit;

import static squall.server.jobs.input.Checks.count;

import java.util.concurrent.CompletableFuture;
import squall.server.FrontParts;
import squall.server.board.QueueView;
import squall.server.call.Calls;
import squall.server.call.Refusal;

/**
 * The rule of the backlog limit. Queues that have little in the backlog may pass the limit by a few
 * percent, so that a flood does not shut them out.
 */
record BacklogLimit(FrontParts parts) {
  private static final double HEADROOM = 0.03;
  private static final int WAIT_MS = 2_000;

  /** A partition that is this slow to answer takes no submissions either, so its count stands. */
  private static final int REFRESH_MS = 300;

  long jobs() {
    return parts.config().backlogLimit();
  }

  /** Whether a submission fits, with this many jobs on their way that the board may not show. */
  boolean fits(SubmissionLoad load, long unseen) {
    long backlog = parts.board().unfinished() + unseen;
    if (load.jobs() > jobs()) { // It would never fit, so it gets in whenever there is any room.
      return backlog < jobs();
    }
    long own = load.queues().stream().mapToLong(this::unfinished).max().orElse(0) + load.jobs();
    return backlog + load.jobs() <= jobs() * (1 + HEADROOM * SubmissionLoad.lightness(own, jobs()));
  }

  /** Brings the board up to date with every call that was answered before this one. */
  CompletableFuture<?> refresh() {
    return CompletableFuture.anyOf(parts.hints().refresh(), Calls.after(parts.loop(), REFRESH_MS));
  }

  Refusal full() {
    return refusal("The backlog has no room for this: it");
  }

  /** The server that counts does not say which it was. */
  Refusal fullOrBusy() {
    return refusal("The backlog has no room for this, or its partition is too busy. The backlog");
  }

  private Refusal refusal(String opening) {
    String cause =
        "%s holds %s besides any on their way, and its limit is %d."
            .formatted(opening, count(parts.board().unfinished(), "unfinished job"), jobs());
    return Refusal.overloaded(cause, WAIT_MS, parts.loop().random());
  }

  private long unfinished(String queue) {
    QueueView view = parts.board().queue(queue);
    return view == null ? 0 : view.unfinished();
  }
}
