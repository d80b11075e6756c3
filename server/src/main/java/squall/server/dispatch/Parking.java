package squall.server.dispatch;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Pulls that have room and nothing to take, on shelves by how empty their machines are. New work
 * goes to the fullest first, so that empty machines stay empty and can leave.
 */
final class Parking {
  private static final int IDLE_SHELF = 8;

  private final List<Set<Pull>> shelves =
      Stream.<Set<Pull>>generate(LinkedHashSet::new).limit(IDLE_SHELF + 1).toList();

  void park(Pull pull) {
    long machineSlots = Math.max(1, pull.machine.getSlots());
    int shelf = (int) (Math.min(pull.slots, machineSlots) * IDLE_SHELF / machineSlots);
    if (shelf != pull.shelf) {
      remove(pull);
      pull.shelf = shelf;
      shelves.get(shelf).add(pull);
    }
  }

  void remove(Pull pull) {
    if (pull.shelf >= 0) {
      shelves.get(pull.shelf).remove(pull);
      pull.shelf = -1;
    }
  }

  /** The first few that pass a test, fullest first. */
  List<Pull> find(Predicate<Pull> test, int limit) {
    return shelves.stream().flatMap(Set::stream).filter(test).limit(limit).toList();
  }
}
