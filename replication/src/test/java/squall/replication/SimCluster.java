package squall.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;
import squall.platform.Platform;
import squall.platform.sim.Host;
import squall.platform.sim.World;
import squall.replication.ClusterView.PartitionView;

/** Servers named a, b, c and so on, with audited ledgers, in a simulated world. */
final class SimCluster {
  static final long CALL_MS = 3000;
  private static final int KEPT_COMMANDS = 64;

  /** One server, through all its starts. */
  final class Box {
    final String name;
    final Host host;
    final Server server;
    private final Map<Integer, HashChainMachine> ledgers = new HashMap<>();
    private @Nullable Node node;

    private Box(String name, String address, String zone) {
      this.name = name;
      this.host = world.addHost(address);
      this.server = new Server(name, "http://" + address, address, zone);
    }

    Node node() {
      return requireNonNull(node);
    }

    HashChainMachine ledger(int partition) {
      return requireNonNull(ledgers.get(partition));
    }

    void start() {
      ledgers.clear();
      host.start(unchecked(platform -> node = Node.start(platform, config(), this::open)));
    }

    void kill() {
      host.crash(Host.Crash.KILL);
    }

    /** Its peers are not told. */
    void losePower() {
      host.crash(Host.Crash.POWER_LOSS);
    }

    void restartEmpty() {
      losePower();
      host.disk().wipe();
      start();
    }

    /** The log's files, oldest first. */
    List<String> segments() {
      return host.disk().fileNames().stream().filter(name -> name.startsWith("log-")).toList();
    }

    NodeConfig config() {
      List<Server> seeds = new ArrayList<>(founders);
      if (!seeds.contains(server)) {
        seeds.removeIf(seed -> seed.name().equals(name));
        seeds.add(server);
      }
      return new NodeConfig("test", name, seeds, audits.size(), replicas, tuning);
    }

    ClusterView view() {
      return await(done -> node().status(clients, done));
    }

    private ReplicatedStateMachine open(
        int partition, Loop loop, Keyspace state, ReplicatedStateMachine.CommandLog log) {
      HashChainMachine ledger =
          new HashChainMachine(state, log, KEPT_COMMANDS, audits.get(partition));
      ledgers.put(partition, ledger);
      return ledger;
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private interface Main {
    void run(Platform platform) throws IOException;
  }

  final World world;
  final Loop clients;
  final List<Audit> audits;
  private final Map<String, Box> boxes = new LinkedHashMap<>();
  private final List<Server> founders;
  private final int replicas;
  private final Tuning tuning;
  private long commands;

  /** Founds a server for each zone given, and starts none. */
  SimCluster(long seed, List<String> zones, int partitions, int replicas, Tuning tuning) {
    this.world = new World(seed);
    this.clients = world.newLoop("clients");
    this.audits = IntStream.range(0, partitions).mapToObj(_ -> new Audit()).toList();
    this.replicas = replicas;
    this.tuning = tuning;
    this.founders = zones.stream().map(zone -> newBox(zone).server).toList();
    Map<String, ByteString> settings = Map.of("founded", ByteString.copyFromUtf8("yes"));
    for (Box box : boxes()) {
      box.host.start(unchecked(platform -> Node.found(platform.disk(), box.config(), settings)));
      box.losePower();
    }
  }

  /** Founded, started and settled, with tiny limits. */
  static SimCluster of(int servers, int partitions, int replicas) {
    return of(servers, partitions, replicas, Tuning.TINY);
  }

  static SimCluster of(int servers, int partitions, int replicas, Tuning tuning) {
    List<String> zones = IntStream.range(0, servers).mapToObj(_ -> "").toList();
    SimCluster cluster = new SimCluster(1, zones, partitions, replicas, tuning);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    return cluster;
  }

  /** The same founders in a world of their own, none of them started. */
  SimCluster elsewhere() {
    List<String> zones = founders.stream().map(Server::zone).toList();
    SimCluster other = new SimCluster(2, zones, audits.size(), replicas, tuning);
    other.commands = Integer.MAX_VALUE;
    return other;
  }

  /** A machine with an empty disk, which the cluster does not know yet. */
  Box newBox(String zone) {
    String name = String.valueOf((char) ('a' + boxes.size()));
    return newBox(name, name, zone);
  }

  /** It takes the place of any earlier one of that name. */
  Box newBox(String name, String address, String zone) {
    Box box = new Box(name, address, zone);
    boxes.put(name, box);
    return box;
  }

  List<Box> boxes() {
    return List.copyOf(boxes.values());
  }

  Box box(String name) {
    return requireNonNull(boxes.get(name));
  }

  List<Box> running() {
    return boxes().stream().filter(box -> box.host.isUp() && !box.host.isPaused()).toList();
  }

  Box leader(int partition) {
    BooleanSupplier one = () -> leaders(partition).size() == 1;
    assertThat(world.runUntil(one, 10_000)).as("one leader of %s", partition).isTrue();
    return leaders(partition).getFirst();
  }

  List<Box> leaders(int partition) {
    return running().stream().filter(box -> box.node().leadsHere(partition)).toList();
  }

  List<Box> others(Box... but) {
    return boxes().stream().filter(box -> !List.of(but).contains(box)).toList();
  }

  void propose(Box via, int partition, int bytes, Consumer<Answer> callback) {
    ByteString numbered = nextCommand(bytes);
    Consumer<Answer> audited = audits.get(partition).proposal(numbered).andThen(callback);
    via.node().propose(partition, numbered, CALL_MS, clients, audited);
  }

  void proposePatiently(Box via, int partition, long timeoutMs, Consumer<Answer> callback) {
    ByteString numbered = nextCommand(100);
    Consumer<Answer> audited = audits.get(partition).proposal(numbered).andThen(callback);
    via.node().proposePatiently(partition, numbered, timeoutMs, clients, audited);
  }

  private ByteString nextCommand(int bytes) {
    byte[] command = new byte[Math.max(Long.BYTES, bytes)];
    world.random().nextBytes(command);
    return ByteString.copyFrom(ByteBuffer.wrap(command).putLong(0, ++commands));
  }

  void query(Box via, int partition, Consumer<Answer> callback) {
    Consumer<Answer> audited = audits.get(partition).query().andThen(callback);
    via.node().query(partition, ByteString.EMPTY, CALL_MS, clients, audited);
  }

  Answer propose(Box via, int partition) {
    return await(done -> propose(via, partition, 100, done));
  }

  Answer query(Box via, int partition) {
    return await(done -> query(via, partition, done));
  }

  /** Commits some commands to every partition. */
  void write(Box via, int count) {
    for (int i = 0; i < count * audits.size(); i++) {
      assertThat(propose(via, i % audits.size())).isInstanceOf(Answer.Value.class);
    }
  }

  Answer add(Box via, Box box) {
    return await(done -> via.node().addServer(box.server, clients, done));
  }

  /** The spare's key and proof are its name. */
  Answer admit(Box via, Box spare, int size) {
    Applicant asking =
        new Applicant(spare.server, spare.name, spare.name, spare.host.disk().freeBytes());
    return await(done -> via.node().admitSpare(asking, size, clients, done));
  }

  Answer remove(Box via, Box box, boolean lost) {
    return await(done -> via.node().removeServer(box.name, lost, clients, done));
  }

  Answer trust(Box via, Box box, Waiver... waivers) {
    return await(done -> via.node().trustServer(box.name, Set.of(waivers), clients, done));
  }

  <T> T await(Consumer<Consumer<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    call.accept(result::complete);
    assertThat(world.runUntil(result::isDone, 20_000)).as("the call was answered").isTrue();
    return result.resultNow();
  }

  /** Runs until a condition holds, looking ten times a second, and returns how long that took. */
  long within(long limitMs, BooleanSupplier condition) {
    long beganMs = world.nowMs();
    while (!condition.getAsBoolean()) {
      if (world.nowMs() - beganMs > limitMs) {
        throw new AssertionError("not within " + limitMs + " ms: " + running().getFirst().view());
      }
      world.runFor(100);
    }
    return world.nowMs() - beganMs;
  }

  /** Waits until the cluster is healthy and even, then checks that it works and lost nothing. */
  ClusterView settle() {
    world.runFor(200);
    within(
        90_000, () -> members().stream().allMatch(b -> b.node().caughtUp() && b.view().balanced()));
    Box via = members().getFirst();
    write(via, 1);
    ClusterView view = via.view();
    for (PartitionView partition : view.partitions()) {
      assertThat(query(via, partition.partition())).isInstanceOf(Answer.Value.class);
      within(5000, () -> copies(partition, HashChainMachine::head).size() == 1);
      assertThat(copies(partition, HashChainMachine::contents)).as("equal replicas").hasSize(1);
    }
    return view;
  }

  /** The running servers that some running server lists. */
  private List<Box> members() {
    Box newest =
        running().stream()
            .filter(box -> box.node().caughtUp())
            .findFirst()
            .orElse(running().getFirst());
    List<String> listed = newest.node().members().stream().map(Cluster.Member::name).toList();
    return running().stream().filter(box -> listed.contains(box.name)).toList();
  }

  private Set<HashChainMachine.Head> copies(
      PartitionView partition, Function<HashChainMachine, HashChainMachine.Head> aspect) {
    return partition.voters().stream()
        .map(name -> aspect.apply(box(name).ledger(partition.partition())))
        .collect(Collectors.toSet());
  }

  private static Consumer<Platform> unchecked(Main main) {
    return platform -> {
      try {
        main.run(platform);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }
}
