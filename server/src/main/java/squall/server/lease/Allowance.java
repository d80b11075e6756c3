package squall.server.lease;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares among queues the bytes of heavy checkpoints that one server takes in a second. A save that
 * has arrived is never turned away. It is paid for in time, which its worker waits before it sends
 * that queue's next. The front's loop owns it.
 *
 * <p>Two debts are kept: the server's, at the whole rate, and each queue's, at an equal share of
 * it. A queue waits for the smaller. So one within its share never waits, and what such queues
 * leave unused goes to the others.
 */
final class Allowance {
  /** Unused time is saved up to this much, so that saves which happen to bunch need not wait. */
  private static final int BURST_MS = 1_000;

  private static final int MAX_QUEUES = 10_000;

  private final double bytesPerMs;
  private final Map<String, Double> paidUpMsByQueue = new HashMap<>();
  private double paidUpMs = Double.NEGATIVE_INFINITY;

  Allowance(long bytesPerSecond) {
    bytesPerMs = bytesPerSecond / 1000.0;
  }

  /** Returns how long the sender must rest that queue. */
  int charge(String queue, int bytes, long nowMs) {
    double costMs = bytes / bytesPerMs;
    double earliestMs = (double) nowMs - BURST_MS;
    paidUpMs = Math.max(paidUpMs, earliestMs) + costMs;
    double ownMs = paidUpMs;
    if (paidUpMsByQueue.size() < MAX_QUEUES || paidUpMsByQueue.containsKey(queue)) {
      double fromMs = Math.max(earliestMs, paidUpMsByQueue.computeIfAbsent(queue, _ -> earliestMs));
      ownMs = Math.min(paidUpMs, fromMs + costMs * paidUpMsByQueue.size());
      paidUpMsByQueue.put(queue, ownMs);
    }
    return (int) Math.max(0, ownMs - nowMs);
  }

  /** Gives the shares of queues that owe nothing to the others. */
  void forgetIdle(long nowMs) {
    paidUpMsByQueue.values().removeIf(ms -> ms <= nowMs - BURST_MS);
  }
}
