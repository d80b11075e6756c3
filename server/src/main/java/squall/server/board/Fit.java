package squall.server.board;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import squall.api.Limits;
import squall.core.model.Shapes;

/** What a machine can take, in the respects in which the lines of one {@link ShapeGroup} differ. */
public record Fit(long memoryMib, Set<String> failedSetups, Predicate<Line> admits) {
  static final Fit ANY = new Fit(Long.MAX_VALUE, Set.of(), _ -> true);

  public boolean allows(Line line) {
    return line.memoryMib <= memoryMib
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
