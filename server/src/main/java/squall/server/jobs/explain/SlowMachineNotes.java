package squall.server.jobs.explain;

import static squall.server.jobs.input.Checks.quote;

import java.util.List;
import squall.api.Job;
import squall.api.Machine;
import squall.api.Slowness;
import squall.api.SlownessText;

/** What an explanation says of slow machines. Each note is empty if there is nothing to say. */
final class SlowMachineNotes {
  private SlowMachineNotes() {}

  /** {@code found} has the job's machine if that is slow. */
  static String whileRunning(Job job, List<Machine> found) {
    if (found.isEmpty()) {
      return "";
    }
    Slowness slowness = found.getFirst().getSlowness();
    String next =
        job.getSpec().getAtMostOnce()
            ? "The job stays there, as it has --at-most-once."
            : "The job is moved if that would end it sooner. To move it now: squall requeue "
                + job.getId()
                + " --elsewhere";
    return " That machine %s slow: %s. %s"
        .formatted(slowness.getSure() ? "is" : "may be", SlownessText.of(slowness), next);
  }

  /** {@code found} has a few of the fleet's slow machines. */
  static String whileQueued(List<Machine> found) {
    List<String> idle =
        found.stream()
            .filter(it -> it.getStatus().getBusySlots() < it.getHello().getSlots())
            .map(it -> quote(it.getHello().getWorker()))
            .toList();
    return idle.isEmpty()
        ? ""
        : "\nSlow machines take no job that others would end sooner, which leaves slots free on "
            + String.join(", ", idle)
            + ".";
  }
}
