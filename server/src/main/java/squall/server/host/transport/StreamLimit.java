package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Settings;

/**
 * Tells an HTTP/2 client that keeps being paused to have few calls open. The rest then wait in the
 * client, which can drop them, and not in the socket, where they would outlast the storm.
 */
final class StreamLimit {
  private static final int LOWERED = 128;
  private static final int LASTS_MS = 5_000;

  private final Channel channel;
  private long pausedMs;
  private boolean lowered;

  StreamLimit(Channel channel) {
    this.channel = channel;
  }

  void lower() {
    pausedMs = CallLoop.nowMs();
    if (!lowered) {
      lowered = true;
      announce(LOWERED);
      liftWhenCalm();
    }
  }

  private void liftWhenCalm() {
    long leftMs = pausedMs + LASTS_MS - CallLoop.nowMs();
    if (leftMs > 0) {
      var _ = channel.eventLoop().schedule(this::liftWhenCalm, leftMs, MILLISECONDS);
    } else {
      lowered = false;
      announce(Integer.MAX_VALUE);
    }
  }

  private void announce(int streams) {
    ChannelHandlerContext http2 = channel.pipeline().context(Http2ConnectionHandler.class);
    if (http2 != null) {
      var settings = new Http2Settings().maxConcurrentStreams(streams);
      var _ =
          ((Http2ConnectionHandler) http2.handler())
              .encoder()
              .writeSettings(http2, settings, http2.newPromise());
      channel.flush();
    }
  }
}
