package squall.cli.inspect;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Limits;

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

  @Test
  void aWriteThatEndsInsideACharacterRepeatsNothing() {
    String lines = "test 1 ok\ntest 2 ok\ntest 3 ok\ntest 4 ok\n";

    assertThat(follower.liveNews(lines + "\ufffd")).isEqualTo(lines);
    assertThat(follower.liveNews(lines + "✓\ufffd")).isEqualTo("✓");
    assertThat(follower.news(lines + "✓\ufffd")).isEqualTo("\ufffd");
    assertThat(follower.skipped()).isFalse();
  }

  @Test
  void equalLinesAreCountedWhileAllFitAndAreDoubtedAfterThat() {
    String line = "the bus timed out\n";
    follower.liveNews(line.repeat(1_000));
    assertThat(follower.liveNews(line.repeat(3_000))).isEqualTo(line.repeat(2_000));
    assertThat(follower.unsure()).isFalse();

    follower.liveNews(end(line.repeat(6_000)));
    assertThat(follower.unsure()).isTrue();
  }

  @Test
  void aLongOutputThatDoesNotRepeatItselfIsNotDoubted() {
    String whole = IntStream.range(0, 20_000).mapToObj(i -> "test " + i + "\n").collect(joining());
    follower.liveNews(end(whole));

    assertThat(follower.liveNews(end(whole + "done\n"))).isEqualTo("done\n");
    assertThat(follower.unsure()).isFalse();
  }

  private static String end(String whole) {
    return whole.substring(whole.length() - Limits.OUTPUT_BYTES);
  }
}
