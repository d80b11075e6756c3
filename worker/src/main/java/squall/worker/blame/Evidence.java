package squall.worker.blame;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Comparator;
import java.util.LinkedHashMap;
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

  /** And then so many that it is broken for more kinds of work. */
  static final int ENOUGH_ONCE_BROKEN = 3;

  private Evidence() {}

  /** The greatest sum of {@code weight} over failures that add up. */
  static int weigh(List<ProvisionalFailure> failures, ToIntFunction<ProvisionalFailure> weight) {
    return strongest(failures, weight).stream().mapToInt(weight).sum();
  }

  /** The failures that make up that sum. */
  static List<ProvisionalFailure> strongest(
      List<ProvisionalFailure> failures, ToIntFunction<ProvisionalFailure> weight) {
    List<ProvisionalFailure> weighty =
        failures.stream().filter(it -> weight.applyAsInt(it) > 0).toList();
    Map<WorkKind, List<ProvisionalFailure>> byKind =
        weighty.stream().collect(groupingBy(it -> it.lease.kind, LinkedHashMap::new, toList()));
    List<ProvisionalFailure> sincePass =
        weighty.stream().filter(it -> !it.otherWorkPassed).toList();
    // Like work comes first, so that other kinds count only if they are needed.
    Comparator<List<ProvisionalFailure>> byWeight =
        comparingInt(group -> group.stream().mapToInt(weight).sum());
    List<ProvisionalFailure> alike = byKind.values().stream().max(byWeight).orElse(List.of());
    boolean suffice = alike.stream().mapToInt(weight).sum() >= ENOUGH;
    return suffice || byWeight.compare(alike, sincePass) >= 0 ? alike : sincePass;
  }
}
