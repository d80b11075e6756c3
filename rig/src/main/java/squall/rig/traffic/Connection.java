package squall.rig.traffic;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.MAX_INITIAL_WINDOW_SIZE;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.collection.IntObjectHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import squall.api.Leaders;

/**
 * Unary gRPC calls on one HTTP/2 connection, written frame by frame. A gRPC channel costs several
 * times as much for each call, queues without limit what a server will not take, and cannot be made
 * to read slowly. Its loop owns it.
 */
final class Connection extends ByteToMessageDecoder {
  private static final int MAX_OPEN_CALLS = 2_048;
  private static final int MESSAGE_PREFIX_BYTES = 5;
  private static final int WINDOW_BYTES = 8 << 20;

  /** How a connection takes its replies. A slow one drops their bytes. */
  enum Reading {
    FAST,
    /** It reads its socket only as far as {@link #allow} lets it. */
    SLOW_SOCKET,
    /** It opens its HTTP/2 window only as far as {@link #allow} lets it. */
    SLOW_WINDOW
  }

  private static final class Call {
    final BiConsumer<Outcome, ByteString> ended;
    ByteString reply = ByteString.EMPTY;

    Call(BiConsumer<Outcome, ByteString> ended) {
      this.ended = ended;
    }
  }

  private final Channel channel;
  private final Reading reading;
  private final Runnable onReady;
  private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader(false);
  private final DefaultHttp2FrameWriter writer = new DefaultHttp2FrameWriter();
  private final DefaultHttp2HeadersEncoder headersEncoder = new DefaultHttp2HeadersEncoder();
  private final Frames frames = new Frames();
  private final IntObjectHashMap<Call> open = new IntObjectHashMap<>();
  private @Nullable ChannelHandlerContext context;
  private @Nullable ByteBuf unsent;
  private Leaders leaders = Leaders.UNKNOWN;
  private boolean ready;
  private boolean goingAway;
  private long maxOpen = MAX_OPEN_CALLS;
  private long sendWindow = DEFAULT_WINDOW_SIZE;
  private int nextStream = 1;
  private int receivedBytes;
  private long allowedBytes = DEFAULT_WINDOW_SIZE;

  /** {@code onReady} runs when the server has sent its settings. */
  Connection(Channel channel, Reading reading, Runnable onReady) {
    this.channel = channel;
    this.reading = reading;
    this.onReady = onReady;
  }

  /** Whether it will never take another call. */
  boolean isOver() {
    return goingAway || isClosed();
  }

  /** As the last answer told them whose call had asked. */
  Leaders leaders() {
    return leaders;
  }

  boolean isClosed() {
    return !channel.isOpen();
  }

  /**
   * Starts a call whose request fits in one frame, to leave at the next flush. Returns false if the
   * server has not yet taken or answered enough of those before it.
   */
  boolean call(Http2Headers method, MessageLite request, BiConsumer<Outcome, ByteString> ended) {
    if (!ready || goingAway || !channel.isWritable() || open.size() >= maxOpen) {
      return false;
    }
    int size = request.getSerializedSize();
    if (sendWindow < MESSAGE_PREFIX_BYTES + size) {
      return false;
    }
    sendWindow -= MESSAGE_PREFIX_BYTES + size;
    ByteBuf out = unsent == null ? channel.alloc().buffer() : unsent;
    unsent = out;
    int stream = nextStream;
    nextStream += 2;
    goingAway = nextStream < 0;
    open.put(stream, new Call(ended));
    writeHeaders(out, stream, method);
    Http2CodecUtil.writeFrameHeader(
        out,
        MESSAGE_PREFIX_BYTES + size,
        Http2FrameTypes.DATA,
        new Http2Flags().endOfStream(true),
        stream);
    out.writeByte(0).writeInt(size).writeBytes(request.toByteArray());
    return true;
  }

  void flush() {
    if (unsent != null) {
      var _ = channel.writeAndFlush(unsent);
      unsent = null;
    }
  }

  /** Lets a slow connection take this much more. */
  void allow(int bytes) {
    if (reading == Reading.SLOW_SOCKET) {
      allowedBytes = Math.min(allowedBytes, DEFAULT_WINDOW_SIZE) + bytes;
      channel.config().setAutoRead(allowedBytes > 0);
    } else if (reading == Reading.SLOW_WINDOW && ready) {
      openWindow(Math.min(bytes, receivedBytes));
    }
  }

  /** Fails its open calls before it returns. */
  void close() {
    goingAway = true;
    flush();
    var _ = channel.close();
    fail(_ -> true);
  }

  @Override
  public void channelActive(ChannelHandlerContext ctx) {
    context = ctx;
    var _ = ctx.write(Http2CodecUtil.connectionPrefaceBuf());
    var settings = new Http2Settings().initialWindowSize(MAX_INITIAL_WINDOW_SIZE);
    var _ = writer.writeSettings(ctx, settings, ctx.newPromise());
    if (reading != Reading.SLOW_WINDOW) {
      // Only its socket holds back the server of a connection that reads slowly.
      int bytes = reading == Reading.FAST ? WINDOW_BYTES : MAX_INITIAL_WINDOW_SIZE / 2;
      var _ = writer.writeWindowUpdate(ctx, 0, bytes, ctx.newPromise());
    }
    ctx.flush();
  }

  @Override
  protected void decode(ChannelHandlerContext ctx, ByteBuf in, List<Object> out)
      throws Http2Exception {
    int before = in.readableBytes();
    reader.readFrame(ctx, in, frames);
    allowedBytes -= before - in.readableBytes();
    if (reading == Reading.SLOW_SOCKET && allowedBytes <= 0) {
      channel.config().setAutoRead(false);
    }
  }

  /** Unlike the decoder's own, this never asks for more from a socket that is not being read. */
  @Override
  public void channelReadComplete(ChannelHandlerContext ctx) {
    discardSomeReadBytes();
    if (reading != Reading.SLOW_WINDOW && receivedBytes >= WINDOW_BYTES / 2) {
      openWindow(receivedBytes);
    }
    ctx.flush();
    if (goingAway && open.isEmpty()) {
      close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext ctx) throws Exception {
    super.channelInactive(ctx);
    close();
    reader.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext ctx, Throwable cause) {
    close();
  }

  private void writeHeaders(ByteBuf out, int stream, Http2Headers method) {
    int start = out.writerIndex();
    Http2CodecUtil.writeFrameHeader(
        out, 0, Http2FrameTypes.HEADERS, new Http2Flags().endOfHeaders(true), stream);
    try {
      headersEncoder.encodeHeaders(stream, method, out);
    } catch (Http2Exception e) {
      throw new IllegalStateException(e);
    }
    out.setMedium(start, out.writerIndex() - start - FRAME_HEADER_LENGTH);
  }

  private void openWindow(int bytes) {
    if (bytes > 0) {
      ChannelHandlerContext ctx = Objects.requireNonNull(context);
      receivedBytes -= bytes;
      var _ = writer.writeWindowUpdate(ctx, 0, bytes, ctx.newPromise());
      ctx.flush();
    }
  }

  private void end(int stream, Outcome outcome) {
    Call call = open.remove(stream);
    if (call != null) {
      call.ended.accept(
          outcome, call.reply.substring(Math.min(MESSAGE_PREFIX_BYTES, call.reply.size())));
    }
  }

  private void fail(IntPredicate streams) {
    List.copyOf(open.keySet()).stream()
        .filter(streams::test)
        .forEach(stream -> end(stream, Outcome.FAILED));
  }

  private static Outcome outcome(Http2Headers last) {
    if (last.contains("grpc-status", "0")) {
      return Outcome.ANSWERED;
    }
    if (last.contains("grpc-status", "8")) {
      return last.contains("grpc-retry-pushback-ms") || last.contains("grpc-status-details-bin")
          ? Outcome.REFUSED
          : Outcome.REFUSED_WITHOUT_HINT;
    }
    return last.contains("grpc-status", "5") ? Outcome.NOT_FOUND : Outcome.FAILED;
  }

  private final class Frames extends Http2FrameAdapter {
    @Override
    public void onSettingsRead(ChannelHandlerContext ctx, Http2Settings settings)
        throws Http2Exception {
      if (settings.maxConcurrentStreams() != null) {
        maxOpen = Math.min(MAX_OPEN_CALLS, settings.maxConcurrentStreams());
      }
      if (settings.headerTableSize() != null) {
        headersEncoder.maxHeaderTableSize(
            Math.min(headersEncoder.maxHeaderTableSize(), settings.headerTableSize()));
      }
      var _ = writer.writeSettingsAck(ctx, ctx.newPromise());
      if (!ready) {
        ready = true;
        onReady.run();
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext ctx, int stream, ByteBuf data, int padding, boolean last) {
      receivedBytes += data.readableBytes() + padding;
      Call call = open.get(stream);
      if (call != null && reading == Reading.FAST) {
        call.reply = call.reply.concat(ByteString.copyFrom(data.nioBuffer()));
      }
      if (last) {
        end(stream, Outcome.FAILED);
      }
      return 0;
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext ctx, int stream, Http2Headers headers, int padding, boolean last) {
      if (last) {
        CharSequence told = headers.get(Leaders.HEADER);
        leaders = told == null ? leaders : Leaders.parse(told.toString());
        end(stream, outcome(headers));
      }
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext ctx,
        int stream,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean last) {
      onHeadersRead(ctx, stream, headers, padding, last);
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext ctx, int stream, long error) {
      end(stream, Outcome.FAILED);
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext ctx, int stream, int bytes) {
      sendWindow += stream == 0 ? bytes : 0;
    }

    @Override
    public void onPingRead(ChannelHandlerContext ctx, long data) {
      var _ = writer.writePing(ctx, true, data, ctx.newPromise());
    }

    @Override
    public void onGoAwayRead(ChannelHandlerContext ctx, int lastStream, long error, ByteBuf why) {
      goingAway = true;
      fail(stream -> stream > lastStream);
    }
  }
}
