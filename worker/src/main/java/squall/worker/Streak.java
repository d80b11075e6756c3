package squall.worker;

import java.util.ArrayDeque;
import java.util.List;

/**
 * The last quick failures of one sweep that a machine has reported on its own word. A cap, a pool
 * or a slow server may send it so few jobs at a time that only these show a run of failures.
 */
final class Streak {
  private final int most;
  private final ArrayDeque<String> jobIds = new ArrayDeque<>();
  private String sweep = "";

  Streak(int most) {
    this.most = most;
  }

  void add(Failure failure) {
    Claim claim = failure.claim();
    if (claim.jobId().contains(":")) {
      if (!claim.family.equals(sweep)) {
        clear();
      }
      sweep = claim.family;
      jobIds.add(claim.jobId());
      if (jobIds.size() > most) {
        jobIds.removeFirst();
      }
    }
  }

  void clear() {
    jobIds.clear();
  }

  /** The jobs of it that these failures follow. */
  List<String> before(List<Failure> failures) {
    return failures.stream().anyMatch(it -> it.claim().family.equals(sweep))
        ? List.copyOf(jobIds)
        : List.of();
  }
}
