package squall.server.dispatch;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import squall.api.Hello;
import squall.api.Lease;
import squall.api.Limits;
import squall.core.proto.Room;
import squall.core.proto.Shape;

/** A worker's free room, parked at this server until jobs fill it. The front's loop owns it. */
public final class Pull {
  private static final long UNLIMITED = 1L << 50;
  private static final int MAX_SLOTS_IN_PROBE = 10_000;

  /** Who gets the leases. */
  public interface Taker {
    /** Called also after the pull was closed, for grants that were on their way. */
    void take(List<Lease> leases);

    /** No grant is on its way any more, and nothing that waits fits. */
    void settled();
  }

  final Hello machine;
  final Taker taker;

  /** Free room, less what is being granted. An offer that is withdrawn can make it negative. */
  long slots;

  private long memoryMib;
  private long suspects;
  private Set<String> failedSetups = Set.of();

  int grantsInFlight;
  long openUntilMs;

  /** Probes that may still fall short before it parks, and the partition to try next. */
  int triesLeft;

  int nextPartition;

  /** Its free slots when it last parked. */
  long parkedWith;

  private Pull(Hello machine, Taker taker) {
    this.machine = machine;
    this.taker = taker;
    memoryMib = machine.getMemoryMib() == 0 ? UNLIMITED : 0;
  }

  /** A pull that lasts as long as its worker's stream. It starts with no room. */
  public static Pull standing(Hello machine, Taker taker) {
    return new Pull(machine, taker);
  }

  public static Pull oneOff(Hello room, Taker taker) {
    Pull pull = new Pull(room, taker);
    pull.addRoom(room.getSlots(), room.getMemoryMib(), UNLIMITED);
    return pull;
  }

  public void addRoom(long moreSlots, long moreMemoryMib, long moreSuspects) {
    slots += moreSlots;
    memoryMib += machine.getMemoryMib() == 0 ? 0 : moreMemoryMib;
    suspects += moreSuspects;
  }

  public void avoidSetups(Set<String> setupKeys) {
    failedSetups = setupKeys;
  }

  public long freeSlots() {
    return slots;
  }

  public long freeMemoryMib() {
    return memoryMib;
  }

  public boolean awaitsGrants() {
    return grantsInFlight > 0;
  }

  /** Sets all its free room aside for one probe. */
  Room takeRoom() {
    boolean countsMemory = machine.getMemoryMib() != 0;
    Room room =
        Room.newBuilder()
            .setMachine(machine.toBuilder().clearWorker())
            .setSlots(Math.min(slots, MAX_SLOTS_IN_PROBE))
            .setMemoryMib(countsMemory ? Math.max(0, memoryMib) : UNLIMITED)
            .setSuspects(Math.max(0, suspects))
            .addAllFailedSetups(failedSetups)
            .build();
    addRoom(-room.getSlots(), -room.getMemoryMib(), -room.getSuspects());
    return room;
  }

  /** Takes back the room that a probe did not fill. */
  void returnRoom(Room room, List<Lease> leases) {
    addRoom(room.getSlots(), room.getMemoryMib(), room.getSuspects());
    for (Lease lease : leases) {
      addRoom(
          -Math.max(1, lease.getSpec().getSlots()),
          -Integer.toUnsignedLong(lease.getSpec().getMemoryMib()),
          lease.getLosses() >= Limits.LOSSES_TO_SUSPECT ? -1 : 0);
    }
  }

  /** Why the machine could not run such a job even if it were empty, or null if it could. */
  public @Nullable Lack lack(Shape shape) {
    if (shape.getSlots() > machine.getSlots()) {
      return Lack.SLOTS;
    }
    if (machine.getMemoryMib() != 0
        && Integer.compareUnsigned(shape.getMemoryMib(), machine.getMemoryMib()) > 0) {
      return Lack.MEMORY;
    }
    if (shape.getRequireCount() > 0 && !hasLabels(shape.getRequireMap())) {
      return Lack.LABELS;
    }
    if (shape.getSecretsCount() > 0
        && !machine.getSecretsList().containsAll(shape.getSecretsList())) {
      return Lack.SECRETS;
    }
    return failedSetups.contains(shape.getSetupKey()) ? Lack.SETUP : null;
  }

  private boolean hasLabels(Map<String, String> required) {
    return machine.getLabelsMap().entrySet().containsAll(required.entrySet());
  }

  /** What a machine may lack. */
  public enum Lack {
    SLOTS,
    MEMORY,
    LABELS,
    SECRETS,
    SETUP
  }
}
