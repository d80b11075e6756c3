package squall.worker;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import squall.api.Job;
import squall.api.JobState;

/**
 * What the rest of the fleet says about a run of failures on this machine.
 *
 * @param others there are other machines
 * @param othersBusy they are running jobs, which machines that hold verdicts back are not
 * @param neighbours the jobs next to the failed ones in their sweeps
 */
record Evidence(boolean others, boolean othersBusy, Tally neighbours) {
  private static final int REACH = 4;

  /** Some jobs, counted by state. */
  record Tally(long queued, long running, long passed, long failed, long cancelled) {
    /** So many jobs must agree before they are believed. */
    private static final int QUORUM = 3;

    static Tally of(List<Job> jobs) {
      return new Tally(
          count(jobs, JobState.JOB_STATE_QUEUED),
          count(jobs, JobState.JOB_STATE_RUNNING),
          count(jobs, JobState.JOB_STATE_SUCCEEDED),
          count(jobs, JobState.JOB_STATE_FAILED),
          count(jobs, JobState.JOB_STATE_CANCELLED));
    }

    boolean mostlyPassed() {
      return passed >= QUORUM && passed > 2 * failed;
    }

    /** Nothing more can be learnt from them. */
    boolean allHaveEnded() {
      return queued + running == 0 && passed + failed + cancelled > 0;
    }

    boolean severalFailed() {
      return failed >= QUORUM;
    }

    private static long count(List<Job> jobs, JobState state) {
      return jobs.stream().filter(job -> job.getState() == state).count();
    }
  }

  static void gather(
      Witness witness, List<Failure> failures, int ourSlots, Consumer<Evidence> then) {
    List<String> ids = neighboursOf(failures);
    witness.fleet(
        fleet -> {
          Consumer<List<Job>> conclude =
              jobs ->
                  then.accept(
                      new Evidence(
                          fleet.machines() > 1, fleet.busySlots() > ourSlots, Tally.of(jobs)));
          if (ids.isEmpty()) {
            conclude.accept(List.of());
          } else {
            witness.jobs(ids, conclude);
          }
        });
  }

  /** Whether jobs like ours get on well elsewhere. */
  boolean othersDoBetter() {
    return othersBusy || (neighbours.mostlyPassed() && neighbours.failed() == 0);
  }

  private static List<String> neighboursOf(List<Failure> failures) {
    Set<String> ids = new LinkedHashSet<>();
    for (Failure failure : failures) {
      String id = failure.claim().jobId();
      int colon = id.indexOf(':');
      if (colon >= 0) {
        long index = Long.parseLong(id.substring(colon + 1));
        for (long near = Math.max(0, index - REACH); near <= index + REACH; near++) {
          ids.add(id.substring(0, colon + 1) + near);
        }
      }
    }
    failures.forEach(failure -> ids.remove(failure.claim().jobId()));
    return List.copyOf(ids);
  }
}
