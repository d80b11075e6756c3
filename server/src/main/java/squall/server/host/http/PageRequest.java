package squall.server.host.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.Future;
import java.util.function.Consumer;

/** Reads away the body of a request for a page, which takes none, before the page answers. */
final class PageRequest implements Request.Reader {
  private static final int LONGEST_S = 60;

  private final Request request;
  private final Consumer<Request> page;
  private final Future<?> timeout;
  private long bodyBytes;

  private PageRequest(Request request, Consumer<Request> page) {
    this.request = request;
    this.page = page;
    Runnable refuse = () -> request.respond(JsonReplies.status(503));
    timeout = request.connection.thread().schedule(refuse, LONGEST_S, SECONDS);
  }

  static void serve(Request request, Consumer<Request> page) {
    PageRequest reader = new PageRequest(request, page);
    request.readWith(reader);
    reader.checkSize(request.declaredBytes());
  }

  @Override
  public void read(ByteBuf bytes) {
    bodyBytes += bytes.readableBytes();
    checkSize(bodyBytes);
  }

  @Override
  public void requestEnded() {
    timeout.cancel(false);
    page.accept(request);
  }

  @Override
  public void callerLeft() {
    timeout.cancel(false);
  }

  private void checkSize(long bytes) {
    if (bytes > OpenRequests.BYTES_EACH) {
      timeout.cancel(false);
      request.respond(JsonReplies.status(413));
    }
  }
}
