package squall.replication.replica;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static squall.replication.Tuning.LEADER_TIMEOUT_MS;
import static squall.replication.Tuning.PULSE_MS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.platform.Network.Traffic;
import squall.replication.consensus.Consensus;
import squall.replication.log.GroupLog;
import squall.replication.log.Rank;
import squall.replication.peers.Memberships;
import squall.replication.peers.Roster;
import squall.replication.peers.Silences;
import squall.replication.recovery.TrustTerms;
import squall.replication.store.StoreKeys;
import squall.replication.wire.Ballot;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Envelope;
import squall.replication.wire.Membership;
import squall.replication.wire.Report;
import squall.replication.wire.Saved;
import squall.replication.wire.TermStart;
import squall.replication.wire.Vote;

/**
 * A replica while it takes part in Raft. It holds elections to the restart rule: no vote and no
 * campaign for a log below the floor, and a vote counts only for the start that asked for it.
 */
final class Participant implements Consensus.Owner {
  /**
   * How long an election is left to a better candidate: after a start to the preferred leader, and
   * by a server that stutters to those that do not.
   */
  private static final long DEFER_MS = 600;

  /** How long a slow leader has to hand over by itself. */
  private static final long SLOW_LEADER_MS = 1000;

  /** How long the other voters leave the election to a silent leader's first heir. */
  private static final long FIRST_HEIR_MS = 2 * PULSE_MS;

  /** The replica around it. */
  interface Owner {
    long nowMs();

    /** {@link Rank#NONE} once the log has reached it. */
    Rank floor();

    /** Where to put the keys of a snapshot. */
    StoreKeys staging();

    /** Replaces the replica's state with the staged keys. This participant is closed at once. */
    void install(Saved snapshot, Runnable done);

    void leadershipChanged();
  }

  private final ReplicaContext context;
  private final GroupLog log;
  private final Silences silences;
  private final Owner owner;
  private final @Nullable Applier applier;
  private final Consensus consensus;
  private final Follower follower;
  private final Candidacy candidacy;
  private final Interregnum interregnum;
  private final SnapshotReceiver snapshots;
  private @Nullable Leader leader;

  /** Added to the clock, to make a leader's timeout pass at once. */
  private long skippedMs;

  /** When it last heard a leader, or gave a vote. */
  private long contactAtMs;

  /** The start whose ballot is being answered. */
  private long asker;

  /** The leader that it last heard, until it votes or leads. */
  private String lastLeader = "";

  /** Since it last had a leader, one with a shorter log has stood, and needs its vote to win. */
  private boolean blocksElection;

  private long slowLeaderMs;
  private boolean closed;

  /** The applier is null if the replica is blank. */
  Participant(ReplicaContext context, @Nullable Applier applier, Owner owner) {
    this.context = context;
    this.log = context.log;
    this.silences = context.node.roster.silences();
    this.owner = owner;
    this.applier = applier;
    this.consensus = new Consensus(context.group, context.node.self, log, context.loop, this);
    this.follower = new Follower(context, consensus, applier, this::heardLeader);
    this.candidacy = new Candidacy(context, owner::nowMs);
    this.interregnum = new Interregnum(context);
    this.snapshots = new SnapshotReceiver(context, owner);
  }

  void start() {
    boolean preferred = context.placement().getLeader().equals(context.node.self);
    contactAtMs = nowMs() - LEADER_TIMEOUT_MS + (preferred ? 0 : DEFER_MS);
    consensus.start();
    consensus.watch();
    changed();
  }

  void close() {
    closed = true;
    consensus.stop();
    snapshots.abandon();
    stepDown();
  }

  @Nullable Leader leader() {
    return leader;
  }

  void moveToTerm(int term) {
    consensus.observeTerm(term);
    changed();
  }

  /** For longer than an election takes. */
  boolean longLeaderless() {
    return leaderlessMs() > 2 * LEADER_TIMEOUT_MS;
  }

  private long leaderlessMs() {
    return leader != null ? 0 : nowMs() - contactAtMs;
  }

  void describe(Report.Builder report) {
    if (leader != null) {
      report.setLeader(context.node.self).setMembership(log.membershipAt(log.commit()));
      context.crowding.describe(report);
    } else if (leaderlessMs() < LEADER_TIMEOUT_MS) {
      report.setLeader(consensus.leader());
    }
    report.setKeepingUp(keepsUp(leader) && owner.floor().equals(Rank.NONE));
  }

  /** Until a new leader is ready, it is as current as it was when it followed. */
  private boolean keepsUp(@Nullable Leader term) {
    return (term != null && term.ready()) || follower.keepingUp();
  }

  void tick() {
    interregnum.lengthMs();
    snapshots.tick();
    follower.tick();
    consensus.watch();
    if (leader != null) {
      leader.tick();
    } else {
      replaceASilentLeader();
      deposeASlowLeader();
    }
  }

  /**
   * No successor may ever have all the log of a slow leader, and its word that it resigns would be
   * slow too. So its followers end the term, if they can elect another without it.
   */
  private void deposeASlowLeader() {
    slowLeaderMs = context.node.roster.isSlow(consensus.leader()) ? slowLeaderMs + PULSE_MS : 0;
    if (slowLeaderMs >= SLOW_LEADER_MS && mayLead()) {
      List<String> voters = log.membership().getVotersList();
      long able =
          voters.stream()
              .filter(
                  voter -> context.node.roster.fit(voter) && !context.reportOf(voter).getPolling())
              .count();
      if (2 * able > voters.size()) {
        slowLeaderMs = 0;
        moveToTerm(log.term() + 1);
      }
    }
  }

  /** One voter stands first, a different one from group to group, so that no vote is split. */
  void replaceASilentLeader() {
    long overdueMs = leaderSilentMs() - silences.limitMs();
    if (leader == null && (overdueMs >= FIRST_HEIR_MS || (overdueMs >= 0 && isFirstHeir()))) {
      giveUpLeader();
      consensus.lookForLeader();
    }
  }

  private boolean isFirstHeir() {
    Roster roster = context.node.roster;
    List<String> present = presentVoters();
    List<String> well =
        present.stream().filter(it -> roster.fit(it) && !roster.stutters(it)).toList();
    List<String> heirs = roster.regions().best(well.isEmpty() ? present : well, voter -> voter);
    return !heirs.isEmpty() && heirs.get(context.group % heirs.size()).equals(context.node.self);
  }

  private List<String> presentVoters() {
    return log.membership().getVotersList().stream()
        .filter(voter -> context.node.roster.prompt(voter) && !context.isSuspect(voter))
        .toList();
  }

  private boolean othersAreAMajority() {
    long others = presentVoters().stream().filter(it -> !it.equals(context.node.self)).count();
    return 2 * others > log.membership().getVotersCount();
  }

  /** Lets the library's timeouts pass, even if this loop is starved and its clock runs slow. */
  private void giveUpLeader() {
    skippedMs += Math.max(0, Math.max(LEADER_TIMEOUT_MS + 1, leaderSilentMs()) - leaderlessMs());
  }

  private long leaderSilentMs() {
    return silences.silentMs(lastLeader, context.loop.nowMs());
  }

  void synced() {
    follower.synced();
    if (leader != null) {
      leader.synced();
    }
    changed();
  }

  void receive(String from, Envelope message) {
    if (message.hasAck() || message.hasReject() || message.hasChunkAck()) {
      if (leader != null) {
        leader.receive(from, message);
      }
    } else if (message.hasVote()) {
      if (counts(message.getVote())) {
        if (!message.getVote().getPre()) {
          candidacy.answered(from, message.getTerm());
        }
        consensus.receive(from, message);
      }
    } else if (message.getEra() >= log.era()) {
      receiveRequest(from, message);
    }
    changed();
  }

  void heardPulse(String from, Report report) {
    if (report.getLeader().equals(from)
        && report.getEra() >= log.era()
        && follower.acceptLeader(from, report.getTerm())) {
      follower.leaderCommitted(report.getEra(), report.getCommit());
    } else if (leader != null) {
      leader.heardPulse(from, report);
    }
    changed();
  }

  /** If only this link broke, the other voters still hear the leader and refuse the pre-vote. */
  void disconnected(String server) {
    if (leader != null) {
      leader.disconnected(server);
    } else if (server.equals(consensus.leader())) {
      skippedMs += LEADER_TIMEOUT_MS;
      consensus.watch();
    }
  }

  @Override
  public long nowMs() {
    return owner.nowMs() + skippedMs;
  }

  @Override
  public boolean mayCampaign() {
    return mayLead() && log.termSynced() && leaderlessMs() >= LEADER_TIMEOUT_MS + deferralMs();
  }

  /** An ailing server leaves the election to the others, unless none of them can win it. */
  private long deferralMs() {
    // An outvoted replica may have the best log, which it must lead to pass on.
    if (context.recovery.outvoted() || (!context.node.fit() && !blocksElection)) {
      return 2 * LEADER_TIMEOUT_MS;
    }
    return context.node.roster.stutters(context.node.self) && !blocksElection ? DEFER_MS : 0;
  }

  @Override
  public TermStart termStart() {
    TermStart last =
        requireNonNullElse(log.terms().at(log.lastIndex()), TermStart.getDefaultInstance());
    long wallMs = context.loop.wallMs();
    // A declared loss skips more terms than a trust.
    boolean overruled = TrustTerms.skippedBetween(last.getTerm(), log.term());
    return TermStart.newBuilder()
        .setTerm(log.term())
        .setIndex(log.lastIndex() + 1)
        // A snapshot of the machine's memory holds the generator's state too.
        .setId(context.loop.random().nextInt() ^ (int) wallMs)
        .setOverruledMs(
            overruled
                ? Math.max(context.node.clock.timeMs(), last.getOverruledMs() + 1)
                : last.getOverruledMs())
        .build();
  }

  @Override
  public boolean prolongElection() {
    return candidacy.prolong();
  }

  @Override
  public void send(String to, Envelope.Builder message) {
    if (message.hasVote()) {
      message.getVoteBuilder().setForStart(asker);
      log.committed().ifPresent(message.getVoteBuilder()::setCommitted);
      if (message.getVote().getGranted() && !message.getVote().getPre()) {
        lastLeader = "";
        contactAtMs = nowMs();
      }
    } else if (message.getBallot().getPre() && !mayCampaign()) {
      return;
    } else if (message.hasBallot() && !message.getBallot().getPre()) {
      candidacy.asked(to, message.build());
    }
    context.send(to, Traffic.CONTROL, message);
  }

  /** Follows up whatever the last step of consensus changed. */
  @Override
  public void changed() {
    if (closed) {
      return;
    }
    interregnum.watchLog();
    if (leader != null && !(consensus.leads() && leader.term() == log.term())) {
      stepDown();
    }
    if (leader == null && consensus.leads()) {
      leader = new Leader(context, consensus, requireNonNull(applier), interregnum, this::changed);
      owner.leadershipChanged();
    }
    long commit = consensus.commit();
    long before = log.commit();
    if (commit > before) {
      boolean alone = alone(log.membership()) || alone(log.membershipAt(before));
      log.commitThrough(alone ? Math.min(commit, log.synced()) : commit);
    }
    if (leader != null && log.commit() > before) {
      leader.wake();
    }
    if (applier != null) {
      applier.wake();
    }
  }

  private void receiveRequest(String from, Envelope message) {
    switch (message.getBodyCase()) {
      case APPEND -> follower.append(from, message);
      case CHUNK -> {
        if (follower.acceptLeader(from, message.getTerm())) {
          snapshots.receive(from, message);
        }
      }
      case BALLOT -> {
        Ballot ballot = message.getBallot();
        Rank theirs = new Rank(message.getEra(), ballot.getLastTerm(), ballot.getLastIndex());
        if (!theirs.below(owner.floor())) {
          asker = message.getStart();
          if (!ballot.getPre()) {
            candidacy.heardRival(from, message.getTerm(), theirs);
          } else if (leader == null && context.isSuspect(lastLeader)) {
            giveUpLeader();
            if (theirs.below(rank())) {
              blocksElection = !othersAreAMajority();
              consensus.lookForLeader();
            }
          }
          consensus.receive(from, message);
        }
      }
      case TAKE_OVER -> {
        if (mayLead()) {
          consensus.receive(from, message);
        }
      }
      default -> {}
    }
  }

  /** After a wrong trust, the later log may lack what the voter has committed. */
  private boolean counts(Vote vote) {
    CommitPosition theirs = vote.getCommitted();
    boolean comparable = vote.getGranted() && vote.hasCommitted() && theirs.getEra() == log.era();
    return vote.getForStart() == context.recovery.startId()
        && (!comparable || log.includes(theirs, log.lastIndex()));
  }

  private Rank rank() {
    return new Rank(log.era(), log.lastTerm(), log.lastIndex());
  }

  private boolean mayLead() {
    return Memberships.votes(log.membership(), context.node.self)
        && owner.floor().equals(Rank.NONE);
  }

  private boolean alone(Membership membership) {
    return membership.getVotersList().equals(List.of(context.node.self));
  }

  private void heardLeader() {
    lastLeader = consensus.leader();
    blocksElection = false;
    contactAtMs = nowMs();
    changed();
  }

  private void stepDown() {
    Leader ending = leader;
    if (ending != null) {
      leader = null;
      lastLeader = "";
      blocksElection = false;
      contactAtMs = nowMs();
      skippedMs += ending.standsAgain() ? LEADER_TIMEOUT_MS + 1 : 0;
      follower.assumeKeepingUp(keepsUp(ending));
      owner.leadershipChanged();
      ending.close();
    }
  }
}
