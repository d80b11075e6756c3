package squall.server.board;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import squall.api.Limits;
import squall.core.model.Shapes;

/**
 * What a machine can take, in the respects in which the lines of one {@link ShapeGroup} differ.
 *
 * @param leastMib above 0 only in a search for jobs that need more than is free
 */
public record Fit(long leastMib, long memoryMib, Set<String> failedSetups, Predicate<Line> admits) {
  static final Fit ANY = upTo(Long.MAX_VALUE);

  static Fit upTo(long memoryMib) {
    return new Fit(0, memoryMib, Set.of(), _ -> true);
  }

  /** Whether a job that needs between so much and so much memory may fit. */
  boolean overlaps(long fromMib, long toMib) {
    return fromMib <= memoryMib && toMib >= leastMib;
  }

  public boolean allows(Line line) {
    return overlaps(line.memoryMib, line.memoryMib)
        && admits.test(line)
        && (!line.isOutranked() || equals(ANY))
        && (failedSetups.isEmpty() || !bars(failedSetups, line.key.getShape().getSetupKey()));
  }

  /** What a machine on which these setups have failed is kept from. */
  public static Set<String> withGroups(Set<String> setupKeys) {
    return setupKeys.stream()
        .flatMap(key -> Stream.of(key, Shapes.setupGroup(key)))
        .collect(toUnmodifiableSet());
  }

  public static boolean bars(Set<String> failedSetups, String setupKey) {
    return failedSetups.contains(setupKey)
        || (!setupKey.isEmpty() && failedSetups.contains(Limits.ANY_SETUP));
  }
}
