package squall.server.board;

import java.util.Set;

/** What a machine can take, in the respects in which the lines of one {@link ShapeGroup} differ. */
public record Fit(long memoryMib, Set<String> failedSetups) {
  static final Fit ANY = new Fit(Long.MAX_VALUE, Set.of());

  public boolean allows(Line line) {
    return line.memoryMib <= memoryMib
        && (failedSetups.isEmpty() || !failedSetups.contains(line.key.getShape().getSetupKey()));
  }
}
