package squall.server.host.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.util.concurrent.Future;
import java.io.ByteArrayOutputStream;

/** Reads the small body of a request that needs no token, before its page answers. */
final class PageRequest implements Request.Reader {
  private static final int LONGEST_S = 60;

  interface Page {
    void serve(Request request, byte[] body);
  }

  private final Request request;
  private final Page page;
  private final Future<?> timeout;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream(0);

  private PageRequest(Request request, Page page) {
    this.request = request;
    this.page = page;
    Runnable refuse = () -> request.respond(JsonReplies.status(503));
    timeout = request.connection.thread().schedule(refuse, LONGEST_S, SECONDS);
  }

  static void serve(Request request, Page page) {
    PageRequest reader = new PageRequest(request, page);
    request.readWith(reader);
    var _ = reader.fits(request.declaredBytes());
  }

  @Override
  public void read(ByteBuf bytes) {
    if (fits((long) body.size() + bytes.readableBytes())) {
      body.writeBytes(ByteBufUtil.getBytes(bytes));
      request.hold(body.size());
    }
  }

  @Override
  public void requestEnded() {
    timeout.cancel(false);
    page.serve(request, body.toByteArray());
  }

  @Override
  public void callerLeft() {
    timeout.cancel(false);
  }

  /** If not, it answers. */
  private boolean fits(long bytes) {
    if (bytes > OpenRequests.BYTES_EACH) {
      timeout.cancel(false);
      request.respond(JsonReplies.status(413));
    }
    return bytes <= OpenRequests.BYTES_EACH;
  }
}
