package squall.server.jobs.explain;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.jobs.explain.Obstacle.block;
import static squall.server.jobs.explain.Obstacle.limit;
import static squall.server.jobs.input.Checks.count;
import static squall.server.jobs.input.Checks.quote;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import squall.api.After;
import squall.api.CountedThings;
import squall.api.Counts;
import squall.api.FitReply;
import squall.api.JobSpec;
import squall.api.Machine;
import squall.api.RowSetting;
import squall.core.model.BatchIds;
import squall.core.model.Shapes;
import squall.core.model.TeamKeys;
import squall.core.proto.LaneKey;
import squall.core.proto.LaneRoom;
import squall.core.proto.Part;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.board.LaneView;
import squall.server.board.QueueView;
import squall.server.call.Calls;
import squall.server.fleet.Machines;
import squall.server.jobs.find.Standing;
import squall.server.jobs.input.Checks;
import squall.server.store.StoreHealth;

/** What keeps queued jobs from starting, other than their turn. It runs on the front's loop. */
public record Obstacles(FrontParts parts, Machines machines) {
  /** A server that is this slow to count its machines is not waited for. */
  private static final int FIT_PATIENCE_MS = 500;

  private static final int UPDATED_SHAPES = 8;

  /**
   * Some queued jobs with the same settings.
   *
   * @param id what a command would name them by
   * @param shapes what they need: one shape, or with settings by row the largest
   * @param held how many of them are held, by themselves or with their queue
   * @param blocked they wait for their {@code after}, or for room for their lanes
   * @param awaiting how many of them wait for their own job in their {@code after_each}
   * @param atCap their sweep runs as many as it may
   * @param othersRun jobs of their sweep are known to be running
   */
  record Waiting(
      String id,
      JobSpec spec,
      List<Shape> shapes,
      long held,
      boolean blocked,
      long awaiting,
      boolean atCap,
      boolean othersRun) {}

  public CompletableFuture<List<Obstacle>> of(Standing sweep) {
    Counts counts = sweep.counts();
    if (counts.getQueued() == 0) {
      return completedFuture(List.of());
    }
    String id = BatchIds.sweepText(sweep.batch());
    JobSpec spec = sweep.header().getSpec();
    return of(
        new Waiting(
            id,
            spec,
            shapes(sweep),
            counts.getHeld(),
            sweep.home().getBlocked(),
            sweep.parts().stream().mapToLong(Part::getAwaiting).sum(),
            isAtCap(sweep),
            counts.getRunning() > 0));
  }

  /** All that apply, with the one to deal with first at the front. */
  CompletableFuture<List<Obstacle>> of(Waiting jobs) {
    return Calls.all(jobs.shapes.stream().map(this::fit).toList())
        .thenCombine(
            storeProblem(jobs.shapes),
            (fits, store) -> {
              List<Obstacle> found = new ArrayList<>();
              addHolds(jobs, found);
              if (!store.isEmpty()) {
                found.add(block("store", store + " Jobs that need it wait."));
              }
              fits.stream()
                  .filter(fit -> fit.getFitting() == 0 && !fit.getLack().isEmpty())
                  .findFirst()
                  .ifPresent(fit -> found.add(noFit(fit, jobs)));
              addCaps(jobs, found);
              addTeamLimit(jobs, found);
              addCountedThings(jobs.spec, fits, found);
              return found;
            });
  }

  /** Empty unless such jobs need the store, and it does not work. */
  CompletableFuture<String> storeProblem(List<Shape> shapes) {
    return shapes.stream().anyMatch(StoreHealth::needs)
        ? parts.store().health().problem()
        : completedFuture("");
  }

  private static List<Shape> shapes(Standing sweep) {
    List<Shape> waiting =
        sweep.parts().stream()
            .flatMap(part -> part.getLanesList().stream())
            .map(LaneKey::getShape)
            .toList();
    List<LaneKey> lanes = sweep.parts().stream().flatMap(it -> it.getLanesList().stream()).toList();
    if (lanes.stream().anyMatch(LaneKey::hasNeeds)) {
      return waiting.stream().distinct().limit(UPDATED_SHAPES).toList();
    }
    if (waiting.isEmpty() || !RowSetting.anyIn(sweep.header().getSweep().getOptions())) {
      boolean stored = !waiting.isEmpty() && waiting.stream().allMatch(Shape::getStoredCheckpoint);
      Shape.Builder shape = Shapes.of(sweep.header().getSpec()).toBuilder();
      waiting.stream().findFirst().ifPresent(lane -> shape.setSetupKey(lane.getSetupKey()));
      waiting.stream()
          .map(Shape::getEarlierStoresList)
          .min(comparingInt(List::size))
          .ifPresent(shape::addAllEarlierStores);
      return List.of(shape.setStoredCheckpoint(stored).build());
    }
    return Stream.of(
            Collections.max(waiting, comparingInt(Shape::getSlots)),
            Collections.max(waiting, comparingInt(Shape::getMemoryMib)))
        .distinct()
        .toList();
  }

  static boolean isAtCap(Standing sweep) {
    int cap = sweep.header().getSweep().getOptions().getMaxRunning();
    return cap > 0 && sweep.counts().getRunning() >= cap;
  }

  private void addHolds(Waiting jobs, List<Obstacle> found) {
    QueueView queue = parts.board().queue(jobs.spec.getQueue());
    if (queue != null && queue.policy().getHeld()) {
      found.add(
          block(
              "held",
              "Its queue %s is held. `squall release --queue NAME` lets it go on."
                  .formatted(quote(queue.name()))));
    } else if (jobs.held > 0) {
      String which = jobs.held == 1 ? "1 job is" : count(jobs.held, "job") + " are";
      found.add(block("held", "%s held. `squall release %s` ends that.".formatted(which, jobs.id)));
    }
    if (jobs.blocked && parts.memory().laneRoom() != LaneRoom.LANE_ROOM_FOR_ALL) {
      found.add(
          block(
              "server_memory",
              "A server is short of memory for so many queues, priorities, needs and setups. Jobs"
                  + " that are freed or released may wait until some have run or are cancelled."));
    }
    addDependencies(jobs, found);
    String shortage = parts.memory().startedShortage();
    if (shortage != null) {
      found.add(block("server_memory", shortage));
    }
    String diskShortage = parts.board().diskShortage();
    if (diskShortage != null) {
      found.add(block("server_disk", diskShortage));
    }
    if (parts.board().braked()) {
      found.add(
          block("braked", "The brake is on, so no job starts. `squall fleet brake off` lifts it."));
    }
  }

  private static void addDependencies(Waiting jobs, List<Obstacle> found) {
    for (boolean anyEnd : new boolean[] {false, true}) {
      List<String> ids = After.ids(jobs.spec, anyEnd);
      if (jobs.blocked && !ids.isEmpty()) {
        found.add(
            block(
                "after",
                "It waits for %s to %s. `squall status %s` shows how that is going."
                    .formatted(
                        Checks.abridge(String.join(", ", ids)),
                        anyEnd ? "end" : "succeed",
                        ids.size() == 1 ? ids.getFirst() : "ID")));
      }
    }
    if (jobs.awaiting > 0 && (!jobs.blocked || After.of(jobs.spec).isEmpty())) {
      String which = jobs.awaiting == 1 ? "1 job waits" : count(jobs.awaiting, "job") + " wait";
      String others = String.join(", ", After.of(jobs.spec).stream().map(After::id).toList());
      String reruns = others.isEmpty() ? "" : ", and for any rerun of " + Checks.abridge(others);
      found.add(
          block(
              "after",
              ("%s for the job with the same index in %s%s. `squall status %2$s --with-reruns`"
                      + " shows how that is going.")
                  .formatted(which, jobs.spec.getAfterEach(), reruns)));
    }
  }

  private void addCaps(Waiting jobs, List<Obstacle> found) {
    if (jobs.atCap) {
      found.add(limit("capped", "The sweep runs as many jobs at once as its max-running allows."));
    }
    QueueView queue = parts.board().queue(jobs.spec.getQueue());
    int cap = queue == null ? 0 : queue.policy().getMaxRunning();
    if (queue != null && cap > 0 && queue.running() >= cap) {
      found.add(
          limit(
              "capped",
              "Its queue %s is at its cap of %s. `squall queue` can change that."
                  .formatted(quote(queue.name()), count(cap, "running job"))));
    }
  }

  private void addTeamLimit(Waiting jobs, List<Obstacle> found) {
    QueueView queue = parts.board().queue(jobs.spec.getQueue());
    QueueView team = queue == null ? null : queue.team();
    int slots = jobs.shapes.stream().mapToInt(Shape::getSlots).max().orElse(1);
    LaneView wide = team == null ? null : team.savingFor(slots);
    if (team == null || team.room() - (wide == null ? 0 : wide.slots()) >= slots) {
      return;
    }
    String start =
        "Its team %s has a limit of %s"
            .formatted(
                quote(TeamKeys.name(team.name())), count(team.policy().getMaxRunning(), "slot"));
    String end = " `squall team NAME --max-slots N` can change that.";
    if (team.bars(slots)) {
      found.add(block("team", "%s, so no job of %d can start.%s".formatted(start, slots, end)));
    } else {
      String rest =
          wide == null || team.room() < slots
              ? ""
              : " The rest are kept for a job of %d slots in the queue %s."
                  .formatted(wide.slots(), quote(wide.queue().name()));
      rest +=
          jobs.spec.getPreempt()
              ? " It may preempt only those of lower priority that have a checkpoint signal."
              : "";
      found.add(
          limit(
              "team",
              "%s, and its jobs hold %d.%s%s".formatted(start, team.runningSlots(), rest, end)));
    }
  }

  private void addCountedThings(JobSpec spec, List<FitReply> fits, List<Obstacle> found) {
    QueueView pool = parts.board().pool(spec.getPool());
    int size = pool == null ? 0 : pool.policy().getMaxRunning();
    if (!spec.getPool().isEmpty() && size == 0) {
      found.add(
          block(
              "pool",
              "Its pool %s does not exist. `squall pool NAME --size N` makes it."
                  .formatted(quote(spec.getPool()))));
    } else if (pool != null && pool.room() == 0) {
      found.add(
          limit(
              "pool",
              "It waits for the pool %s, which has a size of %d and %s. `squall pool` can change that."
                  .formatted(quote(spec.getPool()), size, count(pool.running(), "running job"))));
    }
    if (fits.stream()
        .allMatch(fit -> fit.getFitting() > 0 && fit.getShortOfResources() == fit.getFitting())) {
      found.add(
          limit(
              "resource",
              "It waits for the resource %s, which other jobs hold on every machine that could run it."
                  .formatted(CountedThings.describe(spec.getUseMap()))));
    }
  }

  /**
   * Workers that make single calls are never connected, and show only in the jobs that they run.
   */
  private static Obstacle noFit(FitReply fit, Waiting jobs) {
    boolean forAll =
        jobs.shapes.stream()
            .map(
                it ->
                    it.toBuilder()
                        .clearStoredCheckpoint()
                        .clearEarlierStores()
                        .clearSetupKey()
                        .build())
            .toList()
            .equals(List.of(Shapes.of(jobs.spec).toBuilder().clearSetupKey().build()));
    return fit.getMachines() == 0
        ? new Obstacle(
            "no_fit", "No worker is connected. `squall worker` starts one.", !jobs.othersRun)
        : block(
            "no_fit",
            "No connected machine can run "
                + (forAll ? "it: " : "its largest jobs: ")
                + fit.getLack().strip());
  }

  CompletableFuture<FitReply> fit(Shape shape) {
    return soon(machines.fit(shape), FitReply.getDefaultInstance());
  }

  CompletableFuture<List<Machine>> slowMachines(String name) {
    return soon(machines.slow(name), List.of());
  }

  CompletableFuture<Integer> abstaining(Shape shape, String sweep, String queue) {
    return soon(machines.abstaining(shape.toBuilder().clearPlacement().build(), sweep, queue), 0);
  }

  private <T> CompletableFuture<T> soon(CompletableFuture<T> count, T otherwise) {
    return count.applyToEither(
        Calls.after(parts.loop(), FIT_PATIENCE_MS).thenApply(_ -> otherwise), it -> it);
  }
}
