package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadHoldTest {
  private final Overload overload = new Overload(30_000);
  private long nowMs;

  @Test
  void aFewSlowSecondsAreNoOverload() {
    assertThat(secondsHeldAfter(4)).isZero();
  }

  @Test
  void oneSpellIsSoonOverAndOneThatComesBackIsNot() {
    assertThat(secondsHeldAfter(40)).isEqualTo(10);
    assertThat(secondsHeldAfter(5)).isEqualTo(30);
    assertThat(secondsHeldAfter(5)).isEqualTo(30);
    nowMs += 60_000;
    assertThat(secondsHeldAfter(5)).isEqualTo(10);
  }

  private int secondsHeldAfter(int slowSeconds) {
    for (int second = 0; second < slowSeconds; second++) {
      overload.review(true, nowMs += 1_000);
    }
    int held = 0;
    for (; overload.holdsAt(nowMs); held++) {
      overload.review(false, nowMs += 1_000);
    }
    return held;
  }
}
