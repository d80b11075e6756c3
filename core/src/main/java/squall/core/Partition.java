package squall.core;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.api.EndOrder;
import squall.api.JobChanges;
import squall.core.command.Grants;
import squall.core.command.Leases;
import squall.core.command.Orders;
import squall.core.model.EntryLayout;
import squall.core.model.FlatCheckpoints;
import squall.core.model.FlatLeases;
import squall.core.model.Footprints;
import squall.core.model.RenewalDelays;
import squall.core.model.Shipment;
import squall.core.model.Store;
import squall.core.model.Upkeep;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Grant;
import squall.core.proto.Granted;
import squall.core.proto.MemoryUse;
import squall.core.proto.OldFinish;
import squall.core.proto.Order;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.Replies;
import squall.core.proto.Ruling;
import squall.core.proto.StateCheck;
import squall.core.query.JobViews;
import squall.core.query.Queries;
import squall.core.query.Read;
import squall.core.query.RowFilters;
import squall.core.state.ApplyContext;
import squall.core.state.Branches;
import squall.core.state.PartitionView;
import squall.core.state.State;
import squall.core.state.StateHashes;
import squall.core.state.running.Started;

/**
 * One shard of the queue, as a pure function of its log: the same entries give the same jobs on
 * every replica, whenever each saves or restarts. It has no clock, thread or I/O of its own, and
 * one thread at a time may call it.
 */
public final class Partition {
  /** How often a leader is to advance the lease clock while {@link #hasTimers} holds. */
  public static final int TICK_MS = ApplyContext.TICK_MS;

  private final State state;
  private final PartitionView view;
  private final Leases leases;
  private final Grants grants;
  private final Orders orders;
  private final Queries queries;
  private final StateHashes hashes;
  private boolean overdue;
  private boolean didWork;
  private boolean didAskedWork;
  private StateHashes.@Nullable Comparison comparison;

  private Partition(State state) {
    this.state = state;
    leases = new Leases(state);
    view = new PartitionView(state);
    RowFilters rowFilters = new RowFilters(view);
    grants =
        new Grants(
            state.now,
            state.batches,
            state.queues,
            state.transitions,
            state.recounts,
            new JobViews(view));
    orders = new Orders(state, leases, rowFilters);
    queries = new Queries(view, rowFilters);
    hashes = new StateHashes(state);
  }

  /** Carries on from the last save in the store, which may be empty. */
  public static Partition open(int number, int partitions, Store store) {
    return new Partition(new State(number, partitions, store));
  }

  /**
   * Is told of a bug that a grant got past. A lease that cannot be described is granted to nobody,
   * and runs out. A lane that has lost its jobs is counted anew.
   */
  public void onLeaseFailure(Consumer<RuntimeException> listener) {
    grants.onFailure(listener);
  }

  /** The term of the last leader whose roll call it has applied. */
  public long calledInTerm() {
    return state.now.branch().getCalledInTerm();
  }

  /** Gives it memory for its young jobs' commands. It keeps none until then. */
  public void cacheCommands(IntSupplier bytes) {
    state.commands.useRoom(bytes);
  }

  /** Tells reads what a new leader's first roll call is about to record. */
  public void setLossTerm(long lossTerm) {
    view.setLossTerm(lossTerm);
  }

  /**
   * Applies one {@link EntryLayout}, a kind of command at a time, and gives the replies to each of
   * its shipments. Without {@code answering} those are not to be used.
   */
  public List<Replies.Builder> apply(long index, ByteString bytes, boolean answering) {
    EntryLayout entry = EntryLayout.decode(bytes);
    // The leader's own commands have an entry to themselves.
    Commands commands = entry.shipments().getFirst().commands();
    state.beginEntry(index, bytes, entry.format(), commands);
    if (commands.hasRollCall()) {
      Branches.hear(commands.getRollCall(), state);
    }
    state.repairs.repeatOldQuestions();
    if (commands.getUnledMs() > 0) {
      state.timers.chargeLeases(commands.getUnledMs());
    }
    if (commands.hasTickMs()) {
      overdue = leases.tick(commands.getTickMs(), commands.getGentleTick(), commands.getGraceMs());
      state.meter.chargeRunning(state.transitions.running());
      state.prerequisites.settleDue();
      state.wholeQueues.rewriteSome();
      state.pruner.pruneSome();
      state.deletedKeys.clearSome();
    }
    List<Replies.Builder> replies = new ArrayList<>();
    entry.shipments().forEach(_ -> replies.add(Replies.newBuilder()));
    forEach(entry, replies, (from, to) -> renew(from, answering, to));
    forEach(entry, replies, (from, to) -> save(from, answering, to));
    forEach(entry, replies, (from, to) -> finish(from.commands(), answering, to));
    forEach(entry, replies, (from, to) -> obey(from.commands(), to));
    orders.followUp(commands.hasTickMs());
    grants.beginEntry();
    forEach(entry, replies, (from, to) -> grant(from.commands(), entry, answering, to));
    state.policies.sendPermits();
    if (answering) {
      forEach(entry, replies, (from, to) -> addHints(from.commands(), to));
    }
    comparison = commands.hasCheck() ? hashes.check(commands.getCheck()) : null;
    didAskedWork = !Upkeep.isAllOf(entry);
    didWork = didAskedWork || (commands.hasTickMs() && hintsChangedAfter(index - 1));
    state.endEntry();
    return replies;
  }

  /** Whether the last entry was more than {@link Upkeep}, or was a tick that moved a job. */
  public boolean didWork() {
    return didWork;
  }

  /** Whether it was more than {@link Upkeep}. */
  public boolean didAskedWork() {
    return didAskedWork;
  }

  /**
   * Queues every running job, as of the last entry and this time, and notes that all later work is
   * lost. It is for a state from a backup, before any replica runs on it.
   */
  public void endLeases(long wallMs) {
    Commands nothing = Commands.newBuilder().setWallMs(wallMs).build();
    state.beginEntry(state.now.index(), ByteString.EMPTY, EntryLayout.FORMAT, nothing);
    leases.endAll();
    state.losses.noteRestore();
    state.policies.sendPermits();
    state.endEntry();
  }

  private void forEach(
      EntryLayout entry,
      List<Replies.Builder> replies,
      BiConsumer<Shipment, Replies.Builder> step) {
    for (int i = 0; i < replies.size(); i++) {
      Shipment shipment = entry.shipments().get(i);
      state.turnTo(shipment.commands());
      step.accept(shipment, replies.get(i));
    }
  }

  private IntConsumer prefetcher(FlatLeases list, boolean onlyToRenew) {
    return state.batches.started().prefetcher(list.count(), list::batch, list::index, onlyToRenew);
  }

  private void addNews(Started job, int position, Replies.Builder replies) {
    // A lease that lasts is renewed within a lease and its grace, so its holder has heard by then.
    long sinceMs = state.now.clockMs() - 2L * state.now.leaseMs();
    if (job.batch.changedSince(job.index, sinceMs, JobChanges::hasTimeoutMs)) {
      replies.putTimeouts(position, job.batch.changes(job.index).getTimeoutMs());
    }
    if (job.batch.changedSince(job.index, sinceMs, JobChanges::hasRetries)
        && job.failures() < job.retries()) {
      replies.putPriorities(position, job.priority()).putRetryLeft(position, true);
    }
    if (!job.hasOnlyNewLimits()) {
      replies.putPriorities(position, job.priority());
      EndOrder order = state.endOrders.of(job);
      if (order != null) {
        replies.putEndOrders(position, order);
      }
    }
  }

  private void renew(Shipment shipment, boolean answering, Replies.Builder replies) {
    FlatLeases renewals = shipment.renewals();
    RenewalDelays delays = new RenewalDelays(shipment);
    int count = renewals.count();
    IntConsumer prefetch = prefetcher(renewals, /* onlyToRenew= */ true);
    for (int i = 0; i < count; i++) {
      prefetch.accept(i);
      long batch = renewals.batch(i);
      int index = renewals.index(i);
      Started job = leases.renew(batch, index, renewals.epoch(i), delays.msAt(i));
      if (job != null && answering && job.hasNews()) {
        addNews(job, i, replies);
      } else if (job == null && answering) {
        replies.addLost(i);
        if (leases.whyStale(batch, index) == Ruling.RULING_CANCELLED) {
          replies.addCancelled(i);
        }
        if (leases.isSuperseded(batch, index, renewals.epoch(i))) {
          replies.putSuperseded(i, true);
        }
      }
    }
  }

  private void save(Shipment shipment, boolean answering, Replies.Builder replies) {
    FlatCheckpoints saves = shipment.checkpoints();
    IntConsumer prefetch = prefetcher(saves, /* onlyToRenew= */ false);
    for (int i = 0, offset = shipment.dataOffset(); i < saves.count(); offset += saves.size(i++)) {
      prefetch.accept(i);
      int secret = i < shipment.commands().getSaversCount() ? shipment.commands().getSavers(i) : 0;
      Ruling ruling = leases.save(saves, i, offset, secret, answering);
      if (answering) {
        boolean stale = ruling == Ruling.RULING_STALE;
        replies.addSaves(stale ? leases.whyStale(saves.batch(i), saves.index(i)) : ruling);
      }
    }
  }

  private void finish(Commands commands, boolean answering, Replies.Builder replies) {
    for (OldFinish old : commands.getOldFinishesList()) {
      replies.addFinishes(leases.replay(old));
    }
    List<Finish> ends = commands.getFinishesList();
    IntConsumer prefetch =
        state
            .batches
            .started()
            .prefetcher(
                ends.size(),
                i -> ends.get(i).getBatch(),
                i -> ends.get(i).getIndex(),
                /* onlyToRenew= */ false);
    for (int i = 0; i < ends.size(); i++) {
      prefetch.accept(i);
      Finish finish = ends.get(i);
      Ruling ruling = leases.finish(finish);
      if (answering) {
        replies.addFinishes(ruling == Ruling.RULING_STALE ? leases.whyStale(finish) : ruling);
      }
    }
  }

  private void obey(Commands commands, Replies.Builder replies) {
    for (Order order : commands.getOrdersList()) {
      replies.addOrders(orders.obey(order));
    }
  }

  private void grant(
      Commands commands, EntryLayout entry, boolean answering, Replies.Builder replies) {
    boolean recalled = commands.getGrantsCount() > 0 && isRecalled(commands.getShipment(), entry);
    for (Grant grant : commands.getGrantsList()) {
      Granted.Builder answer = answering ? Granted.newBuilder() : null;
      if (!recalled) {
        grants.grant(grant, answer);
      }
      if (answer != null) {
        replies.addGrants(answer);
      }
    }
  }

  /** A shipment that was held up may share an entry with its recall, which then applies first. */
  private static boolean isRecalled(long shipment, EntryLayout entry) {
    for (Shipment later : Iterables.skip(entry.shipments(), 1)) {
      for (Order order : later.commands().getOrdersList()) {
        if (order.hasRecall() && order.getRecall() == shipment) {
          return true;
        }
      }
    }
    return false;
  }

  private void addHints(Commands commands, Replies.Builder replies) {
    if (commands.hasHintsSince()) {
      replies.setHints(state.queues.hints(commands.getHintsSince()));
    } else if (commands.getOrdersCount() > 0) {
      replies.setHints(state.queues.totalsHint().setTotalsOnly(true));
    }
  }

  /** Begins to answer a query. */
  public Read read(Query query) {
    return queries.read(query);
  }

  /** Answers one in one go. */
  public QueryReply.Builder query(Query query) {
    return read(query).finish();
  }

  /** Whether a server that has the hints of this version would learn anything from new ones. */
  public boolean hintsChangedAfter(long version) {
    return state.queues.changedAfter(version);
  }

  /** Whether they have changed in more than counts. */
  public boolean hintsHaveNewsAfter(long version) {
    return state.queues.hasNewsAfter(version);
  }

  /** Whether any job is running or backing off, or ticks have other work to carry on. */
  public boolean hasTimers() {
    return state.transitions.hasTimers()
        || state.lastWords.areAwaited()
        || state.meter.hasRecentUse()
        || !state.queueActions.pending().isEmpty()
        || state.pruner.isBehind()
        || state.deletedKeys.isBehind()
        || state.repairs.isBehind()
        || orders.isBehind();
  }

  /** Whether the last tick left expired leases, or dependants that are due, for the next. */
  public boolean hasOverdue() {
    return overdue || orders.isBehind();
  }

  public boolean hasExpiredLeases() {
    return overdue;
  }

  /** About how many whole slices of leases will have run out by then. Only a leader may ask. */
  public int slicesDueIn(int ms) {
    return leases.slicesDueIn(ms);
  }

  /** A check for its leader to propose, which lacks only a seed and the leader's name. */
  public StateCheck.Builder nextCheck() {
    return hashes.nextCheck();
  }

  /** What the last entry showed, if it had a check that this replica could compare. */
  public StateHashes.@Nullable Comparison comparison() {
    return comparison;
  }

  public MemoryUse memory() {
    int started = state.transitions.started();
    long bytes = (long) Footprints.STARTED_JOB * started + state.batches.activeBytes();
    return MemoryUse.newBuilder()
        .setStartedBytes(bytes)
        .setRequeuedBytes(
            started == 0 ? bytes : bytes * (started - state.transitions.running()) / started)
        .setLanesBytes(state.queues.bytes())
        .build();
  }

  public boolean wantsSave() {
    return state.wantsSave();
  }

  /** About what a save writes, however little has changed. */
  public long imageBytes() {
    return state.imageBytes();
  }

  /** Does a slice of the next {@link #save}, and returns whether that will now be quick. */
  public boolean prepareSave(long through) {
    return state.checkpoints.moveSome(through)
        && state.started.writeAhead()
        && state.batches.writeAhead();
  }

  /** Puts all that it needs into the store, and stops referring to entries up to the one given. */
  public void save(long releaseThrough) {
    state.save(releaseThrough);
  }

  /**
   * Right after a save, gives the keys that a copy of the store must add or replace to stand
   * without the log. Any thread may ask for their values later.
   */
  public void supplement(BiConsumer<byte[], Supplier<byte[]>> put) {
    state.started.supplement(put);
  }
}
