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
  private final HandshakeLine workers = new HandshakeLine(thread.eventLoop(), 1, 0);
  private final HandshakeLine callers = new HandshakeLine(thread.eventLoop(), 1, 2);
  private final List<Integer> handedOver = new ArrayList<>();
  private int arrived;
  private int done;

  @Test
  void aDeadServersWorkersGetOntoABusyLoopWithinHalfALease() {
    arrive(workers, 3_000);

    run(workers, 100, 15_000);

    assertThat(done).isEqualTo(3_000);
  }

  @Test
  void aCrowdOfCallersHasTheWholeOfAnIdleLoop() {
    arrive(callers, 2_000);

    run(callers, 1, 2_200);

    assertThat(done).isEqualTo(2_000);
  }

  @Test
  void aFloodOfCallersGetsAThirdOfItAndALaterCrowdIsNotBlamed() {
    arrive(callers, 7_000);
    run(callers, 1, 4_000);
    int before = done;
    run(callers, 1, 6_000);
    assertThat(done - before).isBetween(1_500, 2_200);

    run(callers, 100, 200_000);
    arrive(callers, 2_000);
    run(callers, 1, 2_200);
    assertThat(done).isEqualTo(9_000);
  }

  @Test
  void aStuckLoopIsSentOneAndThenTheNewest() {
    arrive(callers, 100);
    clock.advanceMillis(1_000);
    assertThat(handedOver).containsExactly(0);

    run(callers, 1, 1);

    assertThat(handedOver).startsWith(0, 99, 98);
  }

  private void arrive(HandshakeLine line, int count) {
    for (int i = 0; i < count; i++) {
      int number = arrived++;
      line.add(() -> handedOver.add(number));
    }
    thread.runPendingTasks();
  }

  /** Each turn does the handshakes that the loop has been sent, and then its other work. */
  private void run(HandshakeLine line, int otherWorkMs, int forMs) {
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
