package squall.server.host.http;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.api.AnnotationsProto;
import com.google.api.HttpRule;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import squall.server.host.transport.ApiMethod;

/**
 * The paths of the HTTP API. Each call is served as gRPC and, unless it is a stream, as JSON at the
 * path that the .proto gives. Any event loop may use it.
 */
final class HttpRoutes {
  private static final Pattern TEMPLATE = Pattern.compile("([^{]*)(?:\\{(\\w+)}([^{]*))?");
  private static final CharMatcher SLASH = CharMatcher.is('/');

  /** A path with at most one segment that gives a field of the request. */
  private record Route(boolean get, String before, String field, String after, ApiMethod endpoint) {
    /** That segment, still escaped, or null if the path is another. */
    @Nullable String match(String path) {
      if (field.isEmpty()) {
        return path.equals(before) ? "" : null;
      }
      int end = path.length() - after.length();
      if (end <= before.length() || !path.startsWith(before) || !path.endsWith(after)) {
        return null;
      }
      String segment = path.substring(before.length(), end);
      return segment.contains("/") ? null : segment;
    }
  }

  private final Map<String, ApiMethod> grpc = new HashMap<>();
  private final List<Route> json = new ArrayList<>();
  private final Pages pages;
  private final Executor largeReplies;

  HttpRoutes(Collection<ApiMethod> endpoints, Pages pages, Executor largeReplies) {
    this.pages = pages;
    this.largeReplies = largeReplies;
    for (ApiMethod endpoint : endpoints) {
      grpc.put("/" + endpoint.method().getFullMethodName(), endpoint);
      if (!endpoint.isStream()) {
        json.add(route(endpoint));
      }
    }
    json.sort(Comparator.comparing(route -> !route.field.isEmpty()));
  }

  static boolean isGet(Request request) {
    return request.method.equals(HttpMethod.GET) || request.method.equals(HttpMethod.HEAD);
  }

  void serve(Request request) {
    ApiMethod endpoint = grpc.get(request.target);
    if (endpoint == null) {
      serveByPath(request);
    } else if (request instanceof Http2Connection.Stream stream) {
      new GrpcExchange(stream, endpoint).serve();
    } else {
      request.respond(JsonReplies.status(505));
    }
  }

  private void serveByPath(Request request) {
    QueryStringDecoder target = new QueryStringDecoder(request.target);
    String path = SLASH.collapseFrom(target.rawPath(), '/');
    int refusal = 404;
    for (Route route : json) {
      String segment = route.match(path);
      if (segment == null) {
        continue;
      }
      if (route.get ? isGet(request) : request.method.equals(HttpMethod.POST)) {
        String encoding = request.header(HttpHeaderNames.CONTENT_ENCODING);
        var head =
            new JsonRequests.Head(route.get, route.field, segment, target.rawQuery(), encoding);
        new JsonExchange(request, head, route.endpoint, largeReplies).serve();
        return;
      }
      refusal = 405;
    }
    int status = request.declaredBytes() > OpenRequests.BYTES_EACH ? 413 : refusal;
    pages
        .at(path)
        .ifPresentOrElse(
            page -> PageRequest.serve(request, page),
            () -> request.respond(JsonReplies.status(status)));
  }

  private static Route route(ApiMethod endpoint) {
    var schema = (ProtoMethodDescriptorSupplier) endpoint.method().getSchemaDescriptor();
    HttpRule rule =
        requireNonNull(schema)
            .getMethodDescriptor()
            .getOptions()
            .getExtension(AnnotationsProto.http);
    Matcher parts = TEMPLATE.matcher(rule.hasGet() ? rule.getGet() : rule.getPost());
    checkState(parts.matches(), "A path may give only one field: %s", rule);
    return new Route(
        rule.hasGet(),
        parts.group(1),
        Strings.nullToEmpty(parts.group(2)),
        Strings.nullToEmpty(parts.group(3)),
        endpoint);
  }
}
