package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static squall.server.call.Refusal.Kind.UNAVAILABLE;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.core.proto.LaneRoom;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Submit;
import squall.replication.Cluster.Member;
import squall.server.FrontParts;
import squall.server.board.Board;
import squall.server.board.MemoryBudget;
import squall.server.board.QueueView;
import squall.server.call.Refusal;
import squall.server.jobs.input.Checks;

/**
 * Decides, before the log, whether there is room for a submission: on disk, in memory, on the way
 * to its partition, and in the backlog. The heaviest queues are refused first. The front's loop
 * owns it.
 */
final class Admission {
  /**
   * From this pressure the heaviest queue is refused, and at full pressure all but the lightest.
   */
  private static final double SHED_FROM = 0.5;

  /** What waited through an election drains in less than this, and is no sign of overload. */
  private static final int SUSTAINED_MS = 200;

  /** A larger one would not fit in a log entry beside the other commands, and would fail them. */
  private static final int ORDER_BYTES = 2 * Limits.REQUEST_BYTES;

  private static final int MANY_LINES = 100;

  private static final long CALM = Long.MAX_VALUE;
  private static final int BUSY_WAIT_MS = 1_000;
  private static final int DISK_WAIT_MS = 5_000;

  private final FrontParts parts;
  private final QueueRates rates;
  private final SettingsSender sender;
  private final Backlog backlog;
  private final BatchQueue batches;

  /** By partition: since when every submission has found it under pressure. */
  private final long[] pressedSinceMs;

  /** What the lanes of the submissions in flight may take. */
  private long comingBytes;

  Admission(FrontParts parts) {
    this.parts = parts;
    rates = new QueueRates(parts.loop());
    sender = new SettingsSender(parts.partitions());
    backlog = new Backlog(parts, sender);
    batches = new BatchQueue(parts.loop());
    pressedSinceMs = new long[parts.partitions().count()];
    Arrays.fill(pressedSinceMs, CALM);
  }

  /** Sends an order to submit, or throws or fails with a refusal. */
  CompletableFuture<OrderReply> submit(int partition, Order order) {
    Checks.atMost(
        "Bytes in a submission, with its indexes", order.getSerializedSize(), ORDER_BYTES);
    checkOtherDisks(order.getSubmit());
    SubmissionLoad load = SubmissionLoad.of(order.getSubmit());
    checkPressure(partition, rates.offer(load));
    checkMemory(load);
    CompletableFuture<OrderReply> reply =
        batches.pass(
            order.getSubmit().getBatchesCount(),
            () ->
                parts.config().backlogLimit() == 0
                    ? sender.send(partition, order)
                    : backlog.submit(partition, order, load));
    comingBytes += load.laneBytes();
    return reply.whenComplete((_, _) -> comingBytes -= load.laneBytes());
  }

  /**
   * Counts one job of a queue as admitted, unless anything is short. Then only {@link #submit} can
   * decide. Any thread may call.
   */
  boolean admitsAtOnce(int partition, String queue) {
    Board board = parts.board();
    boolean plenty =
        parts.config().backlogLimit() == 0
            && !board.isStalled(partition)
            && !board.diskShort(partition)
            && !board.isStoppedForDisks(partition)
            && parts.memory().startedShortage() == null
            && parts.memory().laneRoom() == LaneRoom.LANE_ROOM_FOR_ALL;
    if (plenty) {
      var _ = rates.offer(new SubmissionLoad(1, Set.of(queue), 0, 0));
    }
    return plenty;
  }

  /** Throws unless a partition has room for staged rows, which count as heavy. */
  void checkBulk(int partition) {
    checkDisks(partition);
    checkPressure(partition, 0);
  }

  /** Throws if the partition is short of disk. It reads nothing, so it can come before all else. */
  void checkDisks(int partition) {
    String shortage = diskShortage(partition);
    if (shortage != null) {
      throw overloaded(shortage, DISK_WAIT_MS);
    }
  }

  /**
   * Adds the cause and a hint to a call that full disks have left in doubt. It cannot be refused:
   * its entry may be waiting for room, or its key may have been used before.
   */
  <T> CompletableFuture<T> blamingDisks(int partition, CompletableFuture<T> call) {
    return call.exceptionallyCompose(
        failure -> {
          String shortage = diskShortage(partition);
          if (shortage == null || !UNAVAILABLE.explains(failure)) {
            return failedFuture(failure);
          }
          return failedFuture(Refusal.unavailable(shortage, DISK_WAIT_MS, parts.loop().random()));
        });
  }

  private @Nullable String diskShortage(int partition) {
    if (parts.board().isStalled(partition)) {
      // A partition that full disks have stopped cannot say so, but the servers can. One full disk
      // among several stops nothing.
      List<Member> servers = parts.cluster().members();
      List<String> full =
          servers.stream().filter(s -> s.reachable() && s.diskFull()).map(Member::name).toList();
      if (full.size() > 1 || (full.size() == 1 && servers.size() <= 2)) {
        return "The disk is full at %s. Free or add space there."
            .formatted(String.join(", ", full));
      }
    }
    if (parts.board().diskShort(partition)) {
      return "A server's disk is down to its reserve. Delete finished work, or add space.";
    }
    return parts.board().isStoppedForDisks(partition) ? parts.board().diskShortage() : null;
  }

  /** A spread sweep cannot end while any partition starts no job. */
  private void checkOtherDisks(Submit submit) {
    String shortage = parts.board().diskShortage();
    if (shortage != null
        && submit.getBatchesList().stream().anyMatch(it -> it.getHeader().getSweep().getSpread())) {
      throw overloaded(shortage, DISK_WAIT_MS);
    }
  }

  private void checkMemory(SubmissionLoad load) {
    MemoryBudget memory = parts.memory();
    memory.checkCouldHold(load.rowLaneBytes());
    String shortage = memory.startedShortage();
    if (shortage == null) {
      double part = load.rowLaneBytes() > 0 ? MemoryBudget.FOR_MANY_LANES : 1;
      for (String queue : load.queues()) {
        part = Math.min(part, partOfRoom(queue));
      }
      shortage = memory.lanesShortage(comingBytes + load.rowLaneBytes(), part);
      shortage = shortage != null && isAlone() ? null : shortage;
    }
    if (shortage != null) {
      throw memory.refusal(shortage);
    }
  }

  /** Queues' settings alone can fill the part that a sweep may use, and no wait would free that. */
  private boolean isAlone() {
    return comingBytes == 0 && parts.board().hasHeardAll() && parts.board().unfinished() == 0;
  }

  private double partOfRoom(String name) {
    QueueView queue = parts.board().queue(name);
    if (queue == null) {
      return MemoryBudget.FOR_NEW_QUEUES;
    }
    return queue.lines().size() >= MANY_LINES ? MemoryBudget.FOR_MANY_LANES : 1;
  }

  private void checkPressure(int partition, double lightness) {
    if (sustainedPressure(partition) > SHED_FROM + (1 - SHED_FROM) * lightness) {
      throw overloaded(
          "Submissions arrive faster than partition %d can save them, and this queue sends many."
              .formatted(partition),
          BUSY_WAIT_MS);
    }
  }

  private double sustainedPressure(int partition) {
    double pressure = parts.partitions().submitPressure(partition);
    if (pressure <= SHED_FROM || parts.board().isStalled(partition)) {
      pressedSinceMs[partition] = CALM;
      return 0;
    }
    long now = parts.loop().nowMs();
    pressedSinceMs[partition] = Math.min(pressedSinceMs[partition], now);
    return now - pressedSinceMs[partition] >= SUSTAINED_MS ? pressure : 0;
  }

  private Refusal overloaded(String cause, int meanWaitMs) {
    return Refusal.overloaded(cause, meanWaitMs, parts.loop().random());
  }
}
