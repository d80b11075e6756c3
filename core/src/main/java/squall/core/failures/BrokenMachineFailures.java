package squall.core.failures;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import squall.api.Attempt;
import squall.api.BrokenMachine;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Retries;

/** The failures that stood from machines which were found broken afterwards. */
final class BrokenMachineFailures {
  private static final int MOST_MACHINES = 100;
  private static final int MOST_JOBS = 100;

  private final Map<String, Long> foundAtMs;
  private final Map<String, BrokenMachine.Builder> byWorker = new TreeMap<>();

  /** Takes the Unix time at which each machine was last found broken. */
  BrokenMachineFailures(Map<String, Long> foundAtMs) {
    this.foundAtMs = foundAtMs;
  }

  /** Even if sound machines failed the job too: they may have resumed from what that one saved. */
  void add(Job job) {
    if (foundAtMs.isEmpty() || job.getState() != JobState.JOB_STATE_FAILED || job.hasWaiver()) {
      return;
    }
    List<Attempt> failures =
        job.getAttemptsList().stream()
            .filter(
                it ->
                    it.getFailedInDoubt()
                        || it.getEpoch() == job.getEpoch()
                        || Retries.usesOne(it, job.getSpec()))
            .filter(this::wasOnBrokenMachine)
            .toList();
    if (!failures.isEmpty()) {
      BrokenMachine.Builder machine =
          byWorker.computeIfAbsent(
              failures.getFirst().getWorker(), name -> BrokenMachine.newBuilder().setWorker(name));
      machine.setFailed(machine.getFailed() + 1);
      if (machine.getJobsCount() < MOST_JOBS) {
        machine.addJobs(job.getId());
      }
    }
  }

  List<BrokenMachine> largest() {
    return byWorker.values().stream()
        .map(BrokenMachine.Builder::build)
        .sorted(Comparator.comparingInt(machine -> -machine.getFailed()))
        .limit(MOST_MACHINES)
        .toList();
  }

  private boolean wasOnBrokenMachine(Attempt attempt) {
    return attempt.getStartedMs() <= foundAtMs.getOrDefault(attempt.getWorker(), -1L);
  }
}
