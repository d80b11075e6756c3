package squall.server.host.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Serves one connection in HTTP/1, behind Netty's codec. Pipelined requests are worked on together
 * and answered in order. An offer to upgrade is declined. Its event loop owns it.
 */
final class Http1Connection extends SimpleChannelInboundHandler<HttpObject> {
  private final Channel channel;
  private final OpenRequests counts;
  private final HttpRoutes routes;
  private final ArrayDeque<Pipelined> unwritten = new ArrayDeque<>(1);
  private @Nullable Pipelined arriving;
  private boolean closing;

  Http1Connection(Channel channel, OpenRequests counts, HttpRoutes routes) {
    this.channel = channel;
    this.counts = counts;
    this.routes = routes;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part instanceof HttpRequest head) {
      if (!closing) {
        begin(head);
      }
    } else if (part.decoderResult().isFailure()) {
      refuseMalformed(part.decoderResult().cause());
    } else if (arriving != null) {
      Pipelined request = arriving;
      request.receive(((HttpContent) part).content());
      if (part instanceof LastHttpContent) {
        arriving = null;
        request.receiveEnd();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    for (Pipelined request; (request = unwritten.poll()) != null; ) {
      request.close();
      request.written.cancel(false);
    }
  }

  private void begin(HttpRequest head) {
    Pipelined request = new Pipelined(head);
    arriving = request;
    unwritten.add(request);
    if (head.decoderResult().isFailure()) {
      refuseMalformed(head.decoderResult().cause());
      return;
    }
    if (!HttpUtil.isKeepAlive(head)) {
      request.makeLast();
    }
    request.awaitsGoAhead = HttpUtil.is100ContinueExpected(head);
    writeInOrder();
    routes.serve(request);
  }

  /** The decoder drops all that follows. */
  private void refuseMalformed(Throwable cause) {
    if (arriving != null) {
      int status =
          switch (cause) {
            case TooLongHttpLineException _ -> 414;
            case TooLongHttpHeaderException _ -> 431;
            default -> 400;
          };
      arriving.makeLast();
      Optional<Request.Reader> reader = arriving.reader();
      arriving.respond(JsonReplies.status(status));
      reader.ifPresent(Request.Reader::callerLeft);
    }
  }

  private void writeInOrder() {
    for (Pipelined first; (first = unwritten.peek()) != null; ) {
      if (first.awaitsGoAhead) {
        first.awaitsGoAhead = false;
        var _ =
            channel.writeAndFlush(
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
      FullHttpResponse answer = first.answer;
      if (answer == null) {
        return;
      }
      unwritten.remove();
      first.last = closing && unwritten.isEmpty();
      HttpUtil.setKeepAlive(answer.headers(), first.head.protocolVersion(), !first.last);
      var _ = channel.writeAndFlush(answer, first.written);
    }
  }

  private final class Pipelined extends Request {
    final HttpRequest head;
    final ChannelPromise written = channel.newPromise();
    @Nullable FullHttpResponse answer;
    boolean awaitsGoAhead;
    boolean last;

    Pipelined(HttpRequest head) {
      super(counts, head.method(), head.uri());
      this.head = head;
    }

    @Override
    @Nullable String header(AsciiString name) {
      return head.headers().get(name);
    }

    @Override
    void makeLast() {
      closing = true;
    }

    @Override
    ChannelFuture write(Response response, ByteBuf body) {
      var status = HttpResponseStatus.valueOf(response.status());
      var whole = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
      response.headers().forEach(each -> whole.headers().add(each.getKey(), each.getValue()));
      answer = whole;
      writeInOrder();
      return written;
    }

    @Override
    void cutOff() {
      var _ = channel.close();
    }

    @Override
    void close() {
      super.close();
      if (last) {
        cutOff();
      }
    }
  }
}
