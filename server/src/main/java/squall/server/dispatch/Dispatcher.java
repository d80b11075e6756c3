package squall.server.dispatch;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import squall.api.Lease;
import squall.api.LeaseReply;
import squall.core.proto.Grant;
import squall.core.proto.Room;
import squall.platform.Loop;
import squall.server.FrontParts;
import squall.server.call.Refusal;
import squall.server.route.Command;
import squall.server.route.Partitions;
import squall.server.route.Reply;

/**
 * Finds work for pulls by probing partitions. A pull starts at a random one, and parks once it has
 * been round them all. Parked pulls take turns to scout, so an idle fleet costs the same whatever
 * its size, and a scout that is filled wakes others. The front's loop owns it.
 */
public final class Dispatcher {
  private static final int PULLS_IN_ROUND = 128;
  private static final int SCOUT_EVERY_MS = 25;
  private static final int WOKEN_BY_A_FIND = 16;
  private static final int MAX_SLOTS_IN_FLIGHT = 20_000;

  private final Loop loop;
  private final Partitions partitions;
  private final SequencedSet<Pull> fresh = new LinkedHashSet<>();
  private final SequencedSet<Pull> parked = new LinkedHashSet<>();
  private boolean roundQueued;
  private long slotsInFlight;
  private int scouted;

  /** The partition that last filled a probe, which a pull tries after its first miss. */
  private int lucky = -1;

  public Dispatcher(FrontParts parts) {
    loop = parts.loop();
    partitions = parts.partitions();
    loop.schedule(SCOUT_EVERY_MS, this::scout);
  }

  /** Serves a pull until the given time, after which its worker may be dead. */
  public void open(Pull pull, long untilMs) {
    pull.openUntilMs = untilMs;
    // A mere renewal is no reason to search again.
    if (!parked.contains(pull) || pull.slots > pull.parkedWith) {
      search(pull, loop.random().nextInt(partitions.count()), partitions.count() + 1);
    }
  }

  public void close(Pull pull) {
    pull.openUntilMs = 0;
    parked.remove(pull);
  }

  private void scout() {
    if (!parked.isEmpty()) {
      search(parked.getFirst(), scouted++ % partitions.count(), 1);
    }
    loop.schedule(SCOUT_EVERY_MS, this::scout);
  }

  private void search(Pull pull, int partition, int tries) {
    parked.remove(pull);
    pull.nextPartition = partition;
    pull.triesLeft = tries;
    fresh.add(pull);
    queueRound();
  }

  private void queueRound() {
    if (!roundQueued && hasRoom() && !fresh.isEmpty()) {
      roundQueued = true;
      loop.execute(this::round);
    }
  }

  private void round() {
    roundQueued = false;
    for (int served = 0; served < PULLS_IN_ROUND && !fresh.isEmpty() && hasRoom(); served++) {
      serve(fresh.removeFirst());
    }
    queueRound();
  }

  private boolean hasRoom() {
    return slotsInFlight < MAX_SLOTS_IN_FLIGHT;
  }

  private void serve(Pull pull) {
    if (loop.nowMs() > pull.openUntilMs) {
      close(pull);
    } else if (pull.slots > 0 && pull.triesLeft > 0) {
      probe(pull);
    } else if (pull.slots > 0) {
      pull.parkedWith = pull.slots;
      parked.add(pull);
    }
    if (!pull.awaitsGrants()) {
      pull.taker.settled();
    }
  }

  private void probe(Pull pull) {
    boolean afterFirstMiss = pull.triesLeft == partitions.count() && lucky >= 0;
    int partition = afterFirstMiss ? lucky : pull.nextPartition++ % partitions.count();
    Room room = pull.takeRoom();
    pull.triesLeft--;
    pull.grantsInFlight++;
    slotsInFlight += room.getSlots();
    Grant grant = Grant.newBuilder().setRoom(room).setWorker(pull.machine.getWorker()).build();
    partitions.send(partition, new Command.GrantJobs(grant, new Asked(pull, partition, room)));
  }

  /** A probe on its way. */
  private final class Asked implements Reply<LeaseReply> {
    private final Pull pull;
    private final int partition;
    private final Room room;

    Asked(Pull pull, int partition, Room room) {
      this.pull = pull;
      this.partition = partition;
      this.room = room;
    }

    @Override
    public void answered(LeaseReply reply) {
      settle(reply.getLeasesList());
    }

    @Override
    public void failed(Refusal refusal) {
      loop.execute(() -> settle(List.of()));
    }

    private void settle(List<Lease> leases) {
      pull.grantsInFlight--;
      slotsInFlight -= room.getSlots();
      long slotsBefore = pull.slots;
      pull.returnRoom(room, leases);
      if (pull.slots == slotsBefore) {
        lucky = partition;
        for (int woken = 0; woken < WOKEN_BY_A_FIND && !parked.isEmpty(); woken++) {
          search(parked.getFirst(), partition, 1);
        }
      }
      if (!leases.isEmpty()) {
        pull.taker.take(leases);
      }
      parked.remove(pull);
      fresh.add(pull);
      queueRound();
    }
  }
}
