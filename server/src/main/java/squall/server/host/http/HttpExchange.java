package squall.server.host.http;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.stream.SubscriptionOption;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;
import squall.server.call.Calls;
import squall.server.host.transport.ApiMethod;
import squall.server.host.transport.ClientConnection;
import squall.server.host.transport.Exchange;
import squall.server.host.transport.IncomingCall;

/** One call over HTTP. Its body is read only once the call is let in. Its event loop owns it. */
abstract class HttpExchange implements Exchange, Subscriber<HttpObject> {
  /**
   * The rest of a refused request is read away for this long. A reset that follows the status at
   * once makes some clients report CANCELLED instead.
   */
  static final int DRAIN_MS = 2_000;

  final ServiceRequestContext context;
  final EventLoop loop;
  final Channel channel;
  final IncomingCall call;
  private @Nullable Runnable whenOver;
  private boolean listening;

  HttpExchange(ServiceRequestContext context, ApiMethod endpoint) {
    this.context = context;
    context.setRequestAutoAbortDelayMillis(DRAIN_MS);
    loop = context.eventLoop().withoutContext();
    channel = requireNonNull(context.log().partial().channel());
    call = IncomingCall.of(endpoint, ClientConnection.of(channel), this);
  }

  abstract HttpResponse response();

  abstract void read(ByteBuf bytes);

  /** Lets go of a request that will not be needed. It may be called more than once. */
  abstract void discard();

  final HttpResponse serve() {
    var _ = context.log().whenComplete().thenRun(this::over);
    String header = context.request().headers().get(HttpHeaderNames.AUTHORIZATION);
    Calls.whenDone(
        ClientConnection.of(channel).recognise(header),
        pass -> {
          recognised();
          if (call.open(pass)) {
            opened();
          }
        },
        call::fail);
    return response();
  }

  /** Its token is known, though it may lack the right to this call. */
  void recognised() {}

  void opened() {
    listen();
  }

  /** Begins to read the request, unless it has. */
  final void listen() {
    if (!listening) {
      listening = true;
      context.request().subscribe(this, loop, SubscriptionOption.WITH_POOLED_OBJECTS);
    }
  }

  /** Runs a task once the response has left, or never will. */
  final void whenOver(Runnable task) {
    if (context.log().isComplete()) {
      task.run();
    } else {
      whenOver = task;
    }
  }

  private void over() {
    discard();
    call.cancel();
    if (whenOver != null) {
      whenOver.run();
    }
  }

  @Override
  public final int overheadBytes() {
    return OpenRequests.BYTES_EACH;
  }

  @Override
  public final void onSubscribe(Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public final void onNext(HttpObject part) {
    if (part instanceof HttpData data) {
      try (data) {
        read(data.byteBuf());
      }
    }
  }

  @Override
  public final void onError(Throwable failure) {
    discard();
    call.cancel();
  }
}
