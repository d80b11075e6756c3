package squall.platform.real;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.platform.Network;
import squall.platform.PeerGuard;
import squall.platform.PeerRefusal;

/**
 * Either end of one connection: the handshake, then messages from the caller to the called.
 *
 * <p>The caller sends a heartbeat at each tick if it has sent nothing else, and the called sends
 * one if it has heard anything since the last. So the caller notices a fault in either direction,
 * and calls again rather than wait out TCP's backoff. Silence is counted in ticks, so our own pause
 * is not blamed on the peer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures come to exceptionCaught.
final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(400);
  private static final int CALLER_SILENT_TICKS = 6;
  private static final int HANDSHAKE_TICKS = 12;
  private static final int CALLED_SILENT_TICKS = 50;

  /** Told of the connection's life, on its event loop. */
  interface Owner {
    default void ready() {}

    default void writable() {}

    /** Whether it has written a message since it was last asked. */
    default boolean hasWritten() {
      return false;
    }

    default void received(String from, ByteString message) {}

    /** The other end is not one of ours. The connection is about to close. */
    void refused(PeerRefusal refusal);

    /** It has proved that it is the server at this address, but speaks another protocol. */
    default void isOfOtherRelease(String address, PeerRefusal refusal) {}

    /** {@code byPeer} is false if this end gave up. */
    default void closed(boolean byPeer) {}
  }

  private final Handshake handshake;
  private final boolean calls;
  private final Owner owner;
  private final Consumer<Throwable> onBug;
  private final Frames frames = new Frames();
  private @Nullable Future<?> ticker;
  private @Nullable String peer;
  private int silentTicks;
  private boolean gaveUp;

  PeerConnection(
      PeerSettings self,
      @Nullable String dialled,
      PeerGuard guard,
      Owner owner,
      Consumer<Throwable> onBug) {
    this.handshake = new Handshake(self, dialled, guard);
    this.calls = dialled != null;
    this.owner = owner;
    this.onBug = onBug;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    send(context, handshake.greeting());
    planTick(context);
  }

  /** All connections tick at the same round times, and so share a wake-up. */
  private void planTick(ChannelHandlerContext context) {
    long leftNanos = TICK_NANOS - Math.floorMod(System.nanoTime(), TICK_NANOS);
    ticker = context.executor().schedule(() -> tick(context), leftNanos, NANOSECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    for (ByteString frame; !gaveUp && (frame = frames.read(in, maxFrameBytes())) != null; ) {
      if (peer != null) {
        owner.received(peer, frame);
      } else if (handshake.greeted()) {
        peer = handshake.verify(frame);
        owner.ready();
      } else {
        send(context, handshake.answer(frame, PeerTls.shownAt(context.channel())));
      }
    }
    if (peer != null) {
      silentTicks = 0;
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    owner.writable();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof DecoderException) {
      if (!gaveUp) {
        PeerRefusal refusal = Handshake.refusal(failure);
        owner.refused(refusal);
        if (refusal instanceof PeerRefusal.OtherProtocol) {
          handshake.vouchedAddress().ifPresent(address -> owner.isOfOtherRelease(address, refusal));
        }
      }
      gaveUp = true;
    } else if (!(failure instanceof IOException)) {
      onBug.accept(failure);
    }
    context.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (ticker != null) {
      ticker.cancel(false);
    }
    owner.closed(!gaveUp);
  }

  private void tick(ChannelHandlerContext context) {
    planTick(context);
    boolean isDue = calls ? !owner.hasWritten() : silentTicks == 0;
    if (peer != null && isDue && context.channel().isWritable()) {
      write(context, Frames.writeHeartbeat(context.alloc().ioBuffer(Frames.HEADER_BYTES)));
    }
    int limit = peer == null ? HANDSHAKE_TICKS : calls ? CALLER_SILENT_TICKS : CALLED_SILENT_TICKS;
    if (++silentTicks > limit || handshake.theirStanding() != PeerGuard.Standing.WELCOME) {
      gaveUp = true;
      context.close();
    }
  }

  private int maxFrameBytes() {
    return peer == null ? Handshake.MAX_FRAME_BYTES : Network.MAX_MESSAGE_BYTES;
  }

  private static void send(ChannelHandlerContext context, ByteString frame) {
    ByteBuf out = context.alloc().ioBuffer();
    Frames.write(Outgoing.of(frame), out);
    write(context, out);
  }

  private static void write(ChannelHandlerContext context, ByteBuf out) {
    context.writeAndFlush(out, context.voidPromise());
  }
}
