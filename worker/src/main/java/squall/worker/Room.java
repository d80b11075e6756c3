package squall.worker;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.TreeMap;
import squall.api.Offer;

/** The slots, memory and resources in use, and the running totals from which offers are made. */
final class Room {
  private static final Offer CLOSED = Offer.newBuilder().setClosed(true).build();

  private final Settings settings;
  private final Tally used = new Tally();
  private Tally granted = new Tally();

  Room(Settings settings) {
    this.settings = settings;
  }

  /** Totals belong to a stream. */
  void onOpen() {
    granted = new Tally();
  }

  void take(Claim claim) {
    granted.add(claim, 1);
    used.add(claim, 1);
  }

  void free(Claim claim) {
    used.add(claim, -1);
  }

  int busySlots() {
    return (int) used.slots;
  }

  Map<String, Integer> busyResources() {
    return Maps.transformValues(used.resources, Long::intValue);
  }

  /** Offers what is free of so many slots. */
  Offer offer(int slots) {
    if (slots == 0) {
      return CLOSED;
    }
    long memoryMib = settings.memoryMib() - used.memoryMib + granted.memoryMib;
    Offer.Builder offer = Offer.newBuilder();
    settings
        .resources()
        .forEach(
            (name, devices) ->
                offer.putResources(
                    name, Math.max(0, devices.size() - used.of(name) + granted.of(name))));
    return offer
        .setSlots(Math.max(0, slots - used.slots + granted.slots))
        .setMemoryMib(settings.memoryMib() == 0 ? 0 : Math.max(0, memoryMib))
        .setSuspects(Math.max(0, 1 - used.suspects + granted.suspects))
        .build();
  }

  private static final class Tally {
    private long slots;
    private long memoryMib;
    private long suspects;
    private final Map<String, Long> resources = new TreeMap<>();

    long of(String resource) {
      return resources.getOrDefault(resource, 0L);
    }

    void add(Claim claim, long times) {
      slots += times * claim.slots;
      memoryMib += times * claim.memoryMib;
      suspects += claim.suspect ? times : 0;
      claim.use.forEach((name, count) -> resources.merge(name, times * count, Long::sum));
    }
  }
}
