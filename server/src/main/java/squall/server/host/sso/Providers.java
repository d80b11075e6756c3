package squall.server.host.sso;

import static squall.server.call.Refusal.Kind.UNAVAILABLE;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import squall.api.Provider;

/** Keeps all talk with providers on threads of its own. Any thread may call. */
final class Providers {
  /** Strangers can begin logins, and each may hold a thread for as long as a provider is silent. */
  private static final int MAX_AT_ONCE = 64;

  /** A provider, ready for use. */
  record Client(Flows flows, IdTokens idTokens) {}

  private final LongSupplier timeMs;
  private final Semaphore room = new Semaphore(MAX_AT_ONCE);
  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("sign-in-", 0).daemon().factory());
  private final Cache<Provider, Client> clients =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofHours(1)).maximumSize(64).build();

  Providers(LongSupplier timeMs) {
    this.timeMs = timeMs;
  }

  /** Refuses a stranger's call while too many are under way. */
  <T> CompletableFuture<T> admit(Supplier<CompletableFuture<T>> call) {
    if (!room.tryAcquire()) {
      return CompletableFuture.failedFuture(
          UNAVAILABLE.because("Too many logins are under way at this server. Try again."));
    }
    return CompletableFuture.completedFuture(true)
        .thenCompose(_ -> call.get())
        .whenComplete((_, _) -> room.release());
  }

  /** The work may block. It completes on its own thread. */
  <T> CompletableFuture<T> use(Provider provider, Function<Client, T> work) {
    Provider settings = provider.toBuilder().clearGrants().build();
    return CompletableFuture.supplyAsync(
        () -> {
          // A cache that loads would have callers wait in line for a provider that is silent.
          Client known = clients.getIfPresent(settings);
          return work.apply(known == null ? discover(settings) : known);
        },
        threads);
  }

  /** Fails unless the provider answers now, and has keys. */
  CompletableFuture<?> tryOut(Provider provider) {
    return CompletableFuture.runAsync(() -> discover(provider).idTokens().fetchKeys(), threads);
  }

  private Client discover(Provider provider) {
    ProviderLink link = new ProviderLink(provider);
    Client client = new Client(new Flows(link), new IdTokens(link, timeMs));
    clients.put(provider, client);
    return client;
  }
}
