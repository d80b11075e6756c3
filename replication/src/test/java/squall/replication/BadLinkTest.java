package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.platform.sim.SimNetwork.BadLink;
import squall.replication.SimCluster.Box;

class BadLinkTest {
  private static final BadLink NARROW = new BadLink(0, 6_000, 0);

  private final SimCluster cluster = SimCluster.of(3, 3, 3, Tuning.DEFAULT);
  private final Box slow = cluster.box("a");
  private final List<Box> sound = cluster.others(slow);
  private final SteadyLoad load = new SteadyLoad(cluster, sound, 5);

  @ParameterizedTest
  @CsvSource({"0, 6000, 0", "0.2, 10000, 0", "0.05, 1e8, 0", "0, 1e8, 300", "0, 1e8, 40"})
  void itHandsOverIsNamedAndIsTakenBack(double loss, double bytesPerSecond, long delayMs) {
    setLink(slow, new BadLink(loss, (long) bytesPerSecond, delayMs));
    expectReliefUntil(() -> setLink(slow, null));
  }

  @Test
  void soIsAServerThatIsShortOfProcessors() {
    slow.host.setCrowding(loop -> loop.startsWith("replicas") ? 100 : 0);
    expectReliefUntil(() -> slow.host.setCrowding(_ -> 0));
  }

  @Test
  void soIsOneEndOfASingleSlowLink() {
    var network = cluster.world.network();
    network.setBadLink(slow.host, sound.getLast().host, new BadLink(0, 100_000_000, 100));
    expectReliefUntil(() -> network.setBadLink(slow.host, sound.getLast().host, null));
  }

  @Test
  void aServerThatComesAndGoesIsNamedAndHandedNothing() {
    var network = cluster.world.network();
    long settled = 0;
    for (int round = 0; round < 8; round++) {
      settled = round == 3 ? elections() : settled;
      network.isolate(slow.host);
      cluster.world.runFor(11_000);
      network.heal();
      cluster.world.runFor(3_000);
    }

    assertThat(slow.node().isSlow()).isTrue();
    assertThat(elections()).isEqualTo(settled);
    cluster.within(40_000, this::leadsAgain);
  }

  @Test
  void aServerThatIsMerelyFartherOrPausesOnceIsNotNamed() {
    setLink(slow, new BadLink(0, 100_000_000, 15));
    cluster.world.runFor(15_000);
    slow.host.pause();
    cluster.world.runFor(5_000);
    slow.host.resume();

    for (int second = 0; second < 20; second++) {
      cluster.world.runFor(1_000);
      assertThat(slow.node().isSlow()).isFalse();
    }
  }

  @Test
  void itIsNoLongerAvoidedOnceAMajorityNeedsIt() {
    setLink(slow, new BadLink(0, 100_000_000, 100));
    cluster.within(15_000, slow.node()::isSlow);
    sound.getFirst().losePower();
    cluster.within(3_000, () -> !slow.node().isSlow());
  }

  @Test
  void anotherServerIsNamedSoonAfterTheFirstIsBack() {
    failAndReturnMs();
    setLink(sound.getFirst(), NARROW);
    cluster.within(15_000, sound.getFirst().node()::isSlow);
  }

  private void expectReliefUntil(Runnable mend) {
    cluster.world.runFor(15_000);
    load.failures.clear();
    load.slowestMs = 0;
    cluster.world.runFor(15_000);

    assertThat(load.failures).isEmpty();
    assertThat(load.slowestMs).isLessThan(100);
    assertThat(sound.getFirst().view().problems())
        .singleElement()
        .asString()
        .startsWith("Server a is slow");

    mend.run();
    cluster.within(40_000, this::leadsAgain);
    load.stop();
    assertThat(cluster.settle().problems()).isEmpty();
  }

  @Test
  void whereAllLinksAreSlowNoLeaderMoves() {
    long before = elections();
    cluster.boxes().forEach(box -> setLink(box, NARROW));
    cluster.world.runFor(40_000);
    assertThat(load.slowestMs).isGreaterThan(1_000);
    assertThat(elections()).isEqualTo(before);
  }

  @Test
  void aLullOnOneOfThoseLinksMovesNoLeaderUnlessItLasts() {
    long before = elections();
    cluster.boxes().forEach(box -> setLink(box, NARROW));
    cluster.world.runFor(20_000);
    sound.forEach(box -> setLink(box, null));

    cluster.world.runFor(30_000);

    assertThat(elections()).isEqualTo(before);
    cluster.within(60_000, () -> elections() > before);
  }

  @Test
  void aRelapseLengthensItsWait() {
    long firstMs = failAndReturnMs();
    assertThat(failAndReturnMs()).isGreaterThan(firstMs + 5_000);
  }

  private long failAndReturnMs() {
    setLink(slow, NARROW);
    cluster.world.runFor(12_000);
    setLink(slow, null);
    return cluster.within(60_000, this::leadsAgain);
  }

  private boolean leadsAgain() {
    return slow.view().partitions().stream().anyMatch(it -> it.leader().equals(slow.name));
  }

  private long elections() {
    return cluster.boxes().stream().mapToLong(box -> box.node().counters().elections()).sum();
  }

  private void setLink(Box box, @Nullable BadLink how) {
    cluster.world.network().setBadLink(box.host, how);
  }
}
