package squall.replication.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.replication.Answer;
import squall.replication.ReplicatedStateMachine;

/**
 * A leader's queries. Those that arrive together share one check, begun after they arrived, that a
 * majority still follows this term. The machine then holds every command ever answered, since a
 * leader answers only what it has applied. The check waits for no disk and no entries, except
 * that it rides on the entry of its wave, if there is one, for a few milliseconds at most.
 *
 * <p>A query that a voter passed on in this term has that voter's word already. Where those two are
 * a majority, it needs no check. Nor does a peek.
 */
final class ReadIndexQueue {
  private static final int MAX_WAITING = 100_000;

  /** An entry that takes longer is held up by a disk or a queue, which a check can pass. */
  private static final long RIDE_MS = 4;

  private record Read(Runnable confirmed, Runnable deposed) {}

  private final ReplicaContext context;
  private final FollowerProgressTable followers;
  private final ReplicatedStateMachine machine;
  private List<Read> waiting = new ArrayList<>();
  private List<Read> checking = List.of();
  private List<Read> witnessed = new ArrayList<>();
  private long round;
  private long begunMs;

  /** The voters that have not been asked for this round by a message of its own. */
  private final List<FollowerProgress> unasked = new ArrayList<>();

  ReadIndexQueue(
      ReplicaContext context, FollowerProgressTable followers, ReplicatedStateMachine machine) {
    this.context = context;
    this.followers = followers;
    this.machine = machine;
  }

  void add(Request query) {
    if (waiting.size() + witnessed.size() < MAX_WAITING) {
      (query.kind() == Request.Kind.PEEK || makesAMajority(query.witness()) ? witnessed : waiting)
          .add(new Read(() -> run(query), query.redirect()));
    } else {
      query.answer(
          new Answer.Refused("Partition " + context.group + " has too many queries waiting."));
    }
  }

  /** The check alone, with no query. */
  void confirm(Consumer<Boolean> done) {
    waiting.add(new Read(() -> done.accept(true), () -> done.accept(false)));
  }

  /** Begins a check for the queries that wait, unless one is under way. */
  void beginCheck() {
    runIfConfirmed();
    if (checking.isEmpty() && !waiting.isEmpty()) {
      checking = waiting;
      waiting = new ArrayList<>();
      round++;
      begunMs = context.loop.nowMs();
      unasked.clear();
      unasked.addAll(followers.voters());
    }
  }

  /** The latest check. Any message that is made from now on may ask for it. */
  long round() {
    return round;
  }

  void advance() {
    if (!witnessed.isEmpty()) {
      List<Read> confirmed = witnessed;
      witnessed = new ArrayList<>();
      confirmed.forEach(read -> read.confirmed().run());
    }
    runIfConfirmed();
    if (!checking.isEmpty()) {
      boolean mayRide = context.node.callsComeInWaves && context.loop.nowMs() - begunMs < RIDE_MS;
      List<FollowerProgress> due =
          unasked.stream().filter(voter -> !(mayRide && voter.carried(round))).toList();
      unasked.removeAll(due);
      ask(due);
    }
  }

  void tick() {
    if (!checking.isEmpty()) {
      ask(followers.voters());
    }
  }

  void close() {
    checking.forEach(read -> read.deposed().run());
    waiting.forEach(read -> read.deposed().run());
    witnessed.forEach(read -> read.deposed().run());
  }

  private boolean makesAMajority(Request.@Nullable Witness witness) {
    return witness != null
        && witness.era() == context.log.era()
        && witness.term() == context.log.term()
        && followers.majority(1, progress -> progress.server().equals(witness.server()) ? 1 : 0)
            == 1;
  }

  private void ask(List<FollowerProgress> voters) {
    voters.stream().filter(voter -> voter.round() < round).forEach(voter -> voter.confirm(round));
  }

  private void runIfConfirmed() {
    if (!checking.isEmpty() && followers.majority(round, FollowerProgress::round) >= round) {
      List<Read> confirmed = checking;
      checking = List.of();
      confirmed.forEach(read -> read.confirmed().run());
    }
  }

  private void run(Request query) {
    if (query.deadlineMs() > context.loop.nowMs()) {
      machine.query(query.body(), bytes -> query.answer(new Answer.Value(bytes)));
    }
  }
}
