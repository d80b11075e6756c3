package squall.cli.rig;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.cli.CliException;
import squall.rig.fleet.FleetOptions;
import squall.rig.scenario.Scenario;
import squall.rig.scenario.ScenarioReader;

/** What a run and each of its parts are told: the scenario, and how to run its machines. */
final class ScenarioOptions {
  @Parameters(paramLabel = "FILE", description = "The scenario, as docs/scenarios.md describes it.")
  private Path file = Path.of("");

  @Option(names = "--scale", paramLabel = "X", description = "Multiplies machines, jobs and rates.")
  private @Nullable Double scale;

  @Option(names = "--speed", paramLabel = "X", description = "Divides the scenario's times.")
  private @Nullable Double speed;

  @Option(names = "--real-workers", description = "Run each machine as a worker process.")
  private boolean realWorkers;

  @Option(
      names = "--real-jobs",
      paramLabel = "N",
      description = "Jobs that each real worker runs as processes. Default: what memory allows.")
  private int realJobs = FleetOptions.BY_MEMORY;

  @Option(
      names = "--connections-per-server",
      paramLabel = "N",
      description = "Beyond this, simulated machines share connections. Default: 8000.")
  private int connectionsPerServer = 8000;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads for the machines of each part. Default: up to 4.")
  private int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  Scenario read() {
    atLeast("--real-jobs", realJobs, FleetOptions.BY_MEMORY);
    atLeast("--connections-per-server", connectionsPerServer, 1);
    atLeast("--threads", threads, 1);
    return ScenarioReader.read(file, scale, speed);
  }

  FleetOptions fleet(Path dir) {
    return new FleetOptions(realWorkers, realJobs, connectionsPerServer, threads, dir);
  }

  /** The command line that gives a part these same options. */
  List<String> partArguments(Scenario scenario, Path dir) {
    return List.of(
        "rig",
        "part",
        file.toAbsolutePath().toString(),
        "--scale=" + scenario.scale(),
        "--speed=" + scenario.speed(),
        "--real-workers=" + realWorkers,
        "--real-jobs=" + realJobs,
        "--connections-per-server=" + connectionsPerServer,
        "--threads=" + threads,
        "--dir=" + dir);
  }

  static void atLeast(String option, long value, long least) {
    if (value < least) {
      throw CliException.usage("%s must be at least %d, not %d.", option, least, value);
    }
  }
}
