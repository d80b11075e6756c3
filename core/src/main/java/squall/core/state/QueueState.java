package squall.core.state;

import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.core.model.PoolKeys;
import squall.core.proto.QueueHint;
import squall.core.proto.QueuePolicy;
import squall.core.proto.StoredQueue;

/**
 * One queue in one partition. It exists while it has unfinished jobs here, or a policy. A pool is
 * kept in the same way, and has only running jobs: see {@link PoolKeys}.
 */
public final class QueueState {
  private static final int MAX_SET_ASIDE = 256;

  final String name;
  long unfinished;
  int running;
  long runningSlots;
  @Nullable QueuePolicy policy;

  /** Present under a cap. */
  @Nullable Permits permits;

  /**
   * Some or all of its batches that have held or blocked jobs. Replicas that were upgraded at
   * different times differ in it, so it only answers a query, and decides nothing.
   */
  final LongSet setAside = new LongArraySet();

  /** The entry in which it was last noted as changed. */
  long notedAt;

  QueueState(String name) {
    this.name = name;
  }

  /** Its running jobs are counted as they are restored. */
  QueueState(StoredQueue stored) {
    this(stored.getName());
    unfinished = stored.getUnfinished();
    setAside.addAll(stored.getSetAsideList());
    policy = stored.hasPolicy() ? stored.getPolicy() : null;
    permits = stored.hasPermits() ? new Permits(stored.getPermits()) : null;
  }

  StoredQueue encode() {
    StoredQueue.Builder stored =
        StoredQueue.newBuilder().setName(name).setUnfinished(unfinished).addAllSetAside(setAside);
    if (policy != null) {
      stored.setPolicy(policy);
    }
    return (permits == null ? stored : stored.setPermits(permits.encode())).build();
  }

  void noteSetAside(long batch, boolean hasAny) {
    if (!hasAny) {
      setAside.remove(batch);
    } else if (setAside.size() < MAX_SET_ASIDE) {
      setAside.add(batch);
    }
  }

  void countRunning(int change, int slots, Consumer<Permits> use) {
    running += change;
    runningSlots += (long) change * slots;
    if (permits != null) {
      use.accept(permits);
    }
  }

  boolean isHeld() {
    return policy != null && policy.getHeld();
  }

  /** How many more of its jobs may start here. */
  public int room() {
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
      hint.setCalls(permits.calls).addAllPassedOver(permits.passedOver);
    }
    return hint.build();
  }
}
