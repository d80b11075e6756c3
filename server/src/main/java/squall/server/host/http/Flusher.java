package squall.server.host.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import org.jspecify.annotations.Nullable;
import squall.server.host.transport.Outbox;

/** Keeps what Netty's codecs write in order with an {@link Outbox}, and flushes both as one. */
final class Flusher extends ChannelOutboundHandlerAdapter {
  private @Nullable Outbox outbox;
  private boolean written;

  Outbox outbox() {
    return requireNonNull(outbox);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    outbox = new Outbox(context, () -> written = false);
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    outbox().passOn();
    written = true;
    var _ = context.write(bytes, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (written) {
      outbox().flushSoon();
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    outbox().flush();
    var _ = context.close(promise);
  }
}
