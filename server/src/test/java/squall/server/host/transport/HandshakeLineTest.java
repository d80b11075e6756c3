package squall.server.host.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One loop on simulated time, on which a handshake takes a millisecond. */
class HandshakeLineTest {
  private static final long HANDSHAKE_NANOS = 1_000_000;

  private final MockTicker clock = Ticker.newMockTicker();
  private final EmbeddedChannel thread = EmbeddedChannel.builder().ticker(clock).build();
  private boolean yields;
  private final HandshakeLine line = new HandshakeLine(thread.eventLoop(), 1, 16, 2, () -> yields);
  private final List<Integer> handedOver = new ArrayList<>();
  private int arrived;
  private int done;

  @Test
  void aBusyLoopTakesManyInEachOfItsFewTurns() {
    arrive(1_000);

    run(50, 1_000);

    assertThat(done).isGreaterThan(100);
  }

  @Test
  void aFloodGetsAThirdOfTheLoop() {
    arrive(3_000);

    run(1, 3_000);

    assertThat(done).isBetween(700, 1_100);
  }

  @Test
  void aLineThatYieldsStillMoves() {
    yields = true;
    arrive(3_000);

    run(1, 1_000);

    assertThat(done).isBetween(300, 16 * 26);
  }

  @Test
  void aStuckLoopIsSentOneAndThenTheNewest() {
    arrive(100);
    clock.advanceMillis(1_000);
    assertThat(handedOver).containsExactly(0);

    run(1, 1);

    assertThat(handedOver).startsWith(0, 99, 98);
  }

  private void arrive(int count) {
    for (int i = 0; i < count; i++) {
      int number = arrived++;
      line.add(() -> handedOver.add(number));
    }
    thread.runPendingTasks();
  }

  /** Each turn does the handshakes that the loop has been sent, and then its other work. */
  private void run(int otherWorkMs, int forMs) {
    long endNanos = clock.nanoTime() + forMs * 1_000_000L;
    while (clock.nanoTime() < endNanos) {
      for (int sent = handedOver.size(); done < sent; done++) {
        clock.advanceMillis(1);
        line.done(HANDSHAKE_NANOS);
      }
      clock.advanceMillis(otherWorkMs);
      thread.runPendingTasks();
    }
  }
}
