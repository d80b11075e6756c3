package squall.server.host.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;

/** A whole answer, in either version of HTTP. Its body may be shared, and is never changed. */
record Response(int status, Http2Headers headers, ByteBuffer body) {
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");
  private static final AsciiString TYPE_OPTIONS = AsciiString.cached("x-content-type-options");

  static Response of(int status, CharSequence type, byte[] body) {
    Http2Headers headers =
        new DefaultHttp2Headers(false)
            .add(HttpHeaderNames.CONTENT_TYPE, type)
            .add(TYPE_OPTIONS, NO_SNIFF)
            .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    return new Response(status, headers, ByteBuffer.wrap(body));
  }
}
