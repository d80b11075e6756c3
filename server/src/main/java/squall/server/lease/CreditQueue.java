package squall.server.lease;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import squall.api.Credit;
import squall.server.lease.Credits.Asker;

/**
 * Grants requests for credit at a rate, sharing its bytes equally among the queues that wait. Each
 * request is ranked by the bytes that its queue will have had before it, so a queue that wants
 * little passes a flood, and what it leaves goes to the flood.
 */
final class CreditQueue {
  /** Unused credit is saved up for this long, so that saves which happen to bunch need not wait. */
  private static final int BURST_MS = 1_000;

  /** More than this are granted at once, as if their workers had not asked. */
  private static final int MAX_REQUESTS = 100_000;

  private static final long LEAST_RATE = 256 << 10;

  /** However long an overload lasts, the rate serves those that wait in this time. */
  private static final int LONGEST_WAIT_S = 300;

  private record Request(Asker asker, Credit credit, long rank) {}

  private final PriorityQueue<Request> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Request::rank));

  private final Map<String, Long> nextRankByQueue = new HashMap<>();
  private long grantedRank;
  private long spareBytes;
  private long grantedBytes;
  private long leastRate = LEAST_RATE;
  private long bytesPerSecond;

  CreditQueue(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  long rate() {
    return bytesPerSecond;
  }

  /** One step. The rate settles where three steps in ten are down. */
  void adjust(boolean down, long mostRate) {
    long next = bytesPerSecond * (down ? 940 : 1025) / 1000;
    bytesPerSecond = Math.min(mostRate, Math.max(leastRate, next));
  }

  /** Takes the bytes and returns true if they can be had now. Otherwise the asker is told later. */
  boolean take(Asker asker, Credit credit) {
    if (waiting.size() >= MAX_REQUESTS || (waiting.isEmpty() && spareBytes > 0)) {
      spend(credit);
      return true;
    }
    long rank = Math.max(grantedRank, nextRankByQueue.getOrDefault(credit.getQueue(), 0L));
    nextRankByQueue.put(credit.getQueue(), rank + credit.getBytes());
    waiting.add(new Request(asker, credit, rank));
    return false;
  }

  void earn(long elapsedMs) {
    long mostBytes = bytesPerSecond * BURST_MS / 1000;
    spareBytes =
        Math.clamp(
            spareBytes + bytesPerSecond * elapsedMs / 1000,
            -mostBytes - Credits.LARGEST_BYTES,
            mostBytes);
    while (spareBytes > 0 && !waiting.isEmpty()) {
      Request request = waiting.remove();
      grantedRank = request.rank;
      spend(request.credit);
      request.asker.grant(request.credit);
    }
  }

  /** Forgets workers that left and queues that are not ahead. Returns the bytes granted since. */
  long review() {
    waiting.removeIf(request -> request.asker.isClosed());
    nextRankByQueue.values().removeIf(rank -> rank <= grantedRank || waiting.isEmpty());
    long bytes = grantedBytes;
    grantedBytes = 0;
    return bytes;
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /** Keeps the rate high enough that none of those who wait now starves. */
  void boundWait() {
    long bytes = waiting.stream().mapToLong(request -> request.credit.getBytes()).sum();
    leastRate = Math.max(LEAST_RATE, bytes / LONGEST_WAIT_S);
  }

  private void spend(Credit credit) {
    spareBytes -= credit.getBytes();
    grantedBytes += credit.getBytes();
  }
}
