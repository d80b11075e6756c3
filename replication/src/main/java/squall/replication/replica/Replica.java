package squall.replication.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Loop;
import squall.replication.log.GroupLog;
import squall.replication.log.Rank;
import squall.replication.log.Remains;
import squall.replication.peers.Memberships;
import squall.replication.peers.PeerOutbox;
import squall.replication.recovery.Recovery;
import squall.replication.store.StoreKeys;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Envelope;
import squall.replication.wire.Membership;
import squall.replication.wire.Poll;
import squall.replication.wire.PollAnswer;
import squall.replication.wire.Report;
import squall.replication.wire.Saved;

/**
 * One server's replica of one group, through its life. Every server has one for every group. It is
 * dormant until the group needs it, polls until the restart rule lets it take part, and switches
 * when a snapshot or its removal replaces all that it holds. In every phase it answers polls.
 */
public final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private enum Phase {
    DORMANT,
    POLLING,
    TAKING_PART,
    SWITCHING
  }

  private final ReplicaContext context;
  private final GroupLog log;
  private final Recovery recovery;
  private final LongSupplier clockMs;
  private final Runnable onNewLeader;

  /** What each server last said that it had. One that is starting says nothing for a while. */
  private final Map<String, Long> commits = new HashMap<>();

  private Phase phase = Phase.DORMANT;

  /** The state that the log's lineage began from, or that this start found. */
  private Saved origin;

  private @Nullable Applier applier;
  private @Nullable Participant participant;
  private volatile @Nullable Report report;
  private volatile long pinnedSegment = Long.MAX_VALUE;
  private volatile long lackedSegment = Long.MAX_VALUE;
  private final ReplicaSize size;

  /**
   * @param clockMs time that stands still while the loop does
   * @param onNewLeader runs when this replica starts or stops leading
   */
  public Replica(
      NodeContext node,
      Remains remains,
      Loop loop,
      ApplyTurns turns,
      PeerOutbox outbox,
      LongSupplier clockMs,
      Runnable onNewLeader) {
    this.log = new GroupLog(remains, node.log, loop, node.storage::damaged);
    size = new ReplicaSize(node.store, remains.group());
    this.context =
        new ReplicaContext(remains.group(), node, loop, turns, outbox, log, new Recovering());
    this.recovery = context.recovery;
    this.origin = remains.saved();
    this.clockMs = clockMs;
    this.onNewLeader = onNewLeader;
  }

  public void start() {
    log.onSynced(this::synced);
    boolean polls = recovery.start(origin.getLineage());
    if (!log.blank()) {
      applier = new Applier(context, origin);
      applier.wake();
    }
    if (polls) {
      beginPolling();
    }
  }

  /** Null while it is dormant. Any thread may call. */
  public @Nullable Report report() {
    return report;
  }

  /** The term in which it leads, or 0. */
  public int leadingTerm() {
    return leader() != null ? log.term() : 0;
  }

  /** Null unless it would confirm a leader's check before reads. */
  public Request.@Nullable Witness witness() {
    return participant == null
        ? null
        : new Request.Witness(context.node.self, log.era(), log.term());
  }

  /** It is answered only from a history that has the required positions. */
  public void submit(Request request, List<CommitPosition> required) {
    Leader leader = leader();
    if (leader == null) {
      request.redirect().run();
    } else {
      leader.submit(request, required);
    }
  }

  /** What any history must have in which its answers so far are true. */
  public Optional<CommitPosition> work() {
    return applier == null ? Optional.empty() : applier.work();
  }

  /** Whether that server's history has parted from this replica's, so that it is ignored. */
  public boolean partedFrom(String server) {
    return recovery.partedFrom(server);
  }

  public void tick() {
    if (phase == Phase.DORMANT
        && context.placement().getServersList().contains(context.node.self)) {
      beginPolling();
    }
    if (applier != null) {
      applier.wake();
      applier.saveIfDue();
      recovery.compareState(applier.machine().fingerprint());
    }
    if (participant != null) {
      participant.tick();
      if (Memberships.stranded(log.membership(), context.node.roster)
          && participant.longLeaderless()) {
        beginPolling();
      } else {
        recovery.watchFloor();
      }
    }
    recovery.tick();
    publish();
  }

  public void receive(String from, Envelope message) {
    if (recovery.partedFrom(from)) {
      return;
    }
    if (message.getIncarnationsCount() > 0) {
      recovery.learnIncarnations(message.getIncarnationsMap());
    }
    if (message.hasPoll()) {
      answerPoll(from, message);
    } else if (message.hasPollAnswer()) {
      recovery.hearAnswer(from, message);
    } else if (participant != null) {
      participant.receive(from, message);
    } else if (phase == Phase.DORMANT && (message.hasAppend() || message.hasBallot())) {
      beginPolling();
    }
  }

  /** A server's pulse has come, and is in the roster. */
  public void heardPulse(String from) {
    Report theirs = context.reportOf(from);
    if (theirs.getHoldsData()) {
      commits.put(from, theirs.getCommit());
    }
    if (phase == Phase.SWITCHING || !recovery.heardPulse(from, theirs)) {
      return;
    }
    if (phase != Phase.DORMANT) {
      recovery.learnIncarnations(theirs.getIncarnationsMap());
    }
    if ((phase == Phase.POLLING || phase == Phase.TAKING_PART)
        && unwanted(theirs)
        && recovery.comparedWith(from)) {
      LOG.info("Deleting this server's copy of {}, which has moved to others.", context);
      // What made it leave stays, so that it never answers a poll as if it knew nothing.
      deleteCopy(Saved.newBuilder().setMembership(theirs.getMembership()));
    } else if (participant != null) {
      participant.heardPulse(from, theirs);
    } else {
      recovery.noticed(from);
    }
  }

  /** Some server has just been silent for too long. */
  public void replaceASilentLeader() {
    if (participant != null) {
      participant.replaceASilentLeader();
    }
  }

  public void disconnected(String server) {
    if (participant != null) {
      participant.disconnected(server);
    }
  }

  /** For an operator's commands. */
  public Recovery recovery() {
    return recovery;
  }

  Loop loop() {
    return context.loop;
  }

  /** The oldest segment that a follower will need after its snapshot. Any thread may call. */
  long pinnedSegment() {
    return pinnedSegment;
  }

  /** The oldest segment from which another replica could catch up. Any thread may call. */
  long lackedSegment() {
    return lackedSegment;
  }

  ReplicaSize size() {
    return size;
  }

  /** Stops needing the segments up to a given one, once the store is flushed; or says not yet. */
  void release(long segment, Consumer<Boolean> done) {
    Applier current = applier;
    long through = log.lastIndexIn(segment);
    if (current == null) {
      done.accept(phase != Phase.SWITCHING);
    } else if (through <= current.applied() && !current.prepareSave(through)) {
      context.loop.execute(() -> release(segment, done));
    } else if (through <= current.applied()) {
      current.release(through, done);
      log.trimThrough(through);
    } else if (current.applied() == log.commit()) {
      log.rewriteUncommitted();
      log.afterSync(() -> release(segment, done));
    } else {
      done.accept(false);
    }
  }

  private void beginPolling() {
    leave();
    phase = Phase.POLLING;
    recovery.beginPoll();
  }

  private void takePart() {
    phase = Phase.TAKING_PART;
    recovery.join();
    participant = new Participant(context, applier, new Surroundings());
    participant.start();
    // A later pulse that still showed it polling would end the snapshot that it now asks for.
    publish();
  }

  private void answerPoll(String from, Envelope message) {
    Poll asked = message.getPoll();
    if (asked.getFreeze() && phase == Phase.TAKING_PART) {
      beginPolling();
    }
    Leader leader = leader();
    if (leader != null) {
      leader.ensureEntryAfter(asked.getEntryAfter());
    }
    PollAnswer.Builder answer = recovery.answer().toBuilder().setNonce(asked.getNonce());
    context.sendNow(from, context.envelope().setPollAnswer(answer));
  }

  /**
   * A replica that is placed here keeps its copy, even while it is no member. So does a lost
   * server, whose copy may be the last of some entries.
   */
  private boolean unwanted(Report leader) {
    List<String> placed = context.placement().getServersList();
    return leader.hasMembership()
        && !context.node.roster.lost(context.node.self)
        && !placed.isEmpty()
        && !placed.contains(context.node.self)
        && !Memberships.members(leader.getMembership()).contains(context.node.self)
        && !Memberships.rank(leader.getMembership()).below(Memberships.rank(log.membership()));
  }

  private void deleteCopy(Saved.Builder left) {
    recovery.forget();
    switchTo(
        left,
        () -> {
          phase = Phase.DORMANT;
          recovery.drawStart();
        });
  }

  /** One flushed write replaces the state, and with its new lineage disowns the old log. */
  private void switchTo(Saved.Builder next, Runnable then) {
    leave();
    phase = Phase.SWITCHING;
    if (applier != null) {
      applier.close();
      applier = null;
    }
    StoreKeys old = keys();
    Saved saved =
        next.setLineage(context.loop.random().nextLong()).setSlot(old.next().slot()).build();
    context.node.store.write(
        () ->
            old.slot() == 0
                ? List.of(StoreKeys.writeSaved(context.group, saved))
                : List.of(StoreKeys.writeSaved(context.group, saved), old.deleteAll()));
    context.node.store.flush();
    // Reading a machine's state would hold up the other groups on this loop.
    context.node.store.then(
        context.node.snapshotReader,
        () -> {
          Applier opened = saved.getIndex() > 0 ? new Applier(context, saved) : null;
          context.loop.execute(
              () -> {
                origin = saved;
                log.reset(saved);
                recovery.switched(saved.getLineage());
                applier = opened;
                then.run();
              });
        });
  }

  @Nullable Leader leader() {
    return participant == null ? null : participant.leader();
  }

  private StoreKeys keys() {
    return new StoreKeys(context.group, origin.getSlot());
  }

  private void leave() {
    Participant leaving = participant;
    participant = null;
    recovery.dropPoll();
    if (leaving != null) {
      leaving.close();
    }
  }

  private void synced() {
    context.releaseHeld();
    if (applier != null) {
      log.evictBodies(applier.applied());
    }
    if (participant != null) {
      participant.synced();
    }
  }

  private void publish() {
    Report.Builder next =
        Report.newBuilder()
            .setGroup(context.group)
            .setEra(log.era())
            .setTerm(log.term())
            .setCommit(log.commit())
            .setHoldsData(!log.blank())
            .setStoredBytes(size.estimated())
            .setExcessBytes(size.excess());
    recovery.describe(next, participant != null && !participant.longLeaderless());
    log.committed().ifPresent(next::setCommitted);
    Leader leader = leader();
    if (participant != null) {
      participant.describe(next);
    }
    pinnedSegment = leader == null ? Long.MAX_VALUE : leader.pinnedSegment();
    lackedSegment =
        context.placement().getServersList().stream()
            .filter(server -> !server.equals(context.node.self))
            .mapToLong(server -> log.segmentOf(commits.getOrDefault(server, log.baseIndex()) + 1))
            .min()
            .orElse(Long.MAX_VALUE);
    report = phase == Phase.DORMANT ? null : next.build();
  }

  private final class Recovering implements Recovery.Owner {
    @Override
    public boolean polling() {
      return phase == Phase.POLLING;
    }

    @Override
    public boolean leads() {
      return leader() != null;
    }

    @Override
    public Optional<Membership> leftAt() {
      return origin.hasMembership() ? Optional.of(origin.getMembership()) : Optional.empty();
    }

    @Override
    public boolean appliedAll() {
      return applier != null && applier.applied() == log.commit();
    }

    @Override
    public Optional<CommitPosition> workThrough(long index) {
      return applier == null ? Optional.empty() : applier.workThrough(index);
    }

    @Override
    public Optional<CommitPosition> askedThrough(long index) {
      return applier == null ? Optional.empty() : applier.askedThrough(index);
    }

    @Override
    public void startOver() {
      deleteCopy(Saved.newBuilder());
    }

    @Override
    public void ask(String server, Poll.Builder poll) {
      context.sendNow(server, context.envelope().setPoll(poll));
    }

    @Override
    public void takePart() {
      Replica.this.takePart();
    }

    @Override
    public void moveToTerm(int term) {
      if (participant != null) {
        participant.moveToTerm(term);
      } else if (polling()) {
        log.raiseTerm(term);
      }
    }
  }

  private final class Surroundings implements Participant.Owner {
    @Override
    public long nowMs() {
      return clockMs.getAsLong();
    }

    @Override
    public Rank floor() {
      return recovery.floor();
    }

    @Override
    public StoreKeys staging() {
      return keys().next();
    }

    @Override
    public void install(Saved snapshot, Runnable done) {
      switchTo(
          snapshot.toBuilder(),
          () -> {
            LOG.info("Installed a snapshot of {} at entry {}.", context, snapshot.getIndex());
            context.node.snapshotsInstalled.increment();
            takePart();
            done.run();
          });
    }

    @Override
    public void leadershipChanged() {
      publish();
      onNewLeader.run();
    }
  }
}
