package squall.cli.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import squall.cli.CliException;
import squall.cli.ConnectionOptions;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.core.model.JobId;
import squall.rig.run.RunOptions;
import squall.rig.run.ScenarioRun;
import squall.rig.scenario.Scenario;
import squall.rig.score.Report;
import squall.rig.score.ReportPage;

/** `squall rig run`. */
@Command(
    name = "run",
    description = {
      "Run a scenario, and check every promise against what clients and workers saw.",
      "It starts a cluster of its own, unless --servers or --cluster names one."
    },
    footer = {
      "  squall rig run scenarios/smoke.toml --lease 5s",
      "  squall rig run scenarios/zone-squeeze.toml --scale 0.1 --report squeeze.json"
    })
final class RunCommand implements Callable<Integer> {
  private static final List<String> FOR_NEW_CLUSTER =
      List.of(
          "--server-count",
          "--lease",
          "--port",
          "--tls",
          "--partitions",
          "--server-cpus",
          "--server-java-opts");
  private static final List<String> FOR_MANY_HOSTS =
      List.of("--start-at", "--keepers", "--clock-skew");

  private final Terminal terminal;

  @SuppressWarnings("NullAway.Init") // Picocli sets it.
  @Spec
  private CommandSpec spec;

  @Mixin private final ScenarioOptions scenarioOptions = new ScenarioOptions();

  @Option(
      names = "--report",
      paramLabel = "OUT.json",
      description = "Write the report here, and as a page with plots in OUT.html.")
  private @Nullable Path reportFile;

  @Option(names = "--json", description = "Print the report instead of a summary.")
  private boolean json;

  @Option(names = "--dir", paramLabel = "D", description = "Keep the run's data and logs in here.")
  private @Nullable Path dir;

  @Option(names = "--stop-after", paramLabel = "TIME", description = "Stop early, at this time.")
  private @Nullable Duration stopAfter;

  @Option(
      names = "--until",
      paramLabel = "SOURCE",
      description = "Stop early, once every job of this source has ended.")
  private @Nullable String untilSource;

  @Option(names = "--stop-file", paramLabel = "FILE", description = "Stop early, once this exists.")
  private @Nullable Path stopFile;

  @Option(names = "--server-count", paramLabel = "N", description = "Default: 3.")
  private int serverCount = 3;

  @Option(names = "--lease", paramLabel = "TIME", description = "Default: 30s.")
  private Duration lease = Duration.ofSeconds(30);

  @Mixin private final ServerOptions servers = new ServerOptions();

  @Option(names = "--tls", description = "Use TLS everywhere.")
  private boolean tls;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: as in 'cluster init'.")
  private int partitions;

  @Option(
      names = "--faults-file",
      paramLabel = "FILE",
      description =
          "With --servers: lines such as '315 down 2' tell of faults caused from outside.")
  private @Nullable Path faultsFile;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "With --servers: start no parts, but check those of 'rig part' that call here.")
  private @Nullable String listen;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_TIME",
      description = "With --listen: when the scenario begins, in seconds.")
  private double startAt;

  @Option(names = "--fleet-parts", paramLabel = "N", description = "Parts that run machines.")
  private int fleetParts;

  @Option(names = "--client-parts", paramLabel = "N", description = "Parts that submit and read.")
  private int clientParts;

  @Option(names = "--keepers", description = "With --listen: a part runs beside each server.")
  private boolean keepers;

  @Option(
      names = "--clock-skew",
      paramLabel = "TIME",
      description = "With --listen: how far the hosts' clocks may differ. Default: 250ms.")
  private Duration clockSkew = Duration.ofMillis(250);

  @Mixin private final ConnectionOptions connection;

  RunCommand(Terminal terminal) {
    this.terminal = terminal;
    connection = new ConnectionOptions(terminal);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = scenarioOptions.read();
    checkOptions();
    RunOptions.Cluster cluster = cluster();
    servers.pinRig();
    try (RunFolder folder = new RunFolder(terminal, dir)) {
      RunOptions.Limits limits = new RunOptions.Limits(stopAfter, untilSource, stopFile);
      var options = new RunOptions(folder.path(), cluster, hosts(scenario, folder.path()), limits);
      Report report =
          new ScenarioRun(
                  scenario, options, RunCommand::partitionOf, new LiveView(terminal, scenario))
              .run();
      terminal.println(json ? report.toJson() : Summary.of(report));
      write(report);
      if (dir == null && Summary.exitCode(report) == ExitCode.OK) {
        folder.discardLogs();
      }
      return Summary.exitCode(report);
    }
  }

  private void checkOptions() {
    ScenarioOptions.atLeast("--server-count", serverCount, 1);
    ScenarioOptions.atLeast("--fleet-parts", fleetParts, listen == null ? 0 : 1);
    ScenarioOptions.atLeast("--client-parts", clientParts, 0);
    if (usesExistingCluster()) {
      refuse(FOR_NEW_CLUSTER, "applies only to a cluster that the rig starts");
    } else {
      refuse(List.of("--listen", "--faults-file"), "needs --servers");
    }
    if (listen == null) {
      refuse(FOR_MANY_HOSTS, "needs --listen");
    } else if (startAt * 1000 < System.currentTimeMillis()) {
      throw CliException.usage("--listen needs a --start-at that is still to come, in Unix time.");
    }
    Path folder = reportFile == null ? null : reportFile.toAbsolutePath().getParent();
    if (folder != null && !Files.isWritable(folder)) {
      throw CliException.usage("The report cannot be written in %s.", folder);
    }
  }

  private void refuse(List<String> options, String why) {
    for (String option : options) {
      if (isGiven(option)) {
        throw CliException.usage("%s %s.", option, why);
      }
    }
  }

  private boolean isGiven(String option) {
    return spec.commandLine().getParseResult().hasMatchedOption(option);
  }

  /** Variables alone never aim the rig at a cluster. */
  private boolean usesExistingCluster() {
    return isGiven("--servers") || isGiven("--cluster");
  }

  private RunOptions.Cluster cluster() {
    if (usesExistingCluster()) {
      return new RunOptions.ExistingCluster(connection.settings(), faultsFile);
    }
    return new RunOptions.NewCluster(servers.cluster(serverCount, lease, tls, partitions));
  }

  private RunOptions.Hosts hosts(Scenario scenario, Path folder) {
    if (listen == null) {
      return new RunOptions.ThisHost(
          scenarioOptions.fleet(folder),
          scenarioOptions.partArguments(scenario, folder),
          fleetParts,
          clientParts);
    }
    return new RunOptions.ManyHosts(
        Addresses.parse("--listen", listen),
        Math.round(startAt * 1000),
        fleetParts,
        Math.max(1, clientParts),
        keepers,
        clockSkew);
  }

  private void write(Report report) throws IOException {
    if (reportFile != null) {
      Files.writeString(reportFile, report.toJson() + "\n");
      if (Files.isRegularFile(reportFile)) {
        Path page = Path.of(reportFile.toString().replaceFirst("\\.json$", "") + ".html");
        Files.writeString(page, ReportPage.of(report));
        terminal.note("The report is in " + reportFile + " and " + page);
      }
    }
  }

  static Optional<Integer> partitionOf(String job, int partitions) {
    return Optional.ofNullable(JobId.parse(job, partitions)).map(id -> id.partition(partitions));
  }
}
