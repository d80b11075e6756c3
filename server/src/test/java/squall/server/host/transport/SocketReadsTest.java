package squall.server.host.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SocketReadsTest {
  private final SocketReads reads = new SocketReads();
  private final ExtendedHandle handle = reads.newHandle();
  private final AtomicLong awaited = new AtomicLong();

  @Test
  void aFloodOfSmallCallsGetsOneRecordInATurn() {
    for (int turn = 0; turn < 20; turn++) {
      assertThat(bytesInTurn()).isBetween(1, 16 << 10);
    }
  }

  @Test
  void theRestOfALargeMessageTakesOneTurnAndNothingAfterItIsRead() {
    awaited.set(150_000);

    assertThat(bytesInTurn()).isEqualTo(150_000);
  }

  @Test
  void aHugeMessageStillLeavesTheLoopToOthers() {
    awaited.set(16 << 20);

    assertThat(bytesInTurn()).isEqualTo(256 << 10);
  }

  @Test
  void aWorkersMessageTakesOneReadHoweverSmallItsLastWas() {
    reads.takeWholeRecords();

    assertThat(bytesInTurn()).isEqualTo(16 << 10);
  }

  /** From a socket that always has more. */
  private int bytesInTurn() {
    reads.follow(awaited::get);
    handle.reset(new EmbeddedChannel().config());
    int total = 0;
    do {
      int bytes = handle.guess();
      handle.attemptedBytesRead(bytes);
      handle.lastBytesRead(bytes);
      handle.incMessagesRead(1);
      awaited.updateAndGet(left -> Math.max(0, left - bytes));
      total += bytes;
    } while (handle.continueReading());
    handle.readComplete();
    return total;
  }
}
