package squall.simulation.cluster;

import io.grpc.Context;
import io.grpc.Status;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import squall.platform.Loop;
import squall.platform.Platform;
import squall.replication.Node;
import squall.replication.NodeConfig;
import squall.replication.ReplicatedStateMachine;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.call.Positions;
import squall.server.call.SocketLoop;
import squall.server.front.Front;
import squall.server.store.StoreAccess;
import squall.simulation.check.Check;

/** One life of a server: the real node and the real front, with no sockets. */
public final class ServerProcess {

  private static final long RESERVE_BYTES = 4 << 10;

  /** Each line may pass its share by a command, and take back the two entries in flight. */
  private static final int BUFFERS_AT_MOST = 4;

  private final Stage stage;
  private final SimServer server;
  private final Node node;
  private final CompletableFuture<Front> front;
  private final Loop transport;
  private final SocketLoop callers;
  private final Set<ServerEnd<?>> calls = new LinkedHashSet<>();

  ServerProcess(Stage stage, SimServer server, Platform platform, NodeConfig config)
      throws IOException {
    this.stage = stage;
    this.server = server;
    Setup setup = stage.setup();
    ReplicatedStateMachine.Factory machines =
        Front.machines(
            setup.partitions(),
            setup.leaseMs(),
            this::isDiskShort,
            this::workersWaitMs,
            stage.audit().comparisons(config.self()));
    node = Node.start(platform, config, stage.audit().watch(config.self(), machines));
    node.setDiskReserve(RESERVE_BYTES);
    Loop loop = node.onClusterTime(platform.newLoop("front"));
    transport = node.onClusterTime(platform.newLoop("transport"));
    callers = SocketLoop.alwaysAwake(transport);
    StoreAccess stores =
        new StoreAccess(config.clusterId(), _ -> stage.bucket(), transport, Positions.NONE);
    front =
        Front.start(loop, node, setup.front(), stores, (_, eventId, body) -> post(eventId, body));
  }

  /** To a receiver that is slow, and sometimes refuses. */
  private CompletableFuture<String> post(String eventId, String body) {
    boolean refuses = stage.oneIn(20);
    if (!refuses) {
      stage.audit().webhooks().taken(eventId, body);
    }
    return CompletableFuture.completedFuture(stage.anyScale(1, 2_000))
        .thenComposeAsync(ms -> Calls.after(transport, ms), transport)
        .thenApply(_ -> refuses ? "HTTP 500" : "");
  }

  public Node node() {
    return node;
  }

  /** Workers that have a stream to it. */
  public int workers() {
    return isListening() ? front.join().workers() : 0;
  }

  public long waitingBytes() {
    return isListening() ? front.join().waitingBytes() : 0;
  }

  /** For callbacks. Like all its loops, it stops when the process does. */
  public Loop loop() {
    return transport;
  }

  boolean isAlive() {
    return equals(server.process());
  }

  public boolean isListening() {
    return front.isDone();
  }

  /** Runs a task where a transport would. It must be listening. */
  void withFront(Consumer<Front> task) {
    transport.execute(
        () -> {
          long waiting = waitingBytes();
          stage
              .trace()
              .require(
                  waiting <= BUFFERS_AT_MOST * stage.setup().bufferBytes(),
                  Check.BOUNDED,
                  "%d bytes wait in %s.",
                  waiting,
                  server);
          // A real transport hands large requests over from another thread.
          Context.ROOT
              .withValue(Caller.LOOP, stage.oneIn(4) ? null : callers)
              .run(() -> task.accept(front.join()));
        });
  }

  void opened(ServerEnd<?> call) {
    calls.add(call);
  }

  void closed(ServerEnd<?> call) {
    calls.remove(call);
  }

  /** Tells callers that the process is gone. */
  void resetConnections() {
    Status reset = Status.UNAVAILABLE.withDescription("The connection was reset.");
    List.copyOf(calls).forEach(call -> call.end(reset.asRuntimeException()));
  }

  private long workersWaitMs() {
    return Math.max(server.entrance().waitMs(), isListening() ? front.join().workersWaitMs() : 0);
  }

  private boolean isDiskShort() {
    return node.diskFull() || node.freeDiskBytes() < RESERVE_BYTES;
  }
}
