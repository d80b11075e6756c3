package squall.replication.recovery;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.ReplicatedStateMachine;
import squall.replication.log.GroupLog;
import squall.replication.log.Rank;
import squall.replication.log.StoredEntry;
import squall.replication.peers.Roster;
import squall.replication.store.Storage;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Envelope;
import squall.replication.wire.Membership;
import squall.replication.wire.Poll;
import squall.replication.wire.PollAnswer;
import squall.replication.wire.Report;

/**
 * All that one replica does about disks that may be old, its own and others'. Raft assumes that no
 * replica forgets, and this makes it so. Others see the outcome as one {@link RecoveryState}. It
 * belongs to the replica's loop.
 *
 * <ul>
 *   <li><b>May it take part?</b> {@link RestartPoll} decides, from the {@link SyncWatermark}, the
 *       {@link Incarnations} and any {@link Shortfall}, and sets the floor for its votes.
 *   <li><b>Has its group gone back in time?</b> {@link MissingWork} and {@link PartedPeers} find
 *       out from positions, and {@link DivergenceCheck} from hashes of the state. {@link
 *       AbandonedHistories} let the latest disks return.
 *   <li><b>How do later leaders know of a doubt?</b> By {@link Continuities}, by eras, and by the
 *       skips of {@link TrustTerms} and {@link LossTerms}.
 * </ul>
 *
 * <p>Put any change to the first through the model checker in {@code journal/restart-model}.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /** The replica around it. */
  public interface Owner {
    /** Whether it holds or awaits a copy, and takes no part in Raft yet. */
    boolean polling();

    boolean leads();

    /** The committed membership that made it delete its copy, if any. */
    Optional<Membership> leftAt();

    /** Whether it has applied all that it knows to be committed. */
    boolean appliedAll();

    /** The last entry that did work, or is not past this index and looks as if it will. */
    Optional<CommitPosition> workThrough(long index);

    /** The same, but for what only the passing of time did. */
    Optional<CommitPosition> askedThrough(long index);

    /** Deletes its copy, and goes on as if its disk had been empty. */
    void startOver();

    void ask(String server, Poll.Builder poll);

    void takePart();

    /** Goes on in a later term, whether it takes part or polls. */
    void moveToTerm(int term);
  }

  private final RecoveryContext context;
  private final GroupLog log;
  private final SyncWatermark mark;
  private final Incarnations incarnations;
  private final PartedPeers parted;
  private final AbandonedHistories abandoned;
  private final DivergenceCheck dissent;
  private final Owner owner;
  private Rank floor = Rank.NONE;

  /** It lasts until the log has reached its floor. */
  private boolean trusted;

  private @Nullable RestartPoll poll;

  public Recovery(
      int group,
      Roster roster,
      Storage storage,
      SyncWatermarks marks,
      Loop loop,
      GroupLog log,
      Owner owner) {
    this.context = new RecoveryContext(group, roster, storage, marks, loop, log, owner);
    this.log = log;
    this.mark = context.mark;
    this.incarnations = context.incarnations;
    this.parted = new PartedPeers(context);
    this.abandoned = new AbandonedHistories(context);
    this.dissent = new DivergenceCheck(context);
    this.owner = owner;
  }

  /**
   * Compares the disk with its mark, before anything is written. Says whether there is a poll to
   * make.
   */
  public boolean start(long lineage) {
    log.onDurable(this::keepMark);
    abandoned.review();
    context.shortfall.measure();
    dissent.begin(lineage);
    boolean behindMark = mark.isAheadOf(log);
    if (behindMark) {
      mark.endContinuity();
    }
    if (behindMark || !mark.valid()) {
      mark.drop();
    }
    drawStart();
    return !log.blank() || mark.valid();
  }

  /** Its answers from now on are not to be taken for earlier ones. */
  public void drawStart() {
    context.start = context.loop.random().nextLong();
    mark.beginContinuity(context.loop.random());
  }

  /** The random ID of this start. */
  public long startId() {
    return context.start;
  }

  /** Stays the same for as long as its mark shows that it has forgotten nothing. */
  public long continuity() {
    return mark.continuity();
  }

  /** For a leader's term. */
  public Continuities newContinuities() {
    return new Continuities(context);
  }

  /** What goes with polls, votes and changes of members. */
  public Map<String, Long> incarnations() {
    return incarnations.told();
  }

  public void learnIncarnations(Map<String, Long> told) {
    incarnations.learn(told);
  }

  /** The least log that it votes for. */
  public Rank floor() {
    if (!log.syncedRank().below(floor)) {
      floor = Rank.NONE;
    }
    return floor;
  }

  /** The replica has left Raft, and is told when it may take part. */
  public void beginPoll() {
    if (incarnations.joined()) {
      incarnations.end();
    }
    poll(this::polled);
  }

  public void dropPoll() {
    poll = null;
  }

  /** The replica takes part from now on. */
  public void join() {
    incarnations.join();
    keepMark();
  }

  public void hearAnswer(String from, Envelope message) {
    if (poll != null) {
      poll.hear(from, message);
    }
  }

  /** A server is up, so a poll need not wait before asking it. */
  public void noticed(String server) {
    if (poll != null) {
      poll.noticed(server);
    }
  }

  /** It counts entries that are not yet synced, since a leader sends those too. */
  public PollAnswer answer() {
    PollAnswer.Builder answer = PollAnswer.newBuilder().setStill(owner.polling());
    answer.setJoined(incarnations.joined()).setMarked(incarnations.marked());
    answer.putAllIncarnations(mark.incarnations());
    answer.setLeads(owner.leads()).setCommit(log.commit());
    answer.setHad(context.shortfall.had().position()).setFloor(mark.floor().position());
    if (!log.blank()) {
      answer.setHoldsData(true).setLastIndex(log.lastIndex()).setLastTerm(log.lastTerm());
      answer.addAllMemberships(log.membershipsFrom(log.commit()));
    } else {
      owner
          .leftAt()
          .ifPresent(
              left ->
                  answer
                      .setLastIndex(left.getIndex())
                      .setLastTerm(left.getTerm())
                      .addMemberships(left));
    }
    return answer.build();
  }

  /**
   * While it takes part. The floor may be an unsynced tail that no log holds any more, so polls go
   * on to lower it.
   */
  public void watchFloor() {
    if (floor().equals(Rank.NONE)) {
      poll = null;
      trusted = false;
      context.shortfall.end();
    } else if (poll == null) {
      poll(this::polledAgain);
    }
  }

  public void tick() {
    if (poll != null) {
      poll.tick();
    }
    context.missing.tick();
    parted.tick();
    abandoned.keep();
    incarnations.validateMark();
  }

  /** Compares histories, and says whether that server's replica is to be heeded. */
  public boolean heardPulse(String from, Report theirs) {
    parted.heardPulse(from, theirs);
    if (!parted.contains(from) && theirs.hasMissing() && !log.blank()) {
      context.missing.noteFromPeer(theirs.getMissing());
    }
    return !parted.contains(from);
  }

  /** Whether that server's history has parted from this replica's, so that it is ignored. */
  public boolean partedFrom(String server) {
    return parted.contains(server);
  }

  /** Whether it would have shown by now, had that server's history parted from this replica's. */
  public boolean comparedWith(String server) {
    return parted.hasCompared(server);
  }

  public void compareState(ReplicatedStateMachine.@Nullable Fingerprint latest) {
    dissent.tick(latest);
  }

  /** Whether most voters contradict this copy, so that it must neither answer nor be copied. */
  public boolean outvoted() {
    return dissent.outvoted();
  }

  /** What every call gets while the group is known to lack acknowledged work. */
  public Optional<Answer> goneBack() {
    return context.missing.exists() ? Optional.of(context.missing.refusal()) : Optional.empty();
  }

  /** Whether a caller's position is news that the log lacks acknowledged work. */
  public boolean lacks(CommitPosition position) {
    return !context.missing.exists() && context.missing.isShownBy(position, log.lastIndex());
  }

  /** A majority has confirmed the leader that {@link #lacks} it. */
  public void noteMissing(CommitPosition position) {
    context.missing.note(position);
  }

  /** The replica now has the copy of this lineage, or none. */
  public void switched(long lineage) {
    dissent.begin(lineage);
  }

  /** The replica is about to delete its copy, since others hold all its work. */
  public void forget() {
    trusted = false;
    context.missing.end();
    context.shortfall.end();
    incarnations.end();
    mark.erase();
  }

  /** An operator vouches that the disk is no old copy, so it need not wait for absent members. */
  public void trustDisk(boolean acceptingLoss) {
    if (acceptingLoss) {
      dissent.overrule();
    }
    if (poll == null || log.blank()) {
      return;
    }
    if (!context.shortfall.exists()) {
      LOG.warn("On an operator's word, {} no longer waits for {}.", context, poll.waitsFor());
      trusted = true;
    } else if (acceptingLoss) {
      poll.allThatIsLeft().ifPresent(context.shortfall::giveUpBeyond);
    }
  }

  /** An operator gives up all that this server has lost by going back in time. */
  public void giveUpMissingWork() {
    owner.moveToTerm(LossTerms.afterLoss(Math.max(log.term(), context.missing.term())));
  }

  /**
   * {@code served} is whether its group has had a leader lately, so that its poll holds up nobody.
   */
  public void describe(Report.Builder report, boolean served) {
    report.setStart(context.start).setContinuity(mark.continuity());
    report.setDiskIsOld(context.shortfall.exists()).setPolling(owner.polling());
    report.putAllIncarnations(incarnations.toldInPulses());
    if (poll != null && !served) {
      poll.describe(report);
    }
    dissent.describe(report);
    context.missing.describe(report);
    parted.describe(report);
    report.setDetourKept(abandoned.isKept());
  }

  private void poll(Consumer<RestartPoll.Outcome> done) {
    poll = new RestartPoll(context, this::answer, () -> trusted, done);
    poll.begin();
  }

  private void polled(RestartPoll.Outcome outcome) {
    poll = null;
    switch (outcome) {
      case RestartPoll.Floor(int term, Rank rank) -> {
        log.raiseTerm(Math.max(term, incarnations.term()));
        floor = rank;
        owner.takePart();
      }
      case RestartPoll.Survivor(int term, int era) -> beginEra(term, era);
    }
  }

  private void polledAgain(RestartPoll.Outcome outcome) {
    poll = null;
    if (outcome instanceof RestartPoll.Floor(int term, Rank rank) && rank.below(floor)) {
      boolean afterLoss = LossTerms.firstOfBlock(term) > log.term();
      if ((trusted || afterLoss) && term > log.term()) {
        // No start may resume with the lower floor, unless its disk has the term.
        mark.setValid(false);
        owner.moveToTerm(term);
      }
      floor = rank;
      keepMark();
    }
  }

  private void beginEra(int term, int era) {
    LOG.warn("Too many voters of {} are lost. It carries on from this server's copy.", context);
    long index = log.lastIndex() + 1;
    Membership.Builder alone = Membership.newBuilder().addVoters(context.self);
    log.raiseTerm(term);
    log.append(List.of(StoredEntry.of(alone.setIndex(index).setTerm(term).setEra(era).build())));
    // The whole log commits with this entry, and part of it may be on no disk yet.
    log.afterSync(
        () -> {
          if (owner.polling() && poll == null) {
            log.commitThrough(index);
            floor = Rank.NONE;
            owner.takePart();
          }
        });
  }

  private void keepMark() {
    if (incarnations.joined()) {
      mark.follow(log.syncedTerm(), log.syncedRank(), floor());
      abandoned.keep();
      incarnations.validateMark();
    }
  }
}
