package squall.core.state.queue;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import squall.core.proto.StoredPermits;

/**
 * One partition's rights to start jobs of a capped queue or a pool, or to fill slots of a team.
 * Over all partitions, running jobs, spare permits and permits on their way always add up to the
 * cap, so no one need be asked before a grant.
 *
 * <p>A new cap voids all permits. The jobs then running owe theirs to partition 0, which starts
 * deep in debt, learns from the delivery of the new cap how many they are, and settles up.
 */
public final class Permits {
  public static final int BANK = 0;

  private static final long UNSETTLED = -(1L << 40);

  /** More debt than jobs can repay, and too little to be taken for {@link #UNSETTLED}. */
  private static final long VOID = 1L << 31;

  private long spare;
  private int owed;
  private int lendTo;
  private int promised;

  // Only for servers to hear of, in hints.
  int calls;
  List<Integer> passedOver;

  /** By partition: permits that have left this one and are not yet in a notice. */
  final Map<Integer, Integer> outgoing = new TreeMap<>();

  Permits(StoredPermits stored) {
    spare = stored.getSpare();
    owed = stored.getOwed();
    lendTo = stored.getLendTo();
    promised = stored.getPromised();
    calls = stored.getCalls();
    passedOver = stored.getPassedOverList();
    for (int i = 0; i < stored.getOutgoingToCount(); i++) {
      outgoing.put(stored.getOutgoingTo(i), stored.getOutgoingCounts(i));
    }
  }

  static Permits underNewCap(int partition, int running) {
    StoredPermits.Builder start = StoredPermits.newBuilder();
    return new Permits(
        (partition == BANK ? start.setSpare(UNSETTLED - running) : start.setOwed(running)).build());
  }

  StoredPermits encode() {
    return StoredPermits.newBuilder()
        .setSpare(spare)
        .setOwed(owed)
        .setLendTo(lendTo)
        .setPromised(promised)
        .setCalls(calls)
        .addAllPassedOver(passedOver)
        .addAllOutgoingTo(outgoing.keySet())
        .addAllOutgoingCounts(outgoing.values())
        .build();
  }

  /** At the bank, once every other partition has the new cap. Only the first call counts. */
  void settle(int cap, long runningElsewhere) {
    if (spare < UNSETTLED / 2) {
      spare += cap - runningElsewhere - UNSETTLED;
    }
  }

  /** Starts no job and sends no permit from now on. Only a new cap mends that. */
  void forfeit() {
    spare -= VOID;
    owed = 0;
    promised = 0;
    outgoing.clear();
  }

  int spare() {
    return (int) Math.max(0, spare);
  }

  int promised() {
    return promised;
  }

  void call(List<Integer> shapes) {
    calls++;
    passedOver = shapes;
  }

  /** Takes so many for jobs that start or, below 0, gives them back. */
  void use(int change) {
    if (change >= 0) {
      spare -= change;
      return;
    }
    int repaid = Math.min(owed, -change);
    if (repaid > 0) {
      owed -= repaid;
      outgoing.merge(BANK, repaid, Integer::sum);
    }
    if (repaid < -change) {
      receive(-change - repaid);
    }
  }

  void receive(int count) {
    spare += count;
    keepPromise();
  }

  /** Promises no more than the jobs running here will give back. */
  void lend(int to, int count, int running) {
    lendTo = to;
    promised = Math.clamp(spare + running - owed, 0, count);
    keepPromise();
  }

  private void keepPromise() {
    int count = Math.min(promised, spare());
    if (count > 0) {
      spare -= count;
      promised -= count;
      outgoing.merge(lendTo, count, Integer::sum);
    }
  }
}
