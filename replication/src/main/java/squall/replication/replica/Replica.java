package squall.replication.replica;

import java.util.List;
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
import squall.replication.log.StoredEntry;
import squall.replication.peers.PeerOutbox;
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

  private final ReplicaContext seat;
  private final GroupLog log;
  private final Incarnations incarnations;
  private final PartedPeers parted;
  private final LongSupplier clockMs;
  private final Runnable onNewLeader;
  private Phase phase = Phase.DORMANT;

  /** The state that the log's lineage began from, or that this start found. */
  private Saved origin;

  private Rank floor = Rank.NONE;

  /** It lasts until the log has reached its floor. */
  private boolean trusted;

  private @Nullable Applier applier;
  private @Nullable RestartPoll poll;
  private @Nullable Participant participant;
  private volatile @Nullable Report report;
  private volatile long pinnedSegment = Long.MAX_VALUE;
  private volatile long storedBytes;

  /**
   * @param clockMs time that stands still while the loop does
   * @param onNewLeader runs when this replica starts or stops leading
   */
  public Replica(
      NodeContext site,
      Remains remains,
      Loop loop,
      ApplyTurns turns,
      PeerOutbox outbox,
      LongSupplier clockMs,
      Runnable onNewLeader) {
    this.log = new GroupLog(remains, site.log, loop, site.storage::damaged);
    this.seat = new ReplicaContext(remains.group(), site, loop, turns, outbox, log);
    this.incarnations = seat.incarnations;
    this.parted = new PartedPeers(seat);
    this.origin = remains.saved();
    this.clockMs = clockMs;
    this.onNewLeader = onNewLeader;
  }

  public void start() {
    log.onSynced(this::synced);
    log.onDurable(this::keepMark);
    seat.shortfall.measure();
    seat.dissent.begin(origin.getLineage());
    boolean behindMark = seat.mark.isAheadOf(log);
    if (behindMark) {
      seat.mark.endContinuity();
    }
    if (behindMark || !seat.mark.valid()) {
      seat.mark.drop();
    }
    seat.drawStart();
    if (!log.blank()) {
      applier = new Applier(seat, origin);
      applier.wake();
    }
    if (!log.blank() || seat.mark.valid()) {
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

  /** It is answered only from a history that has the required positions. */
  public void submit(Request request, List<CommitPosition> required) {
    Leader leader = leader();
    if (leader == null) {
      request.redirect().run();
    } else {
      leader.submit(request, required);
    }
  }

  public Optional<CommitPosition> committed() {
    return log.committed();
  }

  /** Whether that server's history has parted from this replica's, so that it is ignored. */
  public boolean partedFrom(String server) {
    return parted.contains(server);
  }

  public void tick() {
    if (phase == Phase.DORMANT && seat.placement().getServersList().contains(seat.site.self)) {
      beginPolling();
    }
    if (applier != null) {
      applier.saveIfDue();
      seat.dissent.tick(applier.machine().fingerprint());
    }
    if (participant != null) {
      participant.tick();
      watchFloor(participant);
    }
    if (poll != null) {
      poll.tick();
    }
    seat.missing.tick();
    parted.tick();
    incarnations.validateMark();
    publish();
  }

  public void receive(String from, Envelope message) {
    if (parted.contains(from)) {
      return;
    }
    if (message.getIncarnationsCount() > 0) {
      incarnations.learn(message.getIncarnationsMap());
    }
    if (message.hasPoll()) {
      answerPoll(from, message);
    } else if (message.hasPollAnswer() && poll != null) {
      poll.hear(from, message);
    } else if (participant != null) {
      participant.receive(from, message);
    } else if (phase == Phase.DORMANT && (message.hasAppend() || message.hasBallot())) {
      beginPolling();
    }
  }

  /** A server's pulse has come, and is in the roster. */
  public void heardPulse(String from) {
    Report theirs = seat.reportOf(from);
    parted.heardPulse(from, theirs);
    if (parted.contains(from)) {
      return;
    }
    if (theirs.hasMissing() && !log.blank()) {
      seat.missing.note(theirs.getMissing());
    }
    if (phase != Phase.DORMANT) {
      incarnations.learn(theirs.getIncarnationsMap());
    }
    if ((phase == Phase.POLLING || phase == Phase.TAKING_PART) && unwanted(theirs)) {
      LOG.info("Deleting this server's copy of {}, which has moved to others.", seat);
      trusted = false;
      seat.missing.end();
      seat.shortfall.end();
      incarnations.end();
      seat.mark.erase();
      // What made it leave stays, so that it never answers a poll as if it knew nothing.
      switchTo(Saved.newBuilder().setMembership(theirs.getMembership()), this::fallDormant);
    } else if (participant != null) {
      participant.heardPulse(from, theirs);
    } else if (poll != null) {
      poll.noticed(from);
    }
  }

  public void disconnected(String server) {
    if (participant != null) {
      participant.disconnected(server);
    }
  }

  /** An operator vouches that the disk is no old copy, so it need not wait for absent members. */
  public void trustDisk(boolean acceptingLoss) {
    if (acceptingLoss) {
      seat.dissent.overrule();
    }
    if (poll == null || log.blank()) {
      return;
    }
    if (!seat.shortfall.exists()) {
      LOG.warn("On an operator's word, {} no longer waits for {}.", seat, poll.waitsFor());
      trusted = true;
    } else if (acceptingLoss) {
      poll.allThatIsLeft().ifPresent(seat.shortfall::giveUpBeyond);
    }
  }

  /** An operator gives up all that this server has lost by going back in time. */
  public void giveUpMissingWork() {
    int term = LossTerms.afterLoss(Math.max(log.term(), seat.missing.term()));
    if (participant != null) {
      participant.moveToTerm(term);
    } else if (phase == Phase.POLLING) {
      log.raiseTerm(term);
    }
  }

  Loop loop() {
    return seat.loop;
  }

  /** The oldest segment that a follower will need after its snapshot. Any thread may call. */
  long pinnedSegment() {
    return pinnedSegment;
  }

  /** It blocks, so a disk loop calls it. */
  void measure() {
    storedBytes = seat.site.store.bytesOf(seat.group);
  }

  /** Stops needing the segments up to a given one, once the store is flushed; or says not yet. */
  void release(long segment, Consumer<Boolean> done) {
    Applier current = applier;
    long through = log.lastIndexIn(segment);
    if (current == null) {
      done.accept(phase != Phase.SWITCHING);
    } else if (through <= current.applied() && !current.releaseSome(through)) {
      seat.loop.execute(() -> release(segment, done));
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
    if (incarnations.joined()) {
      incarnations.end();
    }
    phase = Phase.POLLING;
    poll = new RestartPoll(seat, this::describe, () -> trusted, this::polled);
    poll.begin();
  }

  private void polled(RestartPoll.Outcome outcome) {
    poll = null;
    switch (outcome) {
      case RestartPoll.Floor(int term, Rank rank) -> {
        log.raiseTerm(Math.max(term, incarnations.term()));
        floor = rank;
        takePart();
      }
      case RestartPoll.Survivor(int term, int era) -> beginEra(term, era);
    }
  }

  private void beginEra(int term, int era) {
    LOG.warn("Too many voters of {} are lost. It carries on from this server's copy.", seat);
    long index = log.lastIndex() + 1;
    Membership.Builder alone = Membership.newBuilder().addVoters(seat.site.self);
    log.raiseTerm(term);
    log.append(List.of(StoredEntry.of(alone.setIndex(index).setTerm(term).setEra(era).build())));
    // The whole log commits with this entry, and part of it may be on no disk yet.
    log.afterSync(
        () -> {
          if (phase == Phase.POLLING && poll == null) {
            log.commitThrough(index);
            floor = Rank.NONE;
            takePart();
          }
        });
  }

  private void takePart() {
    phase = Phase.TAKING_PART;
    incarnations.join();
    keepMark();
    participant = new Participant(seat, applier, new Surroundings());
    participant.start();
  }

  private void keepMark() {
    if (incarnations.joined()) {
      seat.mark.follow(log.syncedTerm(), log.syncedRank(), floor());
      incarnations.validateMark();
    }
  }

  /** The floor may be an unsynced tail that no log holds any more, so polls go on to lower it. */
  private void watchFloor(Participant current) {
    if (Memberships.stranded(log.membership(), seat.site.roster) && current.longLeaderless()) {
      beginPolling();
    } else if (floor().equals(Rank.NONE)) {
      poll = null;
      trusted = false;
      seat.shortfall.end();
    } else if (poll == null) {
      poll = new RestartPoll(seat, this::describe, () -> trusted, this::polledAgain);
      poll.begin();
    }
  }

  private void polledAgain(RestartPoll.Outcome outcome) {
    poll = null;
    if (outcome instanceof RestartPoll.Floor(int term, Rank rank) && rank.below(floor)) {
      boolean afterLoss = LossTerms.firstOfBlock(term) > log.term();
      if ((trusted || afterLoss) && participant != null && term > log.term()) {
        // No start may resume with the lower floor, unless its disk has the term.
        seat.mark.setValid(false);
        participant.moveToTerm(term);
      }
      floor = rank;
      keepMark();
    }
  }

  private Rank floor() {
    if (!log.syncedRank().below(floor)) {
      floor = Rank.NONE;
    }
    return floor;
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
    PollAnswer.Builder answer = describe().toBuilder().setNonce(asked.getNonce());
    seat.sendNow(from, seat.envelope().setPollAnswer(answer));
  }

  /** It counts entries that are not yet synced, since a leader sends those too. */
  private PollAnswer describe() {
    PollAnswer.Builder answer = PollAnswer.newBuilder().setStill(phase == Phase.POLLING);
    answer.setJoined(incarnations.joined()).setMarked(incarnations.marked());
    answer.putAllIncarnations(seat.mark.incarnations());
    answer.setLeads(leader() != null).setCommit(log.commit());
    answer.setHad(seat.shortfall.had().position());
    if (!log.blank()) {
      answer.setHoldsData(true).setLastIndex(log.lastIndex()).setLastTerm(log.lastTerm());
      answer.addAllMemberships(log.membershipsFrom(log.commit()));
    } else if (origin.hasMembership()) {
      Membership left = origin.getMembership();
      answer.setLastIndex(left.getIndex()).setLastTerm(left.getTerm()).addMemberships(left);
    }
    return answer.build();
  }

  /**
   * A replica that is placed here keeps its copy, even while it is no member. So does a lost
   * server, whose copy may be the last of some entries.
   */
  private boolean unwanted(Report leader) {
    List<String> placed = seat.placement().getServersList();
    return leader.hasMembership()
        && !seat.site.roster.lost(seat.site.self)
        && !placed.isEmpty()
        && !placed.contains(seat.site.self)
        && !Memberships.members(leader.getMembership()).contains(seat.site.self)
        && !Memberships.rank(leader.getMembership()).below(Memberships.rank(log.membership()));
  }

  private void fallDormant() {
    phase = Phase.DORMANT;
    seat.drawStart();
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
    Saved saved = next.setLineage(seat.loop.random().nextLong()).setSlot(old.next().slot()).build();
    seat.site.store.write(
        () ->
            old.slot() == 0
                ? List.of(StoreKeys.writeSaved(seat.group, saved))
                : List.of(StoreKeys.writeSaved(seat.group, saved), old.deleteAll()));
    seat.site.store.flush();
    // Reading a machine's state would hold up the other groups on this loop.
    seat.site.store.then(
        seat.site.snapshotReader,
        () -> {
          Applier opened = saved.getIndex() > 0 ? new Applier(seat, saved) : null;
          seat.loop.execute(
              () -> {
                origin = saved;
                log.reset(saved);
                seat.dissent.begin(saved.getLineage());
                applier = opened;
                then.run();
              });
        });
  }

  @Nullable Leader leader() {
    return participant == null ? null : participant.leader();
  }

  private StoreKeys keys() {
    return new StoreKeys(seat.group, origin.getSlot());
  }

  private void leave() {
    Participant leaving = participant;
    participant = null;
    poll = null;
    if (leaving != null) {
      leaving.close();
    }
  }

  private void synced() {
    seat.releaseHeld();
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
            .setGroup(seat.group)
            .setStart(seat.start())
            .setContinuity(seat.mark.continuity())
            .setEra(log.era())
            .setTerm(log.term())
            .setCommit(log.commit())
            .setHoldsData(!log.blank())
            .setStoredBytes(storedBytes)
            .setDiskIsOld(seat.shortfall.exists())
            .putAllIncarnations(incarnations.toldInPulses())
            .setPolling(phase == Phase.POLLING);
    if (poll != null && (participant == null || participant.longLeaderless())) {
      poll.describe(next);
    }
    seat.dissent.describe(next);
    log.committed().ifPresent(next::setCommitted);
    seat.missing.describe(next);
    parted.describe(next);
    Leader leader = leader();
    if (participant != null) {
      participant.describe(next);
    }
    pinnedSegment = leader == null ? Long.MAX_VALUE : leader.pinnedSegment();
    report = phase == Phase.DORMANT ? null : next.build();
  }

  private final class Surroundings implements Participant.Owner {
    @Override
    public long nowMs() {
      return clockMs.getAsLong();
    }

    @Override
    public Rank floor() {
      return Replica.this.floor();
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
            LOG.info("Installed a snapshot of {} at entry {}.", seat, snapshot.getIndex());
            seat.site.snapshotsInstalled.increment();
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
