package squall.replication.consensus;

import static com.google.common.base.Preconditions.checkState;
import static squall.replication.Tuning.LEADER_TIMEOUT_MS;

import com.google.protobuf.ByteString;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftGroupMembers;
import io.microraft.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import squall.platform.Loop;
import squall.replication.log.GroupLog;
import squall.replication.log.StoredEntry;
import squall.replication.wire.Append;
import squall.replication.wire.Ballot;
import squall.replication.wire.EntryKind;
import squall.replication.wire.Envelope;
import squall.replication.wire.SentEntry;
import squall.replication.wire.TermStart;

/**
 * One replica's Raft decisions, made by MicroRaft: elections, what a follower accepts, what is
 * committed, changes of membership and of leader. Nothing outside this package knows the library.
 * Each call has had its whole effect on the {@link GroupLog} when it returns.
 *
 * <p>The appends that the library wants to send are dropped. It steps back one entry a round trip,
 * never lowers a follower's position and cannot bound a message by bytes, so the leader feeds its
 * followers from the shared log instead.
 */
public final class Consensus {
  /** The most entries that a leader may leave uncommitted, or send at once. */
  public static final int MAX_ENTRIES = 1024;

  public static final int MAX_LEARNERS = RaftGroupMembers.MAX_LEARNER_COUNT;

  /** What {@link #append} returns if the entries do not fit, or the leader's term is over. */
  public static final long REJECTED = -1;

  /** What it returns if the leader's history is not this log's. */
  public static final long IGNORED = -2;

  private static final long PARTING_MS = 3_000;

  /** The replica around it. */
  public interface Owner {
    long nowMs();

    boolean mayCampaign();

    /** An election has timed out. Says whether to go on waiting for it. */
    boolean prolongElection();

    /** It is elected, and about to append its first entry. */
    TermStart termStart();

    /** Sends a ballot, a vote or an invitation to take over. */
    void send(String to, Envelope.Builder message);

    /** A timer has run, and may have changed the leader. */
    void changed();
  }

  /** A change of one server. */
  public enum Change {
    ADD_LEARNER,
    PROMOTE,
    REMOVE
  }

  private record Sent(String to, RaftMessage message) {}

  private final int group;
  private final String self;
  private final GroupLog log;
  private final Owner owner;
  private final LibraryLog libraryLog;
  private final LibraryTasks tasks;
  private final RaftNode node;
  private final List<Sent> sent = new ArrayList<>();
  private long contradictedAtMs = Long.MAX_VALUE;
  private CompletableFuture<?> transfer = CompletableFuture.completedFuture(null);

  /** Starts as a follower that has already voted in the log's term. */
  public Consensus(int group, String self, GroupLog log, Loop loop, Owner owner) {
    this.group = group;
    this.self = self;
    this.log = log;
    this.owner = owner;
    libraryLog = new LibraryLog(log, owner::termStart);
    tasks =
        new LibraryTasks(
            loop,
            () -> leads() || owner.mayCampaign(),
            () -> log.termSynced() && !(leader().isEmpty() && owner.prolongElection()),
            this::giveUpElection,
            this::transferring,
            this::timer);
    node =
        RaftNode.newBuilder()
            .setGroupId(group)
            .setConfig(config(Math.toIntExact(log.lastIndex() - log.commit())))
            .setRestoredState(libraryLog.restore(new LibraryEndpoint(self)))
            .setStore(libraryLog)
            .setStateMachine(libraryLog)
            .setExecutor(tasks)
            .setTransport(new Collector())
            .setClock(new LibraryClock(owner::nowMs))
            .setRandom(new Random(loop.random().nextLong()))
            .build();
  }

  public void start() {
    succeed(node.start());
  }

  public void stop() {
    tasks.cancelTimers();
  }

  /** Empty if none is known in this term. */
  public String leader() {
    RaftEndpoint leader = node.getTerm().getLeaderEndpoint();
    return leader == null ? "" : LibraryEndpoint.nameOf(leader);
  }

  public boolean leads() {
    return leader().equals(self);
  }

  /** A sole voter's entries count here at once, before they are synced. */
  public long commit() {
    return Math.max(libraryLog.lastCommitted(), node.getCommittedMembers().getLogIndex());
  }

  /** Takes a ballot, a vote or an invitation to take over. */
  public void receive(String from, Envelope message) {
    LibraryMessages as = new LibraryMessages(group, new LibraryEndpoint(from), message.getTerm());
    switch (message.getBodyCase()) {
      case BALLOT -> handle(as.ballot(message.getBallot()));
      case TAKE_OVER -> handle(as.takeOver(message.getTakeOver()));
      default -> {
        // The library would count a late pre-vote for this term as one for the next. The replica
        // would then depose the leader for which it had just voted.
        if (!isPreVoteFor(log.term(), message)) {
          handle(as.vote(message.getVote()));
        }
        // The library ignores the term of a refused pre-vote. The replica with the best log could
        // then stay too many terms behind ever to be elected.
        if (!message.getVote().getGranted() && message.getTerm() > log.term() + 1) {
          observeTerm(message.getTerm());
        }
      }
    }
  }

  private static boolean isPreVoteFor(int term, Envelope message) {
    return message.getVote().getPre()
        && message.getVote().getGranted()
        && message.getTerm() == term;
  }

  /**
   * Has the library check on its leader, or as the leader on its majority. Call it once a pulse. A
   * timer of its own would wake the loop for each replica, nearly always for nothing.
   */
  public void watch() {
    if (leads()) {
      tasks.watchNow();
    } else {
      tasks.watchSoon();
    }
  }

  /** Has the library check on its leader at once. */
  public void lookForLeader() {
    if (!leader().isEmpty()) {
      tasks.watchNow();
    }
  }

  /** Moves on to a higher term, by way of a ballot that nobody cast. */
  public void observeTerm(int term) {
    if (term > log.term()) {
      Ballot ballot = Ballot.newBuilder().setInvited(true).build();
      handle(new LibraryMessages(group, LibraryEndpoint.NOBODY, term).ballot(ballot));
    }
  }

  /** Takes a leader's append, and returns how far the two logs are now known to match. */
  public long append(String from, int term, Append append) {
    long previous = append.getPreviousIndex();
    int previousTerm = append.getPreviousTerm();
    List<LogEntry> entries = new ArrayList<>();
    long index = previous;
    for (SentEntry sentEntry : append.getEntriesList()) {
      StoredEntry entry =
          new StoredEntry(++index, sentEntry.getTerm(), sentEntry.getKind(), sentEntry.getBody());
      // The library ignores a whole request that begins before its commit index.
      if (index <= log.commit()) {
        previous = index;
        previousTerm = entry.term();
      } else {
        entries.add(LibraryLog.toLibrary(entry));
      }
    }
    if (term >= log.term() && contradictsCommitted(previous, previousTerm)) {
      awaitProofOfParting(from, previous);
      return IGNORED;
    }
    contradictedAtMs = append.getPreviousIndex() > 0 ? Long.MAX_VALUE : contradictedAtMs;
    LibraryMessages as = new LibraryMessages(group, new LibraryEndpoint(from), term);
    // The library answers with its commit index, though nothing after the append was compared.
    return Math.min(index, handle(as.append(previous, previousTerm, entries, append.getCommit())));
  }

  /**
   * An append can come before the pulses that show both sides that their histories have parted. So
   * the server stops only if those have not ended the appends in a while.
   */
  private void awaitProofOfParting(String from, long index) {
    contradictedAtMs = Math.min(contradictedAtMs, owner.nowMs());
    checkState(
        owner.nowMs() - contradictedAtMs < PARTING_MS,
        "leader %s lacks committed entry %s of group %s. The others have gone on from old copies of"
            + " their disks. Keep this server's data folder, which has what they lost, and either"
            + " put their later disks back or start this server on an empty folder",
        from,
        index,
        group);
  }

  /** Of a trimmed entry it is known only that its term is no later than the base's. */
  private boolean contradictsCommitted(long index, int term) {
    if (index == 0 || index > log.commit()) {
      return false;
    }
    return index < log.baseIndex() ? term > log.termAt(log.baseIndex()) : !log.holds(index, term);
  }

  /**
   * A voter follows this leader. If the index is not 0, it and a true majority have synced that.
   */
  public void acknowledge(String voter, long index) {
    // The library trips over its own trimmed entries if it is told of an older index.
    long news = index > Math.max(commit(), log.commit()) ? index : 0;
    handle(new LibraryMessages(group, new LibraryEndpoint(voter), log.term()).ack(news));
  }

  /** Appends a command as the leader. */
  public void propose(ByteString command) {
    succeed(
        node.replicate(
            new StoredEntry(
                log.lastIndex() + 1, log.term(), EntryKind.ENTRY_KIND_COMMAND, command)));
  }

  /** Appends an entry that the machine never sees, as the leader. */
  public void proposeEmpty() {
    succeed(node.replicate(EntryKind.ENTRY_KIND_EMPTY));
  }

  /** The leader must have committed an entry of its term, and the change before this one. */
  public void change(Change change, String server) {
    MembershipChangeMode mode =
        switch (change) {
          case ADD_LEARNER -> MembershipChangeMode.ADD_LEARNER;
          case PROMOTE -> MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
          case REMOVE -> MembershipChangeMode.REMOVE_MEMBER;
        };
    succeed(node.changeMembership(new LibraryEndpoint(server), mode, log.membership().getIndex()));
  }

  /** Invites a voter that has the whole log, all of it committed, to take over. */
  public void transferTo(String voter) {
    // The library looks up the entry at which it last knew the voter. After a restart it may count
    // that entry as held though it never had it, so first tell it where the voter is now.
    handle(new LibraryMessages(group, new LibraryEndpoint(voter), log.term()).ack(log.lastIndex()));
    transfer = node.transferLeadership(new LibraryEndpoint(voter));
    succeed(transfer);
  }

  /** Nothing can be proposed until a transfer has worked or timed out. */
  public boolean transferring() {
    return !transfer.isDone();
  }

  private long handle(RaftMessage message) {
    node.handle(message);
    return step();
  }

  private void succeed(CompletableFuture<?> outcome) {
    step();
    if (outcome.isCompletedExceptionally()) {
      throw new IllegalStateException("group " + group + " refused a step", outcome.exceptionNow());
    }
  }

  /**
   * A candidate that has not won begins again with a pre-vote. The library would go straight to the
   * next term, and one that is cut off or refused would then depose whoever is elected meanwhile.
   */
  private void giveUpElection() {
    RaftNodeImpl library = (RaftNodeImpl) node;
    if (library.state().role() == RaftRole.CANDIDATE) {
      library.toFollower(library.state().term());
      library.runPreVote();
    }
  }

  private void timer() {
    step();
    owner.changed();
  }

  /** Runs the library until it rests, and returns the index that it acknowledged, if any. */
  private long step() {
    tasks.runReady();
    checkState(node.getStatus() != RaftNodeStatus.TERMINATED, "group %s has failed", group);
    if (!leader().isEmpty()) {
      tasks.leaderKnown();
    }
    long acknowledged = REJECTED;
    for (Sent each : sent) {
      Envelope.Builder message = LibraryMessages.toWire(each.message());
      if (each.message() instanceof AppendEntriesSuccessResponse ack) {
        acknowledged = ack.getLastLogIndex();
      } else if (message != null && !each.to().isEmpty()) {
        owner.send(each.to(), message);
      }
    }
    sent.clear();
    return acknowledged;
  }

  private static RaftConfig config(int uncommitted) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(LEADER_TIMEOUT_MS * LibraryClock.SPEED / 1000)
        .setCommitCountToTakeSnapshot(MAX_ENTRIES)
        .setMaxPendingLogEntryCount(uncommitted + 4 * MAX_ENTRIES)
        .setAppendEntriesRequestBatchSize(1)
        .setTransferSnapshotsFromFollowersEnabled(false)
        .build();
  }

  /** Keeps messages until the library has returned, since it swallows what a transport throws. */
  private final class Collector implements Transport {
    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      sent.add(new Sent(LibraryEndpoint.nameOf(target), message));
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }
}
