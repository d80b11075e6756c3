package squall.replication.replica;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static squall.replication.Tuning.PULSE_MS;
import static squall.replication.replica.Heard.BY_LOG;

import com.google.common.collect.Sets;
import java.util.Collection;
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
import squall.replication.peers.Roster;
import squall.replication.wire.Envelope;
import squall.replication.wire.Membership;
import squall.replication.wire.Poll;
import squall.replication.wire.PollAnswer;

/**
 * Finds out whether a replica that has just started may have promised things that its disk lacks.
 * Raft is safe as long as no replica acts against a vote or an acknowledgement that it once gave.
 * The poll ends in one of three ways, each of which rules that out while only a minority of the
 * disks is old. "A majority" is of the voters of each membership in the best log seen, from its
 * last committed membership onward.
 *
 * <ol>
 *   <li><b>Its disk reaches its {@link Mark}, and a majority accept each other's tickets.</b> Then
 *       it has forgotten nothing. Had it taken part on another machine since, it would have ended a
 *       poll there in one of the other two ways, and those withdraw its tickets at some member of
 *       every majority of the membership of that time. So its disk must have the last committed
 *       membership. Members that have not joined may be stale in the same way, so their tickets are
 *       checked too.
 *   <li><b>Every member has answered two successive rounds under unchanged start IDs.</b> Whoever
 *       holds one of its promises has then shown a term and a log at least as high. It takes the
 *       term as voted in, and the log as its floor. Members that have not joined must have had
 *       their own tickets withdrawn by those same starts. Otherwise one could go back to an earlier
 *       mark, in which this replica's ticket is still valid.
 *   <li><b>A leader has committed an entry that it made after this start,</b> and so without this
 *       replica. What it had acknowledged comes before that entry, which becomes its floor. A
 *       candidate that it had voted for lacks the entry, and can no longer win. A majority that
 *       takes part must have answered, to withdraw its tickets.
 * </ol>
 *
 * <p>An operator's trust stands in for the answers of absent members in the second way. Every
 * listed server is asked, so that a blank or long-absent replica finds the members.
 */
final class RestartPoll {
  private static final long ASK_AGAIN_MS = 2 * PULSE_MS;

  /** Before a mark will do, time to hear any server that knows this one was declared lost. */
  private static final long WAIT_WITH_A_MARK_MS = 1000;

  /** Lost servers may have led in terms that no survivor heard of, and none is to be used twice. */
  private static final int TERMS_SKIPPED_BY_AN_ERA = 100_000;

  /** How it ended. */
  sealed interface Outcome {}

  /** The replica may take part, from this term and with this floor. */
  record Floor(int term, Rank rank) implements Outcome {}

  /** No majority is left, and this replica has the best log: it begins a new era, alone. */
  record Survivor(int term, int era) implements Outcome {}

  private final Seat seat;
  private final Roster roster;
  private final Supplier<PollAnswer> own;
  private final BooleanSupplier trusted;
  private final Consumer<Outcome> done;
  private final long begunAtMs;

  /** False if the replica takes part already, and polls on only to lower its floor. */
  private final boolean starting;

  /** The start of each server that has withdrawn its ticket. */
  private final Map<String, Long> withdrawnBy = new TreeMap<>();

  private Map<String, Heard> previous = Map.of();
  private Map<String, Heard> round = new TreeMap<>();
  private List<String> waitsFor = List.of();
  private List<String> emptied = List.of();

  /** The first answer of the latest leader. Any entry after its last was made after this start. */
  private @Nullable Heard leaderAtFirst;

  private List<String> unannounced = List.of();
  private long nonce;
  private long askedAtMs;
  private boolean freeze;
  private boolean resting;

  RestartPoll(
      Seat seat, Supplier<PollAnswer> own, BooleanSupplier trusted, Consumer<Outcome> done) {
    this.seat = seat;
    this.roster = seat.site.roster;
    this.own = own;
    this.trusted = trusted;
    this.done = done;
    this.begunAtMs = seat.loop.nowMs();
    this.starting = !own.get().getJoined();
  }

  List<String> waitsFor() {
    return waitsFor;
  }

  List<String> emptied() {
    return emptied;
  }

  Collection<Long> withdrawnBy() {
    return withdrawnBy.values();
  }

  void begin() {
    previous = round;
    round = new TreeMap<>();
    nonce = seat.loop.random().nextLong();
    resting = false;
    askAll();
    judge();
  }

  /** Those who have answered are asked too: the members may have changed since. */
  void tick() {
    if (seat.loop.nowMs() - askedAtMs < ASK_AGAIN_MS) {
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
      Heard heard = new Heard(from, message.getStart(), message.getTerm(), message.getPollAnswer());
      round.put(from, heard);
      if (withdrawing()) {
        withdrawnBy.put(from, heard.start());
      }
      if (heard.answer().getLeads()
          && (leaderAtFirst == null || heard.term() > leaderAtFirst.term())) {
        leaderAtFirst = heard;
      }
      judge();
    }
  }

  private void judge() {
    Heard self = new Heard(roster.self(), seat.start(), seat.log.term(), own.get());
    round.put(roster.self(), self);
    Heard best = round.values().stream().max(BY_LOG).orElseThrow();
    boolean stranded = !best.blank() && Memberships.stranded(best.latest(), roster);
    // With no membership to trust, only hearing from every server shows that none knows better.
    boolean needsAll = best.blank() || stranded || soleSurvivor(best.latest());
    List<String> needed =
        (needsAll ? roster.names() : Memberships.members(best.answer().getMembershipsList()))
            .stream()
                .filter(server -> !roster.lost(server))
                .filter(server -> stranded || !excused(server))
                .toList();
    waitsFor = needed.stream().filter(server -> !round.containsKey(server)).toList();
    emptied = waitsFor.isEmpty() && !stranded ? emptiedMajority(best, needed) : List.of();
    boolean majorityWillDo = !needsAll && starting && (waitsFor.isEmpty() || overdue());
    Optional<Floor> committed =
        majorityWillDo && overdue() ? committedSinceStart(best) : Optional.empty();
    if (majorityWillDo && markHolds(self, best)) {
      done.accept(new Floor(self.term(), Rank.NONE));
    } else if (committed.isPresent()) {
      endWithoutMark(committed.get());
    } else if (waitsFor.isEmpty() && emptied.isEmpty() && !best.blank()) {
      heardEveryone(best, needed, stranded);
    }
  }

  private boolean excused(String server) {
    return trusted.getAsBoolean() && !round.containsKey(server) && !roster.reachable(server);
  }

  /** Whether it has given every member time to answer. */
  private boolean overdue() {
    long waitMs = seat.mark.holdsTickets() ? WAIT_WITH_A_MARK_MS : ASK_AGAIN_MS;
    return seat.loop.nowMs() - begunAtMs >= waitMs;
  }

  private boolean markHolds(Heard self, Heard best) {
    if (!seat.mark.holdsTickets()
        || !roster.admitted(self.server())
        || !self.knowsMembersOf(best)) {
      return false;
    }
    Set<Heard> others =
        round.values().stream()
            .filter(other -> !other.equals(self) && roster.admitted(other.server()))
            .filter(other -> self.isAcceptedBy(other) && other.isAcceptedBy(self))
            .collect(toSet());
    return Sets.powerSet(others).stream()
        .map(some -> Sets.union(some, Set.of(self)))
        .filter(best::isMajority)
        .anyMatch(all -> all.stream().allMatch(one -> all.stream().allMatch(one::isAcceptedBy)));
  }

  private void heardEveryone(Heard best, List<String> needed, boolean stranded) {
    freeze = stranded;
    if (!needed.stream().allMatch(this::answeredTwice)) {
      begin();
    } else if (stranded) {
      chooseSurvivor(best, needed);
    } else {
      unannounced = unannounced(best, needed);
      if (unannounced.isEmpty()) {
        endWithoutMark(new Floor(highestTerm(best, needed), best.rank()));
      }
    }
  }

  /** Such a member could yet resume from a mark on another machine, with this one's old ticket. */
  private List<String> unannounced(Heard best, List<String> needed) {
    if (!withdrawing() || trusted.getAsBoolean()) {
      return List.of();
    }
    List<Heard> members =
        Memberships.members(best.answer().getMembershipsList()).stream()
            .filter(needed::contains)
            .map(this::heard)
            .toList();
    return members.stream()
        .filter(member -> !member.server().equals(roster.self()))
        .filter(member -> !member.hasAnnouncedItselfTo(members))
        .map(Heard::server)
        .toList();
  }

  private boolean withdrawing() {
    return starting && !seat.mark.holdsTickets();
  }

  private Optional<Floor> committedSinceStart(Heard best) {
    Heard first = leaderAtFirst;
    List<Heard> joined = round.values().stream().filter(h -> h.answer().getJoined()).toList();
    if (first == null || first.rank().era() != best.rank().era() || !best.isMajority(joined)) {
      return Optional.empty();
    }
    return joined.stream()
        .filter(now -> now.answer().getLeads() && now.term() == first.term())
        .map(now -> new Rank(first.rank().era(), now.term(), now.answer().getCommit()))
        .filter(committed -> first.rank().below(committed))
        .map(committed -> new Floor(committed.term(), committed))
        .findAny();
  }

  /** The answers that end it must have withdrawn its tickets, so one with a mark asks again. */
  private void endWithoutMark(Outcome outcome) {
    if (seat.mark.holdsTickets()) {
      seat.mark.dropTickets();
      begin();
    } else {
      done.accept(outcome);
    }
  }

  private static boolean soleSurvivor(Membership membership) {
    return membership.getEra() > 0 && membership.getVotersCount() == 1;
  }

  /** If most voters hold nothing, an entry may have been committed that nobody remembers. */
  private List<String> emptiedMajority(Heard best, List<String> needed) {
    List<String> voters =
        best.blank()
            ? needed
            : needed.stream().filter(best.latest().getVotersList()::contains).toList();
    List<String> blank = voters.stream().filter(server -> heard(server).blank()).toList();
    return 2 * blank.size() > voters.size() ? blank : List.of();
  }

  private boolean answeredTwice(String server) {
    Heard before = previous.get(server);
    return before != null && before.start() == heard(server).start();
  }

  /** Logs that stand still rank the same for every survivor, so only one chooses itself. */
  private void chooseSurvivor(Heard best, List<String> needed) {
    List<Heard> holders =
        needed.stream().sorted().map(this::heard).filter(h -> h.answer().getHoldsData()).toList();
    boolean still = holders.stream().allMatch(holder -> holder.answer().getStill());
    String chosen = holders.stream().max(BY_LOG).map(Heard::server).orElse("");
    if (still && chosen.equals(roster.self())) {
      int term = Math.addExact(highestTerm(best, needed), TERMS_SKIPPED_BY_AN_ERA);
      endWithoutMark(new Survivor(term, best.rank().era() + 1));
    } else {
      resting = true;
    }
  }

  private int highestTerm(Heard best, List<String> needed) {
    return needed.stream().mapToInt(server -> heard(server).term()).reduce(best.term(), Math::max);
  }

  private Heard heard(String server) {
    return requireNonNull(round.get(server));
  }

  private void askAll() {
    askedAtMs = seat.loop.nowMs();
    roster.names().forEach(this::ask);
  }

  private void ask(String server) {
    if (!server.equals(roster.self())) {
      Poll.Builder poll = Poll.newBuilder().setNonce(nonce).setFreeze(freeze);
      poll.setWake(unannounced.contains(server));
      poll.setWithdrawTicket(withdrawing());
      if (starting && overdue() && leaderAtFirst != null) {
        poll.setEntryAfter(leaderAtFirst.rank().index());
      }
      seat.sendNow(server, seat.envelope().setPoll(poll));
    }
  }
}
