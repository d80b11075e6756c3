package squall.core.state.usage;

import com.google.common.math.LongMath;
import org.jspecify.annotations.Nullable;
import squall.api.Prices;
import squall.core.model.TeamKeys;
import squall.core.proto.StoredAdvance;
import squall.core.proto.UsageEntry;
import squall.core.state.queue.QueueState;
import squall.core.state.running.Started;

/** A queue's, a sweep's or a submitter's running attempts, and its usage that is not yet filed. */
final class Account {
  final String name;
  final Accrual slotMs;

  /** In the units of {@link Prices#cost}. */
  final Accrual cost;

  /** For a queue's account, while it has running attempts. */
  @Nullable QueueState queue;

  private int running;
  UsageEntry.@Nullable Builder unfiled;

  Account(StoredAdvance stored) {
    name = stored.getName();
    slotMs = new Accrual(stored.getSlotMs());
    cost = new Accrual(stored.getCost());
  }

  StoredAdvance encodeAdvance() {
    return StoredAdvance.newBuilder()
        .setName(name)
        .setSlotMs(slotMs.advance())
        .setCost(cost.advance())
        .build();
  }

  boolean isRunning() {
    return running > 0;
  }

  boolean hasAdvance() {
    return slotMs.advance() != 0 || cost.advance() != 0;
  }

  void count(Started job, int change) {
    running += change;
    slotMs.count((long) change * job.slots(), job.startedClockMs());
    cost.count(change * price(job), job.startedClockMs());
  }

  void countJob() {
    entry().setJobs(entry().getJobs() + 1);
  }

  /** For an attempt that is about to be counted out. */
  void charge(Started job, long ranMs, boolean isLost) {
    add(slotMs.end(job.slots(), ranMs, running == 1), cost.end(price(job), ranMs, running == 1));
    if (isLost) {
      entry().setLostSlotMs(LongMath.saturatedAdd(entry().getLostSlotMs(), ranMs * job.slots()));
    }
  }

  void correct(Started job, long ms) {
    slotMs.correct(job.slots(), ms);
    cost.correct(price(job), ms);
  }

  void advanceTo(long untilMs) {
    long moreSlotMs = slotMs.advanceTo(untilMs);
    long moreCost = cost.advanceTo(untilMs);
    if (moreSlotMs > 0 || moreCost > 0) {
      add(moreSlotMs, moreCost);
    }
  }

  static long price(Started job) {
    return job.slots() * job.slotPrice();
  }

  private void add(long moreSlotMs, long moreCost) {
    UsageEntry.Builder entry = entry();
    entry.setSlotMs(LongMath.saturatedAdd(entry.getSlotMs(), moreSlotMs));
    entry.setCost(entry.getCost() + Prices.cost((double) moreCost));
  }

  private UsageEntry.Builder entry() {
    if (unfiled == null) {
      String team = queue == null || queue.team == null ? "" : TeamKeys.name(queue.team.name);
      unfiled = UsageEntry.newBuilder().setTeam(team).setName(name);
    }
    return unfiled;
  }
}
