package squall.server.host.http;

import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.SimpleDecoratingHttpService;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads away the body of a request for a page, which takes none, before the page answers. A large
 * one is refused. Armeria would reset it at once, which a client may report in place of the answer.
 */
final class PageRequests extends SimpleDecoratingHttpService {
  PageRequests(HttpService page) {
    super(page);
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) throws Exception {
    if (request.isEmpty()) {
      return unwrap().serve(context, request);
    }
    context.setRequestAutoAbortDelayMillis(HttpExchange.DRAIN_MS);
    CompletableFuture<Boolean> fits = new CompletableFuture<>();
    if (request.headers().contentLength() > OpenRequests.BYTES_EACH) {
      fits.complete(false);
    }
    AtomicLong bytes = new AtomicLong();
    var _ =
        request
            .peekData(
                data -> {
                  if (bytes.addAndGet(data.length()) > OpenRequests.BYTES_EACH) {
                    fits.complete(false);
                  }
                })
            .subscribe(context.eventLoop())
            .handle(
                (_, cut) -> cut == null ? fits.complete(true) : fits.completeExceptionally(cut));
    return HttpResponse.of(fits.thenApply(small -> answer(context, request, small)));
  }

  private HttpResponse answer(ServiceRequestContext context, HttpRequest request, boolean fits) {
    try {
      return fits
          ? unwrap().serve(context, request)
          : JsonReplies.status(HttpStatus.REQUEST_ENTITY_TOO_LARGE, null).toHttpResponse();
    } catch (Exception e) {
      return HttpResponse.ofFailure(e);
    }
  }

  @Override
  public ExchangeType exchangeType(RoutingContext routing) {
    return ExchangeType.BIDI_STREAMING;
  }
}
