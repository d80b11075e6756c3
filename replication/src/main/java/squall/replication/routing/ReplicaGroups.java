package squall.replication.routing;

import static com.google.common.base.Preconditions.checkElementIndex;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import squall.platform.Loop;
import squall.platform.Platform;
import squall.replication.Answer;
import squall.replication.log.Remains;
import squall.replication.peers.Roster;
import squall.replication.replica.NodeContext;
import squall.replication.replica.Replica;
import squall.replication.replica.Request;
import squall.replication.wire.Envelope;
import squall.replication.wire.Report;

/** All of a server's groups, spread over a few loops. Any thread may call. */
public final class ReplicaGroups {
  private static final int MAX_LOOPS = 8;

  private final String self;
  private final SeenPositions seen;
  private final List<Shard> shards = new ArrayList<>();
  private final List<Replica> replicas = new ArrayList<>();

  public ReplicaGroups(
      Platform platform,
      Roster roster,
      NodeContext node,
      List<Remains> found,
      Runnable onNewLeader) {
    self = roster.self();
    seen = new SeenPositions(found.size());
    int loops = Math.clamp(Math.ceilDiv(platform.cores(), 2), 1, MAX_LOOPS);
    for (int i = 0; i < Math.min(loops, found.size()); i++) {
      shards.add(new Shard(platform.newBusyLoop("replicas-" + i), platform.network(), roster));
    }
    found.forEach(
        remains -> replicas.add(shard(remains.group()).add(node, remains, seen, onNewLeader)));
  }

  public void start() {
    shards.forEach(Shard::start);
  }

  public List<Replica> replicas() {
    return replicas;
  }

  public SeenPositions seen() {
    return seen;
  }

  public boolean leads(int group) {
    Report report = replicas.get(group).report();
    return report != null && report.getLeader().equals(self);
  }

  /** Of the replicas that are awake and whose loops are turning. */
  public List<Report> reports() {
    List<Report> reports = new ArrayList<>();
    for (int group = 0; group < replicas.size(); group++) {
      Report report = replicas.get(group).report();
      if (report != null && !shard(group).stuck()) {
        reports.add(report);
      }
    }
    return reports;
  }

  /** A loop that hangs keeps no time limits, so another must call this now and then. */
  public void endHungCalls() {
    shards.forEach(Shard::endCallsIfHung);
  }

  public boolean anyHung() {
    return shards.stream().anyMatch(Shard::hung);
  }

  /** The callback runs on the group's loop, or elsewhere if that hangs. */
  public void call(
      int group, Request.Kind kind, ByteString body, long timeoutMs, Consumer<Answer> callback) {
    checkElementIndex(group, replicas.size(), "partition");
    shard(group).call(group, kind, body, timeoutMs, false, callback);
  }

  /** See {@link squall.replication.Cluster#proposePatiently}. */
  public void proposePatiently(
      int group, ByteString command, long timeoutMs, Consumer<Answer> callback) {
    shard(group).call(group, Request.Kind.COMMAND, command, timeoutMs, true, callback);
  }

  /** Takes those of a frame's messages that are for groups. */
  void receive(String from, List<Envelope> messages) {
    for (Shard shard : shards) {
      List<Envelope> own = new ArrayList<>();
      for (Envelope message : messages) {
        int group = message.getGroup();
        if (group >= 0 && group < replicas.size() && shard(group) == shard) {
          own.add(message);
        }
      }
      if (!own.isEmpty()) {
        shard.receive(from, own);
      }
    }
  }

  public Loop anyLoop(long seed) {
    return shards.get(Math.floorMod(seed, shards.size())).loop();
  }

  public void heardPulse(String from) {
    shards.forEach(shard -> shard.heardPulse(from));
  }

  public void replaceSilentLeaders() {
    shards.forEach(Shard::replaceSilentLeaders);
  }

  void trustDisk(boolean acceptingLoss) {
    shards.forEach(shard -> shard.trustDisk(acceptingLoss));
  }

  void giveUpMissingWork() {
    shards.forEach(Shard::giveUpMissingWork);
  }

  void disconnected(String server) {
    shards.forEach(shard -> shard.disconnected(server));
  }

  private Shard shard(int group) {
    return shards.get(group % shards.size());
  }
}
