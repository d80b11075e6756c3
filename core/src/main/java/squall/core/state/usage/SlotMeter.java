package squall.core.state.usage;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import squall.api.Outcome;
import squall.api.Prices;
import squall.api.RunTime;
import squall.core.model.BatchIds;
import squall.core.model.Store;
import squall.core.proto.Image;
import squall.core.proto.Spending;
import squall.core.proto.StoredAdvance;
import squall.core.proto.StoredLedger;
import squall.core.proto.StoredMeter;
import squall.core.proto.UsageEntry;
import squall.core.proto.UsageQuery;
import squall.core.state.ApplyContext;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.queue.QueueState;
import squall.core.state.queue.Queues;
import squall.core.state.running.AttemptClock;
import squall.core.state.running.Started;
import squall.core.state.running.StartedJobs;

/**
 * Charges each attempt's slot time and cost to its queue, its sweep and its submitter. The entry
 * that ends an attempt charges all of it, so that happens once. Every few seconds running attempts
 * are charged in advance, up to a lease ago, when their machines were surely alive, and later ends
 * use up that advance first. See journal/usage.md.
 */
public final class SlotMeter {
  private static final long HOUR_MS = 3_600_000;
  private static final int MOST_UNFILED = 1_000;

  /** Between these, readings are a millisecond apart for each running job. */
  private static final int SHORTEST_PAUSE_MS = 1_000;

  private static final int LONGEST_PAUSE_MS = 10_000;

  /** With that pause, it keeps usage under a minute behind, however long a lease is. */
  private static final int LONGEST_DOUBT_MS = 45_000;

  // Places among the ledgers, and among a batch's accounts.
  private static final int BY_QUEUE = 0;
  private static final int BY_SWEEP = 1;
  private static final int BY_SUBMITTER = 2;

  private final ApplyContext now;
  private final AttemptClock clock;
  private final Queues queues;
  private final Batches batches;
  private final StartedJobs started;
  private final List<Ledger> ledgers;

  /** For each batch with running jobs, unless it is a lone job: there may be a million of those. */
  private final Long2ObjectMap<Account[]> accounts = new Long2ObjectOpenHashMap<>();

  private long hour;
  private long readMs;
  private long recentUntilMs;

  public SlotMeter(Store store, ApplyContext now, Queues queues, Batches batches, Image image) {
    this.batches = batches;
    started = batches.started();
    this.now = now;
    this.queues = queues;
    clock = new AttemptClock(now);
    StoredMeter stored = image.getMeter();
    ledgers =
        List.of(
            new Ledger(store, 'h', 'd', stored.hasByQueue() ? stored.getByQueue() : old(image)),
            new Ledger(store, 'H', 'D', stored.getBySweep()),
            new Ledger(store, 'i', 'e', stored.getBySubmitter()));
    hour = stored.getHour();
    readMs = stored.getReadMs();
    recentUntilMs = stored.getRecentUntilMs();
  }

  /** Images up to format 11 have only the ledger by queue, and each queue has its own advance. */
  private static StoredLedger old(Image image) {
    StoredLedger.Builder ledger =
        StoredLedger.newBuilder()
            .addAllUnfiled(image.getMeter().getOldUnfiledList())
            .addAllHours(image.getMeter().getOldHoursList())
            .addAllDays(image.getMeter().getOldDaysList());
    image.getQueuesList().stream()
        .filter(queue -> queue.getAdvanceSlotMs() != 0)
        .map(
            it -> StoredAdvance.newBuilder().setName(it.getName()).setSlotMs(it.getAdvanceSlotMs()))
        .forEach(ledger::addAdvances);
    return ledger.build();
  }

  public StoredMeter encode() {
    return StoredMeter.newBuilder()
        .setHour(hour)
        .setReadMs(readMs)
        .setRecentUntilMs(recentUntilMs)
        .setByQueue(ledgers.get(BY_QUEUE).encode())
        .setBySweep(ledgers.get(BY_SWEEP).encode())
        .setBySubmitter(ledgers.get(BY_SUBMITTER).encode())
        .build();
  }

  /** Counts an attempt in or out, after its batch has. */
  public void countRunning(Started job, QueueState queue, int change) {
    Account[] own = accountsOf(job);
    own[BY_QUEUE].queue = queue;
    for (Account account : own) {
      account.count(job, change);
    }
    if (job.batch.running == 0) {
      accounts.remove(job.batch.id);
    }
  }

  private Account[] open(Batch batch) {
    Account[] own = {
      ledgers.get(BY_QUEUE).open(batch.queue()),
      ledgers.get(BY_SWEEP).open(batch.usage == null ? "" : BatchIds.sweepText(batch.id)),
      ledgers.get(BY_SUBMITTER).open(batch.submittedBy())
    };
    if (batch.usage != null || batch.total > 1) {
      accounts.put(batch.id, own);
    }
    return own;
  }

  /** A job has just got its first lease. */
  public void countJob(Started job) {
    if (isOn()) {
      Account[] own = accountsInThisHour(job);
      for (int by = 0; by < ledgersInUse(); by++) {
        own[by].countJob();
      }
    }
  }

  /** For an attempt that is about to end. */
  public void charge(Started job, RunTime known, Outcome outcome) {
    if (isOn()) {
      long ranMs = clock.likelyMs(job, known, outcome);
      Account[] own = accountsInThisHour(job);
      for (int by = 0; by < ledgersInUse(); by++) {
        own[by].charge(job, ranMs, isLost(job, outcome));
      }
      if (!known.atLeast()) {
        countUnused(queues.changeQueueOf(job.batch), job, unusedMs(job, ranMs));
      }
      if (job.batch.usage != null && now.format >= 11) {
        job.batch.usage.addCost(
            ranMs * job.slots(), Prices.cost((double) Account.price(job) * ranMs));
        addToSweep(job, job.batch.usage.recent, ranMs, !known.atLeast());
      }
    }
  }

  /** One that is handed back with a save has lost next to nothing. */
  private boolean isLost(Started job, Outcome outcome) {
    return now.format >= 11
        && (outcome == Outcome.OUTCOME_LOST
            || (outcome == Outcome.OUTCOME_RELEASED && !job.progressed()));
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
    if (now.wallMs / HOUR_MS != hour
        || ledgers.stream().anyMatch(ledger -> ledger.countUnfiled() > MOST_UNFILED)) {
      file();
    }
    long untilMs = now.clockMs - Math.min(now.leaseMs + ApplyContext.TICK_MS, LONGEST_DOUBT_MS);
    advance(ledgersInUse(), _ -> true, untilMs);
  }

  /** Charges these queues' running attempts up to now, as it must before they change teams. */
  public void settle(Collection<QueueState> moving) {
    if (now.format >= 10) {
      fileIfHourIsOver();
      Set<String> names = moving.stream().map(queue -> queue.name).collect(Collectors.toSet());
      advance(BY_QUEUE + 1, account -> names.contains(account.name), now.clockMs);
    }
    file();
  }

  /** For the chosen accounts of the first so many ledgers. */
  private void advance(int ledgerCount, Predicate<Account> isChosen, long untilMs) {
    if (now.format >= 10) {
      forEachError(
          untilMs,
          (job, ms) -> {
            Account[] own = accountsOf(job);
            for (int by = 0; by < ledgerCount; by++) {
              if (isChosen.test(own[by])) {
                own[by].correct(job, ms);
              }
            }
          });
    }
    for (Ledger ledger : ledgers.subList(0, ledgerCount)) {
      ledger.accounts().stream().filter(isChosen).forEach(account -> account.advanceTo(untilMs));
    }
  }

  /**
   * Accounts take every attempt to be running at this time. This tells by how long that is wrong
   * for those that began later, had freed their slots, or were on machines that had fallen silent.
   */
  private void forEachError(long untilMs, ObjLongConsumer<Started> visitor) {
    ObjLongConsumer<Started> heldUntil =
        (job, endMs) -> {
          if (job.isRunning()) {
            visitor.accept(job, Math.max(job.startedClockMs(), Math.min(endMs, untilMs)) - untilMs);
          }
        };
    started.forEachBegunAfter(untilMs, job -> heldUntil.accept(job, untilMs));
    started.forEachWithRunTime(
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
  }

  /** Moves what it holds to the store. */
  private void file() {
    ledgers.forEach(ledger -> ledger.file(hour));
    hour = now.wallMs / HOUR_MS;
  }

  private void fileIfHourIsOver() {
    if (now.wallMs / HOUR_MS > hour) {
      file();
    }
  }

  /** Those from the one that a query names, which may have usage. */
  public List<Long> periods(UsageQuery query) {
    return ledger(query).periods(query, hour);
  }

  public Iterable<UsageEntry> read(UsageQuery query, long period) {
    return ledger(query).read(query, period, hour);
  }

  /** What the running attempts have cost by now, beyond what they have been charged. */
  public double unchargedCost() {
    return Prices.cost(
        (double)
            ledgers.get(BY_QUEUE).accounts().stream()
                .mapToLong(it -> it.cost.soFar(now.clockMs) - it.cost.advance())
                .sum());
  }

  /** Of a sweep's part, with its running attempts as they stand now. */
  public Spending spending(Batch sweep) {
    Spending ended = Objects.requireNonNull(sweep.usage).spending();
    Account[] own = accounts.get(sweep.id);
    if (own == null) {
      return ended;
    }
    Account running = own[BY_SWEEP];
    return Spending.newBuilder()
        .setSlotMs(ended.getSlotMs() + running.slotMs.soFar(now.clockMs))
        .setCost(ended.getCost() + Prices.cost((double) running.cost.soFar(now.clockMs)))
        .setHourlyCost(Prices.hourly(running.cost.rate()))
        .build();
  }

  private Ledger ledger(UsageQuery query) {
    return ledgers.get(
        switch (query.getBy()) {
          case USAGE_BY_UNSPECIFIED, USAGE_BY_TEAM, USAGE_BY_QUEUE, UNRECOGNIZED -> BY_QUEUE;
          case USAGE_BY_SWEEP -> BY_SWEEP;
          case USAGE_BY_SUBMITTER -> BY_SUBMITTER;
        });
  }

  /** Replicas replay different stretches of the entries from before their upgrade. */
  private boolean isOn() {
    return now.format >= 9;
  }

  private int ledgersInUse() {
    return now.format >= 11 ? ledgers.size() : BY_QUEUE + 1;
  }

  private Account[] accountsInThisHour(Started job) {
    fileIfHourIsOver();
    return accountsOf(job);
  }

  private Account[] accountsOf(Started job) {
    Account[] own = accounts.get(job.batch.id);
    return own != null ? own : open(job.batch);
  }
}
