package squall.client;

import java.net.InetAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The secret that new connections show. A login's is replaced once it is refused. Thread-safe. */
final class Credential {
  private final ConnectionSettings settings;
  private volatile String secret;
  private CompletableFuture<?> renewal = CompletableFuture.completedFuture(true);

  Credential(ConnectionSettings settings) {
    this.settings = settings;
    secret = settings.token().secret();
  }

  String secret() {
    return secret;
  }

  boolean canBeRenewed() {
    return settings.login() != null;
  }

  /**
   * All calls that were refused share one renewal, on a thread of its own. It goes to the server
   * that has just refused, and so is there.
   */
  synchronized CompletableFuture<?> renew(String refused, Server at) {
    StoredLogin login = settings.login();
    if (login == null || !secret.equals(refused)) {
      return CompletableFuture.completedFuture(true);
    }
    if (renewal.isDone()) {
      Optional<InetAddress> address = at.address();
      renewal =
          CompletableFuture.runAsync(
              () ->
                  secret =
                      login.renew(refused, LoginCalls.at(at.url(), address, settings.caFile())),
              Credential::start);
    }
    return renewal;
  }

  private static void start(Runnable task) {
    Thread thread = new Thread(task, "squall-login");
    thread.setDaemon(true);
    thread.start();
  }
}
