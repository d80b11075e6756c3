package squall.server.route;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import squall.core.model.Codecs;
import squall.core.model.FlatLeases;
import squall.core.model.JobId;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.server.call.Refusal;
import squall.server.call.SocketLoop;
import squall.server.config.FrontConfig;

/**
 * How one loop reaches the partitions, wherever they are led. The front's loop has one, and so has
 * each of the callers' loops. Its futures complete on its loop. They fail after at most a few
 * seconds, and with a {@link Refusal} unless a reply could not be built or read.
 */
public final class Partitions {
  private static final int QUERY_TIMEOUT_MS = 4_000;
  private static final int REVIEW_MS = 100;
  private static final int QUEUEING_MS = 60;

  /** Callers alone keep entries at 200 to 330 ms. See journal/who-gives-way.md. */
  private static final int OVERWHELMED_MS = 400;

  /** The quickest time is forgotten by a millisecond a second. */
  private static final double FORGOTTEN_IN_REVIEW_MS = REVIEW_MS / 1000.0;

  /** A query is small, but its answer need not be. */
  private static final int MAX_QUERIES = 50_000;

  private final Cluster cluster;
  private final Loop loop;
  private final FrontConfig config;
  private final HintListener hints;
  private final Linger beat;
  private final Timetable timetable;
  private final Buffers buffers = new Buffers();
  private final List<PartitionBatcher> links;
  private final List<Partitions> ofCallers = new CopyOnWriteArrayList<>();
  private long gatheredLeftMs = Long.MIN_VALUE;
  private int queries;
  private volatile long entryMs;
  private volatile long usualEntryMs;
  private double quickestMs = Double.MAX_VALUE;

  public Partitions(Cluster cluster, Loop loop, FrontConfig config, HintListener hints) {
    Linger beat = new Linger(loop, cluster.partitions(), config.thresholds().manyWorkers());
    this(cluster, loop, config, hints, beat, beat::at);
    loop.execute(this::reviewBeat);
  }

  private Partitions(
      Cluster cluster,
      Loop loop,
      FrontConfig config,
      HintListener hints,
      Linger beat,
      Timetable timetable) {
    this.cluster = cluster;
    this.loop = loop;
    this.config = config;
    this.hints = hints;
    this.beat = beat;
    this.timetable = timetable;
    links =
        IntStream.range(0, cluster.partitions())
            .mapToObj(
                partition ->
                    new PartitionBatcher(
                        partition, cluster, loop, config, beat, timetable, buffers, hints))
            .toList();
    loop.execute(this::review);
  }

  /** Makes the way from a callers' loop, on the same beat as this one. Any thread may call. */
  public Partitions from(SocketLoop callers) {
    var relayed = new RelayedHints(hints, loop);
    var own =
        new Partitions(
            cluster, callers.loop(), config, relayed, beat, new RestingTimetable(callers, beat));
    ofCallers.add(own);
    return own;
  }

  /** Any thread may ask. */
  public int count() {
    return links.size();
  }

  public Loop loop() {
    return loop;
  }

  public Linger beat() {
    return beat;
  }

  /** How long the partitions now take over an entry, on average. Any thread may ask. */
  public long entryMs() {
    return entryMs;
  }

  /** The same, but a few slow partitions do not raise it. Any thread may ask. */
  public long usualEntryMs() {
    return usualEntryMs;
  }

  /** Whether a partition that has a leader has lately been slow to commit. */
  public boolean wasBehindWithin(long ms) {
    return links.stream().anyMatch(link -> !link.leaderless && link.slowAtMs > loop.nowMs() - ms);
  }

  /** Whether an entry has been in flight for so long. */
  public boolean isBehindBy(int ms) {
    return links.stream().anyMatch(link -> link.hasEntryOlderThan(ms));
  }

  /** Whether entries take far longer just now than they can, as behind a disk at its limit. */
  public boolean areQueueing() {
    return entryMs > Math.max(QUEUEING_MS, 2 * quickestMs);
  }

  /** Whether they are too slow though callers have been held back, or most have no leader. */
  public boolean areOverwhelmed() {
    return entryMs > OVERWHELMED_MS || mostAreLeaderless();
  }

  public boolean mostAreLeaderless() {
    return links.stream().filter(link -> link.leaderless).count() > links.size() / 2;
  }

  /** Whether any entry has lately been slow to commit. */
  public boolean wasSlowWithin(long ms) {
    return links.stream().anyMatch(link -> link.slowAtMs > loop.nowMs() - ms);
  }

  public void send(int partition, PartitionCommand command) {
    links.get(partition).send(command);
  }

  /** Where the partitions take turns, it does not wait for that one's. Such must be few. */
  public void sendOutOfTurn(int partition, PartitionCommand command) {
    links.get(partition).send(command, beat.isLarge() ? Traffic.ACTIONS : command.traffic());
  }

  /** Extends leases, of any partitions. */
  public void renew(FlatLeases leases, RenewalListener listener) {
    long now = loop.nowMs();
    for (int i = 0; i < leases.count(); i++) {
      links
          .get(JobId.partition(leases.batch(i), leases.index(i), count()))
          .renew(leases.batch(i), leases.index(i), leases.epoch(i), listener, now);
    }
  }

  public void report(CheckedReport report, ReportListener listener, long reportId) {
    links.get(report.job().partition(count())).report(report, listener, reportId, loop.nowMs());
  }

  /** Sends an order that is harmless to repeat, again if its leader changes meanwhile. */
  public CompletableFuture<OrderReply> order(int partition, Order order) {
    return order(partition, order, true);
  }

  /** Sends an order that must not be applied twice. */
  public CompletableFuture<OrderReply> orderOnce(int partition, Order order) {
    return order(partition, order, false);
  }

  private CompletableFuture<OrderReply> order(int partition, Order order, boolean repeatable) {
    CompletableFuture<OrderReply> reply = new CompletableFuture<>();
    send(partition, new PartitionCommand.Ask(order, repeatable, Reply.completing(reply)));
    return reply;
  }

  /** From 0 when submissions to a partition flow freely, to 1 when no more should be taken. */
  public double submitPressure(int partition) {
    return links.get(partition).submitPressure();
  }

  /** Of commands that have yet to be sent, to all partitions. */
  public long waitingBytes() {
    return links.stream().mapToLong(PartitionBatcher::waitingBytes).sum();
  }

  /** Of the buffers of commands that have yet to be answered. */
  public long heldBytes() {
    return buffers.heldBytes();
  }

  public CompletableFuture<QueryReply> query(int partition, Query query) {
    return query(partition, () -> query, this::onBeat);
  }

  /** A query that leaves at once, and whose answer may be out of date. */
  public CompletableFuture<QueryReply> peek(int partition, Query query) {
    CompletableFuture<QueryReply> reply = new CompletableFuture<>();
    cluster.peek(
        partition, query.toByteString(), QUERY_TIMEOUT_MS, loop, it -> take(partition, it, reply));
    return reply;
  }

  /** Makes the query when it leaves. All such queries leave together, at most once in a beat. */
  public CompletableFuture<QueryReply> query(int partition, Supplier<Query> query) {
    return query(partition, query, this::gather);
  }

  private void gather(Runnable task) {
    long beatMs = beat.next(Math.max(timetable.arrivalMs(loop.nowMs()), gatheredLeftMs + 1));
    timetable.at(
        beatMs,
        () -> {
          gatheredLeftMs = beatMs;
          task.run();
        });
  }

  private CompletableFuture<QueryReply> query(int partition, Supplier<Query> query, Executor when) {
    if (queries >= MAX_QUERIES) {
      return CompletableFuture.failedFuture(
          Refusal.overloaded("This server has too many reads waiting.", 500, loop.random()));
    }
    queries++;
    CompletableFuture<QueryReply> reply = new CompletableFuture<>();
    when.execute(() -> ask(partition, query.get(), reply));
    return reply;
  }

  private void onBeat(Runnable task) {
    long now = loop.nowMs();
    if (beat.next(now) == now) {
      task.run();
    } else {
      timetable.at(beat.next(now), task);
    }
  }

  private void ask(int partition, Query query, CompletableFuture<QueryReply> reply) {
    cluster.query(
        partition,
        query.toByteString(),
        QUERY_TIMEOUT_MS,
        loop,
        answer -> {
          queries--;
          take(partition, answer, reply);
        });
  }

  private static void take(int partition, Answer answer, CompletableFuture<QueryReply> reply) {
    switch (answer) {
      case Answer.Value(var bytes) ->
          reply.completeAsync(() -> read(partition, bytes), Runnable::run);
      case Answer.Refused(String why) -> reply.completeExceptionally(silent(partition, why));
      case Answer.Unknown(String why) -> reply.completeExceptionally(silent(partition, why));
    }
  }

  private static QueryReply read(int partition, ByteString bytes) {
    QueryReply reply = Codecs.parse(QueryReply.parser(), bytes);
    checkState(
        !reply.getFailed(), "Partition %s could not reply. See its leader's log.", partition);
    return reply;
  }

  private static Refusal silent(int partition, String reason) {
    return Refusal.Kind.UNAVAILABLE.because(
        "Partition %d did not answer (%s). Try again; `squall cluster status` may say why."
            .formatted(partition, reason));
  }

  /** Only on the front's loop. */
  private void reviewBeat() {
    beat.noteEntryMs(entryMs);
    cluster.setCallsComeInWaves(beat.callsComeInWaves());
    loop.schedule(REVIEW_MS, this::reviewBeat);
  }

  private void review() {
    links.forEach(PartitionBatcher::review);
    long ownMs = links.stream().mapToLong(PartitionBatcher::entryMs).sum() / links.size();
    entryMs = ofCallers.stream().mapToLong(Partitions::entryMs).reduce(ownMs, Math::max);
    usualEntryMs =
        ofCallers.stream()
            .mapToLong(Partitions::usualEntryMs)
            .reduce(UsualEntry.ms(links), Math::max);
    if (entryMs > 0) {
      quickestMs = Math.min((double) entryMs, quickestMs + FORGOTTEN_IN_REVIEW_MS);
    }
    loop.schedule(REVIEW_MS, this::review);
  }
}
