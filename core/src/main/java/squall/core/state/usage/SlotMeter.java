package squall.core.state.usage;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import squall.api.Limits;
import squall.api.Outcome;
import squall.api.RunTime;
import squall.core.model.PoolKeys;
import squall.core.model.Store;
import squall.core.model.TeamKeys;
import squall.core.proto.StoredMeter;
import squall.core.proto.UsageEntry;
import squall.core.proto.UsageQuery;
import squall.core.state.ApplyContext;
import squall.core.state.batch.Batches;
import squall.core.state.queue.QueueState;
import squall.core.state.queue.Queues;
import squall.core.state.running.AttemptClock;
import squall.core.state.running.Column;
import squall.core.state.running.Started;
import squall.core.state.running.StartedJobs;

/**
 * Charges each attempt's slot time to its queue. The entry that ends an attempt charges all of it,
 * so that happens once. Every few seconds running attempts are charged in advance, up to a lease
 * ago, when their machines were surely alive, and later ends use up that advance first. See
 * journal/usage.md.
 */
public final class SlotMeter {
  private static final long HOUR_MS = 3_600_000;
  private static final int HOURS_IN_DAY = 24;
  private static final int MOST_UNFILED = 1_000;

  /** Between these, readings are a millisecond apart for each running job. */
  private static final int SHORTEST_PAUSE_MS = 1_000;

  private static final int LONGEST_PAUSE_MS = 10_000;

  /** With that pause, it keeps usage under a minute behind, however long a lease is. */
  private static final int LONGEST_DOUBT_MS = 45_000;

  private final ApplyContext now;
  private final AttemptClock clock;
  private final Queues queues;
  private final Batches batches;
  private final StartedJobs started;

  private final UsagePeriods hours;
  private final UsagePeriods days;

  /** By queue: what the store lacks of this hour. */
  private final Map<String, UsageEntry.Builder> unfiled = new HashMap<>();

  private long hour;
  private long readMs;
  private long recentUntilMs;

  public SlotMeter(
      Store store, ApplyContext now, Queues queues, Batches batches, StoredMeter stored) {
    this.batches = batches;
    started = batches.started();
    this.now = now;
    this.queues = queues;

    clock = new AttemptClock(now);
    hours = new UsagePeriods(store, 'h', Limits.USAGE_HOURS + 1, stored.getHoursList());
    days = new UsagePeriods(store, 'd', Limits.USAGE_DAYS + 1, stored.getDaysList());
    stored.getUnfiledList().forEach(entry -> unfiled.put(entry.getQueue(), entry.toBuilder()));
    hour = stored.getHour();
    readMs = stored.getReadMs();
    recentUntilMs = stored.getRecentUntilMs();
  }

  public StoredMeter encode() {
    return StoredMeter.newBuilder()
        .setHour(hour)
        .setReadMs(readMs)
        .setRecentUntilMs(recentUntilMs)
        .addAllUnfiled(unfiled())
        .addAllHours(hours.numbers)
        .addAllDays(days.numbers)
        .build();
  }

  /** A job gets its first lease. */
  public void countJob(String queue) {
    if (isOn()) {
      UsageEntry.Builder entry = entry(queues.change(queue));
      entry.setJobs(entry.getJobs() + 1);
    }
  }

  /** For an attempt that is about to end. */
  public void charge(Started job, RunTime known, Outcome outcome) {
    if (isOn()) {
      QueueState queue = queues.change(job.batch.queue());
      long ranMs = clock.likelyMs(job, known, outcome);
      long slotMs = ranMs * job.slots();
      long paid = queue.running == 1 ? queue.advanceSlotMs : Math.min(slotMs, queue.advanceSlotMs);
      queue.advanceSlotMs -= paid;
      add(queue, slotMs - paid);
      if (!known.atLeast()) {
        countUnused(queue, job, unusedMs(job, ranMs));
      }
      if (job.batch.usage != null && now.format >= 11) {
        addToSweep(job, job.batch.usage.recent, ranMs, !known.atLeast());
      }
    }
  }

  private void addToSweep(Started job, RecentUse recent, long ranMs, boolean timed) {
    recent.add(job, ranMs, now.clockMs);
    if (timed) {
      recent.addUnused(unusedMs(job, ranMs));
    }
    batches.changed(job.batch);
    recentUntilMs = now.clockMs + RecentUse.KEPT_MS;
  }

  /** If so, the lease clock must go on, or that use would stay recent for ever. */
  public boolean hasRecentUse() {
    return now.clockMs < recentUntilMs;
  }

  /**
   * The lease clock's steps err either way, and cancel out. An outage says nothing of later jobs.
   */
  private long unusedMs(Started job, long ranMs) {
    return Math.clamp(
        now.clockMs - job.startedClockMs() - ranMs,
        -2L * ApplyContext.TICK_MS,
        RecentUse.MOST_UNUSED_MS);
  }

  private static void countUnused(QueueState queue, Started job, long unusedMs) {
    queue.unusedSlotMs += unusedMs * job.slots();
    if (queue.team != null) {
      queue.team.unusedSlotMs += unusedMs * job.slots();
    }
  }

  /** At a tick. Only the leader's clock may set the hour back. */
  public void chargeRunning(int running) {
    if (!isOn()
        || now.clockMs - readMs < Math.clamp(running, SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS)) {
      return;
    }
    readMs = now.clockMs;
    if (now.wallMs / HOUR_MS != hour || unfiled.size() > MOST_UNFILED) {
      file();
    }
    long untilMs = now.clockMs - Math.min(now.leaseMs + ApplyContext.TICK_MS, LONGEST_DOUBT_MS);
    advance(queues.all(), untilMs);
  }

  /** Charges these queues' running attempts up to now, as it must before they change teams. */
  public void settle(Collection<QueueState> moving) {
    if (now.format >= 10) {
      advance(moving, now.clockMs);
    }
    file();
  }

  private void advance(Iterable<QueueState> some, long untilMs) {
    Map<String, Long> errors = now.format >= 10 ? corrections(untilMs) : Map.of();
    for (QueueState queue : some) {
      long soFar =
          queue.runningSlots * untilMs - queue.startedSlotMs + errors.getOrDefault(queue.name, 0L);
      if (soFar > queue.advanceSlotMs && !queue.isTeam && !PoolKeys.isPool(queue.name)) {
        add(queue, soFar - queue.advanceSlotMs);
        queue.advanceSlotMs = soFar;
      }
    }
  }

  /**
   * By queue: what its sums get wrong, since they take every attempt to be running at this time.
   * Some began later, had freed their slots, or were on machines that had fallen silent.
   */
  private Map<String, Long> corrections(long untilMs) {
    Map<String, Long> sums = new HashMap<>();
    ObjLongConsumer<Started> heldUntil =
        (job, endMs) -> {
          if (job.isRunning()) {
            long ms = Math.max(job.startedClockMs(), Math.min(endMs, untilMs)) - untilMs;
            sums.merge(job.batch.queue(), ms * job.slots(), Long::sum);
          }
        };
    started.forEachWithin(
        Column.STARTED_CLOCK_MS,
        untilMs + 1,
        Long.MAX_VALUE,
        job -> heldUntil.accept(job, untilMs));
    started.forEachWithin(
        Column.RAN_MS,
        1,
        Long.MAX_VALUE,
        job -> {
          if (job.startedClockMs() <= untilMs) {
            heldUntil.accept(job, job.startedClockMs() + job.ranMs());
          }
        });
    started.forEachDueBy(
        now.clockMs,
        job -> {
          if (job.startedClockMs() <= untilMs && job.ranMs() == 0) {
            heldUntil.accept(job, job.startedClockMs() + clock.renewedMs(job));
          }
        });
    return sums;
  }

  /** Moves what it holds to the store. */
  private void file() {
    if (!unfiled.isEmpty()) {
      List<UsageEntry> entries = unfiled();
      hours.add(hour, entries);
      days.add(hour / HOURS_IN_DAY, entries);
      unfiled.clear();
    }
    hour = now.wallMs / HOUR_MS;
  }

  /** Those from the one that a query names, which may have usage. */
  public List<Long> periods(UsageQuery query) {
    NavigableSet<Long> all = new TreeSet<>((query.getInDays() ? days : hours).numbers);
    all.add(current(query));
    return List.copyOf(all.tailSet(query.getFrom()));
  }

  public Iterable<UsageEntry> read(UsageQuery query, long period) {
    List<UsageEntry> filed = (query.getInDays() ? days : hours).read(period);
    return period == current(query) ? Iterables.concat(filed, unfiled()) : filed;
  }

  private long current(UsageQuery query) {
    return query.getInDays() ? hour / HOURS_IN_DAY : hour;
  }

  /** Replicas replay different stretches of the entries from before their upgrade. */
  private boolean isOn() {
    return now.format >= 9;
  }

  private void add(QueueState queue, long slotMs) {
    UsageEntry.Builder entry = entry(queue);
    entry.setSlotMs(LongMath.saturatedAdd(entry.getSlotMs(), slotMs));
  }

  private UsageEntry.Builder entry(QueueState queue) {
    if (now.wallMs / HOUR_MS > hour) {
      file();
    }
    UsageEntry.Builder entry = unfiled.get(queue.name);
    if (entry == null) {
      String team = queue.team == null ? "" : TeamKeys.name(queue.team.name);
      entry = UsageEntry.newBuilder().setTeam(team).setQueue(queue.name);
      unfiled.put(queue.name, entry);
    }
    return entry;
  }

  private List<UsageEntry> unfiled() {
    return new TreeMap<>(unfiled).values().stream().map(UsageEntry.Builder::build).toList();
  }
}
