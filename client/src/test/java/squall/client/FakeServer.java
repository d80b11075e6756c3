package squall.client;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.AdminGrpc;
import squall.api.FleetsGrpc;
import squall.api.JobsGrpc;
import squall.api.Leaders;
import squall.api.LeasesGrpc;
import squall.server.host.http.LoopbackServer;
import squall.server.host.security.TlsFiles;

/** A server on a real socket, whose answers a test scripts. */
final class FakeServer implements AutoCloseable {
  private final Map<String, ServerCallHandler<?, ?>> methods = new ConcurrentHashMap<>();
  private final List<Object> requests = new CopyOnWriteArrayList<>();
  private final LoopbackServer server;
  private volatile boolean silent;

  FakeServer() throws IOException {
    this(null);
  }

  FakeServer(@Nullable TlsFiles tls) throws IOException {
    var services =
        Stream.of(
            JobsGrpc.getServiceDescriptor(),
            FleetsGrpc.getServiceDescriptor(),
            LeasesGrpc.getServiceDescriptor(),
            AdminGrpc.getServiceDescriptor());
    server =
        new LoopbackServer(tls, Thread::startVirtualThread, services.map(this::scripted).toList());
  }

  private ServerServiceDefinition scripted(ServiceDescriptor descriptor) {
    var service = ServerServiceDefinition.builder(descriptor);
    descriptor.getMethods().forEach(method -> service.addMethod(scripted(method)));
    return service.build();
  }

  @SuppressWarnings("unchecked") // Each handler is filed under its own method.
  private <Q, R> ServerMethodDefinition<Q, R> scripted(MethodDescriptor<Q, R> method) {
    ServerCallHandler<Q, R> absent =
        ServerCalls.asyncUnaryCall((_, to) -> ServerCalls.asyncUnimplementedUnaryCall(method, to));
    return ServerMethodDefinition.create(
        method,
        (call, headers) ->
            ((ServerCallHandler<Q, R>) methods.getOrDefault(method.getFullMethodName(), absent))
                .startCall(call, headers));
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
    methods.put(method.getFullMethodName(), handler);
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

  void advertise(ServerUrl... urls) {
    server.advertise(Stream.of(urls).map(ServerUrl::toString).toList());
  }

  /** Names the leader of each partition, to clients that ask. */
  void advertiseLeaders(ServerUrl... byPartition) {
    server.advertise(new Leaders(Stream.of(byPartition).map(ServerUrl::toString).toList()));
  }

  /** As a server does that is nearly out of connections. */
  void advertiseOnlyThatItLeads() {
    server.advertise(new Leaders(List.of(server.url())).withoutPartitions());
  }

  void askToBeAvoided() {
    server.setAvoided(true);
  }

  ServerUrl url() {
    return ServerUrl.parse(server.url());
  }

  @Override
  public void close() {
    server.close();
  }
}
