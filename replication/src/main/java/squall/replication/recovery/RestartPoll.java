package squall.replication.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static squall.replication.Tuning.PULSE_MS;
import static squall.replication.recovery.ServerAnswer.BY_LOG;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.replication.log.Rank;
import squall.replication.peers.Memberships;
import squall.replication.peers.Roster;
import squall.replication.wire.Envelope;
import squall.replication.wire.Membership;
import squall.replication.wire.Poll;
import squall.replication.wire.PollAnswer;
import squall.replication.wire.Report;

/**
 * Finds out whether a replica that has just started may have promised things that its disk lacks.
 * Raft is safe as long as no replica acts against a vote or an acknowledgement that it once gave.
 * The poll ends in one of three ways, each of which rules that out while only a minority of the
 * disks is old. "A majority" is of the voters of each membership in the best log seen, from its
 * last committed membership onward.
 *
 * <ol>
 *   <li><b>Its disk reaches its {@link SyncWatermark}, and a majority accept each other's {@link
 *       Incarnations}.</b> Then it has forgotten nothing, and resumes with the floor that it had.
 *       Had it taken part on another machine since, it would have ended a poll there in one of the
 *       other two ways, and those leave a later incarnation with some member of every majority.
 *       Only members that have joined or are marked can tell. The marked ones may be stale too, so
 *       all must accept each of those. As in an election, a majority of the latest membership among
 *       them will do.
 *   <li><b>Every member has answered two successive rounds under unchanged start IDs.</b> Whoever
 *       holds one of its promises has then shown a term and a log at least as high. It takes the
 *       term as voted in, and the log as its floor. Both rounds must show its new incarnation, so
 *       that a member which goes back to an earlier mark hears of it from the others. If those that
 *       have joined are no majority, earlier incarnations may have been forgotten. It then draws
 *       its own in a new term, and voids all earlier ones of the members that have not joined.
 *       While those that have joined are no majority, every listed server must answer too. One
 *       whose floor no log that was heard reaches does not count for that.
 *   <li><b>A leader has committed an entry that it made after this start,</b> and so without this
 *       replica. What it had acknowledged comes before that entry, which becomes its floor. A
 *       candidate that it had voted for lacks the entry, and can no longer win. A majority that
 *       takes part in that leader's term must have recorded its new incarnation.
 * </ol>
 *
 * <p>An operator's trust stands in for the answers of absent members in the second way: see {@link
 * TrustTerms}. Every listed server is asked, so that a blank or long-absent replica finds the
 * members. The second way is closed while most voters are known to have lost what no log holds: see
 * {@link Shortfall}.
 */
final class RestartPoll {
  private static final long ASK_AGAIN_MS = 2 * PULSE_MS;

  /** Before a mark will do, time to hear any server that knows this one was declared lost. */
  private static final long WAIT_WITH_A_MARK_MS = 1000;

  /** Before a sole voter with no mark goes on, time for servers that it does not know to call. */
  private static final long WAIT_ALONE_MS = 3000;

  /** How it ended. */
  sealed interface Outcome {}

  /** The replica may take part, from this term and with this floor. */
  record Floor(int term, Rank rank) implements Outcome {}

  /** No majority is left, and this replica has the best log: it begins a new era, alone. */
  record Survivor(int term, int era) implements Outcome {}

  private final RecoveryContext context;
  private final Roster roster;
  private final Incarnations incarnations;
  private final Supplier<PollAnswer> own;
  private final BooleanSupplier trusted;
  private final Consumer<Outcome> done;
  private final long begunAtMs;

  /** False if the replica takes part already, and polls on only to lower its floor. */
  private final boolean starting;

  private final boolean beganMarked;

  private Map<String, ServerAnswer> previous = Map.of();
  private Map<String, ServerAnswer> round = new TreeMap<>();
  private List<String> waitsFor = List.of();
  private List<ServerAnswer> forgetful = List.of();
  private boolean noCopy;

  /** The first answer of the latest leader. Any entry after its last was made after this start. */
  private @Nullable ServerAnswer leaderAtFirst;

  private long nonce;
  private long askedAtMs;
  private boolean freeze;
  private boolean resting;

  RestartPoll(
      RecoveryContext context,
      Supplier<PollAnswer> own,
      BooleanSupplier trusted,
      Consumer<Outcome> done) {
    this.context = context;
    this.roster = context.roster;
    this.incarnations = context.incarnations;
    this.own = own;
    this.trusted = trusted;
    this.done = done;
    this.begunAtMs = context.loop.nowMs();
    this.starting = !incarnations.joined();
    this.beganMarked = incarnations.marked();
  }

  List<String> waitsFor() {
    return waitsFor;
  }

  /**
   * The best log that is left, if the poll waits because most voters had more, and every server has
   * answered. Only what lies beyond it may be given up: a server that held such entries could never
   * follow a history that parts from its own.
   */
  Optional<Rank> allThatIsLeft() {
    return forgetful.isEmpty() || !unheard(roster.names()).isEmpty()
        ? Optional.empty()
        : Optional.of(Collections.max(round.values(), BY_LOG).rank());
  }

  /** Tells what holds it up. */
  void describe(Report.Builder report) {
    if (!starting && !overdue()) {
      // Such polls follow each other at once, and nobody has had time to answer this one.
      return;
    }
    boolean needsAll = !forgetful.isEmpty() && context.shortfall.exists();
    report.addAllWaitsFor(needsAll ? unheard(roster.names()) : waitsFor).setNoCopy(noCopy);
    for (ServerAnswer one : forgetful) {
      if (one.blank()) {
        report.addEmptied(one.server());
      } else {
        report.addSetBack(one.server());
      }
    }
  }

  void begin() {
    if (incarnations.own() == Incarnations.NONE) {
      incarnations.drawAfter(Incarnations.NONE);
    }
    previous = round;
    round = new TreeMap<>();
    nonce = context.loop.random().nextLong();
    resting = false;
    askAll();
    judge();
  }

  /** Those who have answered are asked too: the members may have changed since. */
  void tick() {
    if (context.loop.nowMs() - askedAtMs < ASK_AGAIN_MS) {
      return;
    }
    if (resting) {
      begin();
    } else {
      askAll();
      judge();
    }
  }

  /** A server is up, so there is no need to wait before asking it. */
  void noticed(String server) {
    if (!resting && !round.containsKey(server)) {
      ask(server);
    }
  }

  void hear(String from, Envelope message) {
    if (!resting && message.getPollAnswer().getNonce() == nonce) {
      ServerAnswer heard =
          new ServerAnswer(from, message.getStart(), message.getTerm(), message.getPollAnswer());
      round.put(from, heard);
      if (heard.answer().getLeads()
          && (leaderAtFirst == null || heard.term() > leaderAtFirst.term())) {
        leaderAtFirst = heard;
      }
      judge();
    }
  }

  private void judge() {
    ServerAnswer self =
        new ServerAnswer(roster.self(), context.start, context.log.term(), own.get());
    round.put(roster.self(), self);
    ServerAnswer best = round.values().stream().max(BY_LOG).orElseThrow();
    boolean stranded = !best.blank() && Memberships.stranded(best.latest(), roster);
    // With no membership to trust, only hearing from every server shows that none knows better.
    boolean needsAll =
        best.blank()
            || stranded
            || soleSurvivor(best.latest())
            || (doubtsItIsAlone(best)
                && (belowFloor(best) || roster.directory().getReplicas() > 1));
    List<String> needed =
        (needsAll ? roster.names() : Memberships.members(best.answer().getMembershipsList()))
            .stream()
                .filter(server -> !roster.lost(server))
                .filter(server -> stranded || !excused(server))
                .toList();
    waitsFor = unheard(needed);
    if (waitsFor.isEmpty()) {
      waitsFor = unheard(possibleHeirs(best)).stream().filter(it -> !excused(it)).toList();
    }
    noCopy = waitsFor.isEmpty() && best.blank();
    forgetful =
        waitsFor.isEmpty() && !stranded && !noCopy ? forgetfulMajority(best, needed) : List.of();
    boolean majorityWillDo = !needsAll && starting && (waitsFor.isEmpty() || overdue());
    Optional<Floor> committed =
        majorityWillDo && overdue() ? committedSinceStart(self, best) : Optional.empty();
    if (majorityWillDo && markHolds(self)) {
      done.accept(new Floor(self.term(), context.mark.floor()));
    } else if (committed.isPresent()) {
      endWithoutMark(committed.get());
    } else if (waitsFor.isEmpty()
        && forgetful.isEmpty()
        && !best.blank()
        && !listensForOthers(best)) {
      heardEveryone(best, needed, stranded);
    }
  }

  /**
   * Any server, if the group may have moved on and its former voters cannot be relied on to say so.
   * Those that have left it may lose their disks at leisure, with no copy at stake. And a floor may
   * have come from any server.
   */
  private List<String> possibleHeirs(ServerAnswer best) {
    List<ServerAnswer> sure = joined().stream().filter(one -> !one.knowsBetterThan(best)).toList();
    boolean inDoubt =
        belowFloor(best) || (roster.directory().getReplicas() != 1 && !best.isMajority(sure));
    return inDoubt ? roster.names() : List.of();
  }

  private List<String> unheard(List<String> servers) {
    return servers.stream().filter(it -> !roster.lost(it) && !round.containsKey(it)).toList();
  }

  private boolean excused(String server) {
    return trusted.getAsBoolean() && !round.containsKey(server) && !roster.reachable(server);
  }

  /** Whether it has given every member time to answer. */
  private boolean overdue() {
    long waitMs = incarnations.marked() ? WAIT_WITH_A_MARK_MS : ASK_AGAIN_MS;
    return context.loop.nowMs() - begunAtMs >= waitMs;
  }

  private boolean markHolds(ServerAnswer self) {
    if (!incarnations.marked() || !roster.admitted(self.server())) {
      return false;
    }
    Set<ServerAnswer> witnesses =
        round.values().stream()
            .filter(other -> !other.equals(self) && roster.admitted(other.server()))
            .filter(other -> other.answer().getJoined() || other.answer().getMarked())
            .collect(toSet());
    return Sets.powerSet(witnesses).stream()
        .anyMatch(some -> vouchForEachOther(Sets.union(some, Set.of(self))));
  }

  /** Below the floor, a log may name members that had left before this incarnation began. */
  private boolean vouchForEachOther(Set<ServerAnswer> all) {
    ServerAnswer best = Collections.max(all, BY_LOG);
    return !best.blank()
        && !belowFloor(best)
        && Memberships.isMajority(ServerAnswer.servers(all), List.of(best.latest()))
        && all.stream().allMatch(one -> all.stream().allMatch(one::accepts));
  }

  private void heardEveryone(ServerAnswer best, List<String> needed, boolean stranded) {
    freeze = stranded;
    if (!needed.stream().allMatch(this::answeredTwice)) {
      begin();
    } else if (stranded && incarnations.marked()) {
      // No mark can hold now, and while it has one it tells the survivor of no incarnation.
      incarnations.end();
      begin();
    } else if (stranded) {
      chooseSurvivor(best, needed);
    } else if (!starting || incarnations.marked() || best.isMajority(joined())) {
      endOnAnswers(best, needed);
    } else if (trusted.getAsBoolean()
        || needed.stream().noneMatch(server -> heard(server).answer().getMarked())) {
      endInANewTerm(best, needed);
    }
  }

  /** It is called only once marked members have resumed or given up, since it voids their marks. */
  private void endInANewTerm(ServerAnswer best, List<String> needed) {
    List<String> joined =
        round.values().stream()
            .filter(h -> h.answer().getJoined())
            .map(ServerAnswer::server)
            .toList();
    int term =
        needed.stream()
            .filter(server -> !joined.contains(server))
            .mapToInt(server -> heard(server).term())
            .reduce(context.log.term(), Math::max);
    long first = Incarnations.firstOfTerm(term + 1);
    if (Incarnations.isLater(incarnations.own(), first)) {
      Memberships.members(best.answer().getMembershipsList()).stream()
          .filter(member -> !joined.contains(member))
          .forEach(member -> incarnations.raise(member, first));
      endOnAnswers(best, needed);
    } else {
      incarnations.drawAfter(first);
      begin();
    }
  }

  /** Those that take part. One that has since begun a later incarnation may have forgotten all. */
  private List<ServerAnswer> joined() {
    return round.values().stream()
        .filter(one -> one.answer().getJoined())
        .filter(one -> !Incarnations.isLater(incarnations.of(one.server()), one.incarnation()))
        .toList();
  }

  private Optional<Floor> committedSinceStart(ServerAnswer self, ServerAnswer best) {
    ServerAnswer first = leaderAtFirst;
    if (first == null || first.rank().era() != best.rank().era()) {
      return Optional.empty();
    }
    List<ServerAnswer> following =
        joined().stream()
            .filter(one -> one.term() == first.term())
            .filter(one -> incarnations.marked() || one.knows(self))
            .toList();
    return following.stream()
        .filter(now -> now.answer().getLeads() && best.isMajority(following))
        .map(now -> new Rank(first.rank().era(), now.term(), now.answer().getCommit()))
        .filter(committed -> first.rank().below(committed))
        .map(committed -> new Floor(committed.term(), committed))
        .findAny();
  }

  /** The answers that end it must show a new incarnation, so one with a mark asks again. */
  private void endWithoutMark(Outcome outcome) {
    if (incarnations.marked()) {
      incarnations.end();
      begin();
    } else {
      done.accept(outcome);
    }
  }

  /** A leader needed no vote of this replica's, if a majority is with it: it may be deposed. */
  private void endOnAnswers(ServerAnswer best, List<String> needed) {
    int term = highestTerm(best, needed);
    List<ServerAnswer> inTerm = joined().stream().filter(one -> one.term() == term).toList();
    boolean hasLeader =
        inTerm.stream().anyMatch(one -> one.answer().getLeads()) && best.isMajority(inTerm);
    int from = !hasLeader && forgotWhatLostVotersHeld(best) ? LossTerms.afterLoss(term) : term;
    if (restsOnTrust(best)) {
      from = Math.max(from, TrustTerms.afterTrust(best.rank().term(), context.loop.random()));
    }
    endWithoutMark(new Floor(from, best.rank()));
  }

  /** A majority that takes part has forgotten nothing, whatever the absent members hold. */
  private boolean restsOnTrust(ServerAnswer best) {
    return possibleHeirs(best).stream().filter(it -> !roster.lost(it)).anyMatch(this::excused)
        || (Memberships.members(best.answer().getMembershipsList()).stream().anyMatch(this::excused)
            && !(starting && best.isMajority(joined())));
  }

  /** Whether this replica, others that forgot and lost servers may have committed on their own. */
  private boolean forgotWhatLostVotersHeld(ServerAnswer best) {
    List<String> voters = best.latest().getVotersList();
    List<String> without =
        voters.stream().filter(it -> roster.lost(it) || mayHaveForgotten(it, best)).toList();
    // A disk that had yet to reach its floor may have lost any entry up to that.
    boolean givesUpFloor = belowFloor(best) && voters.stream().anyMatch(roster::lost);
    return givesUpFloor
        || (starting && without.contains(roster.self()) && couldCommit(without.size(), best));
  }

  /** Only a lost voter could have shown a disk with no mark to be old, unless it was trusted. */
  private boolean mayHaveForgotten(String server, ServerAnswer best) {
    ServerAnswer one = round.get(server);
    if (one == null) {
      return false;
    }
    boolean sure =
        one.answer().getJoined()
            || (server.equals(roster.self()) ? beganMarked : one.answer().getMarked())
            || trusted.getAsBoolean();
    return one.forgot(best)
        || (!sure && best.latest().getVotersList().stream().anyMatch(roster::lost));
  }

  /** Half of four voters are most of the three that a move leaves. One of two is not counted so. */
  private static boolean couldCommit(int count, ServerAnswer best) {
    int voters = best.latest().getVotersCount();
    return 2 * count > voters || (count > 1 && 2 * count == voters);
  }

  private static boolean soleSurvivor(Membership membership) {
    return membership.getEra() > 0 && membership.getVotersCount() == 1;
  }

  /**
   * A sole voter is a majority by itself, but its disk may be from before the group grew or moved.
   * Only other servers can tell, and its own directory may not list them.
   */
  private boolean doubtsItIsAlone(ServerAnswer best) {
    return ((starting && !beganMarked) || belowFloor(best))
        && !best.blank()
        && best.latest().getVotersList().equals(List.of(roster.self()));
  }

  /** Such a log may name voters that have changed since. */
  private boolean belowFloor(ServerAnswer one) {
    return one.rank().below(context.mark.floor());
  }

  private boolean listensForOthers(ServerAnswer best) {
    boolean heardOthers = round.size() > 1 && round.keySet().containsAll(roster.names());
    return doubtsItIsAlone(best)
        && !heardOthers
        && !context.marks.firstRun()
        && context.loop.nowMs() - begunAtMs < WAIT_ALONE_MS;
  }

  /**
   * If most voters hold nothing, or once had more than the best log, an entry may have been
   * committed that nobody remembers. What fewer than that have lost was never committed, or is
   * held.
   */
  private List<ServerAnswer> forgetfulMajority(ServerAnswer best, List<String> needed) {
    List<String> voters = needed.stream().filter(best.latest().getVotersList()::contains).toList();
    List<ServerAnswer> forgetful =
        voters.stream().map(this::heard).filter(one -> one.forgot(best)).toList();
    boolean most = 2 * forgetful.size() > voters.size() || couldCommit(forgetful.size(), best);
    return most ? forgetful : List.of();
  }

  private boolean answeredTwice(String server) {
    ServerAnswer before = previous.get(server);
    ServerAnswer now = heard(server);
    ServerAnswer self = heard(roster.self());
    boolean announcing = starting && !incarnations.marked();
    return before != null
        && before.start() == now.start()
        && (!announcing || (before.knows(self) && now.knows(self)));
  }

  /** Logs that stand still rank the same for every survivor, so only one chooses itself. */
  private void chooseSurvivor(ServerAnswer best, List<String> needed) {
    List<ServerAnswer> holders =
        needed.stream().sorted().map(this::heard).filter(h -> h.answer().getHoldsData()).toList();
    boolean still = holders.stream().allMatch(holder -> holder.answer().getStill());
    String chosen = holders.stream().max(BY_LOG).map(ServerAnswer::server).orElse("");
    if (still && chosen.equals(roster.self())) {
      int term = LossTerms.afterLoss(highestTerm(best, needed));
      done.accept(new Survivor(term, best.rank().era() + 1));
    } else {
      resting = true;
    }
  }

  private int highestTerm(ServerAnswer best, List<String> needed) {
    return needed.stream().mapToInt(server -> heard(server).term()).reduce(best.term(), Math::max);
  }

  private ServerAnswer heard(String server) {
    return requireNonNull(round.get(server));
  }

  private void askAll() {
    askedAtMs = context.loop.nowMs();
    roster.names().forEach(this::ask);
  }

  private void ask(String server) {
    if (!server.equals(roster.self())) {
      Poll.Builder poll = Poll.newBuilder().setNonce(nonce).setFreeze(freeze);
      if (starting && overdue() && leaderAtFirst != null) {
        poll.setEntryAfter(leaderAtFirst.rank().index());
      }
      context.ask(server, poll);
    }
  }
}
