package squall.server.board;

import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.core.model.Footprints;
import squall.core.proto.LaneRoom;
import squall.core.proto.MemoryUse;
import squall.server.call.Refusal;
import squall.server.config.Thresholds;
import squall.server.proto.Heap;

/**
 * Keeps the partitions within the heap of every server that holds them, as leader or follower. Each
 * partition says with its hints about how much it takes, and each server how much it has. Started
 * jobs and waiting jobs have separate shares, since only grants can shorten a lane. The front's
 * loop owns it.
 */
public final class MemoryBudget {
  /**
   * A queue that has many lanes may fill only this part of their share, which leaves others room.
   */
  public static final double FOR_MANY_LANES = 0.8;

  /** New queues leave those that have jobs some room. */
  public static final double FOR_NEW_QUEUES = 0.95;

  /** Less, so that what queues with settings always take cannot keep such a sweep out for ever. */
  private static final double FOR_ONE_SWEEP = 0.6;

  /** Queues with jobs get settings, however short the room, until settings take this part of it. */
  private static final double FOR_FEW_SETTINGS = 0.1;

  private static final int WAIT_MS = 3_000;

  /** Grants go on at this part of the share, so that they do not stop and start with each job. */
  private static final double RESUME_AT = 0.98;

  /** A job that was requeued takes no more when it is granted again, so this much is let pass. */
  private static final double REQUEUED_PART = 0.2;

  /** Slices stop ending at this part of the share, so that they never cause a shortage. */
  private static final double FOR_SLICES = 0.8;

  /** A partition's lanes and queues must also fit in one message of hints. */
  private static final long PARTITION_LANES_BYTES = 64 << 20;

  private final Board board;
  private final int partitions;
  private final Thresholds thresholds;
  private final RandomGenerator random;
  private final Map<String, Heap> heaps = new TreeMap<>();
  private volatile @Nullable String shortage;
  private volatile LaneRoom laneRoom = LaneRoom.LANE_ROOM_FOR_ALL;

  public MemoryBudget(Board board, int partitions, Thresholds thresholds, RandomGenerator random) {
    this.random = random;
    this.thresholds = thresholds;
    this.board = board;
    this.partitions = partitions;
    board.onHints(_ -> review());
  }

  /** Takes the heaps of the servers, by name. */
  public void setHeaps(Map<String, Heap> byServer) {
    heaps.clear();
    heaps.putAll(byServer);
    review();
  }

  /** Why no job is granted and no submission taken, or null if they are. Any thread may ask. */
  public @Nullable String startedShortage() {
    return shortage;
  }

  /**
   * Why no more lanes or queues may be made, or null if they may.
   *
   * @param comingBytes what is on its way, and in no hint yet
   * @param part how much of their share they may fill
   */
  public @Nullable String lanesShortage(long comingBytes, double part) {
    String server = shortOfLanes(comingBytes, part);
    return server == null
        ? null
        : ("Server %s is short of memory for jobs that wait in so many queues, or with so many"
                + " priorities, needs and setups. Submissions wait until some have run or are"
                + " cancelled.")
            .formatted(server);
  }

  /**
   * Refuses for good a sweep with settings by row whose lanes, in the partitions and again on the
   * board, are too many for any wait to help.
   */
  public void checkCouldHold(long laneBytes) {
    if (laneBytes == 0) {
      return;
    }
    heaps.forEach(
        (server, heap) -> {
          double neededBytes = 2 * laneBytes / (FOR_ONE_SWEEP * thresholds.lanesShare());
          if (neededBytes > heap.getBytes()) {
            throw Refusal.Kind.TOO_LARGE.because(
                ("The rows have so many combinations of slots, memory and priority that servers"
                     + " need a heap of %d MiB, and %s has %d MiB. Round the values, such as memory"
                     + " to whole gigabytes, or give the servers more.")
                    .formatted((long) neededBytes >> 20, server, heap.getBytes() >> 20));
          }
        });
  }

  /** A job whose slice is over takes as much memory as one that runs. */
  public boolean hasRoomForSlices() {
    for (Heap heap : heaps.values()) {
      long bytes = 0;
      for (int partition : heap.getPartitionsList()) {
        bytes += board.memory(partition).getStartedBytes();
      }
      if (bytes > FOR_SLICES * thresholds.startedShare() * heap.getBytes()) {
        return false;
      }
    }
    return true;
  }

  /** As of the last hints. Any thread may ask. */
  public LaneRoom laneRoom() {
    return laneRoom;
  }

  /** The first server that is, or null. */
  private @Nullable String shortOfLanes(long comingBytes, double part) {
    long onBoard = comingBytes;
    long largest = 0;
    for (int partition = 0; partition < partitions; partition++) {
      onBoard += board.memory(partition).getLanesBytes();
      largest = Math.max(largest, board.memory(partition).getLanesBytes());
    }
    for (var server : heaps.entrySet()) {
      long bytes = onBoard + comingBytes;
      for (int partition : server.getValue().getPartitionsList()) {
        bytes += board.memory(partition).getLanesBytes();
      }
      if (bytes > part * thresholds.lanesShare() * server.getValue().getBytes()
          || largest > part * PARTITION_LANES_BYTES) {
        return server.getKey();
      }
    }
    return null;
  }

  public Refusal refusal(String cause) {
    return Refusal.overloaded(cause, WAIT_MS, random);
  }

  /** For a call other than a submission that may make a lane or a queue. */
  public void checkRoomForLane() {
    checkRoom(1);
  }

  /**
   * For a call that gives settings to a queue or a pool, which is null if the board lacks it.
   * Settings take memory in every partition, and stay when all jobs have ended, so they must never
   * take the last of the room. Yet a few always fit, so that a queue that floods can be stopped.
   * The jobs of a pool cannot run before it has a size, so only other settings can keep that out.
   */
  public void checkRoomForSettings(@Nullable QueueView queue) {
    if (queue == null
        || (!queue.hasSettings()
            && laneRoom != LaneRoom.LANE_ROOM_FOR_ALL
            && settingsTakeOver(queue.isPool() ? FOR_MANY_LANES : FOR_FEW_SETTINGS))) {
      checkRoom(FOR_MANY_LANES);
    }
  }

  private boolean settingsTakeOver(double part) {
    long count =
        Stream.concat(board.queues().stream(), board.pools().stream())
            .filter(QueueView::hasSettings)
            .count();
    long bytesInPartition = count * Footprints.QUEUE;
    return bytesInPartition > part * PARTITION_LANES_BYTES
        || heaps.values().stream()
            .anyMatch(
                heap ->
                    bytesInPartition * (partitions + heap.getPartitionsCount())
                        > part * thresholds.lanesShare() * heap.getBytes());
  }

  private void checkRoom(double part) {
    String cause = lanesShortage(0, part);
    if (cause != null) {
      throw refusal(cause);
    }
  }

  private void review() {
    if (shortOfLanes(0, FOR_MANY_LANES) == null) {
      laneRoom = LaneRoom.LANE_ROOM_FOR_ALL;
    } else {
      boolean full = shortOfLanes(0, 1) != null;
      laneRoom = full ? LaneRoom.LANE_ROOM_NONE : LaneRoom.LANE_ROOM_FOR_QUEUES_WITH_FEW;
    }
    String found = null;
    for (var server : heaps.entrySet()) {
      if (found == null && isShort(server.getValue())) {
        found = shortage != null ? shortage : describe(server.getKey(), server.getValue());
      }
    }
    if ((found == null) != (shortage == null)) {
      shortage = found;

      board.pauseGrants(found != null);
    }
  }

  /** With no job running nothing would ever free memory, so that is never a shortage. */
  private boolean isShort(Heap heap) {
    double share = thresholds.startedShare() * heap.getBytes();
    long started = 0;
    long requeued = 0;
    for (int i = 0; i < heap.getPartitionsCount(); i++) {
      MemoryUse use = board.memory(heap.getPartitions(i));
      started += use.getStartedBytes();
      requeued += use.getRequeuedBytes();
    }
    double counted = started - Math.min((double) requeued, REQUEUED_PART * share);
    return started > requeued && counted > share * (shortage == null ? 1 : RESUME_AT);
  }

  private static String describe(String server, Heap heap) {
    return ("Server %s is short of memory: running jobs fill their share of its heap of %d MiB."
            + " Grants and submissions wait until some end. To run more at once, give it a larger"
            + " heap or add servers.")
        .formatted(server, heap.getBytes() >> 20);
  }
}
