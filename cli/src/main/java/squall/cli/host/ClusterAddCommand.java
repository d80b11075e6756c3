package squall.cli.host;

import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import squall.api.AddServerRequest;
import squall.api.AdminGrpc;
import squall.api.ClusterStatus;
import squall.api.ServerStatus;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.client.ClientOptions;
import squall.client.ConnectionSettings;
import squall.client.SquallClient;
import squall.client.SquallException;
import squall.replication.Server;
import squall.server.config.Addresses;
import squall.server.host.config.ClusterConfig;
import squall.server.host.config.ClusterFolder;

@Command(
    name = "add",
    description = {
      "Admit a new server, and write its folder.",
      "Once it runs, replicas and leaders move to it until they are even. For a server that is"
          + " listed already, it only writes the folder again, with no data."
    },
    footer = "  squall cluster add --dir prod --server d=10.0.1.6:7400@zone-a")
final class ClusterAddCommand extends ClientCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  @Option(
      names = "--dir",
      paramLabel = "D",
      required = true,
      description = "The folder that 'squall cluster init' wrote.")
  private Path dir = Path.of("");

  @Option(
      names = "--server",
      paramLabel = "NAME=HOST:PORT[@ZONE]",
      required = true,
      description = "The server, and where clients reach it.")
  private String address = "";

  @Option(
      names = "--peer",
      paramLabel = "[NAME=]HOST:PORT",
      description = "Where other servers reach it. Default: the next port up.")
  private @Nullable String peer;

  ClusterAddCommand(Terminal terminal) {
    super(terminal);
  }

  /**
   * With no cluster named, the folder says where it is and unless an option gives a token, lends
   * its admin's.
   */
  @Override
  public Integer call() throws IOException, InterruptedException {
    if (connection().namesCluster()) {
      return super.call();
    }
    ClusterFolder folder = new ClusterFolder(dir);
    String urls = folder.config().urls();
    String given = connection().givenToken();
    ConnectionSettings settings =
        ConnectionSettings.of(urls, given != null ? given : Files.readString(folder.adminToken()))
            .withCaFile(folder.hasOutsideAuthority() ? folder.authority() : null);
    try (SquallClient client =
        SquallClient.connect(settings, ClientOptions.defaults().withGiveUpAfter(PATIENCE))) {
      return run(client);
    } catch (SquallException e) {
      if (given != null || e.code() != Status.Code.UNAUTHENTICATED) {
        throw e;
      }
      throw new CliException(
          ExitCode.UNAVAILABLE,
          "The servers refuse the token in %s. Put its successor there, or give --token-file."
              .formatted(folder.adminToken()));
    }
  }

  @Override
  protected int run(SquallClient client) throws IOException {
    ClusterFolder folder = new ClusterFolder(dir);
    ClusterConfig config = folder.config();
    String peerAddress = peer == null ? null : peer.substring(peer.indexOf('=') + 1);
    Server server = Addresses.server(address, peerAddress, config.tls());
    List<Server> servers = currentServers(client, config, server);
    boolean listed = servers.contains(server);
    if (!listed) {
      servers.add(server);
    }
    ClusterConfig grown = config.withServers(servers);
    String trusted = config.tls() ? Files.readString(folder.authority()) : "";
    String key = folder.issue(grown, server);
    if (config.tls() && !trusted.equals(Files.readString(folder.authority()))) {
      terminal.note(
          folder.authority()
              + " now permits this host too. Give the new file to tools such as curl and"
              + " Prometheus. Tokens, workers and the other servers need no change.");
    }
    if (listed) {
      confirm(client, folder, server, key);
    } else {
      admit(client, folder, server, key);
    }
    folder.save(grown);
    terminal.note(
        """
        Server %s is listed. Move %s to its machine%s, and there run:
          squall server --config %s/server.toml\
        """
            .formatted(
                server.name(),
                folder.root().resolve(server.name()),
                folder.hasOutsideAuthority() ? ", add its server.pem and server.key" : "",
                server.name()));
    return ExitCode.OK;
  }

  /** Without the lost ones, which are listed only until the cluster has dropped them. */
  private List<Server> currentServers(SquallClient client, ClusterConfig config, Server added) {
    ClusterStatus status = ClusterStatusCommand.read(client);
    if (!status.getClusterId().equals(config.id())) {
      throw CliException.usage(
          "%s is the folder of cluster %s, but these servers are cluster %s.",
          dir, config.id(), status.getClusterId());
    }
    List<Server> servers = new ArrayList<>();
    for (ServerStatus it : status.getServersList()) {
      if (it.getState().equals("lost")) {
        continue;
      }
      if (it.getLeaving() && it.getName().equals(added.name())) {
        throw CliException.usage(
            "Server %s is leaving. Add it again once 'squall cluster status' no longer lists it,"
                + " or use another name and address.",
            it.getName());
      }
      servers.add(new Server(it.getName(), it.getUrl(), it.getPeerAddress(), it.getZone()));
    }
    return servers;
  }

  /** A failure leaves no folder behind, so that the same command can be given again. */
  private static void admit(SquallClient client, ClusterFolder folder, Server server, String key)
      throws IOException {
    try {
      add(client, server, key);
    } catch (SquallException e) {
      folder.withdraw(server);
      throw e;
    }
  }

  /** The server that listed it may be cut off, and not know that it has been dropped. */
  private static void confirm(
      SquallClient client, ClusterFolder folder, Server server, String key) {
    try {
      add(client, server, key);
    } catch (SquallException e) {
      if (e.code() == Status.Code.UNAVAILABLE) {
        throw new CliException(
            ExitCode.UNAVAILABLE,
            ("%s is written, but the cluster could not confirm that it lists server %s. You may"
                 + " start it. If a healthy cluster then lacks it, move the folder away and add it"
                 + " again.\n"
                 + "%s")
                .formatted(folder.root().resolve(server.name()), server.name(), e.getMessage()));
      }
      if (!String.valueOf(e.getMessage()).contains(Server.nameIsTaken(server.name()))) {
        throw e;
      }
    }
  }

  private static void add(SquallClient client, Server server, String key) {
    client.call(
        AdminGrpc.getAddServerMethod(),
        AddServerRequest.newBuilder()
            .setName(server.name())
            .setUrl(server.url())
            .setPeerAddress(server.peerAddress())
            .setZone(server.zone())
            .setMemberKey(key)
            .build());
  }
}
