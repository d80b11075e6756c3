package squall.server.lease;

import com.google.common.collect.EvictingQueue;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Finding;
import squall.api.Hello;
import squall.api.Inquiry;
import squall.api.Order;
import squall.api.SpeedReport;
import squall.core.model.EncodedLeases;
import squall.core.model.MachineIds;
import squall.platform.Loop;
import squall.replication.Cluster;
import squall.server.FrontParts;
import squall.server.board.Board;
import squall.server.call.Refusal;
import squall.server.config.LeaseBudget;
import squall.server.config.Thresholds;
import squall.server.dispatch.Dispatcher;
import squall.server.dispatch.Pull;
import squall.server.route.Partitions;
import squall.server.store.ObjectStore;

/**
 * The workers connected to this server, and what their sessions share. The front's loop owns it.
 */
public final class Sessions {
  private static final int RENEWALS_IN_LEASE = 6;

  /** Renewals are then most of what is left to shed, and the lease clock must keep time. */
  private static final int RENEWALS_IN_OVERLOAD = 3;

  /** A small fleet renews this often, which is how soon a job hears that it was cancelled. */
  private static final int BRISK_RENEWAL_MS = 1_000;

  /** A worker is told of each change, so its wait to share a message grows in steps. */
  private static final int GATHER_STEP_MS = 500;

  private static final int SLOTS_TOLD_IN_MS = 5;
  private static final int SWEEP_MS = 1_000;

  /** When a zone goes, its servers' workers need the places that its machines still hold here. */
  private static final double NEARLY_FULL = 0.75;

  private static final int GONE_KEPT = 20;
  private static final int GONE_FOR_MS = 60_000;

  /** A worker whose stream ended, though it was not meant to go. */
  private record Gone(String worker, long atMs) {}

  final Loop loop;
  final Partitions partitions;
  final Mailbox mailbox;
  final ReadingMark reading;
  final LeaseBudget budget;
  final Dispatcher dispatcher;
  final Reports reports;
  final ObjectStore store;
  final Renewer renewer;

  final SliceEnds sliceEnds;
  final Credits credits;
  final SingleLeases singleLeases;

  /** Messages that have been read and wait for the loop. Any thread may change it. */
  final AtomicLong inboxBytes = new AtomicLong();

  final long inboxLimitBytes;

  /** Of the statuses that sessions keep. They may take as much as the inbox. */
  long statusBytes;

  /** By those statuses. */
  long busySlots;

  BiFunction<Session, Inquiry, CompletableFuture<Finding>> inquiries =
      (_, _) -> new CompletableFuture<>();

  BiConsumer<Session, SpeedReport> speedReports = (_, _) -> {};

  /** The single calls that wait for jobs. */
  final Set<Acquisition> acquisitions = new LinkedHashSet<>();

  private final Board board;
  private final Absentees absentees;
  private final Overload overload;
  private final ReconnectWave reconnects = new ReconnectWave();
  private final Cluster cluster;
  private final int leaseMs;
  private final Thresholds thresholds;

  /** They lie in an array, so a walk over all need not wait for memory at each. */
  private final Long2ObjectMap<Session> open = new Long2ObjectLinkedOpenHashMap<>();

  private final Roll roll = new Roll();

  /** The same, until one comes or goes. Walks that overlap share it. */
  private @Nullable List<Session> listed;

  private final Map<String, Session> newestByMachine = new HashMap<>();
  private final Queue<Gone> gone = EvictingQueue.create(GONE_KEPT);
  private Consumer<Session> onJoin = _ -> {};
  private Predicate<Hello> drained = _ -> false;
  private volatile int count;
  private long lastId;
  private long slots;
  private long joins;
  private long retirements;
  private long toldWhereabouts;
  private boolean stopping;

  public Sessions(FrontParts parts) {
    loop = parts.loop();
    partitions = parts.partitions();
    mailbox = new Mailbox(loop, partitions.beat());
    reading = new ReadingMark(loop, mailbox);
    leaseMs = parts.config().leaseMs();
    budget = new LeaseBudget(leaseMs);
    board = parts.board();
    cluster = parts.cluster();
    overload = new Overload(leaseMs);
    absentees = new Absentees(loop, parts.cluster(), budget);
    singleLeases = new SingleLeases(loop, absentees);
    thresholds = parts.config().thresholds();
    inboxLimitBytes = parts.config().bufferBytes() / 8;
    dispatcher = new Dispatcher(parts, open::size, this::pullOf);
    store = parts.store();
    reports = new Reports(parts.loop(), parts.partitions(), parts.store());
    renewer = new Renewer(parts.partitions(), loop, budget, Math.min(2_500, leaseMs / 5));

    sliceEnds = new SliceEnds(parts);
    credits =
        new Credits(
            loop,
            parts.config().heavySaveBytesPerSecond(),
            this::savesMustWait,
            partitions::areQueueing);
    loop.execute(this::sweep);
  }

  /** Is shown each session before it can be given any job. */
  public void onJoin(Consumer<Session> listener) {
    onJoin = listener;
  }

  public void onSpeedReport(BiConsumer<Session, SpeedReport> listener) {
    speedReports = listener;
  }

  public void onInquiry(BiFunction<Session, Inquiry, CompletableFuture<Finding>> answer) {
    inquiries = answer;
  }

  private @Nullable Pull pullOf(String machine) {
    Session session = newestByMachine.get(machine);
    return session != null && session.takesJobs() && loop.nowMs() <= session.offerLapsesAtMs()
        ? session.pull()
        : null;
  }

  /** Says which workers' single calls get no job. Streams are given orders instead. */
  public void setDrained(Predicate<Hello> drained) {
    this.drained = drained;
    List.copyOf(acquisitions).forEach(Acquisition::look);
  }

  boolean isDrained(Hello hello) {
    return drained.test(hello);
  }

  /** Gives no worker a job, for as long as this server cannot tell which are drained. */
  public void holdGrants(boolean held) {
    dispatcher.hold(held);
    if (!held) {
      open.values().forEach(Session::updatePull);
      List.copyOf(acquisitions).forEach(Acquisition::look);
    }
  }

  /** Gives up serialized leases that no worker has seen. */
  public void handBack(List<ByteString> leases) {
    EncodedLeases.decode(leases).forEach(reports::handBack);
  }

  /** Whether such a worker may hold leases, though it is not among those {@link #alive}. */
  public boolean mayMiss(Predicate<Hello> wanted) {
    return absentees.mayInclude(wanted)
        || singleLeases.mayBeHeldBy(wanted)
        || acquisitions.stream().anyMatch(call -> call.mayGetJobsFor(wanted))
        || late().anyMatch(it -> !it.isSafeToStop() && wanted.test(it.hello()));
  }

  void add(Session session) {
    session.id = ++lastId;
    session.heardMs = loop.nowMs();
    open.put(session.id, session);
    roll.add(session, dueMs(session));
    listed = null;
    Session earlier = newestByMachine.put(MachineIds.of(session.hello()), session);
    session.earlierId = earlier == null ? 0 : earlier.id;
    count = open.size();
    slots += session.hello().getSlots();
    if (session.hello().getReconnect()) {
      reconnects.noteReconnect();
    } else {
      joins++;
    }
    session.tellOfStore();
    onJoin.accept(session);
    if (stopping) {
      session.order(Order.ORDER_MOVE);
    }
  }

  /** It has been heard from. */
  void heard(Session session) {
    roll.setDue(session, dueMs(session));
  }

  /** After this it has missed a renewal, or has been silent for a whole lease. */
  private long dueMs(Session session) {
    return Math.min(session.lapsesAtMs(), session.heardMs + leaseMs);
  }

  void remove(Session session) {
    open.remove(session.id);
    roll.remove(session);
    listed = null;
    newestByMachine.computeIfPresent(
        MachineIds.of(session.hello()), (_, newest) -> newestWithout(session, newest));
    sliceEnds.forget(session);
    statusBytes -= session.status().getSerializedSize();
    busySlots -= session.status().getBusySlots();
    count = open.size();
    slots -= session.hello().getSlots();
    noteGone(session);
    if (!session.retired) {
      gone.add(new Gone(session.hello().getWorker(), loop.nowMs()));
    }
    if (!session.isSafeToStop()) {
      absentees.add(session.hello(), session.heardMs);
    }
  }

  /** A worker that tries a second stream may stay with its first. */
  private @Nullable Session newestWithout(Session ended, Session newest) {
    if (newest.earlierId == ended.id) {
      newest.earlierId = ended.earlierId;
    }
    return newest.equals(ended) ? open.get(ended.earlierId) : newest;
  }

  private void noteGone(Session session) {
    if (!session.retired && session.isMeantToGo()) {
      session.retired = true;
      retirements++;
    }
  }

  private boolean savesMustWait() {
    return partitions.areOverwhelmed()
        || (reconnects.holdsAt(loop.nowMs()) && partitions.wasBehindWithin(SWEEP_MS));
  }

  int renewEveryMs() {
    boolean overloaded = areMany() && overload.holdsAt(loop.nowMs());
    int usual = leaseMs / (overloaded ? RENEWALS_IN_OVERLOAD : RENEWALS_IN_LEASE);
    return slots <= thresholds.smallFleetSlots() ? Math.min(usual, BRISK_RENEWAL_MS) : usual;
  }

  /**
   * How long a checkpoint may wait to share a message. It grows with the workers, until each sends
   * only when it renews.
   */
  int gatherMs() {
    long steps = 2L * count / Math.max(1, thresholds.manyWorkers());
    return (int) Math.min(renewEveryMs(), steps * GATHER_STEP_MS);
  }

  /**
   * How long a worker may put off a renewal, so that it rides on a save or a result. It is 0 while
   * saves wait less than a period, and while renewals are already as rare as is safe. See
   * journal/fewer-exchanges.md.
   */
  int renewWithinMs() {
    int everyMs = renewEveryMs();
    return everyMs == leaseMs / RENEWALS_IN_LEASE && gatherMs() == everyMs ? everyMs * 7 / 5 : 0;
  }

  /**
   * How often a worker tells how its jobs get on. That costs a server the same in any large fleet.
   */
  public int speedEveryMs() {
    return renewEveryMs() * Math.clamp(slots / SLOTS_TOLD_IN_MS / renewEveryMs(), 1, 1_000);
  }

  /** How long an answer may wait for those of other partitions. */
  int answersGatherMs() {
    return areMany() ? partitions.beat().reportsMs() * 3 / 2 : 0;
  }

  /** Sends every worker to another server, now and from now on. */
  public void moveAll() {
    stopping = true;
    open.values().forEach(session -> session.order(Order.ORDER_MOVE));
  }

  /** How many are connected, but not {@link #alive}. */
  public int countLate() {
    return (int) late().count();
  }

  private Stream<Session> late() {
    long heardUntilMs = reading.heardUntilMs();
    return roll.dueBefore(heardUntilMs).stream().filter(it -> !it.isAlive(heardUntilMs));
  }

  /** Those that have not missed a renewal. */
  public Stream<Session> alive() {
    long heardUntilMs = reading.heardUntilMs();
    return open.values().stream().filter(session -> session.isAlive(heardUntilMs));
  }

  /** Those of them whose workers have one of these names. */
  public Stream<Session> aliveNamed(Set<String> names) {
    long heardUntilMs = reading.heardUntilMs();
    return roll.named(names).stream().filter(session -> session.isAlive(heardUntilMs));
  }

  /**
   * Shows each that is {@link #alive} to a visitor, and gives how many were not. A large fleet is
   * walked in slices, since all of it would hold up the loop for tens of milliseconds.
   */
  public CompletableFuture<Integer> visitAlive(Consumer<Session> visitor) {
    if (listed == null) {
      listed = roll.list();
    }
    return new SessionWalk(loop, reading, listed, visitor).start();
  }

  /** Workers that are silent or have lately left unasked. They may just be at another server. */
  public Stream<String> latelyGone() {
    long now = loop.nowMs();
    return Stream.concat(
        late().filter(it -> !it.retired).map(it -> it.hello().getWorker()),
        gone.stream().filter(it -> now - it.atMs < GONE_FOR_MS).map(Gone::worker));
  }

  public Stream<Session> all() {
    return open.values().stream();
  }

  public @Nullable Session find(long id) {
    return open.get(id);
  }

  public Dispatcher dispatcher() {
    return dispatcher;
  }

  /** By its {@link MachineIds}. */
  public @Nullable Session newestOf(String machine) {
    return newestByMachine.get(machine);
  }

  /** Any thread may ask. */
  public int count() {
    return count;
  }

  /** How far this server is behind with reading its workers. Any thread may ask. */
  public long behindMs() {
    return reading.behindMs();
  }

  public boolean areMany() {
    return count >= thresholds.manyWorkers();
  }

  /** New machines, since this server started. */
  public long joins() {
    return joins;
  }

  /** Machines that left as planned, since this server started. */
  public long retirements() {
    return retirements;
  }

  private void sweep() {
    partitions.beat().review(count, slots, Math.clamp(busySlots, 0, slots));
    overload.review(partitions.wasBehindWithin(SWEEP_MS), loop.nowMs());
    reconnects.review(
        cluster.members().stream().filter(Cluster.Member::reachable).count(), count, loop.nowMs());
    absentees.review();
    singleLeases.forgetOld();
    if (toldWhereabouts != store.whereabouts()) {
      toldWhereabouts = store.whereabouts();
      all().forEach(Session::tellOfStore);
    }
    if (board.anyStalled()) {
      absentees.suspectAnyone();
    }
    if (partitions.isBehindBy(Answers.BEHIND_MS)) {
      all().forEach(session -> session.answers.explainDelay());
    }
    long heardUntilMs = reading.heardUntilMs();
    long silentSinceMs = heardUntilMs - leaseMs;
    for (Session session : roll.dueBefore(heardUntilMs)) {
      // A drained machine may be switched off with its stream open.
      noteGone(session);
      if (session.heardMs < silentSinceMs) {
        session.close(Refusal.Kind.UNAVAILABLE.because("Nothing was heard for a whole lease."));
      } else if (count > thresholds.connections() * NEARLY_FULL) {
        session.close(
            Refusal.Kind.UNAVAILABLE.because("A renewal is late, and this server is nearly full."));
      }
    }
    loop.schedule(SWEEP_MS, this::sweep);
  }
}
