package squall.client.files;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/**
 * Finds out whether a shared folder's mount hangs. No call to such a mount can be ended, so each
 * has one look at a time, on a thread that may never return. Any thread may call.
 */
final class Mounts {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** A look may hang on for good, though the folder has been mounted anew. */
  private static final Duration RENEWAL = Duration.ofMinutes(5);

  private record Look(Future<?> answer, long beganNanos) {
    long nanosLeftOf(Duration time) {
      return time.toNanos() - (System.nanoTime() - beganNanos);
    }

    boolean isOpenAfter(Duration time) {
      return !answer.isDone() && nanosLeftOf(time) <= 0;
    }
  }

  /** By a store's marker. */
  private static final Map<Path, Look> LOOKS = new ConcurrentHashMap<>();

  private Mounts() {}

  /** Looks now, which may take a while. */
  static boolean answers(Path marker) {
    Look look =
        LOOKS.compute(
            marker,
            (same, last) ->
                last == null || last.answer.isDone() || last.isOpenAfter(RENEWAL)
                    ? begin(marker)
                    : last);
    try {
      look.answer.get(look.nanosLeftOf(PATIENCE), NANOSECONDS);
      return true;
    } catch (TimeoutException | ExecutionException e) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Spares a thread, if a look has found that it hangs. */
  static void requireNotHung(Path marker) throws StoreUnavailableException {
    Look last = LOOKS.get(marker);
    if (last != null && !last.answer.isDone() && !answers(marker)) {
      throw hung(marker);
    }
  }

  static StoreUnavailableException hung(Path marker) {
    return new StoreUnavailableException(
        "this machine's mount of " + marker.resolveSibling("") + " does not answer");
  }

  /** No cache can answer for a name that nobody has asked for. */
  private static Look begin(Path marker) {
    Path unknown = marker.resolveSibling(UUID.randomUUID().toString());
    return new Look(Streams.THREADS.submit(() -> Files.exists(unknown)), System.nanoTime());
  }
}
