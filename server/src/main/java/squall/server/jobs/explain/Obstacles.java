package squall.server.jobs.explain;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.jobs.input.Checks.count;
import static squall.server.jobs.input.Checks.quote;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.api.Counts;
import squall.api.ExplainReply;
import squall.api.FitReply;
import squall.api.JobSpec;
import squall.core.model.BatchIds;
import squall.core.model.Shapes;
import squall.core.proto.LaneRoom;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.board.QueueView;
import squall.server.call.Calls;
import squall.server.fleet.Machines;
import squall.server.jobs.find.Standing;

/** What keeps queued jobs from starting, other than their turn. It runs on the front's loop. */
public record Obstacles(FrontParts parts, Machines machines) {
  /** A server that is this slow to count its machines is not waited for. */
  private static final int FIT_PATIENCE_MS = 500;

  /**
   * Some queued jobs with the same settings.
   *
   * @param id what a command would name them by
   * @param held how many of them are held, by themselves or with their queue
   * @param blocked they wait for their {@code after}, or for room for their lanes
   * @param atCap their sweep runs as many as it may
   */
  record Waiting(String id, JobSpec spec, long held, boolean blocked, boolean atCap) {}

  public CompletableFuture<List<ExplainReply>> of(Standing sweep) {
    Counts counts = sweep.counts();
    if (counts.getQueued() == 0) {
      return completedFuture(List.of());
    }
    String id = BatchIds.sweepText(sweep.batch());
    JobSpec spec = sweep.header().getSpec();
    return of(new Waiting(id, spec, counts.getHeld(), sweep.home().getBlocked(), isAtCap(sweep)));
  }

  /** All that apply, with the one to deal with first at the front. */
  CompletableFuture<List<ExplainReply>> of(Waiting jobs) {
    return fit(Shapes.of(jobs.spec))
        .thenApply(
            fit -> {
              List<ExplainReply> found = new ArrayList<>();
              addHolds(jobs, found);
              if (fit.getFitting() == 0 && !fit.getLack().isEmpty()) {
                found.add(noFit(fit));
              }
              addCaps(jobs, found);
              return found;
            });
  }

  static boolean isAtCap(Standing sweep) {
    int cap = sweep.header().getSweep().getOptions().getMaxRunning();
    return cap > 0 && sweep.counts().getRunning() >= cap;
  }

  static ExplainReply because(String reason, String text) {
    return ExplainReply.newBuilder().setReason(reason).setText(text).build();
  }

  private void addHolds(Waiting jobs, List<ExplainReply> found) {
    QueueView queue = parts.board().queue(jobs.spec.getQueue());
    if (queue != null && queue.policy().getHeld()) {
      found.add(
          because(
              "held",
              "Its queue %s is held. `squall release --queue NAME` lets it go on."
                  .formatted(quote(queue.name()))));
    } else if (jobs.held > 0) {
      String which = jobs.held == 1 ? "1 job is" : count(jobs.held, "job") + " are";
      found.add(
          because("held", "%s held. `squall release %s` ends that.".formatted(which, jobs.id)));
    }
    if (jobs.blocked && parts.memory().laneRoom() != LaneRoom.LANE_ROOM_FOR_ALL) {
      found.add(
          because(
              "server_memory",
              "A server is short of memory for so many queues, priorities, needs and setups. Jobs"
                  + " that are freed or released may wait until some have run or are cancelled."));
    }
    if (jobs.blocked && !jobs.spec.getAfter().isEmpty()) {
      String event = jobs.spec.getAfterAny() ? "end" : "succeed";
      found.add(
          because(
              "after",
              "It waits for %s to %s. `squall status %1$s` shows how that is going."
                  .formatted(jobs.spec.getAfter(), event)));
    }
    String shortage = parts.memory().startedShortage();
    if (shortage != null) {
      found.add(because("server_memory", shortage));
    }
    if (parts.board().braked()) {
      found.add(
          because(
              "braked", "The brake is on, so no job starts. `squall fleet brake off` lifts it."));
    }
  }

  private void addCaps(Waiting jobs, List<ExplainReply> found) {
    if (jobs.atCap) {
      found.add(
          because("capped", "The sweep runs as many jobs at once as its max-running allows."));
    }
    QueueView queue = parts.board().queue(jobs.spec.getQueue());
    int cap = queue == null ? 0 : queue.policy().getMaxRunning();
    if (queue != null && cap > 0 && queue.running() >= cap) {
      found.add(
          because(
              "capped",
              "Its queue %s is at its cap of %s. `squall queue` can change that."
                  .formatted(quote(queue.name()), count(cap, "running job"))));
    }
  }

  private static ExplainReply noFit(FitReply fit) {
    return fit.getMachines() == 0
        ? because("no_fit", "No worker is connected. `squall worker` starts one.")
        : because("no_fit", "No connected machine can run it: " + fit.getLack().strip());
  }

  CompletableFuture<FitReply> fit(Shape shape) {
    return machines
        .fit(shape)
        .applyToEither(
            Calls.after(parts.loop(), FIT_PATIENCE_MS)
                .thenApply(_ -> FitReply.getDefaultInstance()),
            fit -> fit);
  }
}
