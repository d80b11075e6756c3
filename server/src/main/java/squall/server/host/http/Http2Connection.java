package squall.server.host.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection.PropertyKey;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.AsciiString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.server.host.transport.ClientConnection;
import squall.server.host.transport.Outbox;

/**
 * Serves one connection in HTTP/2. All input is taken at once, since calls bound their own bodies.
 * Its event loop owns it.
 */
final class Http2Connection extends Http2ConnectionHandler {
  private static final int WINDOW_BYTES = 8 << 20;

  /** Clients cancel the attempts that lose a race, and after a pause those are many. */
  private static final int RESETS = 100_000;

  private static final int RESETS_WITHIN_S = 10;

  private final OpenRequests counts;
  private final HttpRoutes routes;
  private final SmallReplies smallReplies;
  private final PropertyKey requestKey = connection().newKey();

  private Http2Connection(
      Http2ConnectionDecoder decoder,
      Http2ConnectionEncoder encoder,
      Http2Settings settings,
      Builder from) {
    super(decoder, encoder, settings);
    counts = from.counts;
    routes = from.routes;
    smallReplies = new SmallReplies(this, from.outbox);
    Events events = new Events();
    decoder.frameListener(events);
    connection().addListener(events);
  }

  static Http2Connection of(OpenRequests counts, HttpRoutes routes, Outbox outbox) {
    return new Builder(counts, routes, outbox).create();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) throws Exception {
    super.handlerAdded(context);
    decoder()
        .flowController()
        .incrementWindowSize(
            connection().connectionStream(), WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
  }

  /** A vanished machine never closes its connection, but it fails to answer a ping. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent silence && silence.isFirst()) {
      var _ = encoder().writePing(context, false, 0, context.newPromise());
      flush(context);
    } else if (event instanceof IdleStateEvent) {
      ClientConnection.drop(context.channel());
    }
  }

  /** A request whose answer may also come in parts, and end with trailers. */
  final class Stream extends Request {
    private final ChannelHandlerContext context;
    private final Http2Stream state;
    private final int id;
    private final Http2Headers headers;

    private Stream(ChannelHandlerContext context, Http2Stream state, Http2Headers headers) {
      super(
          counts,
          HttpMethod.valueOf(String.valueOf(headers.method())),
          String.valueOf(headers.path()));
      this.context = context;
      this.state = state;
      id = state.id();
      this.headers = headers;
    }

    void begin(Http2Headers head) {
      var _ = encoder().writeHeaders(context, id, head, 0, false, context.newPromise());
    }

    /** It leaves at the next {@link #push} or at the end. */
    ChannelFuture add(int bytes, Consumer<ByteBuf> body) {
      ByteBuf part = context.alloc().ioBuffer(bytes);
      body.accept(part);
      return encoder().writeData(context, id, part, 0, false, context.newPromise());
    }

    ChannelFuture push(ChannelFuture written) {
      flush(context);
      return written;
    }

    void end(Http2Headers trailers, Runnable sent) {
      finish(
          () -> push(encoder().writeHeaders(context, id, trailers, 0, true, context.newPromise())),
          sent);
    }

    /** Its whole answer. {@code body} appends just so many bytes. */
    void answer(
        Http2Headers head,
        int bodyBytes,
        Consumer<ByteBuf> body,
        Http2Headers trailers,
        Runnable sent) {
      if (smallReplies.canTake(state, bodyBytes)) {
        finish(() -> smallReplies.write(state, head, bodyBytes, body, trailers), sent);
      } else {
        begin(head);
        var _ = add(bodyBytes, body);
        end(trailers, sent);
      }
    }

    @Override
    @Nullable String header(AsciiString name) {
      CharSequence value = headers.get(name);
      return value == null ? null : value.toString();
    }

    @Override
    void makeLast() {
      if (!connection().goAwaySent()) {
        var _ = context.channel().close();
      }
    }

    @Override
    ChannelFuture write(Response response, ByteBuf body) {
      begin(response.headers().status(HttpResponseStatus.valueOf(response.status()).codeAsText()));
      return push(encoder().writeData(context, id, body, 0, true, context.newPromise()));
    }

    @Override
    void cutOff() {
      var _ = push(resetStream(context, id, Http2Error.NO_ERROR.code(), context.newPromise()));
    }
  }

  private final class Events extends Http2EventAdapter {
    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int id,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean last) {
      Http2Stream stream = connection().stream(id);
      Stream request = stream.getProperty(requestKey);
      if (request == null) {
        request = new Stream(context, stream, headers);
        stream.setProperty(requestKey, request);
        routes.serve(request);
      }
      if (last) {
        request.receiveEnd();
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean last) {
      int taken = data.readableBytes() + padding;
      Stream request = connection().stream(id).getProperty(requestKey);
      request.receive(data);
      if (last) {
        request.receiveEnd();
      }
      return taken;
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
      Stream request = stream.removeProperty(requestKey);
      if (request != null) {
        request.close();
      }
    }
  }

  private static final class Builder
      extends AbstractHttp2ConnectionHandlerBuilder<Http2Connection, Builder> {
    final OpenRequests counts;
    final HttpRoutes routes;
    final Outbox outbox;

    Builder(OpenRequests counts, HttpRoutes routes, Outbox outbox) {
      this.outbox = outbox;
      this.counts = counts;
      this.routes = routes;
    }

    Http2Connection create() {
      var streams = new DefaultHttp2Connection(true);
      var turns = new UniformStreamByteDistributor(streams);
      turns.minAllocationChunk(Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
      streams.remote().flowController(new DefaultHttp2RemoteFlowController(streams, turns));
      return connection(streams)
          .initialSettings(
              new Http2Settings()
                  .maxHeaderListSize(OpenRequests.HEADER_BYTES)
                  .maxConcurrentStreams(Integer.MAX_VALUE)
                  .initialWindowSize(WINDOW_BYTES / 2))
          .decoderEnforceMaxRstFramesPerWindow(RESETS, RESETS_WITHIN_S)
          .encoderEnforceMaxRstFramesPerWindow(RESETS, RESETS_WITHIN_S)
          .gracefulShutdownTimeoutMillis(-1)
          .build();
    }

    @Override
    protected Http2Connection build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new Http2Connection(decoder, encoder, settings, this);
    }
  }
}
