package squall.server.host.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.Future;
import squall.server.host.transport.ClientConnection;

/**
 * Weighs the requests of one HTTP connection whose answers have not left, whatever their paths, and
 * closes it when it has long had none. It goes ahead of the protocol's handlers, and the
 * connection's event loop owns it.
 */
final class OpenRequests extends ChannelInboundHandlerAdapter {
  static final int HEADER_BYTES = 8 << 10;

  /** What an open request may keep. */
  static final int BYTES_EACH = HEADER_BYTES + (2 << 10);

  private static final int CHECK_S = 30;
  private static final int IDLE_CHECKS = 3;

  final ClientConnection connection;

  private long open;
  private long unanswered;
  private long heldBytes;
  private int idleChecks;

  /** A stranger's input since it was last owed no answer. */
  private long inputBytes;

  OpenRequests(Channel channel, ClientConnection connection) {
    this.connection = connection;
    connection.weighBy(() -> open * BYTES_EACH + heldBytes + owedStrangersInput());
    Future<?> checks =
        channel.eventLoop().scheduleWithFixedDelay(() -> check(channel), CHECK_S, CHECK_S, SECONDS);
    channel.closeFuture().addListener(_ -> checks.cancel(false));
  }

  void opened() {
    open++;
    unanswered++;
  }

  void answered() {
    unanswered--;
  }

  void addHeld(long bytes) {
    heldBytes += bytes;
  }

  void closed(long held) {
    open--;
    heldBytes -= held;
    idleChecks = 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    inputBytes = owedStrangersInput() + ((ByteBuf) bytes).readableBytes();
    context.fireChannelRead(bytes);
  }

  private long owedStrangersInput() {
    return unanswered > 0 && !connection.isKnown() ? inputBytes : 0;
  }

  private void check(Channel channel) {
    if (open == 0 && ++idleChecks > IDLE_CHECKS) {
      var _ = channel.close();
    }
  }
}
