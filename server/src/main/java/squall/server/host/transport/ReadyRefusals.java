package squall.server.host.transport;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.Immutable;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import squall.server.call.Refusal;

/** Refusals for one cause, with different hints, made once so that each costs next to nothing. */
@Immutable
final class ReadyRefusals {
  static final int MEAN_HINT_MS = 1_000;
  static final int LONGEST_MEAN_HINT_MS = 6 * MEAN_HINT_MS;
  private static final int HINTS = 64;

  @SuppressWarnings("Immutable") // They are never changed.
  private final List<Supplier<StatusRuntimeException>> refusals;

  ReadyRefusals(String cause) {
    refusals =
        IntStream.range(0, HINTS * LONGEST_MEAN_HINT_MS / MEAN_HINT_MS)
            .map(number -> (1 + number / HINTS) * MEAN_HINT_MS)
            .mapToObj(meanMs -> whenFirstNeeded(cause, meanMs))
            .toList();
  }

  private static Supplier<StatusRuntimeException> whenFirstNeeded(String cause, int meanHintMs) {
    return Suppliers.memoize(
        () -> Refusal.overloaded(cause, meanHintMs, ThreadLocalRandom.current()).toStatus());
  }

  StatusRuntimeException pick() {
    return pick(MEAN_HINT_MS);
  }

  /** One whose hint is about this long, within the bounds above. */
  StatusRuntimeException pick(long meanHintMs) {
    int step = Math.clamp(meanHintMs, MEAN_HINT_MS, LONGEST_MEAN_HINT_MS) / MEAN_HINT_MS - 1;
    return refusals.get(step * HINTS + ThreadLocalRandom.current().nextInt(HINTS)).get();
  }
}
