package squall.server.host.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.server.host.transport.ClientConnection;

/** Gives a connection the version of HTTP that its first bytes are in. */
final class HttpVersions extends ByteToMessageDecoder {
  private static final Logger LOG = LoggerFactory.getLogger(HttpVersions.class);
  private static final String HTTP_2 = "PRI ";
  private static final int PING_S = 30;
  private static final int UNACKNOWLEDGED_MS = 95_000;

  private final OpenRequests counts;
  private final HttpRoutes routes;
  private final Flusher flusher = new Flusher();

  private HttpVersions(OpenRequests counts, HttpRoutes routes) {
    this.counts = counts;
    this.routes = routes;
  }

  /** Completes a pipeline that so far ends with the connection's input. */
  static void serve(Channel channel, ClientConnection connection, HttpRoutes routes) {
    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MS);
    OpenRequests counts = new OpenRequests(channel, connection);
    HttpVersions versions = new HttpVersions(counts, routes);
    channel.pipeline().addLast(versions.flusher, counts, versions, new Failures());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (in.readableBytes() < HTTP_2.length()) {
      return;
    }
    List<ChannelHandler> handlers =
        in.toString(in.readerIndex(), HTTP_2.length(), US_ASCII).equals(HTTP_2)
            ? List.of(
                new IdleStateHandler(PING_S, 0, 0),
                Http2Connection.of(counts, routes, flusher.outbox()))
            : List.of(
                new HttpRequestDecoder(
                    new HttpDecoderConfig().setMaxHeaderSize(OpenRequests.HEADER_BYTES)),
                new HttpResponseEncoder(),
                new Http1Connection(context.channel(), counts, routes));
    handlers.reversed().forEach(each -> context.pipeline().addAfter(context.name(), null, each));
    context.pipeline().remove(this);
  }

  private static final class Failures extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("The connection from {} failed", context.channel().remoteAddress(), cause);
      ClientConnection.drop(context.channel());
    }
  }
}
