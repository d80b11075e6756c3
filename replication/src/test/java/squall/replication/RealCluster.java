package squall.replication;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import squall.platform.real.FileDisk;
import squall.platform.real.PeerSettings;
import squall.platform.real.RealPlatform;

/** Servers in this process, on real threads, sockets, files and RocksDB. */
final class RealCluster implements Closeable {
  static final int PROTOCOL = 9;

  private record Running(RealPlatform platform, Node node) {}

  private final Path folder;
  private final int partitions;
  private final Tuning tuning;
  private final ReplicatedStateMachine.Factory machines;
  private final List<Server> servers = new ArrayList<>();
  private final Map<Integer, Running> running = new HashMap<>();

  RealCluster(
      Path folder,
      int founders,
      int partitions,
      Tuning tuning,
      ReplicatedStateMachine.Factory machines)
      throws IOException {
    this.folder = folder;
    this.partitions = partitions;
    this.tuning = tuning;
    this.machines = machines;
    for (int i = 0; i < founders; i++) {
      newServer();
    }
    for (int i = 0; i < founders; i++) {
      Node.found(new FileDisk(data(i)), config(i), Map.of());
      start(i);
    }
  }

  Server newServer() throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      servers.add(new Server("s" + servers.size(), "", "127.0.0.1:" + free.getLocalPort(), ""));
    }
    return servers.getLast();
  }

  Path data(int server) {
    return folder.resolve("s" + server);
  }

  Node node(int server) {
    return requireNonNull(running.get(server)).node();
  }

  void start(int server) throws IOException {
    start(server, PROTOCOL);
  }

  void start(int server, int protocol) throws IOException {
    String address = servers.get(server).peerAddress();
    var platform =
        new RealPlatform(
            data(server), new PeerSettings("test", "secret", protocol, address, address, null));
    running.put(server, new Running(platform, Node.start(platform, config(server), machines)));
  }

  void stop(int server) throws IOException {
    requireNonNull(running.remove(server)).platform().close();
  }

  CompletableFuture<Answer> propose(int via, int partition, ByteString command) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    node(via).propose(partition, command, 30_000, Runnable::run, answer::complete);
    return answer;
  }

  Answer query(int via, int partition) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    node(via).query(partition, ByteString.EMPTY, 120_000, Runnable::run, answer::complete);
    return answer.join();
  }

  /** Until every running server has caught up and the leaders are even. */
  void settle() {
    await(() -> running.values().stream().map(Running::node).allMatch(RealCluster::settled));
  }

  static void await(BooleanSupplier condition) {
    for (int tries = 0; !condition.getAsBoolean(); tries++) {
      if (tries == 6000) {
        throw new AssertionError("not within five minutes");
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
    }
  }

  @Override
  public void close() throws IOException {
    for (int server : List.copyOf(running.keySet())) {
      stop(server);
    }
  }

  static ClusterView view(Node node) {
    CompletableFuture<ClusterView> view = new CompletableFuture<>();
    node.status(Runnable::run, view::complete);
    return view.join();
  }

  private static boolean settled(Node node) {
    return node.caughtUp() && view(node).balanced();
  }

  private NodeConfig config(int server) {
    return new NodeConfig("test", "s" + server, servers, partitions, 3, tuning);
  }
}
