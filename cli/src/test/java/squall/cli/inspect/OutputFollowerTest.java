package squall.cli.inspect;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Limits;
import squall.api.LogsReply;

class OutputFollowerTest {
  private final OutputFollower follower = new OutputFollower();

  @Test
  void looksAtASlidingEndAddUpToTheWholeOutput() {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder whole = new StringBuilder();
    StringBuilder printed = new StringBuilder();
    for (int look = 0; look < 300; look++) {
      random.ints(random.nextInt(40), 0, 3).forEach(i -> whole.append("ab\n".charAt(i)));
      printed.append(news(whole.substring(Math.max(0, whole.length() - 100))));
      assertThat(follower.skipped()).isFalse();
    }
    assertThat(printed).hasToString(whole.toString());
  }

  @Test
  void aGapIsNoticed() {
    assertThat(news("one\n")).isEqualTo("one\n");
    assertThat(news("nine\n")).isEqualTo("nine\n");
    assertThat(follower.skipped()).isTrue();
  }

  @Test
  void aWriteThatEndsInsideACharacterRepeatsNothing() {
    String lines = "test 1 ok\ntest 2 ok\ntest 3 ok\ntest 4 ok\n";

    assertThat(liveNews(lines + "\ufffd")).isEqualTo(lines);
    assertThat(liveNews(lines + "✓\ufffd")).isEqualTo("✓");
    assertThat(news(lines + "✓\ufffd")).isEqualTo("\ufffd");
    assertThat(follower.skipped()).isFalse();
  }

  @Test
  void equalLinesAreCountedWhileAllFitAndAreDoubtedAfterThat() {
    String line = "the bus timed out\n";
    liveNews(line.repeat(1_000));
    assertThat(liveNews(line.repeat(3_000))).isEqualTo(line.repeat(2_000));
    assertThat(follower.unsure()).isFalse();

    liveNews(end(line.repeat(6_000)));
    assertThat(follower.unsure()).isTrue();
  }

  @Test
  void aLongOutputThatDoesNotRepeatItselfIsNotDoubted() {
    String whole = IntStream.range(0, 20_000).mapToObj(i -> "test " + i + "\n").collect(joining());
    liveNews(end(whole));

    assertThat(liveNews(end(whole + "done\n"))).isEqualTo("done\n");
    assertThat(follower.unsure()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"the bus timed out\n", "é"})
  void offsetsTellHowManyEqualLinesAreNew(String line) {
    assertThat(follower.news(placed(line.repeat(1_000)))).isEqualTo(line.repeat(1_000));
    for (int lines = 4_000; lines < 50_000; lines += 3_000) {
      assertThat(follower.news(placed(line.repeat(lines)))).isEqualTo(line.repeat(3_000));
      assertThat(follower.unsure() || follower.skipped()).isFalse();
    }
    follower.news(placed(line.repeat(100_000)));
    assertThat(follower.skipped()).isTrue();
  }

  @Test
  void aCommandsOutputIsNotCutByTheOffsetOfItsSetups() {
    follower.news(placed("fetching\n"));
    assertThat(follower.news(placed("test 1 ok\ntest 2 ok\n"))).startsWith("test 1 ok");
  }

  private static LogsReply placed(String whole) {
    ByteString bytes = ByteString.copyFromUtf8(whole);
    int offset = Math.max(0, bytes.size() - Limits.OUTPUT_BYTES);
    return LogsReply.newBuilder()
        .setLive(true)
        .setOutputBytes(bytes.substring(offset))
        .setOffset(offset)
        .build();
  }

  private String liveNews(String tail) {
    return follower.news(LogsReply.newBuilder().setOutput(tail).setLive(true).build());
  }

  private String news(String tail) {
    return follower.news(LogsReply.newBuilder().setOutput(tail).build());
  }

  private static String end(String whole) {
    return whole.substring(whole.length() - Limits.OUTPUT_BYTES);
  }
}
