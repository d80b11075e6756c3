package squall.worker;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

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
    HeldLease claim = failure.claim();
    if (claim.jobId().contains(":")) {
      if (!isOf(claim)) {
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

  boolean isOf(HeldLease claim) {
    return claim.family.equals(sweep);
  }

  /** How many different jobs these failures follow, not counting their own earlier attempts. */
  long othersBefore(List<Failure> failures) {
    Set<String> others = new HashSet<>(before(failures));
    failures.forEach(it -> others.remove(it.claim().jobId()));
    return others.size();
  }

  /** The jobs of it that these failures follow. */
  List<String> before(List<Failure> failures) {
    return failures.stream().anyMatch(it -> isOf(it.claim())) ? List.copyOf(jobIds) : List.of();
  }
}
