package squall.worker;

import java.util.ArrayList;
import java.util.List;
import squall.api.Attempt;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;

/**
 * A failed attempt whose verdict is not yet reported.
 *
 * @param ranMs how long its command ran, without its setup, its start and its finally script
 */
record Failure(HeldLease claim, Background background, AttemptResult ending, long ranMs) {

  boolean needsTheSameAs(Failure other) {
    return background.needs().equals(other.background().needs());
  }

  /**
   * What a lease says that bears on who is to blame if its job fails.
   *
   * @param family the sweep, or for a lone job its program: jobs that tend to fail alike
   * @param needs what it asks of a machine
   * @param retried an earlier attempt failed, and that stands
   * @param doubts how often machines that doubted themselves have handed it back
   * @param ourDoubts how often that was this machine
   * @param troubles how many of the doubts came of trouble that a machine could see
   * @param ourTroubles how many of those were this machine's
   * @param expectedCodes the exit codes that the job is retried or skipped for
   */
  record Background(
      String family,
      JobSpec needs,
      boolean retried,
      int doubts,
      int ourDoubts,
      int troubles,
      int ourTroubles,
      List<Integer> expectedCodes) {
    static Background of(Lease lease, String worker) {
      List<Attempt> doubts =
          lease.getAttemptsList().stream()
              .filter(it -> it.getOutcome() == Outcome.OUTCOME_MACHINE_IN_DOUBT)
              .toList();
      List<Attempt> troubles =
          doubts.stream().filter(it -> it.getDetail().startsWith(Troubles.IN_DOUBT)).toList();
      List<Integer> expected = new ArrayList<>(lease.getSpec().getRetryOnList());
      expected.addAll(lease.getSpec().getSkipOnList());
      return new Background(
          family(lease),
          needs(lease.getSpec()),
          lease.getAttemptsList().stream()
              .anyMatch(it -> it.getOutcome() == Outcome.OUTCOME_FAILED),
          doubts.size(),
          countOn(worker, doubts),
          troubles.size(),
          countOn(worker, troubles),
          expected);
    }

    private static JobSpec needs(JobSpec spec) {
      JobSpec.Builder needs =
          JobSpec.newBuilder()
              .setSlots(spec.getSlots())
              .setMemoryMib(spec.getMemoryMib())
              .putAllRequire(spec.getRequireMap())
              .addAllSecrets(spec.getSecretsList())
              .putAllUse(spec.getUseMap());
      if (!spec.getSetupScript().isEmpty()) {
        needs
            .setSetupScript(spec.getSetupScript())
            .setFilesDigest(spec.getFilesDigest())
            .putAllEnv(spec.getEnvMap());
        spec.getPerJobEnvList().forEach(needs::removeEnv);
      }
      return needs.build();
    }

    private static int countOn(String worker, List<Attempt> attempts) {
      return (int) attempts.stream().filter(it -> it.getWorker().equals(worker)).count();
    }

    static String family(Lease lease) {
      int colon = lease.getJobId().indexOf(':');
      if (colon >= 0) {
        return lease.getJobId().substring(0, colon);
      }
      return lease.getCommandCount() == 0 ? "" : lease.getCommand(0);
    }
  }
}
