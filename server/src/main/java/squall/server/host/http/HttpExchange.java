package squall.server.host.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Leaders;
import squall.server.call.Calls;
import squall.server.host.security.Tokens;
import squall.server.host.transport.ApiMethod;
import squall.server.host.transport.Exchange;
import squall.server.host.transport.IncomingCall;

/** One call over HTTP. Its body is read only once the call is let in. Its event loop owns it. */
abstract class HttpExchange implements Exchange, Request.Reader {
  /** With more than this kept for a call whose token is being looked up, its connection waits. */
  private static final int EARLY_BYTES = 64 << 10;

  /** Proxies allow 4 KiB for all the headers of a reply. */
  private static final int LEADERS_BYTES = 1 << 10;

  static final AsciiString LEADERS = AsciiString.cached(Leaders.HEADER);

  final Request request;
  final IncomingCall call;

  /** Until its token is known, and what came meanwhile has been passed on. */
  private @Nullable CompletableFuture<?> lookUp;

  private @Nullable ByteBuf early;
  private boolean whole;

  HttpExchange(Request request, ApiMethod endpoint) {
    this.request = request;
    call = IncomingCall.of(endpoint, request.connection, this);
  }

  abstract void readBody(ByteBuf bytes);

  abstract void bodyEnded();

  /** Lets go of a request that will not be needed. It may be called more than once. */
  abstract void discard();

  /** Empty unless its caller has asked for them. */
  final String leadersToTell() {
    String leaders = request.header(LEADERS) == null ? "" : request.connection.leaders();
    return leaders.length() <= LEADERS_BYTES ? leaders : "";
  }

  final void serve() {
    request.readWith(this);
    var token = request.connection.recognise(request.header(HttpHeaderNames.AUTHORIZATION));
    lookUp = token;
    Calls.whenDone(token, this::recognised, call::fail);
  }

  /** Lets the call in or ends it, and says whether its body should be read. */
  boolean open(Tokens.Pass pass) {
    return call.open(pass);
  }

  private void recognised(Tokens.Pass pass) {
    ByteBuf kept = early;
    lookUp = null;
    early = null;
    if (kept != null) {
      request.hold(0);
    }
    if (open(pass)) {
      if (kept != null) {
        readBody(kept);
      }
      if (whole) {
        bodyEnded();
      }
    }
  }

  @Override
  public final void read(ByteBuf bytes) {
    if (lookUp == null) {
      readBody(bytes);
      return;
    }
    early = (early == null ? Unpooled.buffer() : early).writeBytes(bytes);
    if (early.readableBytes() > EARLY_BYTES) {
      request.connection.pauseUntil(lookUp);
    }
    request.hold(early.capacity());
  }

  @Override
  public final void requestEnded() {
    whole = true;
    if (lookUp == null) {
      bodyEnded();
    }
  }

  @Override
  public final void callerLeft() {
    early = null;
    discard();
    call.cancel();
  }

  @Override
  public final int overheadBytes() {
    return OpenRequests.BYTES_EACH;
  }
}
