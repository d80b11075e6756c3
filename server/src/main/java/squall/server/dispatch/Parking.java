package squall.server.dispatch;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import squall.core.proto.Shape;
import squall.server.board.PlacementKeys;

/**
 * Pulls that have room and nothing to take. Each is filed under all its {@link PlacementKeys}, by
 * its room, so new work does not visit those that lack a label, slots or memory for it. It goes to
 * the fullest machines first, so that empty ones stay empty and can leave.
 */
final class Parking {
  private static final int EIGHTHS = 8;

  private final Map<String, Filed> byTrait = new HashMap<>();

  /** {@code emptiness} is the free part of the machine's slots, in eighths. */
  record Room(int emptiness, long slots, long memoryMib) implements Comparable<Room> {
    @Override
    public int compareTo(Room other) {
      int order = Integer.compare(emptiness, other.emptiness);
      order = order != 0 ? order : Long.compare(slots, other.slots);
      return order != 0 ? order : Long.compare(memoryMib, other.memoryMib);
    }
  }

  /** The pulls that have one trait. */
  private static final class Filed {
    final TreeMap<Room, Set<Pull>> byRoom = new TreeMap<>();
    int size;
  }

  boolean isEmpty() {
    return byTrait.isEmpty();
  }

  void park(Pull pull) {
    long machineSlots = Math.max(1, pull.machine.getSlots());
    long slots = Math.min(pull.slots, machineSlots);
    Room room = new Room((int) (slots * EIGHTHS / machineSlots), slots, pull.fitNow().memoryMib());
    if (!room.equals(pull.parked)) {
      remove(pull);
      pull.parked = room;
      for (String trait : pull.traits) {
        Filed filed = byTrait.computeIfAbsent(trait, _ -> new Filed());
        filed.byRoom.computeIfAbsent(room, _ -> new LinkedHashSet<>(2)).add(pull);
        filed.size++;
      }
    }
  }

  void remove(Pull pull) {
    if (pull.parked == null) {
      return;
    }
    for (String trait : pull.traits) {
      Filed filed = Objects.requireNonNull(byTrait.get(trait));
      filed.byRoom.computeIfPresent(
          pull.parked, (_, alike) -> alike.remove(pull) && alike.isEmpty() ? null : alike);
      if (--filed.size == 0) {
        byTrait.remove(trait);
      }
    }
    pull.parked = null;
  }

  /** The first few that may have room for such a job and that pass a test, fullest first. */
  List<Pull> find(Shape shape, Predicate<Pull> test, int limit) {
    Filed filed = byTrait.get(Collections.min(PlacementKeys.of(shape), comparingInt(this::count)));
    List<Pull> found = new ArrayList<>();
    long memoryMib = Integer.toUnsignedLong(shape.getMemoryMib());
    var next = filed == null ? null : filed.byRoom.firstEntry();
    while (filed != null && next != null && found.size() < limit) {
      Room room = next.getKey();
      if (room.slots < shape.getSlots() || room.memoryMib < memoryMib) {
        long slots = Math.max(room.slots, shape.getSlots());
        next = filed.byRoom.ceilingEntry(new Room(room.emptiness, slots, memoryMib));
      } else {
        var alike = next.getValue().iterator();
        while (alike.hasNext() && found.size() < limit) {
          Pull pull = alike.next();
          if (test.test(pull)) {
            found.add(pull);
          }
        }
        next = filed.byRoom.higherEntry(room);
      }
    }
    return found;
  }

  private int count(String trait) {
    Filed filed = byTrait.get(trait);
    return filed == null ? 0 : filed.size;
  }
}
