package squall.server;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import squall.api.Token;
import squall.core.model.Codecs;
import squall.platform.Bucket;
import squall.platform.sim.SimBucket;
import squall.platform.sim.World;
import squall.replication.Receipt;
import squall.replication.ReplicatedStateMachine;
import squall.server.call.Caller;
import squall.server.call.Positions;
import squall.server.call.SocketLoop;
import squall.server.config.FrontConfig;
import squall.server.front.Front;
import squall.server.host.Divergences;
import squall.server.store.StoreAccess;
import squall.server.webhooks.Poster;

/**
 * Real fronts and real partitions on simulated time, with no replication between them. Server n
 * leads partitions n, n + servers, and so on. Calls look like {@code cluster.call(
 * cluster.front(0).leases()::acquire, request)}, and time passes only while one is awaited.
 */
public final class TestCluster {
  public static final FrontConfig DEFAULTS = new FrontConfig(30_000, 0, 256 << 20);

  private static final long PATIENCE_MS = 600_000;

  final List<TestClusterPort> servers = new ArrayList<>();
  final List<FakePartition> partitions = new ArrayList<>();
  final Map<String, ByteString> settings = new HashMap<>();
  final Map<Long, Receipt> receipts = new HashMap<>();
  final BitSet cramped = new BitSet();
  boolean directoryDown;
  boolean mayBeCopy;
  int leadersMoved;

  private final Map<String, SimBucket> buckets = new HashMap<>();
  private final Set<Integer> lackingStore = new HashSet<>();
  private final World world;
  private final List<Front> fronts;
  private final Map<Integer, SocketLoop> callersLoops = new HashMap<>();
  private Token token = Token.newBuilder().setName("tester").build();
  private boolean diskShort;
  private long storeMs;
  private Optional<String> position = Optional.empty();

  /** Three servers and four partitions. */
  private Poster poster = (_, _, _) -> new CompletableFuture<>();

  public TestCluster() {
    this(1, 3, 4, DEFAULTS);
  }

  public TestCluster(long seed, int serverCount, int partitionCount, FrontConfig config) {
    this(seed, serverCount, partitionCount, _ -> config);
  }

  /** With each server's own settings. */
  public TestCluster(
      long seed, int serverCount, int partitionCount, IntFunction<FrontConfig> configs) {
    world = new World(seed);
    ReplicatedStateMachine.Factory machines =
        Front.machines(
            partitionCount,
            configs.apply(0).leaseMs(),
            () -> diskShort,
            () -> 0,
            new Divergences("only"));
    for (int number = 0; number < partitionCount; number++) {
      partitions.add(new FakePartition(number, world.newLoop("partition " + number), machines));
    }
    for (int number = 0; number < serverCount; number++) {
      servers.add(new TestClusterPort(this, number));
    }
    fronts =
        servers.stream()
            .map(
                server ->
                    Front.start(
                        world.newLoop(server.self()),
                        server,
                        configs.apply(servers.indexOf(server)),
                        new StoreAccess(
                            "test " + seed,
                            location -> open(location.getUrl(), servers.indexOf(server)),
                            this::reachStore,
                            new FixedPosition()),
                        (webhook, eventId, body) -> poster.post(webhook, eventId, body)))
            .toList()
            .stream()
            .map(this::await)
            .toList();
    advance(50);
  }

  public World world() {
    return world;
  }

  /** The number wraps around, so that a counter takes the servers in turn. */
  public Front front(int number) {
    return fronts.get(number % fronts.size());
  }

  /** Has a method of that front called as a transport would: on a loop that reads its sockets. */
  public <Q, R> BiConsumer<Q, StreamObserver<R>> onCallersLoop(
      int front, BiConsumer<Q, StreamObserver<R>> method) {
    SocketLoop callers =
        callersLoops.computeIfAbsent(
            front % fronts.size(), it -> SocketLoop.alwaysAwake(world.newLoop("callers " + it)));
    return (request, caller) ->
        callers
            .loop()
            .execute(
                Context.current()
                    .withValue(Caller.LOOP, callers)
                    .wrap(() -> method.accept(request, caller)));
  }

  public FakePartition partition(int number) {
    return partitions.get(number);
  }

  /** Takes on what a restore would, but for the jobs. */
  public void inherit(TestCluster original) {
    settings.putAll(original.settings);
    buckets.putAll(original.buckets);
  }

  /** Each partition counts as led by the next server. */
  public void moveLeaders() {
    leadersMoved++;
  }

  /** Boots every partition on a copy of its log, on other machines. */
  public void runOnCopies() {
    mayBeCopy = true;
    partitions.forEach(partition -> partition.copy().run());
  }

  /** How long each request to a store takes from now on. */
  public void setStoreMs(long ms) {
    storeMs = ms;
  }

  private void reachStore(Runnable request) {
    world.after(storeMs, request);
  }

  /** From now on, as if it had lost its mount. */
  public void setLacksStore(int server) {
    lackingStore.add(server);
  }

  /** From now on, a server finds an empty folder of its own at this URL. */
  public SimBucket unmount(int server, String url) {
    return bucket(server + url);
  }

  private Bucket open(String url, int server) {
    return Reflection.newProxy(
        Bucket.class,
        (_, method, arguments) -> {
          if (lackingStore.contains(server) && method.getExceptionTypes().length > 0) {
            throw new IOException("It is not mounted");
          }
          try {
            return method.invoke(buckets.getOrDefault(server + url, bucket(url)), arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }

  /** What a store with this URL is. */
  public SimBucket bucket(String url) {
    return buckets.computeIfAbsent(url, _ -> new SimBucket(world));
  }

  /** Who makes the calls from now on. */
  public void setPoster(Poster poster) {
    this.poster = poster;
  }

  public void useToken(Token token) {
    this.token = token;
  }

  public void setDiskShort(boolean diskShort) {
    this.diskShort = diskShort;
  }

  /** Only what the server says of its disk. The test takes down the partitions that would stop. */
  public void setDiskFull(int server, boolean diskFull) {
    servers.get(server).diskFull = diskFull;
  }

  /** Most of the partition's disks are below half their reserve. */
  public void setCramped(int partition, boolean isCramped) {
    cramped.set(partition, isCramped);
  }

  /** A deaf server ignores the other servers' calls, though it still reaches the partitions. */
  public void setDeaf(int server, boolean deaf) {
    servers.get(server).deaf = deaf;
  }

  /** A blind server can read no partition, though its entries still commit. */
  public void setBlind(int server, boolean blind) {
    servers.get(server).blind = blind;
  }

  /** How long this server's entries take to reach their partitions from now on. */
  public void setEntryDelayMs(int server, long ms) {
    servers.get(server).entryDelayMs = ms;
  }

  /** No server can then refresh its settings. */
  public void setDirectoryDown(boolean down) {
    directoryDown = down;
  }

  public void advance(long ms) {
    world.runFor(ms);
  }

  /** Makes a call and waits for its answer. A refusal is thrown as a StatusRuntimeException. */
  public <Q, R> R call(BiConsumer<Q, StreamObserver<R>> method, Q request) {
    return await(start(method, request));
  }

  /** Makes a call that must be refused, and gives the refusal. */
  public <Q, R> StatusRuntimeException refusal(BiConsumer<Q, StreamObserver<R>> method, Q request) {
    try {
      throw new AssertionError("The call was answered: " + call(method, request));
    } catch (StatusRuntimeException refusal) {
      return refusal;
    }
  }

  /** Starts a call, without letting any time pass. */
  public <Q, R> CompletableFuture<R> start(BiConsumer<Q, StreamObserver<R>> method, Q request) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    StreamObserver<R> caller =
        new StreamObserver<>() {
          @Override
          public void onNext(R value) {
            reply.complete(asReceived(value));
          }

          @Override
          public void onError(Throwable failure) {
            reply.completeExceptionally(failure);
          }

          @Override
          public void onCompleted() {}
        };
    Context.current().withValue(Caller.TOKEN, token).run(() -> method.accept(request, caller));
    return reply;
  }

  /** A service may leave part of its reply as bytes. */
  @SuppressWarnings("unchecked") // A message's own parser gives its own type.
  private static <R> R asReceived(R reply) {
    return reply instanceof Message sent && !sent.getUnknownFields().asMap().isEmpty()
        ? (R) Codecs.parse(sent.getParserForType(), sent.toByteString())
        : reply;
  }

  /** Lets time pass until a future is done, and throws its failure as it is. */
  public <T> T await(CompletableFuture<T> future) {
    if (!world.runUntil(future::isDone, PATIENCE_MS)) {
      throw new AssertionError("There was no answer in " + PATIENCE_MS + " ms");
    }
    if (future.isCompletedExceptionally()
        && future.exceptionNow() instanceof RuntimeException failure) {
      throw failure;
    }
    return future.join();
  }

  /** From now on, an answer that names an object waits until the store holds a position. */
  public void issuePositions() {
    position = Optional.of("position");
  }

  private final class FixedPosition implements Positions {
    @Override
    public Optional<String> issue(int mostParts) {
      return position;
    }

    @Override
    public void require(String position) {}
  }
}
