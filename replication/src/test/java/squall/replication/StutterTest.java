package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.replication.SimCluster.Box;

/** A server that pauses, lacks cores or loses its disk leaves leading to the others. */
class StutterTest {
  /** By then the pauses of the start are forgotten. */
  private static final long CALM_MS = 31_000;

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void aServerThatLacksCoresHandsOverWithinASecondAndFailsNoCall(int servers) {
    SimCluster cluster = calm(servers);
    Box starved = cluster.leader(0);
    SteadyLoad load = new SteadyLoad(cluster, cluster.boxes(), 5);

    starved.host.setCrowding(_ -> 50);
    cluster.within(1_500, () -> led(starved) == 0);
    load.stop();

    assertThat(load.failures).isEmpty();
    assertThat(starved.node().stutters()).isTrue();
  }

  @Test
  void soDoesOneWhoseDiskStalls() {
    SimCluster cluster = calm(3);
    Box stalled = cluster.leader(0);
    SteadyLoad load = new SteadyLoad(cluster, cluster.boxes(), 5);

    stalled.host.disk().setStalled(true);
    cluster.within(700, () -> led(stalled) == 0);
    load.stop();

    assertThat(load.failures).isEmpty();
  }

  /** Pauses of 250 ms elect nobody. Those of 2 s do, and the leaders must then stay away. */
  @ParameterizedTest
  @CsvSource({"3, 250, 750", "9, 250, 750", "9, 2000, 6000"})
  void onlyItsFirstPausesDelayCallsElsewhere(int servers, long pausedMs, long awakeMs) {
    SimCluster cluster = calm(servers);
    Box pausing = cluster.leader(0);
    pause(cluster, pausing, pausedMs, awakeMs);
    pause(cluster, pausing, pausedMs, awakeMs);
    long before = elections(cluster);

    SteadyLoad load = new SteadyLoad(cluster, cluster.others(pausing), 20);
    for (long ms = 0; ms < 24_000; ms += pausedMs + awakeMs) {
      pause(cluster, pausing, pausedMs, awakeMs);
    }
    load.stop();

    assertThat(load.slowestMs).isLessThan(50);
    assertThat(elections(cluster)).isEqualTo(before);
  }

  @Test
  void itIsNamedIfThatLastsAndLeadsAgainOnceItIsWell() {
    SimCluster cluster = calm(3);
    Box starved = cluster.leader(0);
    starved.host.setCrowding(_ -> 30);
    cluster.world.runFor(25_000);

    ClusterView view = cluster.await(done -> cluster.leader(0).node().status(Runnable::run, done));
    assertThat(view.problems()).singleElement().asString().contains(starved.name + " keeps paus");
    assertThat(view.healthy()).isTrue();

    starved.host.setCrowding(_ -> 0);
    cluster.within(20_000, () -> led(starved) > 0);
  }

  @Test
  void aServerThatIsLateOnlyWhileItLeadsIsTriedLessAndLessOften() {
    SimCluster cluster = calm(3);
    Box weak = cluster.leader(0);
    int tries = 0;

    for (long ms = 0; ms < 120_000; ms += 100) {
      boolean stuttered = weak.node().stutters();
      int waitMs = led(weak) > 0 ? 30 : 0;
      weak.host.setCrowding(_ -> waitMs);
      cluster.world.runFor(100);
      tries += stuttered && !weak.node().stutters() ? 1 : 0;
    }

    assertThat(tries).isEqualTo(3);
  }

  @Test
  void itStaysAwayThoughTheOthersGrowALittleLateToo() {
    SimCluster cluster = calm(3);
    Box starved = cluster.leader(0);
    starved.host.setCrowding(_ -> 20);
    cluster.world.runFor(5_000);

    cluster.others(starved).forEach(box -> box.host.setCrowding(_ -> 5));
    cluster.world.runFor(30_000);

    assertThat(starved.node().stutters()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void anOverloadOfAllMovesNoLeaderThoughItIsUneven(int servers) {
    SimCluster cluster = calm(servers);
    long before = elections(cluster);

    cluster.boxes().forEach(box -> box.host.setCrowding(_ -> 15));
    cluster.leader(0).host.setCrowding(_ -> 35);
    cluster.world.runFor(20_000);

    assertThat(elections(cluster)).isEqualTo(before);
  }

  @Test
  void norDoesAPauseOfAll() {
    SimCluster cluster = calm(3);
    long before = elections(cluster);

    cluster.boxes().forEach(box -> box.host.pause());
    cluster.world.runFor(700);
    cluster.boxes().forEach(box -> box.host.resume());
    cluster.world.runFor(5_000);

    assertThat(elections(cluster)).isEqualTo(before);
    assertThat(cluster.boxes()).noneMatch(box -> box.node().stutters());
  }

  @Test
  void mostServersAlwaysStayAtWork() {
    SimCluster cluster = calm(3);
    List<Box> boxes = cluster.boxes();
    pause(cluster, boxes.get(0), 400, 1_000);
    assertThat(boxes.get(0).node().stutters()).isTrue();

    boxes.get(1).losePower();

    cluster.within(4_000, () -> !boxes.get(0).node().stutters());
  }

  private static void pause(SimCluster cluster, Box box, long pausedMs, long awakeMs) {
    box.host.pause();
    cluster.world.runFor(pausedMs);
    box.host.resume();
    cluster.world.runFor(awakeMs);
  }

  private static int led(Box box) {
    return box.node().counters().leaders();
  }

  private static SimCluster calm(int servers) {
    SimCluster cluster = SimCluster.of(servers, 2 * servers, 3, Tuning.DEFAULT);
    cluster.world.runFor(CALM_MS);
    return cluster;
  }

  private static long elections(SimCluster cluster) {
    return cluster.boxes().stream().mapToLong(box -> box.node().counters().elections()).sum();
  }
}
