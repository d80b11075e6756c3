package squall.server.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Hello;
import squall.core.model.PoolKeys;
import squall.core.proto.Hints;
import squall.core.proto.LaneHint;
import squall.core.proto.LaneKey;
import squall.core.proto.QueueHint;
import squall.core.proto.QueuePolicy;
import squall.core.proto.Shape;
import squall.platform.sim.World;
import squall.server.board.Line.Rank;

/** The board's indexes, against a search of every line, after random hints and grants. */
final class BoardTest {
  /** The last two share a bit. */
  private static final int[] PARTITIONS = {0, 1, 63, 64};

  private static final Hello MACHINE = Hello.newBuilder().putLabels("rig", "0").build();

  private final Board board = new Board(65, new World(1).newLoop("front"));
  private final List<LaneView> asked = new ArrayList<>();
  private final Random random = new Random(1);
  private long version;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void theLineFoundIsTheBestThatFits(int seed) {
    random.setSeed(seed);
    int found = 0;
    for (int step = 0; step < 3_000; step++) {
      change();
      List<Line> unsuited = new ArrayList<>();
      Fit fit =
          new Fit(
              random.nextBoolean() ? 0 : random.nextInt(2_000),
              1_000 + random.nextInt(4_000),
              Set.of("s" + random.nextInt(4)),
              line -> hasLabels(line) || !unsuited.add(line));
      Rank best = null;
      for (ShapeGroup group : board.groupsFor(PlacementKeys.of(MACHINE), 2)) {
        best = Rank.better(best, group.best(fit));
      }

      unsuited.forEach(line -> board.setApart(line, "rig"));
      assertThat(best).isEqualTo(bestOfAll(fit));
      if (best != null) {
        found++;
        asked.add(best.line().lanes().stream().filter(l -> l.available() > 0).findFirst().get());
        board.asked(asked.getLast(), 1);
      }
    }
    assertThat(found).isGreaterThan(1_000);

    for (int partition : PARTITIONS) {
      board.heard(partition, Hints.newBuilder().setVersion(++version).setFull(true).build());
    }
    asked.forEach(lane -> board.settled(lane, 1));
    assertThat(board.queues()).isEmpty();
    assertThat(board.pools()).isEmpty();
    assertThat(board.groupsFor(PlacementKeys.of(MACHINE), 2)).isEmpty();
  }

  /** If it did, two partitions could pass a permit back and forth, each ahead of its own grant. */
  @Test
  void aGrantOnItsWayDoesNotChangeWhichQueueIsToGetAPoolsPermit() {
    Hints.Builder hints = Hints.newBuilder().setVersion(1).addQueues(pool(2));
    for (int id = 1; id <= 2; id++) {
      LaneKey.Builder key =
          LaneKey.newBuilder()
              .setQueue("q" + id)
              .setShape(Shape.newBuilder().setSlots(1).setPool("seats"));
      hints.addLanes(
          LaneHint.newBuilder()
              .setId(id)
              .setKey(key)
              .setWaiting(3)
              .setStartable(3)
              .setOldestMs(id));
    }
    board.heard(0, hints.build());
    QueuePart permits = board.pools().iterator().next().parts().iterator().next();

    board.asked(permits.claimants().iterator().next(), 1);

    assertThat(permits.claimants()).map(LaneView::id).containsExactly(1L, 2L);
  }

  @Test
  void lanesOfALostHistoryGoThoughTheNewOneHasPassedTheirVersion() {
    LaneKey.Builder key =
        LaneKey.newBuilder().setQueue("lost").setShape(Shape.newBuilder().setSlots(1));
    LaneHint.Builder lane = LaneHint.newBuilder().setId(1).setWaiting(1).setStartable(1);
    board.heard(
        0,
        Hints.newBuilder()
            .setBranch(1)
            .setVersion(10)
            .setFull(true)
            .addLanes(lane.setKey(key))
            .build());
    Hints.Builder later =
        Hints.newBuilder().setBranch(2).setVersion(20).addLanes(lane.setKey(key.setQueue("new")));

    board.heard(0, later.setSince(10).build());

    assertThat(board.version(0)).isZero();
    board.heard(0, later.setSince(0).setFull(true).build());
    assertThat(board.queues()).map(QueueView::name).containsExactly("new");
  }

  @Test
  void aBoardThatHasThrownIsBuiltAgainFromFullHints() {
    board.heard(1, full(lane(1, Shape.newBuilder().putRequire("rig", "0"))));
    LaneView before = lines().findFirst().orElseThrow().lanes().getFirst();
    board.asked(before, 1);
    board.onNewWork(
        _ -> {
          throw new IllegalStateException("A bug");
        });

    board.heard(0, full(lane(2, Shape.newBuilder())));
    board.onNewWork(_ -> {});

    assertThat(before.line().hasAvailable()).isFalse();
    Hints partial = full(lane(3, Shape.newBuilder())).toBuilder().setFull(false).build();
    board.heard(1, partial);
    assertThat(List.of(board.version(0), board.version(1))).containsOnly(0L);
    assertThat(lines()).isEmpty();
    board.heard(0, full(lane(2, Shape.newBuilder())));
    board.heard(1, full(lane(1, Shape.newBuilder().putRequire("rig", "0"))));
    board.settled(before, 1);
    assertThat(lines()).map(Line::available).containsExactly(3L, 3L);
    assertThat(board.hasWork()).isTrue();
  }

  @Test
  void needsThatReadAlikeAreKeptApart() {
    board.heard(1, full(lane(9, Shape.newBuilder())));
    Shape.Builder shape = Shape.newBuilder().putRequire("a", "b=c").putRequire("a=b", "c");
    board.heard(0, full(lane(1, shape.setPool("a=b").putRequire("%a", "b"))));

    board.heard(0, Hints.newBuilder().setVersion(++version).setFull(true).build());

    assertThat(lines()).map(Line::available).containsExactly(3L);
  }

  private static LaneHint.Builder lane(int id, Shape.Builder shape) {
    LaneKey.Builder key = LaneKey.newBuilder().setQueue("q").setShape(shape.setSlots(1));
    return LaneHint.newBuilder().setId(id).setKey(key).setWaiting(3).setStartable(3);
  }

  private Hints full(LaneHint.Builder lane) {
    return Hints.newBuilder().setVersion(++version).setFull(true).addLanes(lane).build();
  }

  private @Nullable Rank bestOfAll(Fit fit) {
    return lines()
        .filter(line -> line.available() > 0 && fit.allows(line))
        .filter(line -> line.key().getShape().getSlots() <= 2)
        .map(Line::rank)
        .min(Rank::compareTo)
        .orElse(null);
  }

  private static boolean hasLabels(Line line) {
    return line.key().getShape().getRequireOrDefault("rig", "0").equals("0");
  }

  private Stream<Line> lines() {
    return board.queues().stream().flatMap(queue -> queue.lines().stream());
  }

  private void change() {
    while (!asked.isEmpty() && random.nextInt(3) > 0) {
      board.settled(asked.remove(random.nextInt(asked.size())), 1);
    }
    int partition = PARTITIONS[random.nextInt(PARTITIONS.length)];
    if (random.nextInt(30) == 0) {
      board.stalled(partition);
      return;
    }
    int id = random.nextInt(200);
    LaneHint.Builder lane = LaneHint.newBuilder().setId(id);
    if (random.nextInt(4) > 0) {
      lane.setKey(key(id)).setWaiting(3).setStartable(random.nextInt(4));
      lane.setOldestMs(random.nextInt(50)).setLength(random.nextInt(3));
    }
    Hints.Builder hints = Hints.newBuilder().setVersion(++version);
    board.heard(
        partition,
        hints.addLanes(lane).addQueues(queue()).addQueues(pool(random.nextInt(3))).build());
  }

  /** With no permits it has no size either, and so is unknown. */
  private static QueueHint.Builder pool(int permits) {
    QueueHint.Builder pool = QueueHint.newBuilder().setName(PoolKeys.of("seats"));
    return permits == 0
        ? pool
        : pool.setPolicy(QueuePolicy.newBuilder().setMaxRunning(5)).setSparePermits(permits);
  }

  private QueueHint.Builder queue() {
    QueueHint.Builder queue = QueueHint.newBuilder().setName("q" + random.nextInt(4));
    queue.setUnfinished(random.nextInt(3)).setRunningSlots(random.nextInt(3));
    return switch (random.nextInt(4)) {
      case 0 -> queue.setPolicy(QueuePolicy.newBuilder().setHeld(true));
      case 1 ->
          queue
              .setPolicy(QueuePolicy.newBuilder().setMaxRunning(5))
              .setSparePermits(random.nextInt(3));
      default -> queue;
    };
  }

  /** The same in every partition, and different for each ID. */
  private static LaneKey key(int id) {
    Random random = new Random(31L * id * id);
    Shape.Builder shape = Shape.newBuilder().setSlots(1 + random.nextInt(3));
    shape.setMemoryMib(1_000 + 20 * id).setSetupKey("s" + random.nextInt(4));
    if (random.nextInt(3) == 0) {
      shape.putRequire("rig", "" + random.nextInt(2));
    }
    shape.setPool(id % 4 == 0 ? "seats" : "");
    return LaneKey.newBuilder()
        .setQueue("q" + random.nextInt(4))
        .setPriority(random.nextInt(3))
        .setSweep(random.nextInt(3) == 0 ? id % 7 + 1 : 0)
        .setShape(shape)
        .build();
  }
}
