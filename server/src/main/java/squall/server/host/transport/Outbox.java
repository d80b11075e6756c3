package squall.server.host.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import org.jspecify.annotations.Nullable;

/**
 * What one connection writes in a turn of its loop, which owns it. That shares a buffer, a TLS
 * record and a packet. See journal/one-buffer-a-turn.md.
 */
public final class Outbox {
  private static final int RECORD_BYTES = 16 << 10;

  private final ChannelHandlerContext context;
  private final Runnable lastWords;
  private @Nullable ByteBuf open;
  private @Nullable ChannelPromise sent;
  private int lastBytes;
  private boolean flushDue;

  /** It writes from that place in the pipeline. {@code lastWords} may add to each flush. */
  public Outbox(ChannelHandlerContext context, Runnable lastWords) {
    this.context = context;
    this.lastWords = lastWords;
  }

  /** A buffer to append so many bytes to, at once. They are flushed later in this turn. */
  public ByteBuf room(int bytes) {
    flushSoon();
    if (open != null && open.readableBytes() + bytes <= RECORD_BYTES) {
      return open.ensureWritable(bytes);
    }
    passOn();
    open = context.alloc().ioBuffer(Math.max(bytes, Math.min(lastBytes * 5 / 4, RECORD_BYTES)));
    sent = context.newPromise();
    return open;
  }

  /** Completes once what was just appended has left, or never will. */
  public ChannelFuture sent() {
    return requireNonNull(sent);
  }

  /** Whoever writes to the pipeline by another way calls this first, to keep the order. */
  public void passOn() {
    // A write that fails at once runs its listeners, which may append again.
    for (ByteBuf full; (full = open) != null; ) {
      ChannelPromise promise = sent;
      open = null;
      sent = null;
      lastBytes = Math.min(full.readableBytes(), RECORD_BYTES);
      var _ = context.write(full, promise);
    }
  }

  public void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      context.executor().execute(this::flush);
    }
  }

  public void flush() {
    lastWords.run();
    passOn();
    flushDue = false;
    context.flush();
  }
}
