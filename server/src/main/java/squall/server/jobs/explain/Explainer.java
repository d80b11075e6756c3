package squall.server.jobs.explain;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static squall.server.jobs.input.Checks.count;
import static squall.server.jobs.input.Checks.quote;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import squall.api.Aborts;
import squall.api.After;
import squall.api.Attempt;
import squall.api.CountedThings;
import squall.api.Counts;
import squall.api.Durations;
import squall.api.ExplainReply;
import squall.api.FitReply;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.Machine;
import squall.api.Outcome;
import squall.api.Result;
import squall.api.RunTime;
import squall.core.filter.Fold;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.model.Shapes;
import squall.core.model.TeamKeys;
import squall.core.proto.LaneKey;
import squall.core.proto.Place;
import squall.core.proto.Query;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.board.Line;
import squall.server.board.QueueView;
import squall.server.call.Calls;
import squall.server.jobs.explain.Obstacles.Waiting;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Standing;
import squall.server.jobs.find.Standings;
import squall.server.jobs.find.Target;

/** Says in words why a job or a sweep waits, and what to do about it. */
public record Explainer(FrontParts parts, Finder finder, Obstacles obstacles) {
  private static final int PREREQUISITES_PATIENCE_MS = 1_000;

  /** Checks the ID, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<ExplainReply>> explain(String id) {
    Target target = Target.of(id, finder.partitionCount());
    JobId job = target.job();
    return () ->
        parts
            .hints()
            .refresh()
            .thenCompose(
                _ ->
                    job == null
                        ? Standings.WITH_HEADER
                            .read(finder, target.batch())
                            .thenCompose(this::sweep)
                        : finder.job(job, false).thenCompose(found -> job(job, found)));
  }

  private static String howFailed(Result result) {
    if (result.hasAbort()) {
      return "It was " + Aborts.describe(result.getAbort());
    }
    return result.getOutcome() == Outcome.OUTCOME_TIMEOUT
        ? "It timed out"
        : "It failed with exit code " + result.getExitCode();
  }

  private CompletableFuture<ExplainReply> job(JobId id, Job job) {
    return switch (job.getState()) {
      case JOB_STATE_RUNNING ->
          obstacles
              .storeProblem(List.of(shape(job)))
              .thenCombine(
                  obstacles.slowMachines(job.getAttemptsList().getLast().getWorker()),
                  (store, slow) -> running(job, store, slow));
      case JOB_STATE_SUCCEEDED ->
          completedFuture(
              because(
                  "succeeded",
                  job.getResult().getSkipped() ? "It skipped itself." : "It has succeeded."));
      case JOB_STATE_FAILED ->
          completedFuture(
              because(
                  "failed",
                  "%s. `squall logs %s` shows its output."
                      .formatted(howFailed(job.getResult()), id)));
      case JOB_STATE_CANCELLED ->
          completedFuture(
              because(
                  "cancelled",
                  "It was cancelled%s: %s."
                      .formatted(
                          job.hasFailureBeforeCancel() ? " after a failure" : "",
                          job.getCancelReason())));
      case JOB_STATE_QUEUED, JOB_STATE_UNSPECIFIED, UNRECOGNIZED ->
          finder
              .ask(id, Query.newBuilder().setPlace(id.toRef()).build())
              .thenCompose(reply -> queued(id, job, reply.getPlace()));
    };
  }

  private static ExplainReply because(String reason, String text) {
    return ExplainReply.newBuilder().setReason(reason).setText(text).build();
  }

  private static Shape shape(Job job) {
    return Shapes.of(job.getSpec()).toBuilder()
        .setStoredCheckpoint(job.getCheckpoint().hasObject())
        .build();
  }

  /**
   * Its lane says which earlier stores keep it from a machine, and which failed setups, unless that
   * is the lane of any.
   */
  private static Shape shape(Job job, Place place) {
    Shape lane = place.getLane().getShape();
    Shape.Builder shape = shape(job).toBuilder().addAllEarlierStores(lane.getEarlierStoresList());
    String key = lane.getSetupKey();
    return (key.isEmpty() || key.equals(Limits.ANY_SETUP) ? shape : shape.setSetupKey(key)).build();
  }

  private static ExplainReply running(Job job, String storeProblem, List<Machine> slow) {
    if (!storeProblem.isEmpty()) {
      return because(
          "store", storeProblem + " The job keeps its lease, and its files wait for that.");
    }
    Attempt attempt = job.getAttemptsList().getLast();
    long forMs = RunTime.of(attempt).ms();
    return because(
        "running",
        "It is not waiting: it has run on %s for at least %s."
                .formatted(quote(attempt.getWorker()), Durations.format(Duration.ofMillis(forMs)))
            + SlowMachineNotes.whileRunning(job, slow)
            + (job.getProvisionalFailure() ? " " + ProvisionalFailures.whileRunning(job) : "")
            + (job.getSpec().getPreempt()
                ? " If it preempts jobs there, its command starts once they have made way."
                : ""));
  }

  private CompletableFuture<ExplainReply> queued(JobId id, Job job, Place place) {
    boolean mayHaveCap = BatchIds.isSweep(id.batch()) && !BatchIds.isSpread(id.batch());
    CompletableFuture<Boolean> atCap =
        mayHaveCap
            ? Standings.WITH_HEADER.read(finder, id.batch()).thenApply(Obstacles::isAtCap)
            : completedFuture(false);
    int held = job.getHeld() ? 1 : 0;
    return atCap
        .thenCompose(
            capped ->
                obstacles.of(
                    new Waiting(
                        job.getId(),
                        job.getSpec(),
                        List.of(shape(job, place)),
                        held,
                        place.getBlocked(),
                        place.getAwaiting() ? 1 : 0,
                        capped,
                        /* othersRun= */ capped)))
        .thenCompose(
            found -> found.isEmpty() ? unhindered(job, place) : hindered(job.getSpec(), found));
  }

  private CompletableFuture<ExplainReply> unhindered(Job job, Place place) {
    JobSpec spec = job.getSpec();
    if (place.getBackoffMs() > 0) {
      String pause = Durations.format(Duration.ofMillis(place.getBackoffMs()));
      return completedFuture(
          because(
              "backoff",
              "Its last attempt went wrong. It may start again in "
                  + pause
                  + "."
                  + whyHandedBack(job)));
    }
    if (job.getProvisionalFailure()) {
      return completedFuture(because("provisional", ProvisionalFailures.whileQueued(job, place)));
    }
    if (place.getStopped()) {
      return completedFuture(because("provisional", ProvisionalFailures.AT_LIMIT));
    }
    String apart =
        place.getLane().getShape().getSuspect()
            ? " Its last attempts lost their machines or met trouble there, so it runs apart from"
                + " other such jobs until it gets further."
            : "";
    return waitsForRoom(
        Ids.sweepOf(job.getId()),
        spec.getQueue(),
        spec.getPriority(),
        Shapes.of(spec),
        apart + whyHandedBack(job) + lackOfVictims(spec));
  }

  private static String whyHandedBack(Job job) {
    Attempt last = Iterables.getLast(job.getAttemptsList(), Attempt.getDefaultInstance());
    return last.getOutcome() == Outcome.OUTCOME_RELEASED && !last.getDetail().isEmpty()
        ? " It was handed back, which used no retry: "
            + quote(last.getDetail().lines().toList().getLast())
            + "."
        : "";
  }

  /** With victims enough, it would not wait for long enough to be asked about. */
  private static String lackOfVictims(JobSpec spec) {
    return spec.getPreempt()
        ? " It may preempt, but no machine runs enough jobs of lower priority that have a"
            + " checkpoint signal."
        : "";
  }

  private CompletableFuture<ExplainReply> sweep(Standing sweep) {
    Counts counts = sweep.counts();
    if (sweep.unfinished() == 0) {
      return completedFuture(
          because(
              "ended",
              "All its jobs have ended: %d succeeded, %d failed and %d were cancelled."
                  .formatted(counts.getSucceeded(), counts.getFailed(), counts.getCancelled())));
    }
    if (counts.getQueued() == 0) {
      return completedFuture(
          because(
              "running",
              "None of its jobs is waiting; it has %s."
                  .formatted(count(counts.getRunning(), "running job"))));
    }
    return obstacles
        .of(sweep)
        .thenCompose(
            found ->
                found.isEmpty() ? unhindered(sweep) : hindered(sweep.header().getSpec(), found));
  }

  private CompletableFuture<ExplainReply> unhindered(Standing sweep) {
    Counts counts = sweep.counts();
    int limit = sweep.header().getSweep().getOptions().getMaxFailures();
    if (counts.getProvisional() == 0) {
      return behindOthers(sweep);
    }
    String note = ProvisionalFailures.ofSweep(counts.getProvisional());
    if (limit > 0 && counts.getFailed() + counts.getProvisional() >= limit) {
      return completedFuture(because("provisional", note + " " + ProvisionalFailures.AT_LIMIT));
    }
    return behindOthers(sweep)
        .thenApply(found -> because(found.getReason(), found.getText() + "\n" + note));
  }

  private CompletableFuture<ExplainReply> behindOthers(Standing sweep) {
    JobSpec spec = sweep.header().getSpec();
    return sweep.parts().stream()
        .flatMap(part -> part.getLanesList().stream())
        .max(comparingInt(LaneKey::getPriority))
        .map(
            lane ->
                waitsForRoom(
                    BatchIds.sweepText(sweep.batch()),
                    spec.getQueue(),
                    lane.getPriority(),
                    lane.getShape(),
                    lackOfVictims(spec)))
        .orElseGet(
            () ->
                completedFuture(
                    because("backoff", "Its queued jobs are pausing before another attempt.")));
  }

  private CompletableFuture<ExplainReply> waitsForRoom(
      String sweep, String queue, int priority, Shape shape, String note) {
    return waitsForItsTurn(queue, priority, shape, note)
        .thenCombine(
            obstacles.abstaining(shape, sweep, queue),
            (turn, machines) ->
                machines == 0
                    ? turn
                    : because(
                        "failing_machines",
                        ProvisionalFailures.leftToOthers(machines) + "\n" + turn.getText()))
        .thenCombine(
            obstacles.slowMachines(""),
            (turn, slow) ->
                because(turn.getReason(), turn.getText() + SlowMachineNotes.whileQueued(slow)));
  }

  /** It blames memory if a machine would have the slots for it. */
  private CompletableFuture<ExplainReply> waitsForItsTurn(
      String queue, int priority, Shape shape, String note) {
    CompletableFuture<FitReply> counted =
        shape.getMemoryMib() == 0
            ? completedFuture(FitReply.getDefaultInstance())
            : obstacles.fit(shape);
    return counted.thenApply(
        fit -> {
          if (fit.getShortOfMemory() == 0) {
            return because(
                "behind", turn("free slots" + countedThings(shape), queue, priority) + note);
          }
          String cause =
              " It needs %d MiB, and less than that is free on %s with cores to spare."
                  .formatted(shape.getMemoryMib(), count(fit.getShortOfMemory(), "machine"));
          return because(
              "memory", turn("free memory" + countedThings(shape), queue, priority) + cause + note);
        });
  }

  private static String countedThings(Shape shape) {
    return (shape.getUseCount() == 0
            ? ""
            : " and the resource " + CountedThings.describe(shape.getUseMap()))
        + (shape.getPool().isEmpty() ? "" : " and the pool " + quote(shape.getPool()));
  }

  /** Who comes first, by the order of dispatch: priority, then fair shares, then age. */
  private String turn(String lacking, String queue, int priority) {
    long higher = 0;
    long ownQueue = 0;
    long otherQueues = 0;
    for (QueueView view : parts.board().queues()) {
      long equal = 0;
      for (Line line : view.lines()) {
        higher += line.key().getPriority() > priority ? line.available() : 0;
        equal += line.key().getPriority() == priority ? line.available() : 0;
      }
      ownQueue += view.name().equals(queue) ? equal : 0;
      otherQueues += !view.name().equals(queue) && equal > 0 ? 1 : 0;
    }
    return "It waits for %s, among %s of priority %d in the queue %s."
            .formatted(lacking, count(Math.max(1, ownQueue), "job"), priority, quote(queue))
        + (otherQueues == 0
            ? ""
            : " That takes turns with " + count(otherQueues, "other queue") + ".")
        + (higher == 0 ? "" : " Ahead of it: " + count(higher, "job") + " of higher priority.")
        + team(queue)
        + (higher + otherQueues == 0 && ownQueue <= 1
            ? " No other job comes before it, so it starts once a machine has room. More workers"
                + " would help."
            : " Add workers, or move it up with `squall prioritize`.");
  }

  private String team(String queue) {
    QueueView own = parts.board().queue(queue);
    QueueView team = own == null ? null : own.team();
    if (team == null) {
      return "";
    }
    int limit = team.policy().getMaxRunning();
    return " Its team %s has a weight of %d%s, and its jobs hold %s."
        .formatted(
            quote(TeamKeys.name(team.name())),
            team.weight(),
            limit == 0 ? "" : " and a limit of " + count(limit, "slot"),
            count(team.runningSlots(), "slot"));
  }

  private CompletableFuture<ExplainReply> hindered(JobSpec spec, List<Obstacle> found) {
    String text = found.stream().map(Obstacle::text).collect(joining("\n"));
    boolean waitsForOthers = found.stream().anyMatch(it -> it.reason().equals("after"));
    return (waitsForOthers ? lossAmongPrerequisites(spec) : completedFuture(""))
        .thenApply(loss -> because(found.getFirst().reason(), text + loss));
  }

  /** A line on the first that may lack runs. It is empty too if their partitions do not answer. */
  private CompletableFuture<String> lossAmongPrerequisites(JobSpec spec) {
    List<Long> sweeps =
        Stream.concat(After.ids(spec, false).stream(), Stream.of(spec.getAfterEach()))
            .filter(id -> !id.isEmpty())
            .map(id -> Target.of(id, finder.partitionCount()).batch())
            .filter(BatchIds::isSweep)
            .distinct()
            .toList();
    return Standings.COUNTS
        .read(finder, sweeps)
        .exceptionally(_ -> List.of())
        .applyToEither(
            Calls.after(parts.loop(), PREREQUISITES_PATIENCE_MS).thenApply(_ -> List.of()),
            standings ->
                standings.stream()
                    .filter(Standing::mayLackRuns)
                    .findFirst()
                    .map(sweep -> "\n" + Fold.whyNoPass(BatchIds.sweepText(sweep.batch())))
                    .orElse(""));
  }
}
