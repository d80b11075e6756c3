package squall.server.jobs.explain;

import static java.util.stream.Collectors.joining;
import static squall.server.jobs.input.Checks.count;
import static squall.server.jobs.input.Checks.quote;

import squall.api.Attempt;
import squall.api.Job;
import squall.core.proto.Place;
import squall.core.proto.Placement;

/** Says what a job with a provisional failure waits for. */
final class ProvisionalFailures {
  static final String AT_LIMIT =
      "The sweep starts no new job for now, as it reaches --max-failures if its provisional"
          + " failures stand.";

  private ProvisionalFailures() {}

  static String ofSweep(long jobs) {
    return "It has %s, which other machines may have to try."
        .formatted(count(jobs, "provisional failure"));
  }

  static String leftToOthers(int machines) {
    return "%s with room %s no such job for now, having failed too many: see `squall fleet`. That leaves the others."
        .formatted(count(machines, "machine"), machines == 1 ? "takes" : "take");
  }

  static String whileRunning(Job job) {
    String machines = failedOn(job);
    return machines.isEmpty()
        ? "It has failed there. That stands once the machine passes like work, or others repeat it."
        : "This is a second run. Its failure on %s stands unless the machine is found broken."
            .formatted(machines);
  }

  static String whileQueued(Job job, Place place) {
    Placement placement = place.getLane().getShape().getPlacement();
    if (placement.getAnyWorker()) {
      return "It was failed by a user, or has --at-most-once and may have started, so it will not"
          + " run again. It waits for a free slot, whose worker records it as failed.";
    }
    if (placement.getRecords()) {
      return "It has its verdict, and waits for a free slot, whose worker records that.";
    }
    if (placement.getNotOnCount() > 0) {
      return "It failed on %s, and waits for a second run on another machine, in case the fault lies there. To hasten that, free a slot or add a worker."
          .formatted(failedOn(job));
    }
    if (place.getLane().getShape().hasPlacement() && placement.getOnlyOn().isEmpty()) {
      return "It failed on %s, and that stands. It waits for a free slot to repeat that try, since a retry needs its last save."
          .formatted(failedOn(job));
    }
    return "It failed on %s and then passed elsewhere, or was skipped. The failure stands if that machine passes like work, and is erased if it is found broken."
        .formatted(failedOn(job));
  }

  private static String failedOn(Job job) {
    return job.getAttemptsList().stream()
        .filter(Attempt::getFailedInDoubt)
        .map(attempt -> quote(attempt.getWorker()))
        .distinct()
        .collect(joining(", "));
  }
}
