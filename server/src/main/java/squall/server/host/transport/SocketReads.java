package squall.server.host.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.LongSupplier;

/**
 * How much of one socket is read in a turn of its loop. That is about one TLS record, or one
 * connection's calls could fill seconds. But the rest of a message that has been given room begins
 * no further call, so it is read at once. Otherwise it would take a turn for each record, and a
 * busy loop may have just twenty a second.
 */
final class SocketReads implements RecvByteBufAllocator {
  private static final int RECORD_BYTES = 16 << 10;
  private static final int LARGEST_READ_BYTES = 64 << 10;
  private static final int MOST_READS = 4;

  private static final RecvByteBufAllocator AS_BEFORE =
      new AdaptiveRecvByteBufAllocator(256, 2 << 10, RECORD_BYTES).maxMessagesPerRead(MOST_READS);

  private LongSupplier awaitedBytes = () -> 0;
  private int leastBytes;

  /** Names what tells how much is still to come of a message that has been given room. */
  void follow(LongSupplier bytes) {
    awaitedBytes = bytes;
  }

  /** A worker's messages vary in size, and a guess that is too small costs a second read. */
  void takeWholeRecords() {
    leastBytes = RECORD_BYTES;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new Reads((ExtendedHandle) AS_BEFORE.newHandle());
  }

  private final class Reads extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle usual;

    Reads(ExtendedHandle usual) {
      super(usual);
      this.usual = usual;
    }

    @Override
    public int guess() {
      long awaited = Math.min(awaitedBytes.getAsLong(), LARGEST_READ_BYTES);
      return Math.max((int) awaited, Math.max(leastBytes, usual.guess()));
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator buffers) {
      return buffers.ioBuffer(guess());
    }

    @Override
    public boolean continueReading() {
      return awaitedBytes.getAsLong() > 0 && usual.continueReading();
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayBeMore) {
      return awaitedBytes.getAsLong() > 0 && usual.continueReading(mayBeMore);
    }
  }
}
