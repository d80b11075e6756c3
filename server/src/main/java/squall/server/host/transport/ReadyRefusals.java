package squall.server.host.transport;

import com.google.errorprone.annotations.Immutable;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import squall.server.call.Refusal;

/** Refusals for one cause, with different hints, made once so that each costs next to nothing. */
@Immutable
final class ReadyRefusals {
  static final int MEAN_HINT_MS = 1_000;
  private static final int HINTS = 64;

  @SuppressWarnings("Immutable") // They are never thrown or changed.
  private final List<StatusRuntimeException> refusals;

  ReadyRefusals(String cause) {
    refusals =
        Stream.generate(() -> Refusal.overloaded(cause, MEAN_HINT_MS, ThreadLocalRandom.current()))
            .limit(HINTS)
            .map(Refusal::toStatus)
            .toList();
  }

  StatusRuntimeException pick() {
    return refusals.get(ThreadLocalRandom.current().nextInt(HINTS));
  }
}
