package squall.server.host.http;

import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.Route;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.List;

/**
 * Refuses a request whose path or method is no call's, and reads its body away. Armeria would reset
 * a large one at once, which a client may report in place of the answer.
 *
 * @param paths of the calls, for any method
 */
record NoCall(List<Route> paths) implements HttpService {
  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    context.setRequestAutoAbortDelayMillis(HttpExchange.DRAIN_MS);
    var _ = request.subscribe(context.eventLoop());
    if (request.headers().contentLength() > OpenRequests.BYTES_EACH) {
      return JsonReplies.status(HttpStatus.REQUEST_ENTITY_TOO_LARGE, null).toHttpResponse();
    }
    boolean known =
        paths.stream().anyMatch(path -> path.apply(context.routingContext(), false).isPresent());
    return JsonReplies.status(known ? HttpStatus.METHOD_NOT_ALLOWED : HttpStatus.NOT_FOUND, null)
        .toHttpResponse();
  }

  @Override
  public ExchangeType exchangeType(RoutingContext routing) {
    return ExchangeType.REQUEST_STREAMING;
  }
}
