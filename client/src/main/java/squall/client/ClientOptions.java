package squall.client;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;

/**
 * How a client behaves. Start from {@link #defaults}.
 *
 * @param giveUpAfter how long a call is repeated while the cluster is unreachable or overloaded
 * @param firstServer the place in the list of the server to try first, modulo the list's length
 * @param callbacks completes the futures. With {@code Runnable::run} that is the network thread,
 *     which saves a hop but must never be blocked.
 */
public record ClientOptions(
    Duration giveUpAfter, int firstServer, AttemptListener listener, Executor callbacks) {

  /** Gives up after a minute, starts at a random server, and calls back on the common pool. */
  public static ClientOptions defaults() {
    return new ClientOptions(
        Duration.ofMinutes(1),
        ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE),
        (server, request, failure) -> {},
        ForkJoinPool.commonPool());
  }

  public ClientOptions withGiveUpAfter(Duration duration) {
    return new ClientOptions(duration, firstServer, listener, callbacks);
  }

  public ClientOptions withFirstServer(int place) {
    return new ClientOptions(giveUpAfter, place, listener, callbacks);
  }

  public ClientOptions withListener(AttemptListener attempts) {
    return new ClientOptions(giveUpAfter, firstServer, attempts, callbacks);
  }

  public ClientOptions withCallbacks(Executor executor) {
    return new ClientOptions(giveUpAfter, firstServer, listener, executor);
  }
}
