package squall.rig.servers;

import java.io.IOException;
import java.time.Duration;
import squall.client.ConnectionSettings;
import squall.rig.part.Processes;

/** Weighs one server of a local cluster, and times its return from a crash or a lost disk. */
public record Mechanic(ServerProcess server, ConnectionSettings admin) {
  private static final Duration PATIENCE = Duration.ofMinutes(30);
  private static final long POLL_MS = 100;

  public long residentBytes() {
    Process process = server.process();
    return process == null ? 0 : Processes.rssBytes(process.toHandle());
  }

  /** Its records, without the log, whose size follows the recent load. */
  public long storeBytes() {
    return new DataFolder(server.launch().data().resolve("store")).bytes();
  }

  public long diskBytes() {
    return new DataFolder(server.launch().data()).bytes();
  }

  /** Kills it, and returns how long it takes from its new start until it has caught up. */
  public Duration crash() throws IOException, InterruptedException {
    server.kill();
    return start();
  }

  /** The same, with its disk emptied in between. */
  public Duration wipe() throws IOException, InterruptedException {
    server.kill();
    new DataFolder(server.launch().data()).empty();
    return start();
  }

  private Duration start() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    server.start();
    try (Statuses statuses = new Statuses(admin)) {
      while (!isWhole(statuses)) {
        if (server.hasCrashed() || System.nanoTime() - startNanos > PATIENCE.toNanos()) {
          throw new IOException("A server did not come back. See " + server.launch().log());
        }
        Thread.sleep(POLL_MS);
      }
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private boolean isWhole(Statuses statuses) {
    return statuses
        .from(server.url())
        .filter(status -> status.getHealthy() && Statuses.ifUp(status, server.url()).isPresent())
        .isPresent();
  }
}
