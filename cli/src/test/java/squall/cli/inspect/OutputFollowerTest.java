package squall.cli.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OutputFollowerTest {
  private final OutputFollower follower = new OutputFollower();

  @Test
  void looksAtASlidingEndAddUpToTheWholeOutput() {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder whole = new StringBuilder();
    StringBuilder printed = new StringBuilder();
    for (int look = 0; look < 300; look++) {
      random.ints(random.nextInt(40), 0, 3).forEach(i -> whole.append("ab\n".charAt(i)));
      printed.append(follower.news(whole.substring(Math.max(0, whole.length() - 100))));
      assertThat(follower.skipped()).isFalse();
    }
    assertThat(printed).hasToString(whole.toString());
  }

  @Test
  void aGapIsNoticed() {
    assertThat(follower.news("one\n")).isEqualTo("one\n");
    assertThat(follower.news("nine\n")).isEqualTo("nine\n");
    assertThat(follower.skipped()).isTrue();
  }
}
