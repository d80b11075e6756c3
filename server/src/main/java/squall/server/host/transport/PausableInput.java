package squall.server.host.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Hands a connection's bytes to its protocol a few at a time, and holds the rest while it is
 * paused. One TLS record can carry hundreds of calls, so leaving the socket unread is not enough.
 */
final class PausableInput extends ChannelDuplexHandler {
  private static final int SLICE_BYTES = 1 << 10;

  private final ClientConnection connection;
  private final ArrayDeque<ByteBuf> held = new ArrayDeque<>(1);
  private @Nullable ChannelHandlerContext context;
  private int pauses;

  PausableInput(ClientConnection connection) {
    this.connection = connection;
  }

  /** Each pause needs its own {@link #resume}. */
  void pause() {
    pauses++;
    connection.channel.config().setAutoRead(false);
  }

  void resume() {
    ChannelHandlerContext added = context;
    if (--pauses == 0 && added != null) {
      added.executor().execute(() -> catchUp(added));
    }
  }

  /** Takes back the rest of what a protocol was being given when it paused. */
  void putBack(ByteBuf bytes) {
    held.addFirst(bytes);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext removed) {
    held.forEach(ByteBuf::release);
    held.clear();
  }

  @Override
  public void channelRead(ChannelHandlerContext from, Object bytes) {
    held.add((ByteBuf) bytes);
    deliver(from);
  }

  /** A protocol that is given nothing asks for more, which would all be held here. */
  @Override
  public void read(ChannelHandlerContext from) {
    if (pauses == 0) {
      from.read();
    } else {
      connection.channel.config().setAutoRead(false);
    }
  }

  private void catchUp(ChannelHandlerContext from) {
    deliver(from);
    from.fireChannelReadComplete();
    connection.channel.config().setAutoRead(pauses == 0);
  }

  private void deliver(ChannelHandlerContext from) {
    while (pauses == 0 && !held.isEmpty()) {
      boolean whole = held.getFirst().readableBytes() <= SLICE_BYTES || connection.isWorkers();
      from.fireChannelRead(whole ? held.remove() : held.getFirst().readRetainedSlice(SLICE_BYTES));
      connection.weigh();
    }
  }
}
