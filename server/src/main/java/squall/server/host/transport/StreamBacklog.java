package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * What waits to be sent on all the workers' streams of one event loop. Well before {@link
 * UnsentReplies} would close a connection, and so cost its leases, it stops grants to all of them.
 */
final class StreamBacklog {
  private static final int REVIEW_MS = 1_000;

  /** A worker that has taken no message for this long no longer holds up the others' grants. */
  private static final int STALLED_MS = 15_000;

  private final CallLoop loop;
  private final long limitBytes;
  private long bytes;
  private boolean reviewDue;
  private volatile boolean full;

  StreamBacklog(CallLoop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
  }

  /** Any thread may ask. */
  boolean isFull() {
    return full;
  }

  void add(long more) {
    bytes += more;
    if (bytes > limitBytes) {
      full = true;
      planReview();
    }
  }

  void sent(long fewer) {
    bytes -= fewer;
    if (full && bytes < limitBytes / 2) {
      full = false;
      if (!loop.thread.isShuttingDown()) {
        loop.forEachCall(IncomingCall::tellIfReady);
      }
    }
  }

  private void planReview() {
    if (full && !reviewDue) {
      reviewDue = true;
      var _ = loop.thread.schedule(this::review, REVIEW_MS, MILLISECONDS);
    }
  }

  private void review() {
    reviewDue = false;
    while (full && loop.unsent.dropIfStalled(STALLED_MS)) {}
    planReview();
  }
}
