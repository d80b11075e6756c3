package squall.core.mix;

import static squall.core.mix.Feature.BURSTS;
import static squall.core.mix.Feature.KEYS;
import static squall.core.mix.Feature.LOSS;
import static squall.core.mix.Feature.MARATHON;
import static squall.core.mix.Feature.NAMELESS;
import static squall.core.mix.Feature.ODD_NUMBERS;
import static squall.core.mix.Feature.RERUNS;
import static squall.core.mix.Feature.UPGRADE;
import static squall.core.mix.Feature.WILD;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import squall.core.TestPartition;
import squall.core.mix.Mix.Held;
import squall.core.model.EncodedLeases;
import squall.core.model.EntryLayout;
import squall.core.proto.Commands;
import squall.core.proto.Grant;
import squall.core.proto.Granted;
import squall.core.proto.LaneHint;

/** The random steps of one seed. Any of them can be left out, to cut a failing history down. */
final class History {
  /** A kind of step, which is given a partition. */
  private record Move(double weight, IntConsumer take) {}

  final Mix mix;
  final int steps;
  private final long seed;
  private final Dice dice;
  private final Submissions submissions;
  private final Acts acts;
  private final Checks checks;
  private final List<Move> moves = new ArrayList<>();
  private final int upgradeAt;
  private final byte oldFormat;

  History(long seed) {
    this.seed = seed;
    dice = new Dice(seed);
    if (dice.has(LOSS)) {
      // A rerun can reach a partition before its lost original is back. See the journal.
      dice.features.remove(RERUNS);
    }
    mix = new Mix(dice);
    boolean marathon = dice.has(MARATHON);
    steps = (60 + dice.below(200)) * (marathon ? 4 : 1);
    upgradeAt = dice.has(UPGRADE) ? dice.below(steps) : 0;
    oldFormat = (byte) (10 + dice.below(EntryLayout.FORMAT - 10));
    submissions = new Submissions(mix);
    acts = new Acts(mix);
    Workers workers = new Workers(mix);
    Servers servers = new Servers(mix);
    checks = new Checks(mix, workers, acts);
    add(marathon ? 0.05 : 1, submissions::submit);
    add(marathon ? 0.14 : 0.7, _ -> submissions.rerun());
    add(6, at -> workers.lease(at, 1 + dice.below(5), false));
    add(11, _ -> workers.report());
    add(2.5, _ -> workers.inquire());
    add(2, at -> mix.tick(at, dice.of(200, 1_000, 1_000, 3_000, 6_000, 31_000, 61_000)));
    add(6, acts::act);
    add(1.5, acts::delete);
    add(1, this::burst);
    add(1.5, servers::deliver);
    add(dice.has(LOSS) ? 4.5 : 1.5, servers::other);
    add(0.5, servers::chores);
    add(0.5, checks::ask);
  }

  private void add(double usualWeight, IntConsumer take) {
    moves.add(new Move(usualWeight * (0.2 + 1.6 * dice.fraction()), take));
  }

  /** Takes these of its steps, and then runs every job to its end. */
  void run(List<Integer> chosen) {
    chosen.forEach(this::step);
    dice.beginStep(-1);
    dice.suspended = Set.of(NAMELESS, WILD, KEYS, ODD_NUMBERS);
    for (TestPartition shard : mix.shards) {
      shard.format = EntryLayout.FORMAT;
      shard.fidgets = false;
    }
    mix.note(() -> "all is released");
    checks.checkThatEveryJobEnds();
    for (int at = 0; at < mix.partitions && seed % 3 == 0; at++) {
      checks.checkThatEveryJobIsFollowedOnce(at);
    }
  }

  private void step(int number) {
    dice.beginStep(number);
    boolean fidgets = dice.oneIn(2 + (int) (seed % 4) * 5);
    for (TestPartition shard : mix.shards) {
      shard.format = number < upgradeAt ? oldFormat : EntryLayout.FORMAT;
      shard.fidgets = fidgets;
    }
    dice.suspended = mix.format() < 11 ? Feature.FROM_FORMAT_11 : Set.of();
    (number < 2 ? moves.getFirst() : draw()).take().accept(dice.below(mix.partitions));
    if (dice.oneIn(15)) {
      checks.checkCounts(dice.below(mix.partitions));
    }
  }

  private Move draw() {
    double left = dice.fraction() * moves.stream().mapToDouble(Move::weight).sum();
    for (Move move : moves) {
      left -= move.weight();
      if (left < 0) {
        return move;
      }
    }
    return moves.getLast();
  }

  /** Several orders and a grant in one entry. */
  private void burst(int at) {
    if (!dice.has(BURSTS)) {
      return;
    }
    Commands.Builder all = mix.gatherOrders(at);
    for (int i = 2 + dice.below(4); i > 0; i--) {
      switch (dice.below(6)) {
        case 0 -> mix.order(at, TestPartition.single(submissions.sharedSpec()));
        case 1 -> mix.order(at, TestPartition.jobs(submissions.spec(false), 1 + dice.below(3)));
        case 2 -> acts.delete(at);
        default -> acts.act(at);
      }
    }
    mix.stopGathering();
    List<LaneHint> lanes = mix.hints(at).getLanesList();
    if (!lanes.isEmpty() && dice.oneIn(2)) {
      all.addGrants(
          Grant.newBuilder().setLane(dice.any(lanes).getId()).setCount(2).setWorker("w0"));
    }
    for (Granted granted : mix.apply(at, all).getGrantsList()) {
      EncodedLeases.decode(granted.getLeasesList())
          .forEach(it -> mix.leases.add(new Held(it, "w0", 0, 0)));
    }
  }
}
