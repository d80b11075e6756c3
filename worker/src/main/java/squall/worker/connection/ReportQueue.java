package squall.worker.connection;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import squall.api.WorkerMessage;
import squall.worker.lease.HeldLease;

/** The leases whose next reports wait for the same credit, and that credit. */
final class ReportQueue {
  /**
   * No report is sent while this many bytes of its window are unanswered. That bounds a message,
   * and what a renewal can find ahead of it in the socket, to this plus one report for each window.
   */
  private static final int WINDOW_BYTES = 256 << 10;

  /** The bytes of one kind, heavy saves or all else, that are unanswered. */
  static final class Window {
    long bytes;

    boolean hasRoom() {
      return bytes < WINDOW_BYTES;
    }
  }

  final Window window;

  /** What its credit is asked for under, or null if it needs none. */
  private final @Nullable String name;

  private final ArrayDeque<HeldLease> waiting = new ArrayDeque<>(2);
  private int creditBytes;
  private int spentBytes;
  private boolean asked;

  /** A message has left without some of them, so they wait for no other. */
  private boolean late;

  ReportQueue(@Nullable String name, Window window) {
    this.name = name;
    this.window = window;
  }

  /** Moves a lease here, unless it already has its place. */
  void add(HeldLease lease) {
    if (!equals(lease.sending.waitsIn)) {
      if (lease.sending.waitsIn != null) {
        lease.sending.waitsIn.waiting.remove(lease);
      }
      lease.sending.waitsIn = this;
      waiting.add(lease);
    }
  }

  void grant(int bytes) {
    asked = false;
    creditBytes = bytes;
  }

  void forgetCredit() {
    grant(0);
  }

  boolean isIdle() {
    return waiting.isEmpty() && !asked;
  }

  /** Whether it has a report to send or credit to ask for, and has waited long enough. */
  boolean isDue(boolean hurried) {
    return (hurried || late) && hasWaiting() && (maySend() || mustAsk());
  }

  /** Takes the first lease for the message that is being made, if its report may go. */
  @Nullable HeldLease poll() {
    if (!hasWaiting() || !maySend()) {
      return null;
    }
    HeldLease lease = waiting.remove();
    lease.sending.waitsIn = null;
    spentBytes += lease.saves.unacceptedBytes();
    return lease;
  }

  /**
   * Credit is good for one message, which asks for the next. Light saves ask ahead of need, for as
   * much as they just took, so that on a healthy cluster they never wait.
   */
  void endMessage(WorkerMessage.Builder message) {
    late = hasWaiting();

    creditBytes = spentBytes > 0 ? 0 : creditBytes;
    if (name != null && mustAsk() && (late || name.isEmpty())) {
      asked = true;
      message.addWantedBuilder().setQueue(name).setBytes(late ? waitingBytes() : spentBytes);
    }
    spentBytes = 0;
  }

  private boolean hasWaiting() {
    while (!waiting.isEmpty() && !ReportSender.hasReport(waiting.getFirst())) {
      waiting.remove().sending.waitsIn = null;
    }
    return !waiting.isEmpty();
  }

  private boolean maySend() {
    return window.hasRoom() && (name == null || spentBytes < creditBytes);
  }

  private boolean mustAsk() {
    return name != null && creditBytes == 0 && !asked;
  }

  /** Of as many saves as one message can take. */
  private int waitingBytes() {
    int bytes = 0;
    for (HeldLease lease : waiting) {
      bytes += bytes < WINDOW_BYTES ? lease.saves.unacceptedBytes() : 0;
    }
    return bytes;
  }
}
