package squall.cli.host;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import squall.api.ClusterStatus;
import squall.api.ServerStatus;
import squall.client.ClientOptions;
import squall.client.ConnectionSettings;
import squall.client.ServerUrl;
import squall.client.SquallClient;
import squall.client.SquallException;

/** What each server makes of the cluster. One that is cut off takes all others for dead. */
final class Views {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** One server's, with the settings that reach that server first. */
  record View(ConnectionSettings server, ClusterStatus status) {}

  private Views() {}

  /** The given view if it is a majority's, and otherwise the widest that a given server has. */
  static ClusterStatus widest(ConnectionSettings given, ClusterStatus first) {
    if (2 * heard(first).count() > first.getServersCount() || given.servers().size() == 1) {
      return first;
    }
    return Stream.concat(
            Stream.of(first), ask(given, given.servers().stream(), first).map(View::status))
        .max(Comparator.comparingLong(status -> heard(status).count()))
        .orElse(first);
  }

  /** The widest view of a server that hears this one, or is this one. */
  static Optional<View> hearing(String name, ConnectionSettings given, ClusterStatus first) {
    Stream<ServerUrl> listed =
        first.getServersList().stream().map(it -> ServerUrl.parse(it.getUrl()));
    return ask(given, Stream.concat(given.servers().stream(), listed), first)
        .filter(view -> heard(view.status).anyMatch(server -> server.getName().equals(name)))
        .max(Comparator.comparingLong(view -> heard(view.status).count()));
  }

  private static Stream<ServerStatus> heard(ClusterStatus status) {
    return status.getServersList().stream()
        .filter(server -> !List.of("unreachable", "lost").contains(server.getState()));
  }

  private static Stream<View> ask(
      ConnectionSettings given, Stream<ServerUrl> urls, ClusterStatus first) {
    List<CompletableFuture<Optional<View>>> answers =
        urls.distinct()
            .map(
                url ->
                    new ConnectionSettings(
                        List.of(url), given.token(), given.caFile(), given.login()))
            .map(one -> CompletableFuture.supplyAsync(() -> ask(one), Thread::startVirtualThread))
            .toList();
    return answers.stream()
        .flatMap(answer -> answer.join().stream())
        .filter(view -> view.status.getClusterId().equals(first.getClusterId()));
  }

  private static Optional<View> ask(ConnectionSettings server) {
    try (SquallClient client =
        SquallClient.connect(server, ClientOptions.defaults().withGiveUpAfter(PATIENCE))) {
      return Optional.of(new View(server, ClusterStatusCommand.read(client)));
    } catch (SquallException _) {
      return Optional.empty();
    }
  }
}
