package squall.worker;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import squall.api.FitReply;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Limits;

/**
 * What the rest of the fleet says about a run of failures on this machine.
 *
 * @param others there are other machines
 * @param mayMissOthers the servers have not said whether there are, or whether one is fit
 * @param anotherFits one of them could run the job that was asked about
 * @param anotherPauses one that could is in doubt of itself, so its silence says nothing
 * @param othersBusy they are running jobs, which machines that hold verdicts back are not, and
 *     those that could run the job are not all in doubt
 * @param neighboursPass in some sweep, the jobs next to the failed ones get on well elsewhere
 * @param running the sweeps in which such a job is running under its first lease
 */
record Evidence(
    boolean others,
    boolean mayMissOthers,
    boolean anotherFits,
    boolean anotherPauses,
    boolean othersBusy,
    boolean neighboursPass,
    Set<String> running) {
  private static final int REACH = 4;

  /**
   * Some jobs, counted by state. Those are mute that were cancelled, skipped themselves, or failed
   * after they resumed from a save, which may be this machine's. The passed and the failed are
   * given by ID.
   */
  record Tally(long queued, long running, Set<String> passed, Set<String> failed, long mute) {
    /** So many jobs must agree before they are believed. */
    private static final int QUORUM = 3;

    /** {@code ours} are failures of jobs like them. */
    static Tally of(List<Job> all, List<Failure> ours) {
      Set<Integer> skipOn =
          ours.stream().flatMap(it -> it.claim().skipOn.stream()).collect(Collectors.toSet());
      Set<String> resumed =
          ours.stream()
              .map(Failure::claim)
              .filter(HeldLease::hasSaved)
              .map(HeldLease::jobId)
              .collect(Collectors.toSet());
      List<Job> jobs =
          all.stream()
              .filter(job -> !skipOn.contains(job.getResult().getExitCode()))
              .filter(
                  job ->
                      job.getState() != JobState.JOB_STATE_FAILED || !resumed.contains(job.getId()))
              .toList();
      return new Tally(
          count(jobs, JobState.JOB_STATE_QUEUED),
          count(jobs, JobState.JOB_STATE_RUNNING),
          ids(jobs, JobState.JOB_STATE_SUCCEEDED),
          ids(jobs, JobState.JOB_STATE_FAILED),
          count(jobs, JobState.JOB_STATE_CANCELLED) + all.size() - jobs.size());
    }

    boolean mostlyPassed() {
      return passed.size() >= QUORUM && passed.size() > 2L * failed.size();
    }

    /** Nothing more can be learnt from them. */
    boolean allHaveEnded() {
      return queued + running == 0 && passed.size() + failed.size() + mute > 0;
    }

    /** Failures come sooner than passes, so it waits for those that run. */
    boolean failAlike() {
      return failed.size() >= QUORUM && passed.size() < QUORUM && running == 0;
    }

    private static long count(List<Job> jobs, JobState state) {
      return ids(jobs, state).size();
    }

    private static Set<String> ids(List<Job> jobs, JobState state) {
      return jobs.stream()
          .filter(job -> job.getState() == state)
          .map(Job::getId)
          .collect(Collectors.toSet());
    }
  }

  static void gather(
      Witness witness,
      List<Failure> failures,
      List<String> failedBefore,
      JobSpec needs,
      int ourSlots,
      Consumer<Evidence> then) {
    List<String> ids = neighboursOf(failures, failedBefore);
    witness.fitting(
        needs,
        fitting ->
            witness.fleet(
                fleet -> {
                  Consumer<List<Job>> conclude =
                      jobs -> then.accept(of(fleet, fitting, ourSlots, jobs, failures));
                  if (ids.isEmpty()) {
                    conclude.accept(List.of());
                  } else {
                    witness.jobs(ids, conclude);
                  }
                }));
  }

  private static Evidence of(
      Witness.Census fleet,
      Optional<FitReply> fitting,
      int ourSlots,
      List<Job> neighbours,
      List<Failure> failures) {
    boolean others = fleet.machines() > 1;
    FitReply fit = fitting.orElse(FitReply.getDefaultInstance());
    boolean allWait = fit.getFitting() > 1 && fit.getInDoubt() == fit.getFitting();
    return new Evidence(
        others,
        others ? fitting.isEmpty() || (!fleet.whole() && fit.getFitting() <= 1) : !fleet.whole(),
        fit.getFitting() > 1,
        fit.getInDoubt() > 0,
        fleet.busySlots() > ourSlots && !allWait,
        passInAnySweep(neighbours, failures),
        neighbours.stream()
            .filter(Evidence::runsForTheFirstTime)
            .map(Evidence::sweepOf)
            .collect(Collectors.toSet()));
  }

  /** A job that was handed back seems to run while the next machine holds its verdict. */
  private static boolean runsForTheFirstTime(Job job) {
    return job.getState() == JobState.JOB_STATE_RUNNING && job.getEpoch() == 1;
  }

  private static String sweepOf(Job job) {
    return job.getId().replaceFirst(":.*", "");
  }

  private static boolean passInAnySweep(List<Job> neighbours, List<Failure> failures) {
    return neighbours.stream().collect(Collectors.groupingBy(Evidence::sweepOf)).values().stream()
        .map(jobs -> Tally.of(jobs, failures))
        .anyMatch(it -> it.mostlyPassed() && it.failed().isEmpty());
  }

  private static List<String> neighboursOf(List<Failure> failures, List<String> failedBefore) {
    Set<String> ids = new LinkedHashSet<>();
    List<String> ours = new ArrayList<>(failedBefore);
    failures.forEach(failure -> ours.add(failure.claim().jobId()));
    for (String id : ours) {
      int colon = id.indexOf(':');
      if (colon >= 0) {
        long index = Long.parseLong(id.substring(colon + 1));
        for (long near = Math.max(0, index - REACH); near <= index + REACH; near++) {
          ids.add(id.substring(0, colon + 1) + near);
        }
      }
    }
    ours.forEach(ids::remove);
    return ids.stream().limit(Limits.ITEMS_IN_CALL).toList();
  }
}
