package squall.server.renting;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import squall.server.proto.Occupancy;

/**
 * Chooses machines that can hand their jobs over and leave. Each is paired with one like machine
 * that has room for all its jobs at once, so that none of them, however wide, is left waiting.
 */
final class Packing {
  private Packing() {}

  static List<Occupancy> leavers(List<Occupancy> machines) {
    return machines.stream()
        .collect(groupingBy(Occupancy::getKind, TreeMap::new, toList()))
        .values()
        .stream()
        .flatMap(alike -> amongAlike(alike).stream())
        .toList();
  }

  /** The emptiest leave first, each for the fullest machine that can take it. */
  private static List<Occupancy> amongAlike(List<Occupancy> machines) {
    Deque<Occupancy> undecided =
        new ArrayDeque<>(machines.stream().sorted(comparingInt(Occupancy::getBusySlots)).toList());
    List<Occupancy> leavers = new ArrayList<>();
    while (undecided.size() > 1) {
      Occupancy emptiest = undecided.getFirst();
      Occupancy fullest = undecided.getLast();
      if (!emptiest.getMovable() || emptiest.getBusySlots() > emptiest.getFreeSlots()) {
        undecided.removeFirst();
      } else if (fullest.getFreeSlots() < emptiest.getBusySlots()
          || fullest.getFreeMemoryMib() < emptiest.getBusyMemoryMib()) {
        undecided.removeLast();
      } else {
        leavers.add(undecided.removeFirst());
        undecided.addLast(withGuest(undecided.removeLast(), emptiest));
      }
    }
    return leavers;
  }

  private static Occupancy withGuest(Occupancy host, Occupancy guest) {
    return host.toBuilder()
        .setFreeSlots(host.getFreeSlots() - guest.getBusySlots())
        .setFreeMemoryMib(host.getFreeMemoryMib() - guest.getBusyMemoryMib())
        .build();
  }
}
