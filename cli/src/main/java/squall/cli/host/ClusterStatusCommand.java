package squall.cli.host;

import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.AdminGrpc;
import squall.api.ClusterStatus;
import squall.api.ClusterStatusRequest;
import squall.api.PartitionStatus;
import squall.api.ServerStatus;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Table;
import squall.cli.output.Text;
import squall.client.SquallClient;

@Command(
    name = "status",
    description = {
      "Show the servers, what is wrong, and how to mend it.",
      "One live server is enough to answer."
    },
    footer = "  squall cluster status --partitions")
final class ClusterStatusCommand extends ClientCommand {
  @Option(names = "--partitions", description = "List each partition's leader and replicas too.")
  private boolean partitions;

  @Mixin private final JsonOption json = new JsonOption();

  ClusterStatusCommand(Terminal terminal) {
    super(terminal);
  }

  static ClusterStatus read(SquallClient client) {
    return client.call(AdminGrpc.getGetClusterMethod(), ClusterStatusRequest.getDefaultInstance());
  }

  @Override
  protected int run(SquallClient client) {
    ClusterStatus status = Views.widest(connection().settings(), read(client));
    if (json.wanted()) {
      terminal.printJson(status);
      return ExitCode.OK;
    }
    terminal.println(headline(status) + "\n\n" + servers(status));
    if (partitions) {
      terminal.println("\n" + partitions(status));
    }
    if (!status.getHomeRegion().isEmpty()) {
      terminal.println("\nHome region: " + Text.line(status.getHomeRegion()));
    }
    if (status.getRetiredCount() > 0) {
      terminal.println(
          "\nRetired, and free to return: "
              + Text.line(String.join(", ", status.getRetiredList())));
    }
    status.getProblemsList().forEach(problem -> terminal.println("\n" + Text.block(problem)));
    return ExitCode.OK;
  }

  private static String headline(ClusterStatus status) {
    long led = status.getPartitionsList().stream().filter(it -> !it.getLeader().isEmpty()).count();
    return "Cluster %s is %s. %d of %s %s a leader."
        .formatted(
            Text.line(status.getClusterId()),
            !status.getHealthy()
                ? "not healthy"
                : status.getBalanced() ? "healthy" : "healthy, and evening out",
            led,
            Text.count(status.getPartitionsCount(), "partition"),
            led == 1 ? "has" : "have");
  }

  private static Table servers(ClusterStatus status) {
    Table table =
        new Table(
            "SERVER",
            "STATE",
            "ZONE",
            "REPLICAS",
            "LEADERS",
            "WORKERS",
            "FREE DISK",
            "VERSION",
            "URL");
    for (ServerStatus server : status.getServersList()) {
      table.row(
          server.getName(),
          server.getState(),
          server.getZone().isEmpty() ? "-" : server.getZone(),
          server.getReplicas(),
          server.getLeaders(),
          server.getWorkers(),
          Set.of("unreachable", "lost").contains(server.getState())
              ? "-"
              : Text.bytes(server.getFreeDiskBytes()),
          server.getVersion().isEmpty() ? "-" : server.getVersion(),
          server.getUrl());
    }
    return table;
  }

  private static Table partitions(ClusterStatus status) {
    Table table = new Table("PARTITION", "LEADER", "VOTERS", "CATCHING UP");
    for (PartitionStatus partition : status.getPartitionsList()) {
      table.row(
          partition.getPartition(),
          partition.getLeader().isEmpty() ? "none" : partition.getLeader(),
          String.join(",", partition.getVotersList()),
          String.join(",", partition.getCatchingUpList()));
    }
    return table;
  }
}
