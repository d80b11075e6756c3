package squall.core.compare;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import squall.api.Attempt;
import squall.api.Case;
import squall.api.CaseId;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.FailedCases;
import squall.api.FailureBeforeCancel;
import squall.api.Job;
import squall.api.Outcome;
import squall.api.Retries;

/**
 * A failure that is in no result's list of cases, as a retry or a cancel followed it.
 *
 * @param cases without those that its job's result has failed too
 * @param isExplained it names all that failed, and did not crash
 */
record UnlistedFailure(List<Case> cases, boolean isExplained) {
  private static final Case FAILED =
      Case.newBuilder()
          .setState(CaseState.CASE_STATE_FAILED)
          .setMessage("It failed in an attempt, and no later result has run it")
          .build();

  /** Oldest first. Its result's cases give names to those that had room only for their keys. */
  static List<UnlistedFailure> of(Job job, List<Case> listed) {
    List<UnlistedFailure> all = new ArrayList<>();
    for (int i = 0; i < job.getAttemptsCount() - (job.hasResult() ? 1 : 0); i++) {
      Attempt one = job.getAttempts(i);
      if (Retries.isFailure(one, job.getSpec())) {
        all.add(of(job, listed, one.getFailedCases(), one.getOutcome(), one.getExitCode()));
      }
    }
    FailureBeforeCancel last = job.getFailureBeforeCancel();
    if (job.hasFailureBeforeCancel()) {
      all.add(of(job, listed, last.getFailedCases(), last.getOutcome(), last.getExitCode()));
    }
    return all;
  }

  private static UnlistedFailure of(
      Job job, List<Case> listed, FailedCases failed, Outcome outcome, int exitCode) {
    Set<Case> cases = named(failed);
    Set<Integer> keys = new HashSet<>(failed.getKeysList());
    if (!keys.isEmpty()) {
      listed.stream()
          .filter(it -> it.getState() == CaseState.CASE_STATE_SKIPPED)
          .filter(it -> keys.containsAll(keysOf(it)))
          .forEach(it -> cases.add(it.toBuilder().mergeFrom(FAILED).build()));
    }
    boolean isExplained =
        !cases.isEmpty()
            && failed.getKeysCount() == 0
            && (failed.getWhole() || failed.getRan() + failed.getListed() == 0)
            && !failed.hasShown()
            && (outcome == Outcome.OUTCOME_FAILED || outcome == Outcome.OUTCOME_MACHINE_IN_DOUBT)
            && !CaseReports.isCrash(exitCode);
    cases.removeAll(named(job.getResult().getReport().getFailedCases()));
    return new UnlistedFailure(List.copyOf(cases), isExplained);
  }

  private static List<Integer> keysOf(Case one) {
    List<Integer> places = one.getPlacesCount() == 0 ? List.of(0) : one.getPlacesList();
    return places.stream().map(place -> CaseId.key(one.getName(), place)).toList();
  }

  private static Set<Case> named(FailedCases failed) {
    Set<Case> named = new LinkedHashSet<>();
    failed.getNamesList().forEach(it -> named.add(FAILED.toBuilder().setName(it).build()));
    for (Case one : Iterables.concat(failed.getCasesList(), failed.getShown().getCasesList())) {
      named.add(one.toBuilder().mergeFrom(FAILED).build());
    }
    return named;
  }
}
