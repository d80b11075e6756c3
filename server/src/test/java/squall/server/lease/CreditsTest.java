package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.Credit;
import squall.platform.Loop;
import squall.platform.sim.World;

class CreditsTest {
  private static final long RATE = 10_000_000;
  private static final String LIGHT = "";

  private final World world = new World(1);
  private final Loop loop = world.newLoop("front");
  private final List<Worker> workers = new ArrayList<>();
  private boolean behind;
  private boolean queueing;
  private final Credits credits = new Credits(loop, RATE, () -> behind, () -> queueing);

  /** Asks for credit for a save, and again once it has both that and its next save. */
  private final class Worker implements Credits.Asker {
    final Credit wanted;
    final int everyMs;
    long askedMs;
    long grantedBytes;
    long longestWaitMs;
    boolean closed;

    Worker(String queue, int bytes, int everyMs) {
      wanted = Credit.newBuilder().setQueue(queue).setBytes(bytes).build();
      this.everyMs = everyMs;
    }

    void ask() {
      askedMs = loop.nowMs();
      if (!closed && credits.ask(this, wanted) != null) {
        grant(wanted);
      }
    }

    @Override
    public void grant(Credit credit) {
      grantedBytes += credit.getBytes();
      longestWaitMs = Math.max(longestWaitMs, loop.nowMs() - askedMs);
      loop.schedule(Math.max(0, askedMs + everyMs - loop.nowMs()), this::ask);
    }

    @Override
    public boolean isClosed() {
      return closed;
    }
  }

  @Test
  void aFloodGetsWhatAModestQueueLeavesAndHoldsUpNobody() {
    add(200, "flood", 1_000_000, 100);
    add(100, "modest", 100_000, 10_000);
    add(1_000, LIGHT, 4_000, 5_000);
    measure(60);

    assertThat(longestWaitMs("modest")).isLessThanOrEqualTo(250);
    assertThat(longestWaitMs(LIGHT)).isZero();
    assertThat(bytes("flood") + bytes("modest")).isCloseTo(60 * RATE, withinPercentage(5));
  }

  @Test
  void twoFloodsShareEquallyHoweverManyMachinesEachHas() {
    add(100, "many", 1_000_000, 100);
    add(10, "few", 200_000, 100);
    measure(60);

    assertThat(bytes("many")).isCloseTo(30 * RATE, withinPercentage(5));
    assertThat(bytes("few")).isCloseTo(30 * RATE, withinPercentage(5));
  }

  @Test
  void manyQueuesTogetherKeepToTheRate() {
    for (int queue = 0; queue < 100; queue++) {
      add(1, "q" + queue, 100_000, 200);
    }
    measure(60);

    assertThat(bytes("q7")).isCloseTo(60 * RATE / 100, withinPercentage(5));
  }

  @Test
  void aFloodKeepsToTheRateFromItsFirstInstant() {
    add(200, "flood", 1_000_000, 100);
    measure(1);

    assertThat(bytes("flood")).isBetween(RATE, 2 * RATE + 1_000_000);
  }

  @Test
  void workersThatHaveLeftTakeNoCredit() {
    add(200, "flood", 1_000_000, 100);
    measure(1);
    workers.forEach(worker -> worker.closed = true);
    measure(1);
    measure(10);

    assertThat(bytes("flood")).isZero();
  }

  @Test
  void lightSavesAreNotPacedHoweverLargeTheFleet() {
    add(5_000, LIGHT, 200_000, 5_000);
    measure(30);
    measure(10);

    assertThat(bytes(LIGHT)).isCloseTo(10 * 200_000_000L, withinPercentage(1));
    assertThat(longestWaitMs(LIGHT)).isZero();
  }

  @Test
  void allSavesMakeWayWhileEntriesAreSlowAndComeBackByDegrees() {
    add(10_000, LIGHT, 10_000, 5_000);
    add(20, "large", 100_000, 1_000);
    measure(20);
    behind = true;
    measure(8);
    measure(10);
    assertThat(bytes(LIGHT)).isBetween(1_000_000L, 4_000_000L);
    assertThat(bytes("large")).isBetween(1_000_000L, 4_000_000L);

    behind = false;
    measure(5);
    assertThat(bytes(LIGHT)).isLessThan(10_000_000L);
    measure(20);
    measure(10);
    assertThat(longestWaitMs(LIGHT)).isZero();
  }

  @Test
  void savesThatWaitedReturnAtUnderTwiceTheirUsualRateWhileEntriesQueue() {
    add(10_000, LIGHT, 10_000, 5_000);
    measure(20);
    queueing = true;
    measure(10);
    assertThat(longestWaitMs(LIGHT)).isZero();

    behind = true;
    measure(10);
    behind = false;
    long last = 0;
    long total = 0;
    for (int second = 0; second < 30; second++) {
      measure(1);
      // The rate must creep up for a backlog to shrink. A jump would start another slow spell.
      assertThat(bytes(LIGHT)).isLessThan(Math.clamp(last * 11 / 10, 26_000_000L, 40_000_000L));
      last = bytes(LIGHT);
      total += last;
    }
    assertThat(total / 30).isLessThan(26_000_000L);

    queueing = false;
    measure(30);
    measure(10);
    assertThat(longestWaitMs(LIGHT)).isZero();
  }

  @Test
  void queueingThatNeverEndsStarvesNoSaveAfterASpell() {
    add(10_000, LIGHT, 10_000, 5_000);
    add(20, "large", 100_000, 1_000);
    measure(20);
    queueing = true;
    behind = true;
    measure(10);
    behind = false;
    measure(45);
    assertThat(longestWaitMs(LIGHT)).isLessThan(20_000);

    measure(10);
    assertThat(longestWaitMs(LIGHT)).isZero();
    assertThat(longestWaitMs("large")).isZero();
  }

  @Test
  void aSlowStartWithNoSavesLeavesNoFearOfThem() {
    behind = true;
    measure(20);
    behind = false;
    add(10_000, LIGHT, 25_000, 5_000);
    measure(20);
    measure(5);

    assertThat(longestWaitMs(LIGHT)).isLessThan(5_000);
    assertThat(bytes(LIGHT)).isGreaterThan(5 * 49_000_000L);
  }

  @Test
  void anOverloadThatNeverEndsStarvesNoWorker() {
    add(10_000, LIGHT, 50_000, 5_000);
    behind = true;
    measure(330);
    measure(330);

    assertThat(workers).allMatch(worker -> worker.grantedBytes > 0);
  }

  /** A worker asks one message ahead, so a wait of under a second delays no save. */
  @Test
  void oneSlowSecondCostsLittle() {
    add(10_000, LIGHT, 10_000, 5_000);
    measure(20);
    behind = true;
    measure(1);
    behind = false;
    measure(20);

    assertThat(longestWaitMs(LIGHT)).isLessThan(1_000);
  }

  @Test
  void aSpellOfFourSecondsDelaysNoSave() {
    add(10_000, LIGHT, 10_000, 5_000);
    measure(20);
    behind = true;
    measure(4);
    behind = false;
    measure(20);

    assertThat(longestWaitMs(LIGHT)).isLessThan(3_000);
  }

  /** See journal/bugs/saves-wait-under-overload.md. */
  @Test
  @Tag("known-issue")
  void noSaveWaitsOverSixSecondsInASpellOfHalfAMinute() {
    add(10_000, LIGHT, 10_000, 5_000);
    measure(20);
    behind = true;
    world.runFor(30_000);
    behind = false;
    world.runFor(60_000);

    long ms = longestWaitMs(LIGHT);

    assertThatThrownBy(() -> assertThat(ms).as("the longest wait").isLessThan(6_000))
        .hasMessageContaining("the longest wait");
  }

  @Test
  void noSaveWaitsOnAServerThatIsOnlyBusy() {
    add(10_000, LIGHT, 10_000, 5_000);
    add(20, "large", 100_000, 1_000);
    measure(20);
    queueing = true;
    measure(120);

    assertThat(longestWaitMs(LIGHT)).isZero();
    assertThat(longestWaitMs("large")).isZero();
  }

  private void add(int count, String queue, int bytes, int everyMs) {
    for (long i = 0; i < count; i++) {
      workers.add(new Worker(queue, bytes, everyMs));
      loop.schedule(everyMs * i / count, workers.getLast()::ask);
    }
  }

  private void measure(int seconds) {
    for (Worker worker : workers) {
      worker.grantedBytes = 0;
      worker.longestWaitMs = 0;
    }
    world.runFor(seconds * 1_000L);
  }

  private List<Worker> of(String queue) {
    return workers.stream().filter(it -> it.wanted.getQueue().equals(queue)).toList();
  }

  private long bytes(String queue) {
    return of(queue).stream().mapToLong(it -> it.grantedBytes).sum();
  }

  private long longestWaitMs(String queue) {
    return of(queue).stream().mapToLong(it -> it.longestWaitMs).max().orElseThrow();
  }
}
