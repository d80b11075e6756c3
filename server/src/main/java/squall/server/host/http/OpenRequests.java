package squall.server.host.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.AttributeKey;
import java.util.Objects;
import squall.server.host.transport.ClientConnection;

/**
 * Weighs the requests of one HTTP connection whose answers have not left. It counts below the
 * routes, so that no path, and nothing that Armeria answers by itself, escapes. It goes ahead of
 * the protocol's handlers, and the connection's event loop owns it.
 */
final class OpenRequests extends ChannelInboundHandlerAdapter {
  /** Armeria's state for an open request, as measured. */
  static final int BYTES_EACH = 10 << 10;

  private static final AttributeKey<OpenRequests> KEY =
      AttributeKey.valueOf(OpenRequests.class, "requests");

  private final Channel channel;
  private boolean protocolIsChosen;
  private long overHttp1;
  private long bodyBytes;

  /** A stranger's input since it was last owed no answer. An open request may keep all of it. */
  private long inputBytes;

  private final ClientConnection connection;

  OpenRequests(Channel channel, ClientConnection connection) {
    this.channel = channel;
    this.connection = connection;
    channel.attr(KEY).set(this);
    connection.weighBy(this::bytes);
  }

  static OpenRequests of(Channel channel) {
    return Objects.requireNonNull(channel.attr(KEY).get());
  }

  /** Adds a large answer that is no call's, or with a negative number takes it off. */
  void addBody(long bytes) {
    bodyBytes += bytes;
    connection.weigh();
  }

  private long bytes() {
    Http2ConnectionHandler http2 = channel.pipeline().get(Http2ConnectionHandler.class);
    long open = http2 == null ? overHttp1 : http2.connection().numActiveStreams();
    return open * BYTES_EACH + bodyBytes + (mayKeepInput() ? inputBytes : 0);
  }

  private boolean mayKeepInput() {
    if (connection.isKnown()) {
      return false;
    }
    Http2ConnectionHandler http2 = channel.pipeline().get(Http2ConnectionHandler.class);
    try {
      return http2 == null
          ? overHttp1 > 0
          : http2.connection().forEachActiveStream(each -> !each.state().localSideOpen()) != null;
    } catch (Http2Exception e) {
      throw new IllegalStateException("Only the visitor could throw.", e);
    }
  }

  /** The first bytes choose the protocol. They go singly, so that no request passes uncounted. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    inputBytes = (mayKeepInput() ? inputBytes : 0) + bytes.readableBytes();
    while (!protocolIsChosen && bytes.isReadable()) {
      ChannelHandlerContext http1 = context.pipeline().context(CombinedChannelDuplexHandler.class);
      if (http1 != null) {
        context.pipeline().addAfter(http1.name(), null, new Http1Counter());
      }
      protocolIsChosen =
          http1 != null || context.pipeline().get(Http2ConnectionHandler.class) != null;
      if (!protocolIsChosen) {
        context.fireChannelRead(bytes.readBytes(1));
      }
    }
    context.fireChannelRead(bytes);
  }

  private final class Http1Counter extends ChannelDuplexHandler {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request) {
        overHttp1++;
        if (HttpUtil.is100ContinueExpected(request)) {
          // Armeria would switch to HTTP/2 before it asks for the body, and curl then sends none.
          request.headers().remove(HttpHeaderNames.UPGRADE);
        }
      }
      context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      boolean interim =
          message instanceof HttpResponse response
              && response.status().codeClass() == HttpStatusClass.INFORMATIONAL;
      boolean last = message instanceof LastHttpContent && !interim;
      var _ =
          context.write(message, last ? promise.unvoid().addListener(_ -> overHttp1--) : promise);
    }
  }
}
