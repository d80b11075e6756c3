package squall.replication.replica;

import static squall.replication.Tuning.PULSE_MS;

import squall.replication.log.GroupLog;

/**
 * How much of the log a learner may be sent: all that the log gains, and of its backlog what the
 * rate of repairs allows. At full speed, the entries that gathered during its snapshot would fill
 * the stream, the disk and the loop that it shares with other groups' calls.
 */
final class CatchUpPace {
  private final GroupLog log;
  private final SnapshotThrottle throttle;
  private final String learner;
  private long committedBytes;
  private long refilledMs;
  private long allowedBytes;

  CatchUpPace(ReplicaContext context, String learner) {
    log = context.log;
    throttle = context.node.snapshotTraffic;
    this.learner = learner;
    committedBytes = log.bytesThrough(log.commit());
    refilledMs = context.loop.nowMs() - PULSE_MS;
  }

  /** It saves up for a tick at most, which is how often an idle leader asks. */
  long allowedBytes(long nowMs) {
    double bytesPerMs = throttle.bytesPerMs(learner);
    long gainedBytes = log.bytesThrough(log.commit()) - committedBytes;
    committedBytes += gainedBytes;
    double saved = (double) allowedBytes + bytesPerMs * (nowMs - refilledMs);
    allowedBytes = (long) Math.min(saved, bytesPerMs * PULSE_MS) + gainedBytes;
    refilledMs = nowMs;
    return throttle.urgent() ? Long.MAX_VALUE : allowedBytes;
  }

  void sent(long bytes) {
    allowedBytes -= throttle.urgent() ? 0 : bytes;
  }
}
