package squall.server.route;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import squall.api.EndOrder;
import squall.api.LeaseRef;
import squall.core.model.EntryLayout;
import squall.core.model.FlatLeases;
import squall.core.proto.Commands;
import squall.core.proto.Replies;
import squall.server.call.Refusal;

/** Leases to extend. */
final class RenewalRun extends CommandGroup {
  /** About what a sender takes in memory, however few its leases. */
  private static final int SENDER_BYTES = 96;

  private final List<RenewalListener> listeners = new ArrayList<>();
  private int senders;
  private long oldestSentMs = Long.MAX_VALUE;

  RenewalRun(Buffers buffers) {
    super(buffers);
  }

  void add(long batch, int index, int epoch, RenewalListener listener) {
    records = buffers.withRoom(records, FlatLeases.BYTES);
    FlatLeases.put(records, batch, index, epoch);
    if (listeners.isEmpty() || !listeners.getLast().equals(listener)) {
      senders++;
      oldestSentMs = Math.min(oldestSentMs, listener.sentMs());
    }
    listeners.add(listener);
  }

  int count() {
    return listeners.size();
  }

  @Override
  public int bytes() {
    return records.position() + senders * SENDER_BYTES;
  }

  @Override
  public Traffic traffic() {
    return Traffic.RENEWALS;
  }

  @Override
  void addTo(EntryLayout.Writer shipment) {
    shipment.add(EntryLayout.Section.RENEWALS, records);
  }

  /** Marks those sent before a time. In the shipment, these begin at {@code from}. */
  void markLate(long onTimeFromMs, int from, Commands.Builder commands) {
    if (oldestSentMs >= onTimeFromMs) {
      return;
    }
    for (int first = 0, end = 0; first < count(); first = end) {
      long sentMs = listeners.get(first).sentMs();
      while (end < count() && listeners.get(end).sentMs() == sentMs) {
        end++;
      }
      if (sentMs < onTimeFromMs) {
        commands
            .addLateRenewalsBuilder()
            .setFirst(from + first)
            .setCount(end - first)
            .setMs(Ints.saturatedCast(onTimeFromMs - sentMs));
      }
    }
  }

  /** The replies' positions count through the shipment, in which these begin at {@code from}. */
  void answered(Replies replies, int from) {
    for (int i = 0, cancelled = 0; i < replies.getLostCount(); i++) {
      int at = replies.getLost(i);
      boolean isCancelled =
          cancelled < replies.getCancelledCount() && replies.getCancelled(cancelled) == at;
      cancelled += isCancelled ? 1 : 0;
      if (at >= from && at < from + count()) {
        LeaseRef.Builder lost = describe(at - from).setCancelled(isCancelled);
        listeners.get(at - from).lost(lost.setSuperseded(replies.containsSuperseded(at)).build());
      }
    }
    for (int i = 0; i < count() && replies.getPrioritiesCount() > 0; i++) {
      if (replies.containsPriorities(from + i)) {
        int priority = replies.getPrioritiesOrThrow(from + i);
        listeners
            .get(i)
            .reprioritized(
                describe(i)
                    .setPriority(priority)
                    .setRetryLeft(replies.containsRetryLeft(from + i))
                    .build());
      }
      if (replies.containsEndOrders(from + i)) {
        EndOrder order = replies.getEndOrdersOrThrow(from + i);
        listeners.get(i).ordered(describe(i).setEndOrder(order).build());
      }
    }
    for (int i = 0; i < count() && replies.getTimeoutsCount() > 0; i++) {
      if (replies.containsTimeouts(from + i)) {
        long timeoutMs = replies.getTimeoutsOrThrow(from + i);
        listeners.get(i).extended(describe(i).setTimeoutMs(timeoutMs).build());
      }
    }
    settle(true);
  }

  @Override
  public void failed(Supplier<Refusal> why) {
    settle(false);
  }

  private void settle(boolean answered) {
    free();
    for (int i = 0; i < count(); i++) {
      listeners.get(i).settled(answered);
    }
  }

  private LeaseRef.Builder describe(int place) {
    FlatLeases leases = new FlatLeases(records.slice(0, records.position()));
    return LeaseRef.newBuilder()
        .setJobId(leases.job(place).toString())
        .setEpoch(leases.epoch(place));
  }
}
