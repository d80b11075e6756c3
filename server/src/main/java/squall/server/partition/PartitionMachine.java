package squall.server.partition;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.core.Partition;
import squall.core.model.Codecs;
import squall.core.model.EntryLayout;
import squall.core.model.Footprints;
import squall.core.model.Upkeep;
import squall.core.proto.Hints;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.Replies;
import squall.core.state.StateHashes;
import squall.platform.Loop;
import squall.platform.StoreException;
import squall.replication.Keyspace;
import squall.replication.ReplicatedStateMachine;

/** Runs a partition's rules as one replica's state machine. The replica's loop owns it. */
public final class PartitionMachine implements ReplicatedStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionMachine.class);

  /** A read of up to this many jobs by ID does not wait for its turn among long reads. */
  public static final int JOBS_READ_AT_ONCE = 16;

  private final int number;
  private final int partitions;
  private final Partition partition;
  private final int leaseMs;
  private final Loop loop;
  private final BooleanSupplier diskShort;
  private final LongSupplier workersWaitMs;
  private final Comparisons comparisons;
  private final ReadSlices slices;
  private final HeldHints held;

  /** How many partitions this server leads. Only they grant and read, so they share one cache. */
  private final AtomicInteger leaders;

  private @Nullable Ticker ticker;
  private @Nullable RollCaller rollCaller;

  /** Makes the machines of a cluster's partitions. The suppliers are asked on their loops. */
  public static ReplicatedStateMachine.Factory factory(
      int partitions,
      int leaseMs,
      BooleanSupplier diskShort,
      LongSupplier workersWaitMs,
      Comparisons comparisons) {
    Map<Loop, ReadSlices> slices = new ConcurrentHashMap<>();
    AtomicInteger leaders = new AtomicInteger();
    return (number, loop, state, log) ->
        new PartitionMachine(
            number,
            partitions,
            Partition.open(number, partitions, new ReplicaStore(state, log)),
            leaseMs,
            loop,
            slices.computeIfAbsent(loop, ReadSlices::new),
            leaders,
            diskShort,
            workersWaitMs,
            comparisons);
  }

  /** Queues the running jobs of a state from a backup, which refers to no log, and saves it. */
  public static void endLeases(int number, int partitions, Keyspace state, long wallMs) {
    CommandLog none =
        (index, _, _, _) -> {
          throw new IllegalStateException("The backup lacks the data of entry " + index + ".");
        };
    Partition partition = Partition.open(number, partitions, new ReplicaStore(state, none));
    partition.endLeases(wallMs);
    partition.save(0);
  }

  private PartitionMachine(
      int number,
      int partitions,
      Partition partition,
      int leaseMs,
      Loop loop,
      ReadSlices slices,
      AtomicInteger leaders,
      BooleanSupplier diskShort,
      LongSupplier workersWaitMs,
      Comparisons comparisons) {
    this.number = number;
    this.partitions = partitions;
    this.leaseMs = leaseMs;
    this.comparisons = comparisons;
    this.loop = loop;
    this.diskShort = diskShort;
    this.workersWaitMs = workersWaitMs;
    this.partition = partition;
    this.slices = slices;
    this.leaders = leaders;
    held = new HeldHints(partition, loop, diskShort, this::answer);
    partition.onLeaseFailure(PartitionMachine::replyFailed);
  }

  @Override
  public boolean joinsCommands() {
    return true;
  }

  @Override
  public List<ByteString> apply(long index, ByteString command, boolean wantsAnswer) {
    List<Replies.Builder> replies = partition.apply(index, command, wantsAnswer);
    slices.noteEntry();
    StateHashes.Comparison comparison = partition.comparison();
    if (comparison != null) {
      comparisons.compared(number, comparison);
    }
    if (partition.hintsChangedAfter(index - 1)) {
      held.review();
    }
    if (ticker != null) {
      ticker.wake();
    }
    return wantsAnswer ? replies.stream().map(this::encode).toList() : List.of();
  }

  @Override
  public boolean didWork() {
    return partition.didWork();
  }

  @Override
  public boolean didAskedWork() {
    return partition.didAskedWork();
  }

  @Override
  public boolean looksLikeWork(ByteString command) {
    return !Upkeep.isAllOf(EntryLayout.decode(command));
  }

  private ByteString encode(Replies.Builder replies) {
    if (replies.hasHints()) {
      addLocal(replies.getHintsBuilder());
    }
    return replies.build().toByteString();
  }

  @Override
  public void query(ByteString bytes, Consumer<ByteString> answer) {
    Query query = Codecs.parse(Query.parser(), bytes);
    if (query.getHints().getWait()) {
      held.add(query, answer);
    } else {
      answer(query, answer);
    }
  }

  private void answer(Query query, Consumer<ByteString> answer) {
    PendingRead read =
        new PendingRead(partition, query, loop.nowMs(), reply -> send(reply, answer));
    if (isShort(query)) {
      while (read.step(false)) {}
    } else {
      slices.add(read);
    }
  }

  private static boolean isShort(Query query) {
    return switch (query.getKindCase()) {
      case JOBS -> query.getJobs().getJobsCount() <= JOBS_READ_AT_ONCE;
      case PARTS -> query.getParts().getBatchesCount() == 1 && !query.getParts().getDetail();
      case LIST, COUNT, SELECT, OLDEST, FOLLOW, FOLLOWS, TAIL, USAGE, SWEEPS -> query.getAtOnce();
      default -> true;
    };
  }

  private void send(QueryReply.Builder reply, Consumer<ByteString> answer) {
    if (reply.hasHints()) {
      addLocal(reply.getHintsBuilder());
    }
    answer.accept(reply.build().toByteString());
  }

  /** Adds what is true of this replica alone. */
  private void addLocal(Hints.Builder hints) {
    hints.setDiskShort(diskShort.getAsBoolean()).setMemory(partition.memory());
  }

  /**
   * That fails one call. But a store that cannot be read must halt, so that another server leads.
   */
  static void replyFailed(RuntimeException cause) {
    Throwables.throwIfInstanceOf(cause, StoreException.class);
    LOG.error("A reply could not be built", cause);
  }

  @Override
  public @Nullable Fingerprint fingerprint() {
    var check = partition.nextCheck();
    return check.getHashedAt() == 0 ? null : new Fingerprint(check.getHashedAt(), check.getHash());
  }

  @Override
  public boolean wantsSave() {
    return partition.wantsSave();
  }

  @Override
  public long imageBytes() {
    return partition.imageBytes();
  }

  @Override
  public boolean prepareSave(long through) {
    return partition.prepareSave(through);
  }

  @Override
  public void save(long releaseThrough) {
    partition.save(releaseThrough);
  }

  @Override
  public void supplement(BiConsumer<byte[], Supplier<byte[]>> put) {
    partition.supplement(put);
  }

  /** What is proposed last goes first, and that must be the roll call. */
  @Override
  public void lead(Leadership leadership) {
    partition.setLossTerm(leadership.lossTerm());
    leaders.incrementAndGet();
    partition.cacheCommands(() -> Footprints.commandCacheBytes(leaders.get()));
    ticker =
        new Ticker(
            partition, partitions, leadership, loop, comparisons.server(), leaseMs, workersWaitMs);
    ticker.start();
    rollCaller = new RollCaller(leadership, loop, partition.calledInTerm());
    rollCaller.start();
  }

  @Override
  public void beforeAppend() {
    if (ticker != null) {
      ticker.tickIfDue();
    }
    if (rollCaller != null) {
      rollCaller.sendIfDue();
    }
  }

  @Override
  public void follow() {
    rollCaller = null;
    if (ticker != null) {
      ticker.stop();
      ticker = null;
      partition.cacheCommands(() -> 0);
      leaders.decrementAndGet();
    }
    held.answerAll();
    slices.finishAll(partition);
  }
}
