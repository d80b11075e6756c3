package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StallWatchTest {
  private final FakeTime time = new FakeTime(1);
  private final FakeTime.Cpu worker = time.new Cpu();
  private final FakeTime.Cpu jobs = time.new Cpu();
  private int stalls;

  @BeforeEach
  void watch() {
    new StallWatch(worker, jobs, () -> stalls++).start();
  }

  @Test
  void aThreadThatStandsStillForTwoMinutesHasStalled() {
    jobs.pauseFor(110_000);
    time.advance(200_000);
    assertThat(stalls).isZero();

    jobs.pauseFor(600_000);
    time.advance(600_000);
    assertThat(stalls).isOne();
  }

  @Test
  void aFreezeOfTheWholeMachineIsNoStall() {
    worker.pauseFor(3_600_000);
    jobs.pauseFor(3_601_000);
    time.advance(7_200_000);
    assertThat(stalls).isZero();
  }
}
