package squall.server.host.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.Future;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.server.host.transport.ClientConnection;

/** One request, in either version of HTTP. Its connection's event loop owns it. */
abstract class Request {
  /**
   * The rest of a request that has been answered is read away, in rounds of this length. Most
   * clients send a whole body before they read, and would report a reset in place of the answer.
   */
  private static final int DRAIN_MS = 2_000;

  /** Together they are the minute in which any request must arrive. */
  private static final int DRAIN_ROUNDS = 30;

  /** Hears what becomes of a request until it is answered. */
  interface Reader {
    /** The bytes are only lent. */
    void read(ByteBuf bytes);

    void requestEnded();

    void callerLeft();
  }

  final ClientConnection connection;
  final HttpMethod method;

  /** Its path and query, as they were sent. */
  final String target;

  private final OpenRequests counts;
  private @Nullable Reader reader;
  private @Nullable Future<?> drain;
  private long heldBytes;
  private long receivedBytes;
  private boolean whole;
  private boolean answered;
  private boolean answerSent;
  private boolean closed;

  Request(OpenRequests counts, HttpMethod method, String target) {
    this.counts = counts;
    this.method = method;
    this.target = target;
    connection = counts.connection;
    counts.opened();
  }

  abstract @Nullable String header(AsciiString name);

  /** Its connection is to take no requests after those that it has. */
  abstract void makeLast();

  abstract ChannelFuture write(Response response, ByteBuf body);

  /** Stops a caller who goes on sending. */
  abstract void cutOff();

  /** 0 if it declares none. */
  final long declaredBytes() {
    String length = header(HttpHeaderNames.CONTENT_LENGTH);
    return length == null ? 0 : Long.parseLong(length);
  }

  /** With no reader, its body is dropped. */
  final void readWith(Reader wanted) {
    reader = wanted;
  }

  final Optional<Reader> reader() {
    return Optional.ofNullable(reader);
  }

  /** Sets what is kept for it that no call's budget covers. */
  final void hold(long bytes) {
    if (!closed) {
      counts.addHeld(bytes - heldBytes);
      heldBytes = bytes;
      connection.weigh();
    }
  }

  final void respond(Response response) {
    respond(response, () -> {});
  }

  final void respond(Response response, Runnable sent) {
    boolean headOnly = method.equals(HttpMethod.HEAD);
    ByteBuf body = headOnly ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(response.body());
    finish(() -> write(response, body), sent);
  }

  /** {@code sent} runs once the last of the answer has left, or never will. */
  final void finish(Supplier<ChannelFuture> lastWrite, Runnable sent) {
    if (answered) {
      sent.run();
      return;
    }
    stopReading();
    lastWrite
        .get()
        .addListener(
            _ -> {
              sent.run();
              answerSent = true;
              if (whole) {
                close();
              } else if (!closed) {
                drain(DRAIN_ROUNDS);
              }
            });
  }

  /** Goes on while bytes keep coming that could still be a valid request's. */
  private void drain(int rounds) {
    long before = receivedBytes;
    Runnable review =
        () -> {
          if (rounds > 1 && receivedBytes > before && receivedBytes <= Limits.REQUEST_BYTES) {
            drain(rounds - 1);
          } else {
            cutOff();
          }
        };
    drain = connection.thread().schedule(review, DRAIN_MS, MILLISECONDS);
  }

  final void receive(ByteBuf bytes) {
    receivedBytes += bytes.readableBytes();
    if (reader != null && bytes.isReadable()) {
      reader.read(bytes);
    }
  }

  final void receiveEnd() {
    whole = true;
    if (reader != null) {
      reader.requestEnded();
    } else if (answerSent) {
      close();
    }
  }

  /** Nothing more passes either way. It may be called again. */
  void close() {
    if (closed) {
      return;
    }
    closed = true;
    counts.closed(heldBytes);
    if (drain != null) {
      drain.cancel(false);
    }
    Reader last = reader;
    if (!answered) {
      stopReading();
    }
    if (last != null) {
      last.callerLeft();
    }
  }

  private void stopReading() {
    answered = true;
    reader = null;
    counts.answered();
  }
}
