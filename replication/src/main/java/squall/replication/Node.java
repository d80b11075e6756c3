package squall.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.platform.Disk;
import squall.platform.Platform;

/** One server's part in the cluster. So far it holds no replica, and refuses every call. */
public final class Node implements Cluster {
  private static final Answer NO_REPLICAS = new Answer.Refused("This server holds no replica.");

  private final NodeConfig config;
  private final Disk disk;

  private Node(NodeConfig config, Disk disk) {
    this.config = config;
    this.disk = disk;
  }

  /** Writes the one-time founding record. Every founder must be given the same settings. */
  public static void found(Disk disk, NodeConfig config, Map<String, ByteString> settings)
      throws IOException {
    if (!disk.list().isEmpty()) {
      throw new IOException("The data folder is not empty.");
    }
  }

  /** Reads the disk and joins in. Throws if the disk is another server's or another version's. */
  public static Node start(Platform platform, NodeConfig config, Machine.Factory machines)
      throws IOException {
    return new Node(config, platform.disk());
  }

  /** Whether this server's replicas have caught up and it can serve. */
  public boolean caughtUp() {
    return false;
  }

  /** Whether a write has failed for lack of room, and is being tried again. */
  public boolean diskFull() {
    return false;
  }

  /** As measured in the last second. */
  public long freeDiskBytes() {
    return disk.freeBytes();
  }

  public Counters counters() {
    return new Counters(0, 0, partitions(), 0, 0, 0, 0, 0, 0, 0);
  }

  public void status(Executor on, Consumer<ClusterView> callback) {
    var view = new ClusterView(config.clusterId(), List.of(), List.of(), false, false, List.of());
    on.execute(() -> callback.accept(view));
  }

  /** Answers once the server is listed. Replicas move to it after it has started. */
  public void addServer(Server server, Executor on, Consumer<Answer> callback) {
    refuse(on, callback);
  }

  /** Answers once the server is leaving, or is known lost. It stays listed until it is empty. */
  public void removeServer(String name, boolean lost, Executor on, Consumer<Answer> callback) {
    refuse(on, callback);
  }

  /** Passes all leadership to other servers, for good. Calls still work until the process ends. */
  public void handOver(long timeoutMs, Executor on, Runnable done) {
    on.execute(done);
  }

  @Override
  public String self() {
    return config.self();
  }

  @Override
  public int partitions() {
    return config.partitions();
  }

  @Override
  public boolean leadsHere(int partition) {
    return false;
  }

  @Override
  public void propose(
      int partition, ByteString command, long timeoutMs, Executor on, Consumer<Answer> callback) {
    refuse(on, callback);
  }

  @Override
  public void query(
      int partition, ByteString query, long timeoutMs, Executor on, Consumer<Answer> callback) {
    refuse(on, callback);
  }

  @Override
  public List<Member> members() {
    return List.of();
  }

  @Override
  public void call(
      String server,
      String service,
      ByteString request,
      long timeoutMs,
      Executor on,
      Consumer<Answer> callback) {
    refuse(on, callback);
  }

  @Override
  public void serve(
      String service, Executor on, BiConsumer<ByteString, Consumer<ByteString>> handler) {}

  @Override
  public Map<String, ByteString> settings() {
    return Map.of();
  }

  @Override
  public void refreshSettings(long timeoutMs, Executor on, Consumer<Answer> callback) {
    refuse(on, callback);
  }

  @Override
  public void changeSetting(
      String key,
      @Nullable ByteString expected,
      @Nullable ByteString value,
      Executor on,
      Consumer<Answer> callback) {
    refuse(on, callback);
  }

  private static void refuse(Executor on, Consumer<Answer> callback) {
    on.execute(() -> callback.accept(NO_REPLICAS));
  }
}
