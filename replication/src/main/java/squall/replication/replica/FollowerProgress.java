package squall.replication.replica;

import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import squall.platform.Network.Traffic;
import squall.replication.consensus.Consensus;
import squall.replication.log.GroupLog;
import squall.replication.log.StoredEntry;
import squall.replication.peers.Memberships;
import squall.replication.wire.Ack;
import squall.replication.wire.Append;
import squall.replication.wire.Envelope;
import squall.replication.wire.Reject;
import squall.replication.wire.Report;
import squall.replication.wire.SentEntry;
import squall.replication.wire.TermStart;

/**
 * Keeps one follower's log up with the leader's. Entries go out as they come, before the leader has
 * synced them, within a window of bytes. Nothing is sent again on a timer: an empty append behind
 * the others finds any gap, and the follower's rejection says where to go back to.
 */
final class FollowerProgress {
  /**
   * Shared by the groups led here, since their feeds to one server share a stream and its queue.
   */
  private static final long WINDOWS_BYTES = 24 << 20;

  private static final long BATCH_BYTES = 1 << 20;

  private final ReplicaContext context;
  private final GroupLog log;
  private final Applier applier;
  private final String server;
  private final IntSupplier transferIds;
  private final CatchUpPace pace;
  private long start;
  private int attempt;
  private long sent;
  private long windowFrom;

  /** The log's running total where the window begins. It is kept, since that may be trimmed. */
  private long windowFromBytes;

  private long acknowledged;
  private long advancedAtMs = Long.MIN_VALUE / 2;
  private long round;
  private long askedRound;
  private long carriedRound;
  private boolean sentThisTick;
  private boolean needsSnapshot;
  private boolean afterSnapshot;
  private @Nullable SnapshotSender snapshot;

  FollowerProgress(
      ReplicaContext context, Applier applier, String server, IntSupplier transferIds) {
    this.context = context;
    this.log = context.log;
    this.applier = applier;
    this.server = server;
    this.transferIds = transferIds;
    this.pace = new CatchUpPace(context, server);
    this.start = context.reportOf(server).getStart();
    goBackTo(Math.min(limit(), log.lastIndex() - 1));
  }

  String server() {
    return server;
  }

  /** How far the follower's log matches and is synced. */
  long acknowledged() {
    return acknowledged;
  }

  /** When that last grew. */
  long advancedAtMs() {
    return advancedAtMs;
  }

  /** The last check before reads that it has confirmed. */
  long round() {
    return round;
  }

  /** It is heard from, and applies what is committed. */
  boolean keepingUp() {
    return context.node.roster.prompt(server) && context.reportOf(server).getKeepingUp();
  }

  boolean sendingSnapshot() {
    return snapshot != null;
  }

  /** A follower that lost the log behind its snapshot would need another, and so on for ever. */
  long pinnedSegment() {
    if (snapshot != null) {
      return snapshot.pinnedSegment();
    }
    return afterSnapshot ? log.segmentOf(Math.max(windowFrom, acknowledged) + 1) : Long.MAX_VALUE;
  }

  void receive(Envelope message) {
    if (message.getStart() != start) {
      // Its disk may be older than what it acknowledged before.
      start = message.getStart();
      acknowledged = 0;
      endSnapshot(sent);
    }
    if (message.hasAck()) {
      long before = acknowledged;
      acknowledged(message.getAck());
      advancedAtMs = acknowledged > before ? context.loop.nowMs() : advancedAtMs;
    } else if (message.hasReject() && message.getReject().getAttempt() == attempt) {
      rejected(message.getReject());
    } else if (message.hasChunkAck() && snapshot != null && snapshot.over(message.getChunkAck())) {
      endSnapshot(snapshot.index());
      afterSnapshot = true;
      context.crowding.forget(server);
      send(sent);
    }
  }

  /** Whether that check went with entries that had none ahead of them, and so is soon answered. */
  boolean carried(long check) {
    return carriedRound == check;
  }

  /** Sends new entries, whose acknowledgement then confirms the latest check before reads too. */
  void pump(long latestRound) {
    askedRound = latestRound;
    boolean idle = acknowledged == sent;
    long sentBefore = sent;
    if (needsSnapshot
        && snapshot == null
        && context.node.roster.prompt(server)
        && !context.reportOf(server).getPolling()
        && !lacksRoom()
        && !awaitsRoom()
        && !context.recovery.outvoted()) {
      context.crowding.begins(server);
      snapshot = SnapshotSender.tryStart(context, applier, server, transferIds);
    }
    long window = WINDOWS_BYTES / context.node.groupsLed.get();
    boolean paced = !Memberships.votes(log.membership(), server);
    long allowed = paced ? pace.allowedBytes(context.loop.nowMs()) : Long.MAX_VALUE;
    while (!needsSnapshot
        && sent >= log.baseIndex()
        && sent < limit()
        && bytesInFlight() < window
        && allowed > 0) {
      long end = endOfBatch(Math.min(allowed, BATCH_BYTES));
      long bytes = log.bytesBetween(sent, end);
      allowed -= bytes;
      pace.sent(paced ? bytes : 0);
      send(end);
    }
    if (idle && sent > sentBefore) {
      carriedRound = latestRound;
    }
  }

  void tick() {
    Report report = context.reportOf(server);
    boolean reachable = context.node.roster.reachable(server);
    afterSnapshot &= reachable && !awaitsRoom() && !report.getKeepingUp();
    if (snapshot != null && lacksRoom()) {
      context.crowding.ranOut(server, snapshot.sentBytes());
      endSnapshot(limit());
    } else if (awaitsRoom()) {
      close();
    } else if (snapshot != null
        && (report.getPolling() || context.recovery.outvoted() || !snapshot.tick(reachable))) {
      endSnapshot(limit());
    }
    boolean behind =
        acknowledged < limit() || report.getCommit() < log.commit() || report.getStart() != start;
    if (behind && !sentThisTick && !needsSnapshot) {
      if (sent < log.baseIndex()) {
        goBackTo(limit());
      }
      send(sent);
    }
    sentThisTick = false;
  }

  /** Asks the follower to confirm that this term is not over. */
  void confirm(long newRound) {
    Append.Builder append = Append.newBuilder().setRound(newRound);
    context.send(server, Traffic.CONTROL, context.envelope().setAppend(append));
  }

  /** Stops any snapshot. It must not look at the log, which a new leader may just have cut. */
  void close() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }

  /** A new replica must not fill a disk that other groups count on. Its size was an estimate. */
  private boolean lacksRoom() {
    return !Memberships.votes(log.membership(), server)
        && (context.node.roster.pulse(server).getBelowReserve()
            || context.crowding.holdsBack(server));
  }

  /** A snapshot that it would drop would only keep this server's store from giving space back. */
  private boolean awaitsRoom() {
    return context.node.roster.pulse(server).getAwaitingRoomList().contains(context.group);
  }

  private void acknowledged(Ack ack) {
    round = Math.max(round, ack.getRound());
    acknowledged = Math.max(acknowledged, ack.getIndex());
    sent = Math.max(sent, acknowledged);
  }

  private void rejected(Reject reject) {
    if (snapshot == null) {
      boolean lastMatches = log.holds(reject.getLastIndex(), reject.getLastTerm());
      long matches = lastMatches ? reject.getLastIndex() : reject.getCommit();
      needsSnapshot = reject.getWantsSnapshot() || matches < log.baseIndex();
      acknowledged = Math.min(acknowledged, matches);
      goBackTo(needsSnapshot ? limit() : matches);
    }
  }

  private void endSnapshot(long resumeAfter) {
    close();
    if (needsSnapshot) {
      needsSnapshot = false;
      goBackTo(Math.max(resumeAfter, log.baseIndex()));
    }
  }

  private void goBackTo(long index) {
    attempt++;
    sent = windowFrom = index;
    windowFromBytes = log.bytesThrough(index);
  }

  private long bytesInFlight() {
    long from = Math.max(windowFrom, acknowledged);
    if (from >= log.baseIndex()) {
      windowFromBytes = log.bytesThrough(from);
    }
    return log.bytesThrough(sent) - windowFromBytes;
  }

  /**
   * A non-voter gets only committed entries, or it could hold the best log and not be electable.
   */
  private long limit() {
    return Memberships.votes(log.membership(), server) ? log.lastIndex() : log.commit();
  }

  private long endOfBatch(long bytes) {
    long end = sent + 1;
    while (end < limit()
        && end - sent < Consensus.MAX_ENTRIES
        && log.bytesBetween(sent, end + 1) <= bytes) {
      end++;
    }
    boolean beforePromotion =
        end > log.commit() && !Memberships.votes(log.membershipAt(end), server);
    if (beforePromotion) {
      return sent < log.commit() ? log.commit() : log.membership().getIndex();
    }
    return end;
  }

  private void send(long through) {
    Append.Builder append =
        Append.newBuilder()
            .setPreviousIndex(sent)
            .setPreviousTerm(log.termAt(sent))
            .setCommit(log.commit())
            .setRound(askedRound)
            .setAttempt(attempt);
    TermStart previous = log.terms().at(sent);
    if (previous != null && previous.getTerm() == append.getPreviousTerm()) {
      append.setPreviousTermId(previous.getId());
    }
    while (sent < through) {
      StoredEntry entry = log.entry(++sent);
      append.addEntries(
          SentEntry.newBuilder()
              .setTerm(entry.term())
              .setKind(entry.kind())
              .setBody(log.body(entry)));
    }
    sentThisTick |= append.getEntriesCount() > 0;
    context.send(server, Traffic.DATA, context.envelope().setAppend(append));
  }
}
