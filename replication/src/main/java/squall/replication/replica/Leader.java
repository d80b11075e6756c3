package squall.replication.replica;

import static squall.replication.Tuning.PULSE_MS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.replication.Answer;
import squall.replication.ReplicatedStateMachine;
import squall.replication.consensus.Consensus;
import squall.replication.log.GroupLog;
import squall.replication.recovery.Continuities;
import squall.replication.recovery.LossTerms;
import squall.replication.recovery.TrustTerms;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Envelope;
import squall.replication.wire.Report;

/**
 * One term of leadership. What arrives together is appended and sent together, in {@link #work}.
 */
final class Leader implements Applier.Audience {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  /** The calls of one wave reach a leader within this time. */
  private static final long WAVE_MS = 1;

  /** The longest that it waits for the others to note that the cluster has gone back in time. */
  private static final long NOTING_MS = 1_000;

  private final ReplicaContext context;
  private final GroupLog log;
  private final Consensus consensus;
  private final Applier applier;
  private final Interregnum interregnum;
  private final Runnable changed;
  private final int term;
  private final long firstIndex;
  private final FollowerProgressTable followers;
  private final Proposals proposals;
  private final ReadIndexQueue reads;
  private final MembershipReconciler steering;
  private final Handover handover;
  private final Quorum quorum;
  private final Continuities continuities;
  private final ClockWatch clock;
  private boolean ready;
  private boolean opening;
  private boolean due;
  private boolean gathering;
  private boolean closed;
  private boolean clockJumped;
  private long firstRefusedMs = Long.MAX_VALUE;

  /** {@code changed} follows up a step of consensus, and may close this leader. */
  Leader(
      ReplicaContext context,
      Consensus consensus,
      Applier applier,
      Interregnum interregnum,
      Runnable changed) {
    this.context = context;
    this.log = context.log;
    this.consensus = consensus;
    this.applier = applier;
    this.interregnum = interregnum;
    this.changed = changed;
    term = log.term();
    firstIndex = log.lastIndex();
    followers = new FollowerProgressTable(context, applier);
    proposals = new Proposals(context, consensus, applier);
    reads = new ReadIndexQueue(context, followers, applier.machine());
    steering = new MembershipReconciler(context, consensus, followers);
    handover = new Handover(context, consensus, followers);
    quorum = new Quorum(context, consensus, followers);
    continuities = context.recovery.newContinuities();
    clock = new ClockWatch(context.loop);
    applier.setAudience(this);
    context.node.elections.increment();
    context.node.groupsLed.incrementAndGet();
    LOG.info("Leading {} in term {}.", context, term);
    wake();
  }

  int term() {
    return term;
  }

  /** It has applied its own first entry, and so all that earlier leaders committed. */
  boolean ready() {
    return ready;
  }

  boolean closed() {
    return closed;
  }

  /** Whether its term has ended for a reason that is none to wait for another leader. */
  boolean standsAgain() {
    return clockJumped;
  }

  Cut pause(long limitMs) {
    return new Cut(context, this, applier, limitMs);
  }

  /** Says whether a majority still follows this term. */
  void confirm(Consumer<Boolean> done) {
    if (closed || context.recovery.outvoted() || context.recovery.goneBack().isPresent()) {
      done.accept(false);
    } else {
      reads.confirm(done);
      wake();
    }
  }

  long pinnedSegment() {
    return followers.pinnedSegment();
  }

  /** A leader that lacks a required position is either deposed, or has gone back in time. */
  void submit(Request request, List<CommitPosition> required) {
    for (CommitPosition position : required) {
      if (context.recovery.lacks(position)) {
        confirm(
            leads -> {
              if (leads) {
                context.recovery.noteMissing(position);
              }
            });
        request.redirect().run();
        return;
      }
    }
    gatherWave();
    admit(request, proposals::add);
  }

  private void gatherWave() {
    if (context.node.callsComeInWaves && !gathering) {
      gathering = true;
      context.loop.schedule(
          WAVE_MS,
          () -> {
            // At once, or calls that are queued would begin the next wait, and so on for ever.
            gathering = false;
            work();
          });
    }
  }

  private void admit(Request request, Consumer<Request> propose) {
    Optional<Answer> goneBack = context.recovery.goneBack();
    if (goneBack.isPresent()) {
      refuseOnceNoted(request, goneBack.get());
    } else if (request.kind() == Request.Kind.POSITION) {
      request.answer(new Answer.Value(has(request.body()) ? request.body() : ByteString.EMPTY));
    } else if (request.kind() != Request.Kind.COMMAND) {
      reads.add(request);
    } else if (context.node.diskFull() && handover.successor().isEmpty()) {
      request.answer(new Answer.Refused("The disk of " + context.node.self + " is full."));
    } else {
      propose.accept(request);
    }
    if (!gathering) {
      wake();
    }
  }

  /** Whoever reads this refusal may stop the servers at once, so they must first be ready. */
  private void refuseOnceNoted(Request request, Answer refusal) {
    long nowMs = context.loop.nowMs();
    firstRefusedMs = Math.min(firstRefusedMs, nowMs);
    if (nowMs - firstRefusedMs >= NOTING_MS || context.node.roster.yetToNoteGoingBack().isEmpty()) {
      request.answer(refusal);
    } else {
      context.loop.schedule(PULSE_MS, () -> refuseOnceNoted(request, refusal));
    }
  }

  private boolean has(ByteString position) {
    try {
      return log.includes(CommitPosition.parseFrom(position), log.lastIndex());
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  void receive(String from, Envelope message) {
    FollowerProgress progress = followers.of(from);
    if (progress != null && message.getTerm() > term) {
      consensus.observeTerm(message.getTerm());
    } else if (progress != null && message.getTerm() == term) {
      continuities.heard(from, message.getContinuity());
      progress.receive(message);
      countAcknowledgements();
      wake();
    }
  }

  /** A restarted replica waits to see an entry after this index committed. */
  void ensureEntryAfter(long index) {
    if (log.lastIndex() <= index && !handover.underWay()) {
      consensus.proposeEmpty();
      wake();
    }
  }

  void heardPulse(String from, Report report) {
    if (followers.of(from) != null && report.getTerm() > term && !report.getPolling()) {
      consensus.observeTerm(report.getTerm());
    } else {
      boolean follows = report.getTerm() == term && report.getLeader().equals(context.node.self);
      quorum.heard(from, follows);
      if (follows) {
        continuities.heard(from, report.getContinuity());
      }
    }
  }

  void disconnected(String server) {
    quorum.heard(server, false);
  }

  void synced() {
    countAcknowledgements();
    wake();
  }

  void tick() {
    quorum.tick();
    followers.tick();
    reads.tick();
    continuities.followMembership();
    proposals.dropExpired();
    if (handover.shouldResign()) {
      LOG.warn("Giving up {}, which cannot commit while this server leads it.", context);
      consensus.observeTerm(term + 1);
    } else if (log.commit() >= firstIndex) {
      handover.tick();
      if (!handover.underWay() && steering.step()) {
        followers.followMembership();
        countAcknowledgements();
      }
    }
    changed.run();
    wake();
  }

  void wake() {
    if (!due) {
      due = true;
      context.loop.execute(this::work);
    }
  }

  void close() {
    closed = true;
    context.node.groupsLed.decrementAndGet();
    applier.setAudience(null);
    followers.close();
    if (ready) {
      applier.machine().follow();
    }
    proposals.close();
    reads.close();
  }

  @Override
  public boolean wantsAnswer(long index) {
    return proposals.awaits(index);
  }

  @Override
  public void applied(long index, List<ByteString> answers) {
    proposals.applied(index, answers);
    if (index == firstIndex) {
      ready = true;
      opening = true;
      applier.machine().lead(new Term());
      opening = false;
    }
    wake();
  }

  private void work() {
    due = false;
    if (closed) {
      return;
    }
    if (clock.hasJumped()) {
      // If this term has run before, what it adds now would pass for what it added then.
      LOG.warn("The clock has jumped, so {} elects a leader anew.", context);
      clockJumped = true;
      consensus.observeTerm(term + 1);
      changed.run();
      return;
    }
    boolean mayAnswer = ready && !steering.hearsAMinority() && !context.recovery.outvoted();
    if (handover.underWay()) {
      handover.advance(proposals.allAnswered());
    } else if (mayAnswer && !gathering) {
      proposals.append();
    }
    if (mayAnswer && !gathering) {
      reads.beginCheck();
    }
    followers.pump(reads.round());
    if (mayAnswer) {
      reads.advance();
    }
    changed.run();
  }

  /**
   * The library commits with two of four voters, and takes the leader's own log as synced. So it
   * hears of an entry only when a true majority has synced it, which need not include this leader.
   */
  private void countAcknowledgements() {
    long synced = followers.majority(log.synced(), FollowerProgress::acknowledged);
    for (FollowerProgress progress : followers.voters()) {
      if (synced > consensus.commit() && progress.acknowledged() >= synced) {
        consensus.acknowledge(progress.server(), synced);
      }
    }
  }

  /** What the machine may do as the leader. */
  private final class Term implements ReplicatedStateMachine.Leadership {
    @Override
    public long term() {
      return term;
    }

    @Override
    public long lossTerm() {
      return LossTerms.firstOfBlock(term);
    }

    @Override
    public long membersTerm() {
      return log.membership().getTerm();
    }

    @Override
    public boolean trustedSince(long earlierTerm) {
      return TrustTerms.skippedBetween(earlierTerm, term);
    }

    @Override
    public long unledMs() {
      return interregnum.lengthMs();
    }

    @Override
    public long majorityMs() {
      return quorum.majorityMs();
    }

    @Override
    public void watchContinuity(Consumer<Map<String, Long>> listener) {
      continuities.watch(listener);
    }

    @Override
    public void propose(ByteString command, Consumer<Answer> callback) {
      Consumer<Answer> later = answer -> context.loop.execute(() -> callback.accept(answer));
      Consumer<Answer> soonest =
          answer -> (answer instanceof Answer.Value ? callback : later).accept(answer);
      Runnable over = () -> later.accept(new Answer.Refused("The term of leadership is over."));
      Request request =
          new Request(Request.Kind.COMMAND, command, Long.MAX_VALUE, null, soonest, over);
      if (closed) {
        over.run();
      } else if (opening) {
        proposals.addOpening(request);
      } else {
        admit(request, proposals::addOwn);
      }
    }
  }
}
