package squall.server.host.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import squall.api.AdminGrpc;
import squall.api.JobsGrpc;
import squall.api.LeasesGrpc;
import squall.api.Methods;
import squall.api.Role;
import squall.server.call.Refusal;
import squall.server.call.UnparsedJobs;
import squall.server.host.security.Access;

/** One method of the API: its handler, who may call it, its class and its meters. */
public final class ApiMethod {
  private static final Set<String> PAGED =
      Set.of("ListJobs", "GetJobs", "Failures", "ListCases", "ListActions", "GetGroup");

  /** These wait for news, and are harmless to repeat. */
  private static final Set<String> PARKED = Set.of("Follow", "ReadVisit", "WriteVisit");

  /** It reads what no user may, and must hold up no submission. */
  private static final String ADMINS_PAGES = "Backup";

  private static final Duration[] BUCKETS =
      LongStream.of(1, 5, 10, 25, 50, 100, 250, 1_000, 5_000, 30_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  final Access access;
  private final ServerMethodDefinition<Message, Message> definition;
  private final Message prototype;
  private final CallClass callClass;
  private final boolean isUsersRead;
  private final MeterRegistry registry;
  private final Map<Status.Code, Counter> counters = new ConcurrentHashMap<>();
  private volatile @Nullable Timer timer;

  @SuppressWarnings("unchecked") // Every method takes and gives protobuf messages.
  public ApiMethod(ServerMethodDefinition<?, ?> definition, MeterRegistry registry) {
    this.definition = (ServerMethodDefinition<Message, Message>) definition;
    this.registry = registry;
    access = Access.of(method());
    var requests = (MethodDescriptor.PrototypeMarshaller<Message>) method().getRequestMarshaller();
    prototype = requireNonNull(requests.getMessagePrototype());
    isUsersRead = Methods.isRead(method());
    if (LeasesGrpc.SERVICE_NAME.equals(method().getServiceName())) {
      callClass = CallClass.WORKER;
    } else if (PARKED.contains(access.action())) {
      callClass = CallClass.FOLLOW;
    } else if (method().equals(JobsGrpc.getCheckScriptsMethod())) {
      callClass = CallClass.SCRIPTS;
    } else if (isUsersRead) {
      callClass = PAGED.contains(access.action()) ? CallClass.PAGE : CallClass.READ;
    } else {
      callClass = access.action().equals(ADMINS_PAGES) ? CallClass.PAGE : CallClass.CHANGE;
    }
  }

  public MethodDescriptor<Message, Message> method() {
    return definition.getMethodDescriptor();
  }

  /** An empty request. */
  public Message prototype() {
    return prototype;
  }

  public boolean isStream() {
    return method().getType() != MethodDescriptor.MethodType.UNARY;
  }

  /** Whether it keeps leases, or lets an operator see why a server has not caught up. */
  boolean isVital() {
    return method().equals(LeasesGrpc.getRenewMethod()) || isAdministration();
  }

  private boolean isAdministration() {
    return AdminGrpc.SERVICE_NAME.equals(method().getServiceName());
  }

  /** Whether a call that its service has begun may save something, even if it is then ended. */
  boolean saves() {
    return !isRead() && !isStream() && !method().equals(LeasesGrpc.getAcquireMethod());
  }

  /** Whether its token is held against the latest revocations. A lease never waits for that. */
  boolean needsFreshToken() {
    return callClass != CallClass.WORKER && !isUsersRead;
  }

  /** Whatever a worker asks, its jobs may be waiting for. An admin is needed most in a storm. */
  CallClass classFor(Role role) {
    if (role == Role.ROLE_ADMIN && isAdministration() && callClass != CallClass.PAGE) {
      return CallClass.ADMINISTRATION;
    }
    return role == Role.ROLE_WORKER ? CallClass.WORKER : callClass;
  }

  /** Whether a call changes nothing, so that even its finished reply may be refused. */
  boolean isRead() {
    return callClass.isRead();
  }

  /** Throws a {@link Refusal} unless the bytes are a request within the limits. */
  Message parse(byte[] bytes) {
    Parts.check(prototype.getDescriptorForType(), bytes);
    try {
      return UnparsedJobs.parseRequest(prototype, UnsafeByteOperations.unsafeWrap(bytes));
    } catch (IOException e) {
      throw Refusal.Kind.INVALID.because(
          "The request is not a valid %s: %s"
              .formatted(prototype.getDescriptorForType().getName(), e.getMessage()));
    }
  }

  ServerCall.Listener<Message> start(ServerCall<Message, Message> call) {
    return definition.getServerCallHandler().startCall(call, new Metadata());
  }

  void record(Status.Code code, long nanos) {
    counters.computeIfAbsent(code, this::newCounter).increment();
    if (!isStream()) {
      timer().record(nanos, NANOSECONDS);
    }
  }

  private Counter newCounter(Status.Code code) {
    return Counter.builder("squall.calls")
        .description("Calls that have ended, in any protocol.")
        .tags("method", access.action(), "code", code.name())
        .register(registry);
  }

  /** Registered at its first use. The registry gives racing threads the same one. */
  private Timer timer() {
    Timer known = timer;
    if (known == null) {
      known =
          Timer.builder("squall.call.duration")
              .description("From a call's first byte to its reply. Long polls count in full.")
              .tag("method", access.action())
              .serviceLevelObjectives(BUCKETS)
              .register(registry);
      timer = known;
    }
    return known;
  }
}
