package squall.server.host.http;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.Leaders;
import squall.api.Role;
import squall.api.SubmitRequest;
import squall.api.Token;
import squall.core.model.Codecs;
import squall.server.host.security.TlsFiles;
import squall.server.host.security.TokenCheck;
import squall.server.host.security.Tokens;

/**
 * The real port on a free loopback address, in front of stand-in services, with no cluster. It
 * takes any token. The build trains commands against it, and tests script servers with it.
 */
public final class LoopbackServer implements AutoCloseable {
  private static final int CONNECTIONS = 10_000;
  private static final long BYTES = 256 << 20;

  private final ApiServer api;
  private final boolean tls;

  /** The services run on {@code executor}, and may block it. */
  public LoopbackServer(
      @Nullable TlsFiles tls, Executor executor, List<ServerServiceDefinition> services)
      throws IOException {
    this.tls = tls != null;
    HostAndPort anyPort = HostAndPort.fromParts("127.0.0.1", 0);
    api =
        new ApiServer(
            new ApiServer.Options(anyPort, tls, 1, 1, CONNECTIONS, BYTES, BYTES, false),
            new ApiServer.Threads(List.of(executor), executor, () -> 0),
            new AnyToken(),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    RunOn runOn = new RunOn(executor);
    api.start(
        services.stream().map(each -> ServerInterceptors.intercept(each, runOn)).toList(),
        () -> true);
    api.caughtUp();
  }

  public String url() {
    return (tls ? "https" : "http") + "://127.0.0.1:" + api.port();
  }

  public void advertise(List<String> urls) {
    api.advertise(urls);
  }

  public void advertise(Leaders leaders) {
    api.advertise(leaders);
  }

  public void setAvoided(boolean avoid) {
    api.setAvoided(avoid);
  }

  @Override
  public void close() {
    api.close();
  }

  private static final class AnyToken implements TokenCheck {
    @Override
    public CompletableFuture<Tokens.Pass> recognise(@Nullable String header, Executor later) {
      Token admin = Token.newBuilder().setRole(Role.ROLE_ADMIN).build();
      return CompletableFuture.completedFuture(new Tokens.Pass("", admin));
    }

    @Override
    public boolean isRevoked(Tokens.Pass pass) {
      return false;
    }

    @Override
    public CompletableFuture<Boolean> catchUp(Executor later) {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public Object edition() {
      return this;
    }
  }

  /** The port leaves submitted jobs as bytes, which only the real service can read. */
  @SuppressWarnings("unchecked") // It keeps the request's type.
  private static <Q> Q whollyParsed(Q request) {
    return request instanceof SubmitRequest submit
        ? (Q) Codecs.parse(SubmitRequest.parser(), submit.toByteString())
        : request;
  }

  /** Runs each call's events in order, away from the event loop. */
  private record RunOn(Executor executor) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      Executor inOrder = MoreExecutors.newSequentialExecutor(executor);
      var started = CompletableFuture.supplyAsync(() -> next.startCall(call, headers), inOrder);
      return new ServerCall.Listener<>() {
        @Override
        public void onMessage(Q message) {
          tell(service -> service.onMessage(whollyParsed(message)));
        }

        @Override
        public void onHalfClose() {
          tell(ServerCall.Listener::onHalfClose);
        }

        @Override
        public void onCancel() {
          tell(ServerCall.Listener::onCancel);
        }

        private void tell(Consumer<ServerCall.Listener<Q>> event) {
          inOrder.execute(() -> event.accept(started.join()));
        }
      };
    }
  }
}
