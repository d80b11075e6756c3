package squall.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Measurements on the real platform. They run only by name: {@code -Dtest=ReplicationTrial}. */
class ReplicationTrial {
  private static final int VALUE_BYTES = 1024;
  private static final int KEYS = 3_000_000;
  private static final int FILL_BYTES = 1000 * VALUE_BYTES;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aPartitionOfThreeGigabytesReachesANewReplicaUnderLoad(@TempDir Path folder)
      throws IOException {
    Tuning tuning = Tuning.DEFAULT.withLog(10_000, 256 << 20);
    try (var cluster = new RealCluster(folder, 1, 1, tuning, (_, _, keys, _) -> new Shelf(keys))) {
      cluster.settle();
      Semaphore window = new Semaphore(8);
      for (int i = 0; i < KEYS / 1000; i++) {
        window.acquireUninterruptibly();
        var _ = cluster.propose(0, 0, command(FILL_BYTES)).thenRun(window::release);
      }
      window.acquireUninterruptibly(8);
      System.out.println("before: " + load(cluster, 1, 500, 40 << 10, after(10)));

      Server second = cluster.newServer();
      cluster.start(1);
      cluster.node(0).addServer(second, Runnable::run, _ -> {});
      Node joining = cluster.node(1);
      BooleanSupplier voting = () -> joining.counters().replicas() == 1 && votes(joining);
      System.out.println("moving: " + load(cluster, 1, 500, 40 << 10, voting));
      System.out.println(cluster.node(0).counters() + "\n" + joining.counters());

      Answer original = cluster.query(0, 0);
      cluster.node(0).handOver(10_000, Runnable::run, () -> {});
      RealCluster.await(() -> joining.leadsHere(0));
      assertThat(cluster.query(1, 0)).isInstanceOf(Answer.Value.class).isEqualTo(original);
    }
  }

  @Test
  void threeServersCommitAtRisingRates(@TempDir Path folder) throws IOException {
    Tuning tuning = Tuning.DEFAULT.withLog(90_000, 1L << 30);
    try (var cluster = new RealCluster(folder, 3, 12, tuning, (_, _, _, _) -> new Shelf(null))) {
      cluster.settle();
      load(cluster, 12, 2400, 1 << 10, after(8));
      for (int kibibytes : List.of(1, 16, 40)) {
        System.out.println(load(cluster, 12, 2400, kibibytes << 10, after(15)));
      }
      IntStream.range(0, 3).forEach(i -> System.out.println(cluster.node(i).counters()));
    }
  }

  /** An open loop through server 0. Latency counts from when each command was due. */
  private String load(
      RealCluster cluster, int partitions, int perSecond, int bytes, BooleanSupplier done) {
    List<ByteString> commands = IntStream.range(0, 1000).mapToObj(_ -> command(bytes)).toList();
    List<Long> nanos = Collections.synchronizedList(new ArrayList<>());
    AtomicInteger failed = new AtomicInteger();
    Duration cpuBefore = cpu();
    long began = System.nanoTime();
    int sent = 0;
    for (; sent % 100 != 0 || !done.getAsBoolean(); sent++) {
      long due = began + TimeUnit.SECONDS.toNanos(sent) / perSecond;
      LockSupport.parkNanos(due - System.nanoTime());
      var _ =
          cluster
              .propose(0, sent % partitions, commands.get(sent % commands.size()))
              .thenAccept(
                  answer -> {
                    failed.addAndGet(answer instanceof Answer.Value ? 0 : 1);
                    nanos.add(System.nanoTime() - due);
                  });
    }
    double seconds = (System.nanoTime() - began) / 1e9;
    int count = sent;
    RealCluster.await(() -> nanos.size() == count);
    Collections.sort(nanos);
    return "%.1f s at %.0f MB/s: p50 %.1f ms, p99 %.1f ms, max %.0f ms, %d of %d failed, %.2f cores"
        .formatted(
            seconds,
            1e-6 * bytes * count / seconds,
            nanos.get(count / 2) / 1e6,
            nanos.get(count * 99 / 100) / 1e6,
            nanos.getLast() / 1e6,
            failed.get(),
            count,
            cpu().minus(cpuBefore).toMillis() / 1e3 / seconds);
  }

  private static boolean votes(Node node) {
    CompletableFuture<ClusterView> view = new CompletableFuture<>();
    node.status(Runnable::run, view::complete);
    return view.join().partitions().getFirst().voters().size() == 2;
  }

  private static BooleanSupplier after(int seconds) {
    long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    return () -> System.nanoTime() >= end;
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private ByteString command(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  /** Cuts commands into values, under keys that wrap around. With no keyspace it keeps nothing. */
  private static final class Shelf implements ReplicatedStateMachine {
    private static final byte[] COUNT = {-1};

    private final @Nullable Keyspace keys;
    private long count;

    Shelf(@Nullable Keyspace keys) {
      this.keys = keys;
      byte[] saved = keys == null ? null : keys.get(COUNT);
      count = saved == null ? 0 : Longs.fromByteArray(saved);
    }

    @Override
    public List<ByteString> apply(long index, ByteString command, boolean wantsAnswer) {
      for (int at = 0; keys != null && at < command.size(); at += VALUE_BYTES) {
        byte[] value = command.substring(at, at + VALUE_BYTES).toByteArray();
        keys.put(Longs.toByteArray(count++ % KEYS), value);
      }
      return List.of(ByteString.EMPTY);
    }

    @Override
    public void query(ByteString query, Consumer<ByteString> answer) {
      CRC32C crc = new CRC32C();
      requireNonNull(keys)
          .scan(
              new byte[0],
              COUNT,
              (key, value) -> {
                crc.update(key);
                crc.update(value);
                return true;
              });
      answer.accept(ByteString.copyFromUtf8(count + " values, checksum " + crc.getValue()));
    }

    @Override
    public boolean wantsSave() {
      return false;
    }

    @Override
    public void save(long releaseThrough) {
      if (keys != null) {
        keys.put(COUNT, Longs.toByteArray(count));
      }
    }

    @Override
    public void lead(Leadership leadership) {}

    @Override
    public void follow() {}
  }
}
