package squall.server.host.http;

import com.google.protobuf.ByteString;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.util.AttributeKey;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.LeasesGrpc;
import squall.api.Token;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.host.security.Access;
import squall.server.host.security.Tokens;

/**
 * What every call passes before its service sees it: the limit on connections, the token, the role,
 * and only then the body. A stream passes once, and then each of its messages needs only room.
 */
final class Door implements ServerInterceptor {
  private static final Logger LOG = LoggerFactory.getLogger(Door.class);
  private static final AttributeKey<Token> TOKEN = AttributeKey.valueOf(Door.class, "token");
  private static final AttributeKey<Messages> MESSAGES =
      AttributeKey.valueOf(Door.class, "messages");

  private final Tokens tokens;
  private final Connections connections;
  private final CallMeters meters;

  /** Workers' reports have room of their own, which no flood of submissions can take. */
  private final Budget workersBudget;

  private final Budget usersBudget;
  private final Unsent unsent;
  private final Map<ServiceRequestContext, Tokens.Pass> open = new ConcurrentHashMap<>();
  private final AtomicInteger streams = new AtomicInteger();
  private volatile boolean shut;
  private @Nullable ByteString tokensChecked;

  Door(
      Tokens tokens, Connections connections, CallMeters meters, long bodyBytes, long unsentBytes) {
    this.unsent = new Unsent(unsentBytes);
    this.tokens = tokens;
    this.connections = connections;
    this.meters = meters;
    this.workersBudget = new Budget(bodyBytes / 2);
    this.usersBudget = new Budget(bodyBytes / 2);
  }

  /** A service for a method that takes one message. */
  HttpService unary(MethodDescriptor<?, ?> method, Dialect dialect) {
    Access access = Access.of(method);
    Bodies bodies = new Bodies(budgetOf(method));
    return (call, _) -> {
      meters.watch(call, access.action(), true);
      return guard(call, access, dialect::refuse, () -> bodies.read(call, dialect));
    };
  }

  /** A service for a method that takes a stream. */
  HttpService streaming(MethodDescriptor<?, ?> method, GrpcDialect dialect) {
    Access access = Access.of(method);
    return (call, _) -> {
      meters.watch(call, access.action(), false);
      return guard(
          call, access, dialect::refuse, () -> openStream(call, budgetOf(method), dialect));
    };
  }

  /** Runs {@code serve} if the call's token has access. */
  HttpResponse guard(
      ServiceRequestContext call,
      Access access,
      BiFunction<ServiceRequestContext, StatusRuntimeException, HttpResponse> refuse,
      Supplier<CompletableFuture<HttpResponse>> serve) {
    if (shut) {
      return refuse.apply(call, stopping());
    }
    if (connections.isOverLimit(call)) {
      return refuse.apply(call, connections.refusal().toStatus());
    }
    String header = call.request().headers().get(HttpHeaderNames.AUTHORIZATION);
    return HttpResponse.of(
        tokens
            .recognise(header, call.eventLoop())
            .thenCompose(
                pass -> {
                  access.check(pass.token());
                  enter(call, pass);
                  return serve.get();
                })
            .exceptionally(failure -> refuse.apply(call, toStatus(call, failure))));
  }

  /** Tells the service who is calling. */
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    ServiceRequestContext current = ServiceRequestContext.current();
    Context context = Context.ROOT.withValue(Caller.TOKEN, current.attr(TOKEN));
    Messages messages = current.attr(MESSAGES);
    return Contexts.interceptCall(
        context,
        call,
        headers,
        messages == null ? next : (served, given) -> messages.start(served, given, next));
  }

  /** Ends the streams and waiting calls of tokens that were revoked after they came in. */
  void expelRevoked() {
    ByteString now = tokens.asStored();
    if (!Objects.equals(now, tokensChecked)) {
      tokensChecked = now;
      open.forEach(this::expelIfRevoked);
    }
  }

  void shut() {
    shut = true;
  }

  void expelAll() {
    open.keySet().forEach(call -> call.cancel(stopping()));
  }

  int openCalls() {
    return open.size();
  }

  int openStreams() {
    return streams.get();
  }

  private Budget budgetOf(MethodDescriptor<?, ?> method) {
    return LeasesGrpc.SERVICE_NAME.equals(method.getServiceName()) ? workersBudget : usersBudget;
  }

  private CompletableFuture<HttpResponse> openStream(
      ServiceRequestContext call, Budget budget, GrpcDialect dialect) {
    streams.incrementAndGet();
    var _ = call.log().whenComplete().thenRun(streams::decrementAndGet);
    Messages messages = new Messages(call, budget, unsent, dialect.requestType());
    call.setAttr(MESSAGES, messages);
    return dialect.serve(call, messages.open());
  }

  private void enter(ServiceRequestContext call, Tokens.Pass pass) {
    call.setAttr(TOKEN, pass.token());
    open.put(call, pass);
    // The token may have been revoked, and the open calls checked, since it was recognised.
    expelIfRevoked(call, pass);
    var _ = call.log().whenComplete().thenRun(() -> open.remove(call));
  }

  private void expelIfRevoked(ServiceRequestContext call, Tokens.Pass pass) {
    if (tokens.isRevoked(pass)) {
      call.cancel(Refusal.Kind.UNAUTHENTICATED.because("The token was revoked.").toStatus());
    }
  }

  private static StatusRuntimeException stopping() {
    return Refusal.Kind.UNAVAILABLE.because("This server is stopping. Use another.").toStatus();
  }

  private static StatusRuntimeException toStatus(ServiceRequestContext call, Throwable failure) {
    return switch (Calls.cause(failure)) {
      case Refusal refusal -> refusal.toStatus();
      case StatusRuntimeException status -> status;
      default -> {
        LOG.error("A call to {} failed", call.config().route().patternString(), failure);
        yield Status.INTERNAL
            .withDescription("The server's log has the cause.")
            .asRuntimeException();
      }
    };
  }
}
