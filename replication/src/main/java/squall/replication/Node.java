package squall.replication;

import static com.google.common.base.Preconditions.checkElementIndex;
import static squall.replication.Tuning.PULSE_MS;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.platform.Disk;
import squall.platform.Loop;
import squall.platform.Network;
import squall.platform.Platform;
import squall.replication.backup.Backups;
import squall.replication.backup.Shares;
import squall.replication.directory.ClusterHealth;
import squall.replication.directory.Directories;
import squall.replication.directory.DirectoryClient;
import squall.replication.directory.DirectoryMachine;
import squall.replication.directory.MemberKeys;
import squall.replication.directory.PlacementController;
import squall.replication.directory.Receipts;
import squall.replication.log.SharedLog;
import squall.replication.peers.Gossip;
import squall.replication.peers.Roster;
import squall.replication.recovery.RecoveryState;
import squall.replication.recovery.SyncWatermarks;
import squall.replication.replica.NodeContext;
import squall.replication.replica.Request;
import squall.replication.replica.Retention;
import squall.replication.routing.Inbox;
import squall.replication.routing.ReplicaGroups;
import squall.replication.routing.Services;
import squall.replication.routing.Trust;
import squall.replication.store.Copies;
import squall.replication.store.IdentityFile;
import squall.replication.store.Provenance;
import squall.replication.store.Storage;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Identity;
import squall.replication.wire.Pulse;
import squall.replication.wire.Report;

/** One server's part in the cluster. Any thread may call. It runs until its platform stops. */
public final class Node implements Cluster {
  /** After a handover, time for calls on their way here to be sent on to the new leaders. */
  private static final long LINGER_MS = 2 * PULSE_MS;

  private static final long SAVE_PATIENCE_MS = 500;

  private final Platform platform;
  private final NodeConfig config;
  private final Loop control;
  private final Loop upkeep;
  private final Storage storage;
  private final Roster roster;
  private final MemberKeys keys;
  private final Copies copies;
  private final Provenance provenance;
  private final Network network;
  private final Gossip gossip;
  private final SyncWatermarks marks;
  private final NodeContext nodeContext;
  private final ReplicaGroups groups;
  private final Services services;
  private final Backups backups;
  private final Retention retention;
  private final DirectoryClient directory;
  private final Trust trust;
  private final ClusterHealth health;
  private volatile boolean caughtUp;
  private volatile long reserveBytes;

  private Node(Platform platform, NodeConfig config, ReplicatedStateMachine.Factory machines)
      throws IOException {
    this.platform = platform;
    this.config = config;
    network = platform.network();
    control = platform.newLoop("control");
    upkeep = platform.newBackgroundLoop("upkeep");
    storage = new Storage(platform, config, Directories.unheard(config), upkeep);
    Identity identity = storage.identity();
    roster = new Roster(config.self(), identity.getDirectory(), identity.getLossesMap());
    keys = new MemberKeys(roster, network.key(), roster::dismiss);
    network.guard(keys);
    copies = new Copies(roster, identity.getOnlyCopy());
    provenance = new Provenance(storage, roster);
    gossip = new Gossip(control, network, roster, new Self());
    // The control loop has run nothing yet, so its generator is free.
    marks = new SyncWatermarks(platform, storage, config.partitions() + 1, control.random());
    Loop reader = platform.newBackgroundLoop("snapshots");
    nodeContext =
        new NodeContext(
            config.tuning(),
            roster,
            gossip.clock(),
            storage,
            platform.disk(),
            marks,
            reader,
            withDirectory(machines));
    groups =
        new ReplicaGroups(platform, roster, nodeContext, storage.takeGroups(), gossip::pulseSoon);
    Loop calls = platform.newLoop("services");
    services = new Services(calls, network, roster);
    Shares.serve(services, calls, groups.replicas().subList(0, partitions()), config.tuning());
    backups = new Backups(this, config.clusterId(), services, calls);
    retention = new Retention(nodeContext, platform.disk(), upkeep, groups.replicas());
    directory = new DirectoryClient(control, roster, gossip, groups);
    trust = new Trust(control, roster, services, groups, marks);
    health = new ClusterHealth(config.clusterId(), roster);
  }

  /** Writes the one-time founding record. Every founder must be given the same settings. */
  public static void found(Disk disk, NodeConfig config, Map<String, ByteString> settings)
      throws IOException {
    found(disk, config, settings, false);
  }

  /** The same. A founder whose store was {@code restored} from a backup never begins without it. */
  public static void found(
      Disk disk, NodeConfig config, Map<String, ByteString> settings, boolean restored)
      throws IOException {
    if (!disk.list().isEmpty()) {
      throw new IOException("The data folder of server " + config.self() + " is not empty.");
    }
    Identity.Builder identity = Identity.newBuilder().setFounding(true).setRestored(restored);
    identity.setClusterId(config.clusterId()).setSelf(config.self());
    IdentityFile.write(disk, identity.setDirectory(Directories.first(config, settings)).build());
  }

  /** Reads the disk, which blocks. Throws if it is another server's or another version's. */
  public static Node open(
      Platform platform, NodeConfig config, ReplicatedStateMachine.Factory machines)
      throws IOException {
    return new Node(platform, config, machines);
  }

  /** Opens a node, which joins in at once. */
  public static Node start(
      Platform platform, NodeConfig config, ReplicatedStateMachine.Factory machines)
      throws IOException {
    Node node = open(platform, config, machines);
    node.join();
    return node;
  }

  /**
   * Opens the machines, replays the log and talks to peers, all on other loops. Calls wait for it.
   */
  public void join() {
    PlacementController steward =
        new PlacementController(
            control,
            roster,
            config.tuning(),
            keys,
            (plan, done) -> directory.change(plan, _ -> done.run()));
    groups.start();
    network.listen(new Inbox(control, roster, gossip, groups, services));
    control.execute(gossip::tick);
    control.execute(steward::tick);
    upkeep.execute(retention::tick);
  }

  /** The same loop, but its {@link Loop#wallMs} is the time that most servers agree on. */
  public Loop onClusterTime(Loop loop) {
    return gossip.clock().on(loop);
  }

  /** That time, in Unix milliseconds. */
  public long timeMs() {
    return gossip.clock().timeMs();
  }

  @Override
  public TimeStanding timeStanding() {
    return gossip.clock().standing();
  }

  @Override
  public long timeDoubtMs() {
    return gossip.clock().doubtMs();
  }

  /** Whether this server's replicas have caught up and it can serve. */
  public boolean caughtUp() {
    return caughtUp;
  }

  /** The same, and if it has come in place of another, that one's copies have been rebuilt. */
  public boolean healthy() {
    return caughtUp && !health.isFillingAVacancy();
  }

  /** Whether a write has failed, usually for lack of room, and is being tried again. */
  public boolean diskFull() {
    return nodeContext.diskFull();
  }

  /** What keeps the disk from working, unless that is only a lack of room. */
  public Optional<String> diskFault() {
    return nodeContext
        .diskFault()
        .or(
            () ->
                groups.anyHung()
                    ? Optional.of(
                        "some of its replicas have stood still for 5 s, overloaded or in a read"
                            + " that hangs")
                    : Optional.empty());
  }

  /** With less free disk than this, it takes no new replica, and leaves leading to others. */
  public void setDiskReserve(long bytes) {
    reserveBytes = bytes;
    nodeContext.snapshotRoom.setReserve(bytes);
  }

  /** How many members it has not heard from lately. */
  public long unreachableServers() {
    return members().stream()
        .filter(member -> !member.name().equals(self()) && !roster.reachable(member.name()))
        .count();
  }

  /** As measured in the last second. */
  public long freeDiskBytes() {
    return retention.freeBytes();
  }

  public Counters counters() {
    SharedLog log = storage.log();
    return new Counters(
        heldHere().size(),
        (int) IntStream.range(0, partitions()).filter(groups::leads).count(),
        health.leaderless(),
        log.bytes(),
        log.bytesWritten(),
        log.syncs(),
        nodeContext.elections.sum(),
        nodeContext.saves.sum(),
        nodeContext.snapshotBytesSent.sum(),
        nodeContext.snapshotsInstalled.sum());
  }

  public void status(Executor on, Consumer<ClusterView> callback) {
    control.execute(() -> via(on, callback).accept(health.view()));
  }

  /** Answers once the server is listed. Replicas move to it after it has started. */
  public void addServer(Server server, Executor on, Consumer<Answer> callback) {
    addServer(server, "", Receipt.NONE, on, callback);
  }

  /** The same, at most once for a receipt, and with the hash of its key if that is known. */
  public void addServer(
      Server server, String key, Receipt receipt, Executor on, Consumer<Answer> callback) {
    control.execute(() -> directory.add(server, key, receipt, via(on, callback)));
  }

  /**
   * Lists a blank server if fewer than {@code size} run, and sends a silent one away for it if need
   * be. At a silent server's address, it gets that one's name. A repeat, which has the same {@code
   * proof}, changes nothing.
   */
  public void admitSpare(Applicant spare, int size, Executor on, Consumer<Answer> callback) {
    long silentMs = config.tuning().vacantMs();
    control.execute(() -> directory.join(spare, size, silentMs, via(on, callback)));
  }

  /** Every server in the directory, as last heard. */
  public List<Server> listed() {
    return roster.directory().getServersList().stream().map(Directories::server).toList();
  }

  /** Of the server that leads a partition, as last heard. Empty if none within reach does. */
  public String leadersUrl(int partition) {
    Report leader = roster.leaderReport(partition);
    var listing = leader == null ? null : roster.listing(leader.getLeader());
    return listing == null ? "" : listing.getUrl();
  }

  /** How many listed servers are neither leaving nor lost. */
  public int staying() {
    return roster.staying().size();
  }

  /** What to do, if this server has heard that it is no member. */
  public Optional<String> whyOutside() {
    return roster.admitted(self()) ? Optional.empty() : Optional.of(roster.outsider());
  }

  /** Whether a spare has taken this server's place, and others hold all that it had. */
  public boolean superseded() {
    return roster.superseded();
  }

  /** The same of another server, which last heard this version of the directory. */
  public boolean superseded(String name, long itsVersion) {
    return directoryVersion() > itsVersion && roster.superseded(name);
  }

  public long directoryVersion() {
    return roster.directory().getVersion();
  }

  /** Answers once the server is leaving, or is known lost. It stays listed until it is empty. */
  public void removeServer(String name, boolean lost, Executor on, Consumer<Answer> callback) {
    removeServer(name, lost, Receipt.NONE, on, callback);
  }

  /** The same, at most once for a receipt. */
  public void removeServer(
      String name, boolean lost, Receipt receipt, Executor on, Consumer<Answer> callback) {
    control.execute(
        lost
            ? () -> directory.declareLost(name, receipt, via(this::onceSaved, via(on, callback)))
            : () -> directory.remove(name, receipt, via(on, callback)));
  }

  /** Vouches that a running server's disk is no old copy, so that it waits for no absent member. */
  public void trustServer(
      String name, Set<Waiver> waivers, Executor on, Consumer<Answer> callback) {
    trust.grant(name, waivers, via(on, callback));
  }

  /** How far this server's callers have seen each group commit, the most telling first. */
  public List<CommitPosition> seenPositions() {
    return groups.seen().all();
  }

  /**
   * No later call here is answered from a history that lacks this position. It must be one that a
   * server of this cluster gave out, since a group that lacks it stops until an operator says.
   */
  public void requirePosition(CommitPosition position) {
    groups.seen().require(position);
  }

  /** Those of {@link #seenPositions} that came with answers, and so are of this history. */
  public List<CommitPosition> answeredPositions() {
    return groups.seen().ofAnswers();
  }

  @Override
  public void findPosition(
      CommitPosition position, long timeoutMs, Executor on, Consumer<Answer> callback) {
    ByteString body = position.toByteString();
    if (groups.seen().isAnswered(position)) {
      on.execute(() -> callback.accept(new Answer.Value(body)));
    } else {
      groups.call(position.getGroup(), Request.Kind.POSITION, body, timeoutMs, via(on, callback));
    }
  }

  /**
   * Gives the next page of a backup. An empty cursor begins one, of all partitions at one instant,
   * and of all settings but those named.
   */
  public void backUp(
      ByteString cursor, Set<String> omitted, Executor on, Consumer<BackupAnswer> callback) {
    backups
        .loop()
        .execute(
            cursor.isEmpty()
                ? () -> backups.begin(omitted, via(on, callback))
                : () -> backups.next(cursor, via(on, callback)));
  }

  /** Passes all leadership to other servers, for good. Calls still work until the process ends. */
  public void handOver(long timeoutMs, Executor on, Runnable done) {
    nodeContext.stopping.set(true);
    gossip.pulseSoon();
    long deadlineMs = control.nowMs() + timeoutMs;
    control.execute(() -> awaitHandover(deadlineMs, () -> on.execute(done)));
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
    return groups.leads(partition);
  }

  @Override
  public int distanceMs(int partition) {
    return gossip.distances().ofCommandMs(partition);
  }

  /** Whether the cluster has a home region, and all its leaders are in other regions than this. */
  public boolean isFarFromLeaders() {
    List<String> leaders =
        IntStream.range(0, settings().containsKey(HOME_REGION) ? partitions() : 0)
            .mapToObj(roster::leaderReport)
            .filter(Objects::nonNull)
            .map(Report::getLeader)
            .toList();
    return !leaders.isEmpty()
        && leaders.stream().allMatch(leader -> roster.regions().apart(self(), leader));
  }

  @Override
  public List<Integer> heldHere() {
    return groups.reports().stream()
        .filter(report -> report.getHoldsData() && report.getGroup() < partitions())
        .map(report -> report.getGroup())
        .toList();
  }

  @Override
  public void propose(
      int partition, ByteString command, long timeoutMs, Executor on, Consumer<Answer> callback) {
    checkElementIndex(partition, partitions(), "partition");
    groups.call(partition, Request.Kind.COMMAND, command, timeoutMs, via(on, callback));
  }

  @Override
  public void proposePatiently(
      int partition, ByteString command, long timeoutMs, Executor on, Consumer<Answer> callback) {
    checkElementIndex(partition, partitions(), "partition");
    groups.proposePatiently(partition, command, timeoutMs, via(on, callback));
  }

  @Override
  public void query(
      int partition, ByteString query, long timeoutMs, Executor on, Consumer<Answer> callback) {
    checkElementIndex(partition, partitions(), "partition");
    groups.call(partition, Request.Kind.QUERY, query, timeoutMs, via(on, callback));
  }

  @Override
  public void peek(
      int partition, ByteString query, long timeoutMs, Executor on, Consumer<Answer> callback) {
    checkElementIndex(partition, partitions(), "partition");
    groups.call(partition, Request.Kind.PEEK, query, timeoutMs, via(on, callback));
  }

  @Override
  public void setCallsComeInWaves(boolean inWaves) {
    nodeContext.callsComeInWaves = inWaves;
  }

  @Override
  public List<String> crampedDisks(int partition) {
    Report leader = roster.leaderReport(partition);
    List<String> voters =
        leader == null
            ? roster.placement(partition).getServersList()
            : leader.getMembership().getVotersList();
    List<String> up = voters.stream().filter(roster::reachable).toList();
    List<String> cramped = up.stream().filter(s -> roster.pulse(s).getBelowHalfReserve()).toList();
    return 2 * (up.size() - cramped.size()) > voters.size() ? List.of() : cramped;
  }

  @Override
  public List<Member> members() {
    return roster.directory().getServersList().stream()
        .filter(s -> !roster.lost(s.getName()))
        .filter(
            s -> !s.getReplaced() || s.getName().equals(self()) || roster.reachable(s.getName()))
        .map(
            s ->
                new Member(
                    s.getName(),
                    s.getUrl(),
                    s.getPeerAddress(),
                    s.getZone(),
                    s.getName().equals(self())
                        || (roster.reachable(s.getName()) && !roster.isSlow(s.getName())),
                    roster.pulse(s.getName()).getDiskFull()))
        .toList();
  }

  @Override
  public boolean isSlow() {
    return roster.isSlow(self());
  }

  /** Whether it pauses or lacks cores as most servers do not, so that callers should avoid it. */
  public boolean stutters() {
    return roster.stutters(self());
  }

  /** How long it has lately kept work waiting, on average. */
  public double latenessSeconds() {
    return roster.pulse(self()).getLateMicros() / 1e6;
  }

  @Override
  public boolean isStarting(String server) {
    return roster.pulse(server).getStarting();
  }

  @Override
  public boolean hearsMostOfTheDirectory() {
    return roster.hearsMostOfTheDirectory();
  }

  @Override
  public boolean mayBeCopy() {
    return provenance.mayBeCopy();
  }

  @Override
  public void confirmNoCopy(Executor on, Runnable done) {
    control.execute(
        () -> {
          provenance.confirm();
          gossip.whenSpread(
              pulse -> !pulse.getMayBeCopy(), () -> onceSaved(() -> on.execute(done)));
        });
  }

  @Override
  public boolean hasGoneBack() {
    return groups.reports().stream().anyMatch(Report::hasMissing);
  }

  @Override
  public void call(
      String server,
      String service,
      ByteString request,
      long timeoutMs,
      Executor on,
      Consumer<Answer> callback) {
    services.call(server, service, request, timeoutMs, via(on, callback));
  }

  @Override
  public void serve(
      String service, Executor on, BiConsumer<ByteString, Consumer<ByteString>> handler) {
    services.serve(service, on, handler);
  }

  @Override
  public Map<String, ByteString> settings() {
    return roster.directory().getSettingsMap();
  }

  @Override
  public void refreshSettings(long timeoutMs, Executor on, Consumer<Answer> callback) {
    control.execute(() -> directory.refresh(timeoutMs, via(on, callback)));
  }

  @Override
  public void changeSetting(
      String key,
      @Nullable ByteString expected,
      @Nullable ByteString value,
      Receipt receipt,
      Executor on,
      Consumer<Answer> callback) {
    control.execute(
        () -> directory.changeSetting(key, expected, value, receipt, via(on, callback)));
  }

  @Override
  public Optional<Receipt> receipt(long key) {
    return Receipts.find(roster.directory(), key);
  }

  private ReplicatedStateMachine.Factory withDirectory(ReplicatedStateMachine.Factory machines) {
    return (group, loop, state, log) ->
        group < partitions()
            ? machines.open(group, onClusterTime(loop), state, log)
            : new DirectoryMachine(state, newer -> control.execute(() -> gossip.learn(newer)));
  }

  private void awaitHandover(long deadlineMs, Runnable done) {
    boolean leads = IntStream.rangeClosed(0, partitions()).anyMatch(groups::leads);
    boolean anyHeir = roster.names().stream().anyMatch(s -> !s.equals(self()) && roster.fit(s));
    if (!anyHeir || control.nowMs() >= deadlineMs) {
      done.run();
    } else if (leads) {
      control.schedule(PULSE_MS / 4, () -> awaitHandover(deadlineMs, done));
    } else {
      control.schedule(LINGER_MS, done);
    }
  }

  /** Waits for the identity file, unless the disk hangs, so that a loss outlasts a power cut. */
  private void onceSaved(Runnable task) {
    AtomicBoolean due = new AtomicBoolean(true);
    Runnable once =
        () -> {
          if (due.getAndSet(false)) {
            task.run();
          }
        };
    upkeep.execute(once);
    control.schedule(SAVE_PATIENCE_MS, once);
  }

  private static <T> Consumer<T> via(Executor on, Consumer<T> callback) {
    return value -> on.execute(() -> callback.accept(value));
  }

  /** This server, as its gossip sees it. */
  private final class Self implements Gossip.Owner {
    private static final long ROOM_EVERY_MS = 2_000;

    private long roomDueMs = Long.MIN_VALUE;
    private long rounds;

    @Override
    public Pulse.Builder describe() {
      groups.endHungCalls();
      caughtUp = health.caughtUp();
      if (caughtUp) {
        marks.caughtUp();
        provenance.learnFromPeers();
      }
      marks.setFoundOut(RecoveryState.anyGoneBack(roster));
      if (copies.update()) {
        rosterChanged();
      }
      if (control.nowMs() >= roomDueMs) {
        roomDueMs = control.nowMs() + ROOM_EVERY_MS;
        nodeContext.sizesInQuestion = health.shortOfRoom();
      }
      Pulse.Builder pulse = Pulse.newBuilder();
      nodeContext.snapshotRoom.describe(pulse);
      boolean needsRoom =
          diskFull() || pulse.getLackingBytes() > 0 || freeDiskBytes() < reserveBytes;
      if (storage.holdsSetAside() && copies.mayHaveGivenUp()) {
        storage.keepSetAside();
      } else if (storage.holdsSetAside() && (caughtUp || needsRoom) && copies.allHeld()) {
        storage.deleteSetAside();
      }
      return pulse
          .addAllReports(groups.reports())
          .setFit(nodeContext.fitToTakeOver(control.nowMs()))
          .setCaughtUp(caughtUp)
          .setMoved(marks.moved())
          .setMayBeCopy(mayBeCopy())
          // An idle server has no write to fail.
          .setDiskFull(diskFull() || freeDiskBytes() < config.tuning().saveBytes())
          .setLogFailing(nodeContext.logFailing())
          .setLogHangs(storage.log().hangs())
          .setDiskFault(diskFault().orElse(""))
          .setBelowReserve(freeDiskBytes() < reserveBytes)
          .setBelowHalfReserve(freeDiskBytes() < reserveBytes / 2)
          .setRoomBytes(retention.roomBytes(reserveBytes))
          .setFreeDiskBytes(freeDiskBytes());
    }

    @Override
    public Executor nextReplicaLoop() {
      return groups.anyLoop(rounds++);
    }

    @Override
    public long writeWaitMs() {
      return storage.log().waitingMs();
    }

    @Override
    public void heardPulse(String from) {
      groups.heardPulse(from);
    }

    @Override
    public void fellSilent() {
      groups.replaceSilentLeaders();
    }

    @Override
    public void misconfigured(String reason) {
      platform.refuseSettings(reason);
    }

    @Override
    public void rosterChanged() {
      storage.amend(
          identity ->
              identity
                  .putAllLosses(roster.losses())
                  .setOnlyCopy(copies.onlyCopy())
                  .setDirectory(roster.directory()));
    }
  }
}
