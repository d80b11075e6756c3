package squall.client;

import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A server on a real socket, whose answers a test scripts. */
final class FakeServer implements AutoCloseable {
  private final Map<String, ServerMethodDefinition<?, ?>> methods = new ConcurrentHashMap<>();
  private final List<Object> requests = new CopyOnWriteArrayList<>();
  private final io.grpc.Server server;
  private final boolean tls;
  private volatile boolean silent;

  FakeServer() throws IOException {
    this(null);
  }

  FakeServer(@Nullable SslContext context) throws IOException {
    var builder =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    builder.fallbackHandlerRegistry(
        new HandlerRegistry() {
          @Override
          public @Nullable ServerMethodDefinition<?, ?> lookupMethod(
              String name, @Nullable String authority) {
            return methods.get(name);
          }
        });
    tls = context != null;
    server = (context != null ? builder.sslContext(context) : builder).build().start();
  }

  static RuntimeException overloaded(int retryAfterMs) {
    Metadata trailers = new Metadata();
    trailers.put(
        Metadata.Key.of("grpc-retry-pushback-ms", Metadata.ASCII_STRING_MARSHALLER),
        Integer.toString(retryAfterMs));
    return Status.RESOURCE_EXHAUSTED.withDescription("Too busy.").asRuntimeException(trailers);
  }

  <Q, R> void on(MethodDescriptor<Q, R> method, Function<Q, R> answer) {
    var handler = ServerCalls.<Q, R>asyncUnaryCall((request, to) -> handle(answer, request, to));
    methods.put(method.getFullMethodName(), ServerMethodDefinition.create(method, handler));
  }

  private <Q, R> void handle(Function<Q, R> answer, Q request, StreamObserver<R> to) {
    requests.add(request);
    if (silent) {
      return;
    }
    try {
      to.onNext(answer.apply(request));
      to.onCompleted();
    } catch (RuntimeException e) {
      to.onError(e);
    }
  }

  /** From now on it takes calls and answers none. */
  void fallSilent() {
    silent = true;
  }

  <Q> List<Q> received(Class<Q> type) {
    return requests.stream().filter(type::isInstance).map(type::cast).toList();
  }

  ServerUrl url() {
    return new ServerUrl(tls, "127.0.0.1", server.getPort());
  }

  @Override
  public void close() {
    server.shutdownNow();
  }
}
