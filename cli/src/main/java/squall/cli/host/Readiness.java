package squall.cli.host;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import squall.api.FleetRequest;
import squall.api.FleetsGrpc;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.client.ClientOptions;
import squall.client.SquallClient;
import squall.client.SquallException;

/** Waits until a local cluster that is starting can be used. */
record Readiness(Terminal terminal, Check meanwhile) {
  private static final Duration LIMIT = Duration.ofMinutes(3);
  private static final Duration SAY_AFTER = Duration.ofSeconds(15);
  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);
  private static final long POLL_MS = 50;

  /** Runs between polls, and may end the wait by throwing. */
  interface Check {
    void run() throws IOException, InterruptedException;
  }

  /** Every server has caught up, and every partition has a leader. */
  void awaitServers(LocalCluster cluster) throws IOException, InterruptedException {
    try (SquallClient client = connect(cluster)) {
      await(
          "the servers to catch up",
          () ->
              cluster.servers().stream().allMatch(server -> isHealthy(server.url()))
                  && allHaveLeaders(client));
    }
  }

  void awaitWorkers(LocalCluster cluster, Predicate<LocalCluster.Part> hasLeft)
      throws IOException, InterruptedException {
    try (SquallClient client = connect(cluster)) {
      await(
          "the workers to join",
          () ->
              cluster.workers().stream()
                  .allMatch(worker -> hasLeft.test(worker) || hasJoined(client, worker.name())));
    }
  }

  private static boolean allHaveLeaders(SquallClient client) {
    return ClusterStatusCommand.read(client).getPartitionsList().stream()
        .noneMatch(partition -> partition.getLeader().isEmpty());
  }

  private static boolean hasJoined(SquallClient client, String worker) {
    FleetRequest named = FleetRequest.newBuilder().putLabels("name", worker).build();
    return client.call(FleetsGrpc.getGetFleetMethod(), named).getTotal().getMachines() > 0;
  }

  private void await(String what, BooleanSupplier condition)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    boolean said = false;
    while (!holds(condition)) {
      meanwhile.run();
      long waited = System.nanoTime() - began;
      if (waited > LIMIT.toNanos()) {
        throw new CliException(
            ExitCode.UNAVAILABLE,
            "Gave up waiting for " + what + ". They still run: see 'squall cluster status'.");
      }
      if (!said && waited > SAY_AFTER.toNanos()) {
        terminal.note("Waiting for " + what + "...");
        said = true;
      }
      Thread.sleep(POLL_MS);
    }
  }

  private static boolean holds(BooleanSupplier condition) {
    try {
      return condition.getAsBoolean();
    } catch (SquallException e) {
      if (e.isTemporary()) {
        return false;
      }
      throw e;
    }
  }

  private static boolean isHealthy(String url) {
    try {
      var call =
          (HttpURLConnection) URI.create(url + "/healthz").toURL().openConnection(Proxy.NO_PROXY);
      call.setConnectTimeout((int) CALL_LIMIT.toMillis());
      call.setReadTimeout((int) CALL_LIMIT.toMillis());
      try {
        return call.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        call.disconnect();
      }
    } catch (IOException _) {
      return false; // It does not listen yet.
    }
  }

  private static SquallClient connect(LocalCluster cluster) {
    return SquallClient.connect(
        cluster.connection(), ClientOptions.defaults().withGiveUpAfter(CALL_LIMIT));
  }
}
