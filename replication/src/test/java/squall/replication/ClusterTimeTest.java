package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.replication.SimCluster.Box;

/** One machine's clock, however wrong, does not change the time by which its server goes. */
class ClusterTimeTest {
  private static final long FORTY_DAYS_MS = Duration.ofDays(40).toMillis();

  private final SimCluster cluster = SimCluster.of(3, 1, 3);
  private final Box a = cluster.box("a");
  private final Box b = cluster.box("b");
  private final Box c = cluster.box("c");

  @Test
  void everyServerNamesTheWrongClockUntilItIsSet() {
    b.host.jumpWallClock(-FORTY_DAYS_MS);
    cluster.world.runFor(1_000);
    for (Box box : cluster.boxes()) {
      assertThat(box.view().problems()).singleElement().asString().contains("b is 40 days slow");
    }

    b.host.jumpWallClock(FORTY_DAYS_MS);
    cluster.world.runFor(1_000);
    assertThat(a.view().problems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void theTimeFollowsOnceMostClocksHaveBeenSet(long stepMs) {
    a.host.jumpWallClock(stepMs);
    b.host.jumpWallClock(stepMs);
    cluster.world.runFor(3_000);

    cluster.boxes().forEach(box -> assertThat(errorMs(box)).isBetween(stepMs - 100, stepMs + 100));
    assertThat(a.view().problems()).singleElement().asString().contains("clock of server c");
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void twoThatStartWithNoThirdToAskTakeTheLaterClockAndSaySo(long sign) {
    cluster.boxes().forEach(Box::kill);
    a.host.jumpWallClock(sign * FORTY_DAYS_MS);
    a.start();
    cluster.world.runFor(1_000);
    assertThat(a.node().timeStanding()).isEqualTo(TimeStanding.UNCHECKED);

    b.start();
    cluster.world.runFor(2_000);
    for (Box box : List.of(a, b)) {
      assertThat(box.node().timeStanding()).isEqualTo(TimeStanding.DISPUTED);
      assertThat(errorMs(box) - Math.max(0, sign * FORTY_DAYS_MS)).isBetween(-100L, 100L);
      assertThat(box.node().timeDoubtMs() - FORTY_DAYS_MS).isBetween(-100L, 100L);
      assertThat(box.view().problems()).anyMatch(it -> it.contains("clocks disagree"));
    }

    c.start();
    cluster.world.runFor(2_000);
    cluster.boxes().forEach(box -> assertThat(errorMs(box)).isBetween(-100L, 100L));
  }

  /** One clock is wrong at a time, while servers are killed, paused and cut off, but never all. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noServerThatHasHeardAnotherIsEverWrong(long seed) {
    Random dice = new Random(seed);
    Box wrong = a;
    long wrongByMs = 0;
    for (int step = 0; step < 20; step++) {
      Box box = cluster.boxes().get(dice.nextInt(3));
      Runnable undo = () -> {};
      switch (dice.nextInt(4)) {
        case 0 -> {
          box.kill();
          undo = box::start;
        }
        case 1 -> {
          box.host.pause();
          undo = box.host::resume;
        }
        case 2 -> {
          cluster.world.network().isolate(box.host);
          undo = cluster.world.network()::heal;
        }
        default -> {}
      }
      check(dice.nextInt(10_000));
      wrong.host.jumpWallClock(-wrongByMs);
      wrong = cluster.boxes().get(dice.nextInt(3));
      // Two that are wrong alike, within a pulse of each other, would be a majority.
      wrongByMs = (wrongByMs < 0 ? 1 : -1) * dice.nextLong(15_000, 30_000L << dice.nextInt(25));
      wrong.host.jumpWallClock(wrongByMs);
      check(dice.nextInt(10_000));
      undo.run();
      check(3_000);
    }
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 20);
  }

  private void check(long forMs) {
    for (long ms = 0; ms < forMs; ms += 20) {
      cluster.world.runFor(20);
      for (Box box : cluster.running()) {
        if (box.node().timeStanding() != TimeStanding.UNCHECKED) {
          assertThat(errorMs(box))
              .as("the error of %s, %s", box, box.node().timeStanding())
              .isBetween(-5_000L, 5_000L);
        }
      }
    }
  }

  private long errorMs(Box box) {
    return box.node().timeMs() - cluster.clients.wallMs();
  }
}
