package squall.server.host.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.function.Consumer;
import squall.server.host.transport.Outbox;

/**
 * Writes the three frames of a reply that need wait for nothing straight into one connection's
 * {@link Outbox}. Netty's encoder would make five buffers of them, each with its own promise. Netty
 * still keeps the streams, the windows and the table of headers.
 */
final class SmallReplies {
  /** Any client takes a frame of twice this. */
  private static final int MOST_BODY_BYTES = 8 << 10;

  /** No head or trailers that are given may be larger, as HTTP/2 counts them. */
  private static final int MOST_HEADER_BYTES = 2 << 10;

  /** Headers that the client has seen before take a byte each. For others the buffer grows. */
  private static final int USUAL_HEADER_BYTES = 8;

  private final Http2ConnectionHandler handler;
  private final Outbox outbox;
  private final Http2RemoteFlowController windows;
  private final Http2HeadersEncoder headers;

  SmallReplies(Http2ConnectionHandler handler, Outbox outbox) {
    this.handler = handler;
    this.outbox = outbox;
    windows = handler.encoder().flowController();
    headers = (Http2HeadersEncoder) handler.encoder().configuration().headersConfiguration();
  }

  /** Whether a stream that has sent nothing can be given a body of this size now. */
  boolean canTake(Http2Stream stream, int bodyBytes) {
    return bodyBytes <= MOST_BODY_BYTES
        && stream.state().localSideOpen()
        && !stream.isResetSent()
        && windows.isWritable(stream)
        && bodyBytes <= windows.windowSize(stream)
        && bodyBytes <= windows.windowSize(handler.connection().connectionStream())
        && headers.configuration().maxHeaderListSize() >= MOST_HEADER_BYTES;
  }

  /** Ends the stream. {@code body} appends just so many bytes. */
  ChannelFuture write(
      Http2Stream stream,
      Http2Headers head,
      int bodyBytes,
      Consumer<ByteBuf> body,
      Http2Headers trailers) {
    ByteBuf out = outbox.room(3 * FRAME_HEADER_LENGTH + USUAL_HEADER_BYTES + bodyBytes);
    try {
      windows.incrementWindowSize(handler.connection().connectionStream(), -bodyBytes);
      append(out, stream, head, Http2Flags.END_HEADERS);
      out.writeMedium(bodyBytes).writeByte(Http2FrameTypes.DATA).writeByte(0).writeInt(stream.id());
      body.accept(out.ensureWritable(bodyBytes));
      append(out, stream, trailers, Http2Flags.END_HEADERS | Http2Flags.END_STREAM);
    } catch (Http2Exception e) {
      throw new IllegalStateException("A reply that was found to fit did not.", e);
    }
    ChannelFuture sent = outbox.sent();
    handler.closeStreamLocal(stream, sent);
    return sent;
  }

  private void append(ByteBuf out, Http2Stream stream, Http2Headers block, int flags)
      throws Http2Exception {
    int start = out.writerIndex();
    out.writeMedium(0).writeByte(Http2FrameTypes.HEADERS).writeByte(flags).writeInt(stream.id());
    headers.encodeHeaders(stream.id(), block, out);
    out.setMedium(start, out.writerIndex() - start - FRAME_HEADER_LENGTH);
    stream.headersSent(false);
  }
}
