package squall.core;

import org.jspecify.annotations.Nullable;
import squall.core.proto.QueueHint;
import squall.core.proto.QueuePolicy;
import squall.core.proto.StoredQueue;

/** One queue in one partition. It exists while it has unfinished jobs here, or a policy. */
final class QueueState {
  final String name;
  long unfinished;
  int running;
  long runningSlots;
  @Nullable QueuePolicy policy;

  /** Present under a cap. */
  @Nullable Permits permits;

  /** The entry in which it was last noted as changed. */
  long notedAt;

  QueueState(String name) {
    this.name = name;
  }

  /** Its running jobs are counted as they are restored. */
  QueueState(StoredQueue stored) {
    this(stored.getName());
    unfinished = stored.getUnfinished();
    policy = stored.hasPolicy() ? stored.getPolicy() : null;
    permits = stored.hasPermits() ? new Permits(stored.getPermits()) : null;
  }

  StoredQueue encode() {
    StoredQueue.Builder stored = StoredQueue.newBuilder().setName(name).setUnfinished(unfinished);
    if (policy != null) {
      stored.setPolicy(policy);
    }
    return (permits == null ? stored : stored.setPermits(permits.encode())).build();
  }

  boolean isHeld() {
    return policy != null && policy.getHeld();
  }

  /** How many more of its jobs may start here. */
  int room() {
    return isHeld() ? 0 : permits == null ? Integer.MAX_VALUE : permits.spare();
  }

  QueueHint hint() {
    QueueHint.Builder hint =
        QueueHint.newBuilder()
            .setName(name)
            .setUnfinished(unfinished)
            .setRunning(running)
            .setRunningSlots(runningSlots);
    if (policy != null) {
      hint.setPolicy(policy);
    }
    if (permits != null) {
      hint.setSparePermits(permits.spare()).setPromisedPermits(permits.promised());
    }
    return hint.build();
  }
}
