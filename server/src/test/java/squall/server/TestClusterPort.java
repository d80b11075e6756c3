package squall.server;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.replication.Receipt;

/** One server's way into a {@link TestCluster}. Every message takes a millisecond or two. */
final class TestClusterPort implements Cluster {
  private static final Answer DONE = new Answer.Value(ByteString.EMPTY);
  private static final long PATIENCE_MS = 30_000;

  private final TestCluster all;
  private final int number;
  private final Map<String, BiConsumer<ByteString, Consumer<ByteString>>> services =
      new HashMap<>();

  /** It answers no call of another server, though they still take it for reachable. */
  boolean deaf;

  boolean diskFull;

  /** Its queries reach no partition. */
  boolean blind;

  /** How long each of its entries is on the way. */
  long entryDelayMs;

  TestClusterPort(TestCluster all, int number) {
    this.all = all;
    this.number = number;
  }

  @Override
  public String self() {
    return "s" + number;
  }

  @Override
  public int partitions() {
    return all.partitions.size();
  }

  @Override
  public boolean leadsHere(int partition) {
    return (partition + all.leadersMoved) % all.servers.size() == number;
  }

  @Override
  public List<Integer> heldHere() {
    return IntStream.range(0, partitions()).boxed().toList();
  }

  @Override
  public void propose(
      int partition, ByteString command, long timeoutMs, Executor on, Consumer<Answer> callback) {
    carry(partition, command, once(timeoutMs, on, callback));
  }

  /** Only a partition that is down loses a command. */
  @Override
  public void proposePatiently(
      int partition, ByteString command, long timeoutMs, Executor on, Consumer<Answer> callback) {
    long patienceMs = all.partition(partition).isDown() ? 0 : PATIENCE_MS;
    carry(partition, command, once(timeoutMs + patienceMs, on, callback));
  }

  private void carry(int partition, ByteString command, Consumer<Answer> answer) {
    Runnable send = () -> travel(() -> all.partition(partition).propose(command, answer));
    if (entryDelayMs > 0) {
      all.world().after(entryDelayMs, send);
    } else {
      send.run();
    }
  }

  @Override
  public void query(
      int partition, ByteString query, long timeoutMs, Executor on, Consumer<Answer> callback) {
    Consumer<Answer> answer = once(timeoutMs, on, callback);
    if (!blind) {
      travel(() -> all.partition(partition).query(query, answer));
    }
  }

  @Override
  public List<String> crampedDisks(int partition) {
    return all.cramped.get(partition) ? List.of("s0", "s1") : List.of();
  }

  @Override
  public boolean hasGoneBack() {
    return false;
  }

  @Override
  public boolean mayBeCopy() {
    return all.mayBeCopy;
  }

  @Override
  public void confirmNoCopy(Executor on, Runnable done) {
    all.mayBeCopy = false;
    on.execute(done);
  }

  @Override
  public boolean hearsMostOfTheDirectory() {
    return true;
  }

  @Override
  public boolean isSlow() {
    return false;
  }

  @Override
  public List<Member> members() {
    return all.servers.stream()
        .map(
            server ->
                new Member(server.self(), "http://" + server.self(), "", "", true, server.diskFull))
        .toList();
  }

  @Override
  public void call(
      String server,
      String service,
      ByteString request,
      long timeoutMs,
      Executor on,
      Consumer<Answer> callback) {
    Consumer<Answer> answer = once(timeoutMs, on, callback);
    TestClusterPort to = all.servers.stream().filter(s -> s.self().equals(server)).findAny().get();
    if (!to.deaf) {
      travel(
          () ->
              Objects.requireNonNull(to.services.get(service))
                  .accept(request, reply -> answer.accept(new Answer.Value(reply))));
    }
  }

  @Override
  public void serve(
      String service, Executor on, BiConsumer<ByteString, Consumer<ByteString>> handler) {
    services.put(service, (request, reply) -> on.execute(() -> handler.accept(request, reply)));
  }

  @Override
  public Map<String, ByteString> settings() {
    return Map.copyOf(all.settings);
  }

  @Override
  public void refreshSettings(long timeoutMs, Executor on, Consumer<Answer> callback) {
    Consumer<Answer> answer = once(timeoutMs, on, callback);
    if (!all.directoryDown) {
      answer.accept(DONE);
    }
  }

  @Override
  public void changeSetting(
      String key,
      @Nullable ByteString expected,
      @Nullable ByteString value,
      Receipt receipt,
      Executor on,
      Consumer<Answer> callback) {
    if (all.receipts.containsValue(receipt)) {
      travel(() -> on.execute(() -> callback.accept(DONE)));
      return;
    }
    boolean unchanged = Objects.equals(all.settings.get(key), expected);
    if (unchanged && value == null) {
      all.settings.remove(key);
    } else if (unchanged && value != null) {
      all.settings.put(key, value);
    }
    if (unchanged && receipt.key() != 0) {
      all.receipts.put(receipt.key(), receipt);
    }
    Answer answer = unchanged ? DONE : new Answer.Refused("it has changed");
    travel(() -> on.execute(() -> callback.accept(answer)));
  }

  @Override
  public Optional<Receipt> receipt(long key) {
    return Optional.ofNullable(all.receipts.get(key));
  }

  /** Takes an answer back to the caller, who gets the first of that and a timeout. */
  private Consumer<Answer> once(long timeoutMs, Executor on, Consumer<Answer> callback) {
    CompletableFuture<Answer> first = new CompletableFuture<>();
    var _ = first.thenAccept(answer -> on.execute(() -> callback.accept(answer)));
    all.world().after(timeoutMs, () -> first.complete(new Answer.Unknown("timed out")));
    return answer -> travel(() -> first.complete(answer));
  }

  private void travel(Runnable arrival) {
    all.world().after(all.world().random().nextInt(1, 3), arrival);
  }
}
