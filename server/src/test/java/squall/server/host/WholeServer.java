package squall.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.api.Role;
import squall.api.Token;
import squall.platform.Loop;
import squall.platform.Platform;
import squall.platform.sim.Host;
import squall.platform.sim.SimBucket;
import squall.platform.sim.World;
import squall.replication.Node;
import squall.replication.NodeConfig;
import squall.replication.Server;
import squall.server.TestCluster;
import squall.server.call.Caller;
import squall.server.call.Positions;
import squall.server.front.Front;
import squall.server.host.config.ClusterConfig;
import squall.server.host.http.AsJson;
import squall.server.host.security.TokenTable;
import squall.server.host.security.Tokens;
import squall.server.store.StoreAccess;

/**
 * A cluster of one server on a simulated machine, with all its services and no port. A halt fails
 * the test, as does an internal error, or a reply that a stock client could not read.
 */
final class WholeServer {
  private static final int PARTITIONS = 2;
  private static final long PATIENCE_MS = 400_000;
  private static final Token CALLER = Token.newBuilder().setName("tester").build();

  private static final String SECRET = TokenTable.newSecret();
  private static final TokenTable FOUNDING =
      TokenTable.EMPTY.with(CALLER.toBuilder().setRole(Role.ROLE_ADMIN).setSecret(SECRET).build());

  final Divergences divergences = new Divergences("a");

  private final World world;
  private final Host host;
  private final Map<String, ServerMethodDefinition<?, ?>> methods = new TreeMap<>();
  private Tokens.@Nullable Pass pass;

  WholeServer(long seed) throws IOException {
    world = new World(seed);
    host = world.addHost("a:1");
    start();
  }

  /** Such as "Submit". */
  List<String> methods() {
    return List.copyOf(methods.keySet());
  }

  Message prototype(String method) {
    var marshaller = method(method).getMethodDescriptor().getRequestMarshaller();
    return (Message)
        Objects.requireNonNull(((PrototypeMarshaller<?>) marshaller).getMessagePrototype());
  }

  /** It must then apply its log again. */
  void killAndRestart() throws IOException {
    host.crash(Host.Crash.KILL);
    start();
  }

  /** Makes a call that must be answered. */
  <R extends Message> R call(String method, Message.Builder request, Class<R> replyType) {
    Call<?, ?> call = send(method, List.of(request.build()), PATIENCE_MS);
    assertThat(call.status).as(method).matches(status -> status != null && status.isOk());
    return replyType.cast(call.replies.getFirst());
  }

  /** Sends messages as gRPC does, and hangs up if the call is still open after a while. */
  Call<?, ?> send(String method, List<Message> requests, long patienceMs) {
    Call<?, ?> call = new Call<>(method(method));
    Context.current()
        .withValues(Caller.TOKEN, CALLER, Tokens.CALLER, pass)
        .run(() -> call.run(requests, patienceMs));
    Status status = call.status;
    if (status != null
        && List.of(Status.Code.INTERNAL, Status.Code.UNKNOWN).contains(status.getCode())) {
      throw new AssertionError(method + " failed", status.getCause());
    }
    call.replies.replaceAll(WholeServer::asRead);
    return call;
  }

  private void start() throws IOException {
    Platform platform = host.start();
    SimBucket bucket = new SimBucket(world);
    Server self = new Server("a", "http://a:2", host.address(), "");
    NodeConfig config = new NodeConfig("test", "a", List.of(self), PARTITIONS, 1);
    if (platform.disk().list().isEmpty()) {
      Node.found(platform.disk(), config, Map.of(TokenTable.SETTING, FOUNDING.stored()));
    }
    Node node =
        Node.start(
            platform,
            config,
            Front.machines(
                PARTITIONS, TestCluster.DEFAULTS.leaseMs(), () -> false, () -> 0, divergences));
    CompletableFuture<Front> front =
        Front.start(
            platform.newLoop("front"),
            node,
            TestCluster.DEFAULTS,
            new StoreAccess("test", _ -> bucket, platform.newLoop("store"), Positions.NONE),
            (_, _, _) -> new CompletableFuture<>());
    await(() -> front.isDone() && node.caughtUp());
    world.runFor(3_000);
    Loop loop = platform.newLoop("host");
    List<BindableService> services = new ArrayList<>(front.join().services());
    Tokens tokens = new Tokens(node, loop);
    pass = tokens.recognise("Bearer " + SECRET, loop).getNow(pass);
    services.add(
        new AdminService(
            node,
            tokens,
            loop,
            ClusterConfig.fresh(List.of(self), PARTITIONS, 1),
            "",
            () -> 0,
            divergences,
            front.join().objects().pins()));
    for (BindableService service : services) {
      for (ServerMethodDefinition<?, ?> method : service.bindService().getMethods()) {
        methods.put(
            Objects.requireNonNull(method.getMethodDescriptor().getBareMethodName()), method);
      }
    }
  }

  private ServerMethodDefinition<?, ?> method(String name) {
    return Objects.requireNonNull(methods.get(name), name);
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, PATIENCE_MS)).isTrue();
  }

  private static Message asRead(Message reply) {
    assertThat(reply.getSerializedSize()).isLessThanOrEqualTo(Limits.REPLY_BYTES);
    try {
      Message read = reply.getParserForType().parseFrom(reply.toByteString());
      JsonFormat.parser().merge(AsJson.reply(read), read.newBuilderForType());
      return read;
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("A client cannot read a " + reply.getClass().getSimpleName(), e);
    }
  }

  /** One call, and what became of it. */
  final class Call<Q, R> extends ServerCall<Q, R> {
    final List<Message> replies = new ArrayList<>();

    /** Null if the caller hung up first. */
    @Nullable Status status;

    private final ServerMethodDefinition<Q, R> method;

    private Call(ServerMethodDefinition<Q, R> method) {
      this.method = method;
    }

    boolean wasAnswered() {
      return !replies.isEmpty();
    }

    private void run(List<Message> requests, long patienceMs) {
      Listener<Q> listener = method.getServerCallHandler().startCall(this, new Metadata());
      boolean stream = !getMethodDescriptor().getType().clientSendsOneMessage();
      for (Message request : requests) {
        Q parsed;
        try {
          parsed = getMethodDescriptor().parseRequest(request.toByteString().newInput());
        } catch (StatusRuntimeException tooDeep) {
          listener.onCancel();
          return;
        }
        listener.onMessage(parsed);
        world.runFor(stream ? 30 : 0);
      }
      if (!stream) {
        listener.onHalfClose();
      }
      if (!world.runUntil(() -> status != null, stream ? 30 : patienceMs)) {
        listener.onCancel();
      }
    }

    @Override
    public void sendMessage(R reply) {
      replies.add((Message) reply);
    }

    @Override
    public void close(Status last, Metadata trailers) {
      status = last;
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public MethodDescriptor<Q, R> getMethodDescriptor() {
      return method.getMethodDescriptor();
    }

    @Override
    public void request(int messages) {}

    @Override
    public void sendHeaders(Metadata headers) {}
  }
}
