package squall.server.host.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.linecorp.armeria.common.grpc.protocol.GrpcHeaderNames;
import com.linecorp.armeria.common.logging.RequestLog;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** Counts and times calls. The labels are a method's name and a gRPC code, so they are bounded. */
final class CallMeters {
  private static final AttributeKey<Status.Code> CODE =
      AttributeKey.valueOf(CallMeters.class, "code");
  private static final Duration[] BUCKETS =
      LongStream.of(1, 5, 10, 25, 50, 100, 250, 1_000, 5_000, 30_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private record Outcome(String method, Status.Code code) {}

  private final MeterRegistry registry;
  private final Map<Outcome, Counter> counters = new ConcurrentHashMap<>();
  private final Map<String, Timer> timers = new ConcurrentHashMap<>();

  CallMeters(MeterRegistry registry) {
    this.registry = registry;
  }

  /** For a reply whose headers do not carry its code. */
  static void noteCode(ServiceRequestContext call, Status.Code code) {
    call.setAttr(CODE, code);
  }

  void watch(ServiceRequestContext call, String method, boolean timed) {
    var _ =
        call.log()
            .whenComplete()
            .thenAccept(
                log -> {
                  counters
                      .computeIfAbsent(new Outcome(method, code(log)), this::counter)
                      .increment();
                  if (timed) {
                    timers
                        .computeIfAbsent(method, this::timer)
                        .record(log.totalDurationNanos(), NANOSECONDS);
                  }
                });
  }

  private static Status.Code code(RequestLog log) {
    Status.Code noted = log.context().attr(CODE);
    Integer sent = log.responseTrailers().getInt(GrpcHeaderNames.GRPC_STATUS);
    sent = sent != null ? sent : log.responseHeaders().getInt(GrpcHeaderNames.GRPC_STATUS);
    if (noted != null) {
      return noted;
    }
    if (sent != null) {
      return Status.fromCodeValue(sent).getCode();
    }
    return log.responseCause() == null ? Status.Code.OK : Status.Code.CANCELLED;
  }

  private Counter counter(Outcome outcome) {
    return Counter.builder("squall.calls")
        .description("Calls that have ended, as gRPC or JSON.")
        .tags("method", outcome.method(), "code", outcome.code().name())
        .register(registry);
  }

  private Timer timer(String method) {
    return Timer.builder("squall.call.duration")
        .description("From a call's first byte to its reply's last. Long polls count in full.")
        .tag("method", method)
        .serviceLevelObjectives(BUCKETS)
        .register(registry);
  }
}
