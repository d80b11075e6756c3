package squall.cli.rig;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.cli.CliException;
import squall.cli.ConnectionOptions;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.client.ServerUrl;
import squall.rig.fleet.Fleet;
import squall.rig.load.Clients;
import squall.rig.part.Actor;
import squall.rig.part.Part;
import squall.rig.part.PartId;
import squall.rig.part.RunClock;
import squall.rig.part.Script;
import squall.rig.servers.Keeper;
import squall.rig.servers.Proxies;
import squall.rig.servers.ServerProcess;
import squall.rig.servers.Statuses;

/** `squall rig part`. */
@Command(
    name = "part",
    description = {
      "Play one share of a run on this host, and stream what it sees to 'rig run --listen'.",
      "It takes no commands: its share follows from the scenario, the part and the start time."
    },
    footer = {
      "  squall rig part x.toml --part fleet:7/100 --checker rig-1:7500 --start-at 1800000000"
    })
final class PartCommand implements Callable<Integer> {
  private final Terminal terminal;

  @Mixin private final ScenarioOptions scenarioOptions = new ScenarioOptions();

  @Option(
      names = "--part",
      required = true,
      paramLabel = "ROLE:K/N",
      description =
          "fleet:K/N runs machines, clients:K/N submits, server:K/N runs the K-th server.")
  private String part = "";

  @Option(
      names = "--checker",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where 'rig run' listens.")
  private String checker = "";

  @Option(
      names = "--start-at",
      required = true,
      paramLabel = "UNIX_TIME",
      description = "When the scenario begins, in seconds.")
  private double startAt;

  @Option(names = "--dir", paramLabel = "D", description = "Keep logs and jobs' folders in here.")
  private @Nullable Path dir;

  @Option(names = "--config", paramLabel = "FILE", description = "For a server: its server.toml.")
  private @Nullable Path config;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "For a server: its data, which a scenario may erase. Default: beside --config.")
  private @Nullable Path data;

  @Mixin private final ConnectionOptions connection;

  PartCommand(Terminal terminal) {
    this.terminal = terminal;
    connection = new ConnectionOptions(terminal);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    PartId id = PartId.parse(part);
    InetSocketAddress address = Addresses.parse("--checker", checker);
    RunClock clock = new RunClock(Math.round(startAt * 1000));
    Script script = new Script(scenarioOptions.read(), clock, connection.settings());
    try (RunFolder folder = new RunFolder(terminal, dir)) {
      switch (id.role()) {
        case FLEET ->
            play(id, script, new Fleet(id, script, scenarioOptions.fleet(folder.path())), address);
        case CLIENTS -> play(id, script, new Clients(id, script), address);
        case SERVER -> {
          try (ServerProcess server = server(id, script, folder.path());
              Statuses statuses = new Statuses(script.cluster())) {
            server.start();
            play(id, script, new Keeper(server, statuses, script), address);
          }
        }
      }
    }
    return ExitCode.OK;
  }

  private static void play(PartId id, Script script, Actor actor, InetSocketAddress checker)
      throws InterruptedException {
    try {
      new Part(id, script).run(actor, checker);
    } catch (IOException e) {
      throw new CliException(ExitCode.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  private ServerProcess server(PartId id, Script script, Path folder) throws IOException {
    if (config == null || id.count() != script.cluster().servers().size()) {
      throw CliException.usage("Part %s needs --config, and %d URLs in --servers.", id, id.count());
    }
    ServerUrl url = script.cluster().servers().get(id.number() - 1);
    Path disk = data != null ? data : config.resolveSibling("data");
    var launch =
        new ServerProcess.Launch(
            config.toRealPath(), disk.toAbsolutePath(), folder.resolve("server.log"), "", "");
    return new ServerProcess(url, launch, new Proxies(url, script.scenario()));
  }
}
