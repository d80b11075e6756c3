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
 * leader answers only what it has applied. The check waits for no disk and no entries.
 *
 * <p>A query that a voter passed on in this term has that voter's word already. Where those two are
 * a majority, it needs no check. Nor does a peek.
 */
final class ReadIndexQueue {
  private static final int MAX_WAITING = 100_000;

  private record Read(Runnable confirmed, Runnable deposed) {}

  private final ReplicaContext context;
  private final FollowerProgressTable followers;
  private final ReplicatedStateMachine machine;
  private List<Read> waiting = new ArrayList<>();
  private List<Read> checking = List.of();
  private List<Read> witnessed = new ArrayList<>();
  private long round;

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

  void advance() {
    if (!witnessed.isEmpty()) {
      List<Read> confirmed = witnessed;
      witnessed = new ArrayList<>();
      confirmed.forEach(read -> read.confirmed().run());
    }
    runIfConfirmed();
    if (checking.isEmpty() && !waiting.isEmpty()) {
      checking = waiting;
      waiting = new ArrayList<>();
      round++;
      askForConfirmation();
      runIfConfirmed();
    }
  }

  void tick() {
    if (!checking.isEmpty()) {
      askForConfirmation();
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

  private void askForConfirmation() {
    followers.voters().stream()
        .filter(progress -> progress.round() < round)
        .forEach(f -> f.confirm(round));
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
