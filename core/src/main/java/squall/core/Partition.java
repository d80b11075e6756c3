package squall.core;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.core.command.Grants;
import squall.core.command.Leases;
import squall.core.command.Orders;
import squall.core.model.EntryLayout;
import squall.core.model.Footprints;
import squall.core.model.Store;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Grant;
import squall.core.proto.Granted;
import squall.core.proto.MemoryUse;
import squall.core.proto.Order;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.Renewals;
import squall.core.proto.Replies;
import squall.core.proto.Ruling;
import squall.core.proto.Save;
import squall.core.proto.StateCheck;
import squall.core.query.JobViews;
import squall.core.query.Queries;
import squall.core.query.Read;
import squall.core.query.RowFilters;
import squall.core.state.ApplyContext;
import squall.core.state.Branches;
import squall.core.state.PartitionView;
import squall.core.state.Started;
import squall.core.state.State;
import squall.core.state.StateHashes;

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
  private int tickedMs;
  private StateHashes.@Nullable Comparison comparison;

  private Partition(State state) {
    this.state = state;
    leases = new Leases(state);
    view = new PartitionView(state);
    RowFilters rowFilters = new RowFilters(view);
    grants = new Grants(state.now, state.batches, state.queues, state.ledger, new JobViews(view));
    orders = new Orders(state, leases, rowFilters);
    queries = new Queries(view, rowFilters);
    hashes = new StateHashes(state);
  }

  /** Carries on from the last save in the store, which may be empty. */
  public static Partition open(int number, int partitions, Store store) {
    return new Partition(new State(number, partitions, store));
  }

  /** Is told when a lease cannot be described. It is then granted to nobody, and runs out. */
  public void onLeaseFailure(Consumer<RuntimeException> listener) {
    grants.onFailure(listener);
  }

  /** The term of the last leader whose roll call it has applied. */
  public long calledInTerm() {
    return state.now.branch().getCalledInTerm();
  }

  /** Tells reads what a new leader's first roll call is about to record. */
  public void setLossTerm(long lossTerm) {
    view.setLossTerm(lossTerm);
  }

  /** Applies one {@link EntryLayout}. Without {@code answering} the replies are not to be used. */
  public Replies.Builder apply(long index, ByteString bytes, boolean answering) {
    EntryLayout entry = EntryLayout.decode(bytes);
    Commands commands = entry.commands();
    state.beginEntry(index, bytes, entry);
    Replies.Builder replies = Replies.newBuilder();
    if (commands.hasRollCall()) {
      Branches.hear(commands.getRollCall(), state);
    }
    state.repairs.repeatOldQuestions();
    tickedMs = commands.getTickMs();
    if (commands.hasTickMs()) {
      overdue = leases.tick(commands.getTickMs());
      state.wholeQueues.rewriteSome();
      state.pruner.pruneSome();
    }
    renew(commands.getRenewals(), answering, replies);
    report(commands, entry.dataOffset(), answering, replies);
    for (Order order : commands.getOrdersList()) {
      replies.addOrders(orders.obey(order));
    }
    orders.followUp(commands.hasTickMs());
    grant(commands, answering, replies);
    state.policies.sendPermits();
    if (answering && commands.hasHintsSince()) {
      replies.setHints(state.queues.hints(commands.getHintsSince()));
    }
    comparison = commands.hasCheck() ? hashes.check(commands.getCheck()) : null;
    state.endEntry();
    return replies;
  }

  /**
   * Queues every running job, as of the last entry and this time, and notes that all later work is
   * lost. It is for a state from a backup, before any replica runs on it.
   */
  public void endLeases(long wallMs) {
    Commands nothing = Commands.newBuilder().setWallMs(wallMs).build();
    state.beginEntry(
        state.now.index(), ByteString.EMPTY, new EntryLayout(EntryLayout.FORMAT, nothing, 0));
    leases.endAll();
    state.losses.noteRestore();
    state.policies.sendPermits();
    state.endEntry();
  }

  private void renew(Renewals renewals, boolean answering, Replies.Builder replies) {
    int count = renewals.getBatchesCount();
    IntConsumer prefetch =
        state.batches.started().prefetcher(count, renewals::getBatches, renewals::getIndexes);
    for (int i = 0; i < count; i++) {
      prefetch.accept(i);
      long batch = renewals.getBatches(i);
      int index = renewals.getIndexes(i);
      Started job = leases.renew(batch, index, renewals.getEpochs(i));
      if (job != null && answering && job.reprioritized()) {
        replies.putPriorities(i, job.priority());
      } else if (job == null && answering) {
        replies.addLost(i);
        if (leases.whyStale(batch, index) == Ruling.RULING_CANCELLED) {
          replies.addCancelled(i);
        }
      }
    }
  }

  private void report(
      Commands commands, int dataOffset, boolean answering, Replies.Builder replies) {
    int offset = dataOffset;
    List<Save> saves = commands.getSavesList();
    IntConsumer prefetch =
        state
            .batches
            .started()
            .prefetcher(saves.size(), i -> saves.get(i).getBatch(), i -> saves.get(i).getIndex());
    for (int i = 0; i < saves.size(); i++) {
      prefetch.accept(i);
      Save save = saves.get(i);
      Ruling ruling = leases.save(save, offset, answering);
      offset += save.getSize();
      if (answering) {
        boolean stale = ruling == Ruling.RULING_STALE;
        replies.addSaves(stale ? leases.whyStale(save.getBatch(), save.getIndex()) : ruling);
      }
    }
    for (Finish finish : commands.getFinishesList()) {
      Ruling ruling = leases.finish(finish);
      if (answering) {
        replies.addFinishes(ruling == Ruling.RULING_STALE ? leases.whyStale(finish) : ruling);
      }
    }
  }

  private void grant(Commands commands, boolean answering, Replies.Builder replies) {
    grants.beginEntry();
    for (Grant grant : commands.getGrantsList()) {
      Granted.Builder answer = answering ? Granted.newBuilder() : null;
      grants.grant(grant, answer);
      if (answer != null) {
        replies.addGrants(answer);
      }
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

  /** Whether any job is running or backing off, or ticks have other work to carry on. */
  public boolean hasTimers() {
    return state.ledger.hasTimers()
        || !state.decrees.pending().isEmpty()
        || state.pruner.isBehind()
        || state.repairs.isBehind()
        || orders.isBehind();
  }

  /** How far the last entry moved the lease clock. */
  public int tickedMs() {
    return tickedMs;
  }

  /** Whether the last tick left expired leases, or dependants that are due, for the next. */
  public boolean hasOverdue() {
    return overdue || orders.isBehind();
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
    int started = state.ledger.started();
    long bytes = (long) Footprints.STARTED_JOB * started + state.batches.activeBytes();
    return MemoryUse.newBuilder()
        .setStartedBytes(bytes)
        .setRequeuedBytes(
            started == 0 ? bytes : bytes * (started - state.ledger.running()) / started)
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

  /** Moves some checkpoints out of entries up to this one, and returns whether none is left. */
  public boolean releaseSome(long through) {
    return state.checkpoints.moveSome(through);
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
