package squall.server.dispatch;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.Hello;
import squall.api.Prices;
import squall.core.model.BatchIds;
import squall.core.proto.Grant;
import squall.core.proto.Granted;
import squall.core.proto.Placement;
import squall.core.proto.Shape;
import squall.platform.Loop;
import squall.server.FrontParts;
import squall.server.board.Board;
import squall.server.board.LaneView;
import squall.server.board.Line;
import squall.server.call.Refusal;
import squall.server.route.PartitionCommand;
import squall.server.route.Partitions;
import squall.server.route.Reply;
import squall.server.store.StoreHealth;

/**
 * Matches the pulls at this server with the work on its board, and asks partitions for the leases.
 * Each slot is offered to one partition at a time. The front's loop owns it.
 */
public final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

  /** Pulls served before other tasks get a turn. */
  private static final int PULLS_IN_ROUND = 128;

  /**
   * A large queue is served in larger bites: this fraction of what it runs barely moves its share.
   */
  private static final int RUNNING_PER_BITE = 64;

  private static final int LINES_HELD_BACK = 1_000;
  private static final int MAX_JOBS_IN_GRANT = 10_000;

  /** A grant is cut short at this many times the bytes that it is expected to have. */
  private static final int SURPRISE = 4;

  /** Past this, a whole fleet's first grants would hold up every call behind them for a second. */
  private static final int SLOW_ENTRY_MS = 120;

  private static final int PARTS_WHILE_SLOW = 8;

  /** A retry waits for another machine just long enough for every idle one to hear of it. */
  private static final long RETRY_AVOIDS_MS = 500;

  private static final long TROUBLE_AVOIDS_MS = 10_000;

  private final Loop loop;
  private final Board board;
  private final Partitions partitions;
  private final StoreHealth store;
  private final Chooser chooser;
  private final StandBys standBys;
  private final LanePicker picker;
  private final Function<String, @Nullable Pull> byName;
  private final Parking parking = new Parking();
  private final MachineKinds kinds = new MachineKinds();
  private final SequencedSet<Pull> fresh = new LinkedHashSet<>();
  private final SequencedSet<Line> newWork = new LinkedHashSet<>();

  /** Some of the lines that wait for the store. Pulls find any others at their next renewals. */
  private final SequencedSet<Line> heldBack = new LinkedHashSet<>();

  private final int maxJobsInFlight;

  /** It must fit in the half of one event loop's room for replies that stopped grants leave. */
  private final long maxBytesInFlight;

  private Runnable beforeGrants = () -> {};
  private Gate gate = (_, leases, pass) -> pass.accept(leases);
  private OtherMachines others = OtherMachines.NONE;
  private boolean roundQueued;
  private boolean held;
  private long jobsInFlight;
  private LongSupplier fleetSize = () -> 0;

  /** As expected, by the last leases of each line. */
  private long bytesInFlight;

  /** Stands between a grant and its machine. */
  public interface Gate {
    /** Passes on, now or later, either all the leases or none, which it has then handed back. */
    void vet(Hello machine, List<ByteString> leases, Consumer<List<ByteString>> pass);
  }

  /**
   * {@code machines} counts those connected to this server, and {@code byName} finds one that takes
   * jobs.
   */
  public Dispatcher(
      FrontParts parts, IntSupplier machines, Function<String, @Nullable Pull> byName) {
    this.byName = byName;
    loop = parts.loop();
    board = parts.board();
    partitions = parts.partitions();
    maxJobsInFlight = parts.config().thresholds().jobsInFlight();
    maxBytesInFlight = Math.max(Pull.STANDING_BYTES, parts.config().bufferBytes() / 16);
    store = parts.store().health();
    chooser = new Chooser(board, loop, store::holdsBack, machines, parts.cluster(), this::revisit);
    standBys = new StandBys(board, loop, this::revisit);
    picker = new LanePicker(parts.cluster(), loop);
    store.serve(
        () -> board.hasShape(StoreHealth::needs),
        () -> {
          newWork.addAll(heldBack);
          heldBack.clear();
          queueRound();
        });
    board.onNewWork(
        line -> {
          line.noteOffered(loop.nowMs());
          if (line.key().getShape().hasAvoids()
              && Math.max(fleetSize.getAsLong(), machines.getAsInt()) > 1) {
            letOthersGoFirst(line);
          }
          if (store.holdsBack(line.key().getShape())) {
            holdBack(line);
          } else if (!parking.isEmpty() || line.key().getShape().hasPlacement()) {
            newWork.add(line);
            queueRound();
          }
        });
  }

  /** Serves a pull until the given time, after which its worker may be dead. */
  public void open(Pull pull, long untilMs) {
    pull.openUntilMs = untilMs;
    pull.store = store;
    pull.setOtherMachines(others);
    revisit(pull);
  }

  public void close(Pull pull) {
    pull.openUntilMs = 0;
    parking.remove(pull);
    chooser.unreserve(pull);
    standBys.forget(pull);
  }

  /** While held it serves no pull. Each must be opened again afterwards. */
  public void hold(boolean held) {
    this.held = held;
  }

  /** Runs a check before it asks for any jobs. That may {@link #hold} it, or close pulls. */
  public void beforeGrants(Runnable check) {
    beforeGrants = check;
  }

  /** The machines at all servers, by the last census. */
  public void setFleetSize(LongSupplier machines) {
    fleetSize = machines;
  }

  public void setOtherMachines(OtherMachines machines) {
    others = machines;
  }

  public void afterGrants(Gate gate) {
    this.gate = gate;
  }

  public boolean isHeld() {
    return held;
  }

  /** Whether any machine has lately had room here. */
  public boolean hasSeenRoom() {
    return kinds.any(loop.nowMs());
  }

  /** Those of some shapes that such a machine could not run, though it could run another. */
  public Set<Shape> passedOver(Collection<Shape> shapes) {
    return kinds.passedOver(shapes, loop.nowMs());
  }

  /** The sweeps of which such a machine takes no new job. */
  public LongStream barredSweeps() {
    return kinds
        .barredSweeps(loop.nowMs())
        .flatMapToLong(it -> BatchIds.parseSweep(it, partitions.count()).stream());
  }

  /** Whether a machine waits here with room for such a job. */
  public boolean hasIdleRoomFor(Shape shape) {
    return !parking.find(shape, pull -> couldTake(pull, shape), 1).isEmpty();
  }

  private void letOthersGoFirst(Line line) {
    if (line.awaitsOthers()) {
      return;
    }
    line.setAwaitsOthers(true);
    loop.schedule(
        line.key().getShape().getAvoids().getAfterTrouble() ? TROUBLE_AVOIDS_MS : RETRY_AVOIDS_MS,
        () -> {
          line.setAwaitsOthers(false);
          if (line.hasAvailable()) {
            newWork.add(line);
            queueRound();
          }
        });
  }

  private void holdBack(Line line) {
    if (heldBack.size() < LINES_HELD_BACK) {
      heldBack.add(line);
    }
  }

  private void revisit(Pull pull) {
    fresh.add(pull);
    queueRound();
  }

  private void queueRound() {
    if (!roundQueued && hasRoom() && !(fresh.isEmpty() && newWork.isEmpty())) {
      roundQueued = true;
      loop.execute(this::round);
    }
  }

  private void round() {
    beforeGrants.run();
    roundQueued = false;
    int budget = PULLS_IN_ROUND;
    while (budget > 0 && !newWork.isEmpty() && hasRoom()) {
      budget -= 1 + wake(newWork.removeFirst());
    }
    for (int served = 0; served < PULLS_IN_ROUND && !fresh.isEmpty() && hasRoom(); served++) {
      serve(fresh.removeFirst());
    }
    queueRound();
  }

  private boolean hasRoom() {
    int parts = partitions.entryMs() > SLOW_ENTRY_MS ? PARTS_WHILE_SLOW : 1;
    return jobsInFlight * parts < maxJobsInFlight && bytesInFlight < maxBytesInFlight;
  }

  /** Wakes only as many parked pulls as the work needs, and returns how many. */
  private int wake(Line line) {
    int wanted = (int) Math.min(PULLS_IN_ROUND, line.available());
    Shape shape = line.key().getShape();
    if (store.holdsBack(shape)) {
      holdBack(line);
      return 0;
    }
    if (!shape.getPlacement().getOnlyOn().isEmpty()) {
      return wakeNamed(line);
    }
    List<Pull> pulls = parking.find(shape, pull -> pull.wouldTake(line), wanted);
    int woken = 0;
    boolean progress = false;
    while (woken < pulls.size() && line.hasAvailable() && bytesInFlight < maxBytesInFlight) {
      Pull pull = pulls.get(woken++);
      long slotsBefore = pull.slots;
      serve(pull);
      // Pulls that stay as they were would be found again, and decline again, without end.
      progress |= pull.slots != slotsBefore || pull.parked == null || !pull.wouldTake(line);
    }
    if (progress && (pulls.size() == wanted || woken < pulls.size() || !line.hasAvailable())) {
      // When a hold or a cap lets many lines go, the board names only the first few.
      Line next = line.hasAvailable() ? line : line.nextSibling(pulls.getFirst().fitIfEmpty());
      if (next != null) {
        newWork.add(next);
      }
    }
    return woken;
  }

  /** To record a verdict takes no room, so that waits for none. */
  private int wakeNamed(Line line) {
    Placement placement = line.key().getShape().getPlacement();
    Pull pull = byName.apply(placement.getOnlyOn());
    if (pull == null || held) {
      return 0;
    }
    if (!placement.getRecords()) {
      serve(pull);
    } else if (!pull.taker.isBackedUp()) {
      for (LaneView lane : List.copyOf(line.lanes())) {
        if (lane.available() > 0) {
          send(pull, line, lane, (int) Math.min(lane.available(), MAX_JOBS_IN_GRANT), 0);
        }
      }
    }
    return 1;
  }

  /** A pull that keeps its room for wide jobs looks again at its next renewal or result. */
  private static boolean couldTake(Pull pull, Shape shape) {
    return pull.roomFor(shape) > 0 && pull.suits(shape) && pull.awaited() == null;
  }

  private void serve(Pull pull) {
    if (loop.nowMs() > pull.openUntilMs) {
      close(pull);
    } else if (held || pull.taker.isBackedUp()) {
      parking.remove(pull);
    } else {
      kinds.note(pull, loop.nowMs());
      standBys.review(pull);
      long roomAtFirst = pull.slots;
      Chooser.Choice choice;
      while (pull.slots > 0 && (choice = chooser.choose(pull)) != null) {
        ask(pull, choice.line(), choice.rivals(), roomAtFirst);
      }
      if (pull.slots > 0) {
        parking.park(pull);
      } else {
        parking.remove(pull);
      }
    }
    if (!pull.awaitsGrants()) {
      pull.taker.settled();
    }
  }

  private void ask(Pull pull, Line line, long rivals, long roomAtFirst) {
    LaneView lane = picker.pick(line, pull.oneOff);
    Shape shape = line.key().getShape();
    long biteSlots =
        rivals == 1
            ? roomAtFirst
            : Math.max(roomAtFirst / (4 * rivals), line.queue().runningSlots() / RUNNING_PER_BITE);
    long wanted = Math.min(Math.max(1, biteSlots / shape.getSlots()), MAX_JOBS_IN_GRANT);
    // New jobs behind them must not overtake the requeued jobs of other lanes.
    wanted = lane.requeued() > 0 ? Math.min(wanted, lane.requeued()) : wanted;
    int jobs = (int) Math.min(wanted, Math.min(lane.available(), pull.roomFor(line)));
    send(pull, line, lane, jobs, roomAtFirst);
  }

  /** Asks for jobs that will preempt others there. Returns how many, which may be fewer. */
  public int askBeyondRoom(Pull pull, Line line, long wanted) {
    beforeGrants.run();
    if (held || !hasRoom()) {
      return 0;
    }
    LaneView lane = picker.pick(line, false);
    int jobs = (int) Math.min(Math.min(wanted, MAX_JOBS_IN_GRANT), lane.available());
    send(pull, line, lane, jobs, 0);
    revisit(pull);
    return jobs;
  }

  private void send(Pull pull, Line line, LaneView lane, int jobs, long roomAtFirst) {
    Shape shape = line.key().getShape();
    pull.occupy(shape, jobs);
    pull.grantsInFlight++;
    jobsInFlight += jobs;
    board.asked(lane, jobs);
    int enoughBytes = pull.bytesFor((long) jobs * shape.getSlots(), roomAtFirst);
    long expectedBytes =
        Math.min(jobs * line.leaseBytes(), Math.max(enoughBytes, line.leaseBytes()));
    bytesInFlight += expectedBytes;
    Grant grant =
        Grant.newBuilder()
            .setLane(lane.id())
            .setCount(jobs)
            .setEnoughBytes(
                pull.oneOff ? enoughBytes : (int) Math.min(enoughBytes, mostBytes(expectedBytes)))
            .setMinLength(LanePicker.longest(line, lane))
            .setWorker(pull.machine.getWorker())
            .setHolder(pull.secret)
            .setUploadsWithSecret(pull.uploadsWithSecret)
            .setSlotPrice(Prices.ofSlot(pull.machine))
            .setProbes(pull.takeProbes(lane, jobs))
            .build();
    if (line.available() <= LanePicker.SHORT_LINE) {
      partitions.beat().hurryGrant();
    }
    var command =
        new PartitionCommand.GrantJobs(grant, new Asked(pull, line, lane, jobs, expectedBytes));
    if (pull.isNewMachine) {
      pull.isNewMachine = false;
      partitions.sendOutOfTurn(lane.partition(), command);
    } else {
      partitions.send(lane.partition(), command);
    }
  }

  private static long mostBytes(long expectedBytes) {
    return Math.max(Pull.LEAST_STANDING_BYTES, SURPRISE * expectedBytes);
  }

  /** A grant on its way. */
  private final class Asked implements Reply<Granted> {
    private final Pull pull;
    private final LaneView lane;
    private final Line line;
    private final int jobs;
    private final long expectedBytes;

    Asked(Pull pull, Line line, LaneView lane, int jobs, long expectedBytes) {
      this.pull = pull;
      this.lane = lane;
      this.line = line;
      this.jobs = jobs;
      this.expectedBytes = expectedBytes;
    }

    @Override
    public void answered(Granted reply) {
      List<ByteString> leases = reply.getLeasesList();
      long bytes = leases.stream().mapToLong(ByteString::size).sum();
      if (!leases.isEmpty()) {
        line.noteLeaseBytes(bytes / leases.size());
      }
      // No room was kept for these, and to send them could get some worker closed as slow.
      if (bytes > mostBytes(expectedBytes) && pull.taker.handBackIfBackedUp(leases)) {
        settle(List.of());
      } else {
        gate.vet(pull.machine, leases, this::settle);
      }
    }

    /** May be called from within {@link #ask}, so it leaves the rest to a later task. */
    @Override
    public void failed(Refusal refusal) {
      board.stalled(lane.partition());
      loop.execute(() -> settle(List.of()));
    }

    /** Leases that cannot be read run out, as if their worker had vanished. */
    private void handOver(List<ByteString> leases) {
      try {
        pull.taker.take(leases);
      } catch (UncheckedIOException e) {
        LOG.error("Leases could not be read", e);
      }
    }

    private void settle(List<ByteString> leases) {
      board.settled(lane, jobs);
      pull.grantsInFlight--;
      jobsInFlight -= jobs;
      pull.occupy(line.key().getShape(), leases.size() - (long) jobs);
      if (!leases.isEmpty()) {
        handOver(leases);
      }
      // Behind the task that sends them, or for a moment their bytes would be counted nowhere.
      loop.execute(
          () -> {
            bytesInFlight -= expectedBytes;
            queueRound();
          });
      if (leases.size() < jobs) {
        revisit(pull);
      } else if (!pull.awaitsGrants() && !fresh.contains(pull)) {
        pull.taker.settled();
      }
    }
  }
}
