package squall.worker.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SentBytesTest {
  @Test
  void anUploadThatBeginsAgainAfterAResetMoves() {
    assertThat(moves(40, 0, 10, 10, 20)).containsExactly(true, false, true, false, true);
  }

  @Test
  void oneThatIsAlwaysRefusedAtItsEndKeepsNoWorker() {
    assertThat(moves(100, 0, 100, 0, 100, 0, 50, 100)).endsWith(false, false, false);
  }

  private static List<Boolean> moves(long... done) {
    SentBytes sent = new SentBytes();
    return LongStream.of(done).mapToObj(it -> sent.note(it, 100)).toList();
  }
}
