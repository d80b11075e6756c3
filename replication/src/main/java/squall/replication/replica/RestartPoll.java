package squall.replication.replica;

import static java.util.Objects.requireNonNull;
import static squall.replication.Tuning.PULSE_MS;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import squall.replication.log.Rank;
import squall.replication.peers.Roster;
import squall.replication.wire.Envelope;
import squall.replication.wire.Membership;
import squall.replication.wire.Poll;
import squall.replication.wire.PollAnswer;

/**
 * Finds out what a replica may have promised and forgotten, since it cannot tell that its disk is
 * old. It ends when every other member has answered two successive rounds under unchanged start
 * IDs. Members are all those in the best log seen, from its last committed membership onward.
 *
 * <p>Every listed server is asked, so that a blank or long-absent replica finds the members.
 */
final class RestartPoll {
  private static final long ASK_AGAIN_MS = 2 * PULSE_MS;

  /** Lost servers may have led in terms that no survivor heard of, and none is to be used twice. */
  private static final int TERMS_SKIPPED_BY_AN_ERA = 100_000;

  /** How it ended. */
  sealed interface Outcome {}

  /** The replica may take part, from this term and with this floor. */
  record Floor(int term, Rank rank) implements Outcome {}

  /** No majority is left, and this replica has the best log: it begins a new era, alone. */
  record Survivor(int term, int era) implements Outcome {}

  private record Heard(String server, long start, int term, PollAnswer answer) {
    Rank rank() {
      int era = answer.getMembershipsCount() == 0 ? 0 : latest().getEra();
      return new Rank(era, answer.getLastTerm(), answer.getLastIndex());
    }

    Membership latest() {
      return answer.getMembershipsList().getLast();
    }

    long settled() {
      return blank() ? 0 : answer.getMemberships(0).getIndex();
    }

    boolean blank() {
      return answer.getMembershipsCount() == 0;
    }
  }

  private static final Comparator<Heard> BY_LOG =
      Comparator.comparing(Heard::rank).thenComparingLong(Heard::settled);

  private final Seat seat;
  private final Roster roster;
  private final Supplier<PollAnswer> own;
  private final Consumer<Outcome> done;
  private Map<String, Heard> previous = Map.of();
  private Map<String, Heard> round = new TreeMap<>();
  private List<String> waitsFor = List.of();
  private List<String> emptied = List.of();
  private long nonce;
  private long askedAtMs;
  private boolean freeze;
  private boolean resting;

  RestartPoll(Seat seat, Supplier<PollAnswer> own, Consumer<Outcome> done) {
    this.seat = seat;
    this.roster = seat.site.roster;
    this.own = own;
    this.done = done;
  }

  List<String> waitsFor() {
    return waitsFor;
  }

  List<String> emptied() {
    return emptied;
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
      round.put(
          from, new Heard(from, message.getStart(), message.getTerm(), message.getPollAnswer()));
      judge();
    }
  }

  private void judge() {
    round.put(roster.self(), new Heard(roster.self(), seat.start(), seat.log.term(), own.get()));
    Heard best = round.values().stream().max(BY_LOG).orElseThrow();
    boolean stranded = !best.blank() && Memberships.stranded(best.latest(), roster);
    List<String> needed = needed(best, stranded);
    waitsFor = needed.stream().filter(server -> !round.containsKey(server)).toList();
    emptied = waitsFor.isEmpty() && !stranded ? emptiedMajority(best, needed) : List.of();
    if (!waitsFor.isEmpty() || !emptied.isEmpty() || best.blank()) {
      return;
    }
    freeze = stranded;
    if (!needed.stream().allMatch(this::answeredTwice)) {
      begin();
    } else if (stranded) {
      chooseSurvivor(best, needed);
    } else {
      done.accept(new Floor(highestTerm(best, needed), best.rank()));
    }
  }

  /** With no membership to trust, only hearing from every server shows that none knows better. */
  private List<String> needed(Heard best, boolean stranded) {
    List<String> servers =
        best.blank() || stranded || soleSurvivor(best.latest())
            ? roster.names()
            : best.answer().getMembershipsList().stream()
                .flatMap(membership -> Memberships.members(membership).stream())
                .toList();
    return servers.stream().distinct().filter(server -> !roster.lost(server)).toList();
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
      done.accept(new Survivor(term, best.rank().era() + 1));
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
      seat.sendNow(
          server, seat.envelope().setPoll(Poll.newBuilder().setNonce(nonce).setFreeze(freeze)));
    }
  }
}
