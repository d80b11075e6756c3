package squall.worker;

import squall.api.Offer;

/** The slots and memory in use, and the running totals from which offers are made. */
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

  /** Offers what is free of so many slots. */
  Offer offer(int slots) {
    if (slots == 0) {
      return CLOSED;
    }
    long memoryMib = settings.memoryMib() - used.memoryMib + granted.memoryMib;
    return Offer.newBuilder()
        .setSlots(Math.max(0, slots - used.slots + granted.slots))
        .setMemoryMib(settings.memoryMib() == 0 ? 0 : Math.max(0, memoryMib))
        .setSuspects(Math.max(0, 1 - used.suspects + granted.suspects))
        .build();
  }

  private static final class Tally {
    private long slots;
    private long memoryMib;
    private long suspects;

    void add(Claim claim, long times) {
      slots += times * claim.slots;
      memoryMib += times * claim.memoryMib;
      suspects += claim.suspect ? times : 0;
    }
  }
}
