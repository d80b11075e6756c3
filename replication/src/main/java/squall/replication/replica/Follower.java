package squall.replication.replica;

import org.jspecify.annotations.Nullable;
import squall.platform.Network.Traffic;
import squall.replication.consensus.Consensus;
import squall.replication.log.GroupLog;
import squall.replication.log.StoredEntry;
import squall.replication.wire.Ack;
import squall.replication.wire.Append;
import squall.replication.wire.Envelope;
import squall.replication.wire.Reject;
import squall.replication.wire.SentEntry;
import squall.replication.wire.TermStart;

/** Takes a leader's appends, and acknowledges entries only once they are synced. */
final class Follower {
  /** With more than this to apply, it acknowledges nothing new, so that its log stays bounded. */
  private static final long BACKLOG_BYTES = 256 << 20;

  private static final long KEEPING_UP_MS = 1000;
  private static final long NO_GOAL = -1;

  private final ReplicaContext context;
  private final GroupLog log;
  private final Consensus consensus;
  private final @Nullable Applier applier;
  private final Runnable heardLeader;

  // What it knows of one leader's term.
  private String leader = "";
  private int term;
  private long matched;
  private long acknowledged;
  private long round;

  // A commit index of the leader's, and when it was heard.
  private long goal = NO_GOAL;
  private long goalAtMs;
  private boolean keepingUp;

  Follower(
      ReplicaContext context,
      Consensus consensus,
      @Nullable Applier applier,
      Runnable heardLeader) {
    this.context = context;
    this.log = context.log;
    this.consensus = consensus;
    this.applier = applier;
    this.heardLeader = heardLeader;
  }

  /** Follows a leader, unless its term is over. */
  boolean acceptLeader(String from, int itsTerm) {
    if (itsTerm < log.term()) {
      return false;
    }
    consensus.append(from, itsTerm, Append.getDefaultInstance());
    follow(from);
    return true;
  }

  void append(String from, Envelope message) {
    Append append = message.getAppend();
    TermStart rival = message.getEra() == log.era() ? rivalIn(append) : null;
    if (rival != null && rival.getIndex() <= log.commit()) {
      // The histories have parted, as pulses are about to show.
      return;
    }
    boolean needsSnapshot = log.blank() || message.getEra() > log.era() || rival != null;
    boolean onlyTerm = append.getPreviousIndex() == 0;
    if (onlyTerm || needsSnapshot || message.getTerm() < log.term()) {
      if (acceptLeader(from, message.getTerm()) && onlyTerm) {
        round = Math.max(round, append.getRound());
        acknowledge();
      } else {
        reject(from, append, needsSnapshot);
      }
      return;
    }
    if (context.node.choked()) {
      // A rejection would bring the entries again at once. The leader keeps asking where it is.
      acceptLeader(from, message.getTerm());
      return;
    }
    long index = consensus.append(from, message.getTerm(), append);
    if (index == Consensus.IGNORED) {
      return;
    }
    follow(from);
    round = Math.max(round, append.getRound());
    matched = Math.max(matched, index);
    if (index == Consensus.REJECTED) {
      reject(from, append, false);
    } else if (append.getEntriesCount() == 0 || index <= log.synced()) {
      acknowledge();
    }
  }

  void synced() {
    if (term == log.term() && acknowledgeable() > acknowledged) {
      acknowledge();
    }
  }

  /** Whether it applies what its leader commits within a second or so. */
  boolean keepingUp() {
    return keepingUp;
  }

  void assumeKeepingUp(boolean was) {
    keepingUp = was;
    goal = NO_GOAL;
  }

  void leaderCommitted(int era, long commit) {
    if (goal == NO_GOAL || era > log.era()) {
      goal = era > log.era() ? Long.MAX_VALUE : commit;
      goalAtMs = context.loop.nowMs();
      keepingUp &= era == log.era();
    }
    tick();
  }

  void tick() {
    long ageMs = context.loop.nowMs() - goalAtMs;
    if (goal != NO_GOAL && applier != null && applier.applied() >= goal) {
      keepingUp |= ageMs <= KEEPING_UP_MS;
      goal = NO_GOAL;
    } else if (goal != NO_GOAL && ageMs > 2 * KEEPING_UP_MS) {
      keepingUp = false;
    }
  }

  /**
   * A copy of a disk that ran elsewhere may have used one of the leader's terms. Raft would take
   * those entries for the leader's, and build on them.
   */
  private @Nullable TermStart rivalIn(Append append) {
    TermStart rival =
        append.hasPreviousTermId()
            ? log.terms().rivalOf(append.getPreviousTerm(), append.getPreviousTermId())
            : null;
    for (int i = 0; rival == null && i < append.getEntriesCount(); i++) {
      SentEntry sent = append.getEntries(i);
      TermStart start = StoredEntry.termStart(sent.getKind(), sent.getBody());
      rival = start == null ? null : log.terms().rivalOf(start.getTerm(), start.getId());
    }
    return rival;
  }

  private void follow(String from) {
    if (term != log.term()) {
      leader = from;
      term = log.term();
      matched = acknowledged = round = 0;
    }
    heardLeader.run();
  }

  private long acknowledgeable() {
    boolean swamped = applier != null && applier.backlogBytes() > BACKLOG_BYTES;
    return swamped ? acknowledged : Math.min(matched, log.synced());
  }

  private void acknowledge() {
    acknowledged = acknowledgeable();
    Ack.Builder ack = Ack.newBuilder().setIndex(acknowledged).setRound(round);
    context.send(leader, Traffic.CONTROL, context.envelope().setAck(ack));
  }

  private void reject(String to, Append append, boolean wantsSnapshot) {
    Reject.Builder reject =
        Reject.newBuilder()
            .setAttempt(append.getAttempt())
            .setLastIndex(log.lastIndex())
            .setLastTerm(log.lastTerm())
            .setCommit(log.commit())
            .setWantsSnapshot(wantsSnapshot);
    context.send(to, Traffic.CONTROL, context.envelope().setReject(reject));
  }
}
