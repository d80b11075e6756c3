package squall.server.route;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.sim.World;

class LingerTest {
  private static final int MANY_WORKERS = 500;

  private final World world = new World(1);
  private final Linger beat = new Linger(world.newLoop("front"), 12, MANY_WORKERS);

  @ParameterizedTest
  @CsvSource({"0, 0, 5", "100, 1, 5", "1000, 70, 50", "1000, 300, 10", "1000, 2000, 5"})
  void reportsWaitOnlyWhereManySlotsRunLongJobs(int busySlots, int grantsInSecond, int waitMs) {
    beat.noteFilled(grantsInSecond);
    world.runFor(1_000);
    beat.review(40, 1_000, busySlots);

    assertThat(beat.reportsMs()).isEqualTo(waitMs);
    assertThat(callersBeatMs()).isEqualTo(1);
  }

  @Test
  void aCrowdedServersCallersWaitLongerOnlyWhileEntriesStaySlow() {
    beat.review(MANY_WORKERS, 10_000, 10_000);
    noteEntries(3, 20);
    noteEntries(300, 1);
    assertThat(beat.callsComeInWaves()).isTrue();
    assertThat(callersBeatMs()).isEqualTo(5);

    noteEntries(15, 20);
    assertThat(callersBeatMs()).isEqualTo(10);
    assertThat(beat.callsComeInWaves()).isFalse();

    noteEntries(300, 1);
    assertThat(callersBeatMs()).isEqualTo(10);
    noteEntries(30, 10);
    assertThat(callersBeatMs()).isEqualTo(20);
    noteEntries(15, 20);
    assertThat(callersBeatMs()).isEqualTo(20);
    noteEntries(12, 20);
    assertThat(callersBeatMs()).isEqualTo(10);

    noteEntries(3, 20);
    assertThat(callersBeatMs()).isEqualTo(5);
  }

  /** Each lane changes between any two answers, which is the most that a front can be sent. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 40_000, 90_000})
  void aFrontHearsABoundedNumberOfChangesAndAllOfThemAgainOnceTheyAreFew(int lanes) {
    beat.review(MANY_WORKERS, 10_000, 10_000);
    assertThat(answersInASecond()).isEqualTo(20);

    for (int second = 0; second < 30; second++) {
      beat.noteHints((long) (lanes * answersInASecond()));
    }
    assertThat(lanes * answersInASecond())
        .isBetween(Linger.MOST_HINTS / 2.0, 1.0 * Linger.MOST_HINTS);

    for (int second = 0; second < 20; second++) {
      beat.noteHints(1_000);
    }
    assertThat(answersInASecond()).isEqualTo(20);
  }

  private double answersInASecond() {
    return LongStream.range(0, 60_000).filter(ms -> beat.hintsAreDue(ms - 1, ms)).count() / 60.0;
  }

  @Test
  void shortJobsNeverWaitForTheLongestBeat() {
    beat.noteFilled(10_000);
    world.runFor(1_000);
    beat.review(MANY_WORKERS, 10_000, 10_000);

    noteEntries(100, 50);

    assertThat(callersBeatMs()).isEqualTo(10);
  }

  @Test
  void slowEntriesDoNotSlowTheCallersOfAServerWithFewWorkers() {
    beat.review(MANY_WORKERS / 4, 1_000, 1_000);

    noteEntries(100, 50);

    assertThat(callersBeatMs()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"3, 10, 2", "10, 10, 2", "15, 5, 3"})
  void aLargeFleetsPartitionsTakeTurnsOnTheCallersBeats(int entryMs, int turns, int mostAtOnce) {
    world.runFor(1_000);
    beat.review(5_000, 125_000, 125_000);
    noteEntries(entryMs, 50);

    assertThat(callersBeatMs()).isEqualTo(100 / turns);
    Multiset<Long> departures = HashMultiset.create();
    for (int partition = 0; partition < 12; partition++) {
      long atMs = beat.nextFor(Traffic.RENEWALS, partition, 0, 1_000);
      departures.add(atMs);
      assertThat(beat.next(atMs)).isEqualTo(atMs);
      for (Traffic kind : List.of(Traffic.RENEWALS, Traffic.CHECKPOINTS, Traffic.GRANTS)) {
        assertThat(beat.nextFor(kind, partition, atMs, atMs + 1)).isEqualTo(atMs + 100);
      }
      assertThat(beat.nextFor(Traffic.SUBMISSIONS, partition, atMs, atMs + 1))
          .isEqualTo(atMs + callersBeatMs());
    }

    assertThat(departures.entrySet()).hasSize(turns).allMatch(it -> it.getCount() <= mostAtOnce);
  }

  @ParameterizedTest
  @CsvSource({"90000, 0", "125000, 8000", "125000, 50000"})
  void aSmallerFleetOrOneWithShorterJobsTakesNoTurns(int busySlots, int grantsInSecond) {
    beat.noteFilled(grantsInSecond);
    world.runFor(1_000);
    beat.review(5_000, 125_000, busySlots);

    assertThat(beat.reportsMs()).isEqualTo(50);
    assertThat(beat.nextFor(Traffic.RENEWALS, 3, 0, 1_000))
        .isEqualTo(beat.nextFor(Traffic.RENEWALS, 0, 0, 1_000));
  }

  @ParameterizedTest
  @CsvSource({"90000, 5", "125000, 10", "500000, 20"})
  void theLargerAFleetTheLongerItsCallersBeatStaysThoughEntriesAreQuick(int busySlots, int ms) {
    world.runFor(1_000);
    beat.review(20_000, 500_000, busySlots);

    noteEntries(30, 20);
    noteEntries(1, 50);

    assertThat(callersBeatMs()).isEqualTo(ms);
  }

  private void noteEntries(int tookMs, int times) {
    for (int i = 0; i < times; i++) {
      beat.noteEntryMs(tookMs);
    }
  }

  private long callersBeatMs() {
    return 1 + LongStream.range(0, 100).map(ms -> beat.next(ms) - ms).max().orElseThrow();
  }
}
