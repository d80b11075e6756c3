package squall.cli.host;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.ClusterStatus;
import squall.cli.CliException;
import squall.cli.ConnectionOptions;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.host.Checkup.Verdict;
import squall.cli.output.Table;
import squall.cli.output.Text;
import squall.client.SquallClient;
import squall.client.SquallException;
import squall.server.host.config.ServerConfig;
import squall.server.host.transport.OpenFiles;

@Command(
    description = {
      "Check that this machine can be a server for a fleet of a given size.",
      "With --config it also checks that server's certificate and its way to its peers; with"
          + " --servers, that a client can reach the cluster. It exits 1 if it finds a problem."
    },
    footer = "  squall doctor --config /etc/squall/server.toml --machines 20000")
final class DoctorCommand implements Callable<Integer> {
  private final Terminal terminal;

  @Mixin private final ConfigOptions options;
  @Mixin private final ConnectionOptions connection;
  @Mixin private final JsonOption json = new JsonOption();

  @Option(names = "--machines", paramLabel = "N", description = "The fleet's size. Default: 1000.")
  private int machines = 1_000;

  @Option(
      names = "--server-count",
      paramLabel = "N",
      description = "Default: as many as the config lists, or 3.")
  private @Nullable Integer serverCount;

  DoctorCommand(Terminal terminal) {
    this.terminal = terminal;
    this.options = new ConfigOptions(terminal);
    this.connection = new ConnectionOptions(terminal);
  }

  @Override
  public Integer call() throws IOException {
    if (machines < 0 || (serverCount != null && serverCount < 1)) {
      throw CliException.usage("--machines must be at least 0, and --server-count at least 1.");
    }
    List<Checkup> checkups = examine(options.read());
    boolean well = checkups.stream().noneMatch(checkup -> checkup.verdict() == Verdict.PROBLEM);
    terminal.println(json.wanted() ? toJson(checkups, well) : toTable(checkups));
    return well ? ExitCode.OK : ExitCode.FAILED;
  }

  private List<Checkup> examine(Optional<ServerConfig> config) {
    int servers =
        serverCount != null
            ? serverCount
            : config.map(it -> it.cluster().servers().size()).orElse(3);
    Path folder = nearestExisting(config.map(ServerConfig::data).orElseGet(options::dataOrHere));
    List<Checkup> checkups = new ArrayList<>();
    checkups.add(Checkup.openFiles(OpenFiles.limit(), machines, servers));
    checkups.add(
        Checkup.diskSpace(
            folder,
            config
                .map(ServerConfig::diskReserveBytes)
                .orElse(ServerConfig.DEFAULT_DISK_RESERVE_BYTES)));
    checkups.add(Checkup.syncTime(folder));
    checkups.add(Checkup.libraries(folder));
    config
        .flatMap(
            it -> Optional.ofNullable(it.tls()).map(tls -> Checkup.certificate(tls, it.self())))
        .ifPresent(checkups::add);
    config.ifPresent(
        it ->
            it.cluster().servers().stream()
                .filter(server -> !server.equals(it.self()))
                .forEach(server -> checkups.add(Checkup.reach(server))));
    if (connection.namesCluster()) {
      checkups.add(cluster());
    }
    return checkups;
  }

  private Checkup cluster() {
    try (SquallClient client = connection.connect()) {
      ClusterStatus status = ClusterStatusCommand.read(client);
      return status.getHealthy()
          ? new Checkup("cluster", Verdict.OK, "It accepts the token, and is healthy.")
          : new Checkup(
              "cluster", Verdict.PROBLEM, "It is not healthy: see 'squall cluster status'.");
    } catch (SquallException e) {
      return new Checkup("cluster", Verdict.PROBLEM, String.valueOf(e.getMessage()));
    }
  }

  private static Path nearestExisting(Path folder) {
    Path parent = folder.toAbsolutePath().getParent();
    return Files.isDirectory(folder) || parent == null ? folder : nearestExisting(parent);
  }

  private static String toTable(List<Checkup> checkups) {
    Table table = new Table();
    checkups.forEach(it -> table.row(Text.word(it.verdict()), it.check(), it.detail()));
    return table.toString();
  }

  private static String toJson(List<Checkup> checkups, boolean well) {
    ObjectNode report = JsonNodeFactory.instance.objectNode().put("ok", well);
    ArrayNode checks = report.putArray("checks");
    for (Checkup it : checkups) {
      checks
          .addObject()
          .put("check", it.check())
          .put("verdict", Text.word(it.verdict()))
          .put("detail", it.detail());
    }
    return report.toString();
  }
}
