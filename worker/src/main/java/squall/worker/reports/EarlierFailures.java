package squall.worker.reports;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.CodedOutputStream;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import squall.api.Attempt;
import squall.api.Case;
import squall.api.CaseState;
import squall.api.FailedCases;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Retries;

/** A skip never erases a failure: a retry, second run or rerun must pass the cases that failed. */
final class EarlierFailures {
  /** Leaves room for the count and the digest. */
  private static final int NAMES_BYTES = Limits.FAILED_CASES_BYTES - 16;

  /**
   * What a run has not cleared.
   *
   * @param cases by name: where each had failed
   * @param problem a failure that names no case, or ""
   */
  record Standing(Map<String, String> cases, String problem) {}

  private EarlierFailures() {}

  /** What a run with these cases asks of later ones. */
  static FailedCases of(List<Case> cases) {
    FailedCases.Builder failed = FailedCases.newBuilder();
    int room = NAMES_BYTES;
    for (Case one : cases) {
      if (one.getState() == CaseState.CASE_STATE_FAILED && !one.getFixture()) {
        room -= CodedOutputStream.computeStringSize(FailedCases.NAMES_FIELD_NUMBER, one.getName());
        if (room < 0) {
          List<String> ran = ran(cases);
          return failed.setRan(ran.size()).setRanDigest(digest(ran, ran.size())).build();
        }
        failed.addNames(one.getName());
      }
    }
    return failed.build();
  }

  /** For a run in which no case has failed. */
  static Standing after(Lease lease, List<Case> cases) {
    Map<String, FailedCases> earlier = new LinkedHashMap<>(lease.getFailedRunsMap());
    for (Attempt attempt : lease.getAttemptsList()) {
      if (Retries.isFailure(attempt, lease.getSpec())) {
        earlier.put("its attempt of epoch " + attempt.getEpoch(), attempt.getFailedCases());
      }
    }
    List<String> inOrder = earlier.isEmpty() ? List.of() : ran(cases);
    Set<String> passed = new HashSet<>(inOrder);
    Map<String, String> unmet = new LinkedHashMap<>();
    String problem = "";
    for (var run : earlier.entrySet()) {
      FailedCases failed = run.getValue();
      failed.getNamesList().stream()
          .filter(name -> !passed.contains(name))
          .forEach(name -> unmet.putIfAbsent(name, run.getKey()));
      if (passed.isEmpty() || digest(inOrder, failed.getRan()) != failed.getRanDigest()) {
        problem =
            "it did not pass all that ran in %s, whose failure stands".formatted(run.getKey());
      }
    }
    return new Standing(unmet, unmet.isEmpty() ? problem : "");
  }

  private static List<String> ran(List<Case> cases) {
    return cases.stream()
        .filter(it -> it.getState() != CaseState.CASE_STATE_SKIPPED && !it.getFixture())
        .map(Case::getName)
        .toList();
  }

  private static int digest(List<String> names, int first) {
    return names.stream()
        .limit(Integer.toUnsignedLong(first))
        .mapToInt(name -> Hashing.murmur3_32_fixed().hashString(name, UTF_8).asInt())
        .sum();
  }
}
