package trial;

import io.microraft.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;

/** One Raft group in one process, in real time, with 1.3 ms of delay each way. */
final class Group {
  record Peer(int n) implements RaftEndpoint { public Object getId() { return n; } }
  static final List<RaftEndpoint> FOUNDERS = List.of(new Peer(0), new Peer(1), new Peer(2));
  enum Flush { INSTANT, ASYNC_NAIVE, ASYNC_FOLLOWER_HOLDS, ASYNC_BOTH_HOLD }

  final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
  final AtomicLong acked = new AtomicLong(), refused = new AtomicLong(), ackedEarly = new AtomicLong();
  final List<Long> latencies = Collections.synchronizedList(new ArrayList<>());
  final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  int snapshotEvery = 1_000_000;
  boolean backfill;
  Flush flush = Flush.INSTANT;

  Node leader() {
    for (Node n : nodes.values()) if (n.id.equals(n.raft.getTerm().getLeaderEndpoint())) return n;
    return null;
  }
  Node awaitLeader() {
    for (Node l; ; sleep(5)) if ((l = leader()) != null) return l;
  }
  Node start(Node n) { n.build(); nodes.put(n.id.n(), n); n.raft.start().join(); return n; }
  Node.Disk stop(int id) { Node n = nodes.remove(id); n.raft.terminate().join(); return n.disk.copy(); }
  void transfer(int to) {
    awaitLeader().raft.transferLeadership(new Peer(to)).join();
    await(10, () -> leader() == nodes.get(to));
  }
  void write(int count) {
    for (int i = 0; i < count; i += 500) {
      CompletableFuture<?> last = null;
      Node l = awaitLeader();
      for (int j = 0; j < 500; j++) last = l.raft.replicate(new byte[16]);
      last.join();
    }
  }
  /** Open loop, 500 entries a second. */
  Future<?> load(int bytes) {
    return timer.scheduleAtFixedRate(() -> {
      Node l = leader();
      if (l == null) { refused.incrementAndGet(); return; }
      byte[] op = new byte[bytes];
      ThreadLocalRandom.current().nextBytes(op);
      long t = System.nanoTime();
      l.raft.replicate(op).whenComplete((r, e) -> {
        if (e != null) { refused.incrementAndGet(); return; }
        acked.incrementAndGet();
        latencies.add(System.nanoTime() - t);
        if (nodes.values().stream().filter(n -> n.durable >= r.getCommitIndex()).count() < 2) ackedEarly.incrementAndGet();
      });
    }, 0, 2, TimeUnit.MILLISECONDS);
  }
  String stats() {
    long[] v = new ArrayList<>(latencies).stream().mapToLong(x -> x).sorted().toArray();
    return "acked=%d refused=%d p50=%.1f p99=%.1f max=%.0f ms".formatted(acked.get(), refused.get(),
        v[v.length / 2] / 1e6, v[v.length * 99 / 100] / 1e6, v[v.length - 1] / 1e6);
  }
  String catchUp(Node n, int limit) {
    return await(limit, () -> leader() instanceof Node l && n.applied >= l.applied - 50);
  }
  static String await(int seconds, BooleanSupplier done) {
    long t = System.nanoTime();
    for (; !done.getAsBoolean(); sleep(5)) if (System.nanoTime() - t > seconds * 1e9) return "NOT in " + seconds + " s";
    return "%.2f s".formatted((System.nanoTime() - t) / 1e9);
  }
  static void sleep(long ms) {
    try { Thread.sleep(ms); } catch (InterruptedException e) { throw new IllegalStateException(e); }
  }
}
