package squall.worker.capacity;

import com.google.common.collect.Maps;
import java.util.Map;
import squall.api.Offer;
import squall.worker.WorkerConfig;
import squall.worker.blame.SuspectPlaces;
import squall.worker.lease.HeldLease;

/** The slots, memory and resources in use, and the running totals from which offers are made. */
public final class WorkerCapacity {
  private static final Offer CLOSED = Offer.newBuilder().setClosed(true).build();

  /** What a lease has of the machine's room. */
  public enum Seat {
    NONE,
    /** It was granted with no room for it. It counts against offers, but uses nothing. */
    AWAITED,
    TAKEN
  }

  public final SuspectPlaces suspects;

  private final WorkerConfig settings;
  private final ResourceSum used = new ResourceSum();
  private final ResourceSum waiting = new ResourceSum();
  private ResourceSum granted = new ResourceSum();
  private long grantedSuspects;

  public WorkerCapacity(WorkerConfig settings, SuspectPlaces suspects) {
    this.settings = settings;
    this.suspects = suspects;
  }

  /** Totals belong to a stream. */
  public void onOpen() {
    granted = new ResourceSum();
    grantedSuspects = 0;
  }

  public void take(HeldLease lease) {
    granted.add(lease, 1);
    grantedSuspects += lease.isSuspect() ? 1 : 0;
    seat(lease);
  }

  public void setAside(HeldLease lease) {
    free(lease);
    waiting.add(lease, 1);
    lease.seat = Seat.AWAITED;
  }

  public void seat(HeldLease lease) {
    free(lease);
    used.add(lease, 1);
    lease.seat = Seat.TAKEN;
  }

  public void free(HeldLease lease) {
    switch (lease.seat) {
      case NONE -> {}
      case AWAITED -> waiting.add(lease, -1);
      case TAKEN -> used.add(lease, -1);
    }
    lease.seat = Seat.NONE;
  }

  /** Sees to it that a job which has not started never does. */
  public void freeUnstarted(HeldLease lease) {
    if (lease.isWaiting()) {
      lease.withdraw();
      free(lease);
      suspects.release(lease);
    }
  }

  public int busySlots() {
    return (int) Math.min(used.slots, settings.slots());
  }

  public Map<String, Integer> busyResources() {
    return Maps.transformValues(used.resources, Long::intValue);
  }

  /** What no job has taken. It is negative while a job waits for others to make way. */
  public ResourceSum spare() {
    ResourceSum spare = new ResourceSum();
    spare.slots = settings.slots() - used.slots;
    spare.memoryMib =
        settings.memoryMib() == 0 ? Long.MAX_VALUE / 2 : settings.memoryMib() - used.memoryMib;
    settings
        .resources()
        .forEach((name, devices) -> spare.resources.put(name, devices.size() - used.of(name)));
    return spare;
  }

  /** Offers what is free of so many slots. */
  public Offer offer(int slots) {
    if (slots == 0) {
      return CLOSED;
    }
    long memoryMib = settings.memoryMib() - used.memoryMib - waiting.memoryMib + granted.memoryMib;
    Offer.Builder offer = Offer.newBuilder();
    settings
        .resources()
        .forEach(
            (name, devices) ->
                offer.putResources(
                    name,
                    Math.max(
                        0, devices.size() - used.of(name) - waiting.of(name) + granted.of(name))));
    return offer
        .setSlots(Math.max(0, slots - used.slots - waiting.slots + granted.slots))
        .setMemoryMib(settings.memoryMib() == 0 ? 0 : Math.max(0, memoryMib))
        .setSuspects(Math.max(0, suspects.free() + grantedSuspects))
        .build();
  }
}
