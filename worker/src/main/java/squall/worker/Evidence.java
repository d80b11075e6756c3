package squall.worker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * What a machine's open failures say against it. The unit is a relapse: a job failed here, passed
 * elsewhere, came back and failed again. Failures add up only if any pass that might have spoken
 * for the machine would have closed them, so those of unlike work do not once it passes something.
 * journal/other-machines-judge.md has the odds.
 */
final class Evidence {
  /** So many relapses show that a machine is broken. */
  static final int ENOUGH = 16;

  private Evidence() {}

  /** The greatest sum of {@code weight} over failures that add up. */
  static int weigh(List<ProvisionalFailure> failures, ToIntFunction<ProvisionalFailure> weight) {
    int sincePass = 0;
    int mostAlike = 0;
    Map<WorkKind, Integer> byKind = new HashMap<>();
    for (ProvisionalFailure failure : failures) {
      int own = weight.applyAsInt(failure);
      sincePass += failure.otherWorkPassed ? 0 : own;
      mostAlike = Math.max(mostAlike, byKind.merge(failure.lease.kind, own, Integer::sum));
    }
    return Math.max(sincePass, mostAlike);
  }
}
