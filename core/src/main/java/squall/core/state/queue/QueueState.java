package squall.core.state.queue;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import squall.core.model.PoolKeys;
import squall.core.model.ScarceThings;
import squall.core.model.TeamKeys;
import squall.core.proto.QueueHint;
import squall.core.proto.QueuePolicy;
import squall.core.proto.StoredQueue;

/**
 * One queue in one partition. It exists while it has unfinished jobs here, or a policy. A pool or a
 * team is kept in the same way, and has only running jobs: see {@link PoolKeys}.
 */
public final class QueueState {
  private static final int MAX_SET_ASIDE = 256;

  /** A queue may require each machine's own label, and a hint must stay small. */
  private static final int THINGS_IN_HINT = 32;

  public final String name;
  public final boolean isTeam;
  public long unfinished;
  public int running;
  public long runningSlots;
  @Nullable QueuePolicy policy;

  /** Present under a cap. */
  @Nullable Permits permits;

  public @Nullable QueueState team;

  /** As in {@link QueueHint}. */
  public long unusedSlotMs;

  /**
   * Some or all of its batches that have held or blocked jobs. Replicas that were upgraded at
   * different times differ in it, so it only answers a query, and decides nothing.
   */
  public final LongSet setAside = new LongArraySet();

  /** What its running jobs hold, by the names of {@link ScarceThings}. */
  private @Nullable SortedMap<String, Long> inUse;

  /** The entry in which it was last noted as changed. */
  long notedAt;

  /** A later job of that name makes another. */
  boolean dropped;

  QueueState(String name) {
    this.name = name;
    isTeam = TeamKeys.isTeam(name);
  }

  /** Its running jobs are counted as they are restored. */
  QueueState(StoredQueue stored) {
    this(stored.getName());
    unfinished = stored.getUnfinished();
    unusedSlotMs = stored.getUnusedSlotMs();
    setAside.addAll(stored.getSetAsideList());
    policy = stored.hasPolicy() ? stored.getPolicy() : null;
    permits = stored.hasPermits() ? new Permits(stored.getPermits()) : null;
  }

  StoredQueue encode() {
    StoredQueue.Builder stored =
        StoredQueue.newBuilder()
            .setName(name)
            .setUnfinished(unfinished)
            .addAllSetAside(setAside)
            .setUnusedSlotMs(unusedSlotMs);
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

  /** Counts jobs in or out. Those that are restored have their permits already. */
  public void countRunning(int jobs, long slots, boolean restored) {
    running += jobs;
    runningSlots += slots;
    if (permits != null && !restored) {
      permits.use(Ints.saturatedCast(isTeam ? slots : jobs));
    }
  }

  /** Counts in, or with -1 out, what one running job of this width holds besides its slots. */
  public void countThings(List<ScarceThings.Need> things, int slots, int change) {
    for (int i = 0; i < things.size(); i++) {
      inUse = inUse == null ? new TreeMap<>() : inUse;
      long amount = (long) change * things.get(i).amount(slots);
      inUse.merge(things.get(i).name(), amount, (sum, more) -> sum == -more ? null : sum + more);
    }
  }

  /** Those that its running jobs would hold under a cap. */
  int permitsHeld() {
    return isTeam ? Ints.saturatedCast(runningSlots) : running;
  }

  /** Empty unless it is a team. */
  String queuePrefix() {
    return policy == null ? "" : policy.getQueuePrefix();
  }

  public boolean isHeld() {
    return policy != null && policy.getHeld();
  }

  /** How many more of its jobs of this width may start here, by its own limits and its team's. */
  public int roomFor(int slots) {
    return team == null ? room() : Math.min(room(), team.room() / Math.max(1, slots));
  }

  int room() {
    return isHeld() ? 0 : permits == null ? Integer.MAX_VALUE : permits.spare();
  }

  QueueHint hint() {
    QueueHint.Builder hint =
        QueueHint.newBuilder()
            .setName(name)
            .setUnfinished(unfinished)
            .setRunning(running)
            .setRunningSlots(runningSlots)
            .setUnusedSlotMs(unusedSlotMs);
    if (inUse != null) {
      inUse.entrySet().stream()
          .limit(THINGS_IN_HINT)
          .forEach(
              thing -> hint.addInUseBuilder().setName(thing.getKey()).setAmount(thing.getValue()));
    }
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
