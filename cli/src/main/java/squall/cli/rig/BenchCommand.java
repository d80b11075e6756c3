package squall.cli.rig;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Limits;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.client.ConnectionSettings;
import squall.rig.bench.Bench;
import squall.rig.bench.Figures;
import squall.rig.bench.Load;
import squall.rig.scenario.Scenario;
import squall.rig.servers.LocalCluster;

/** `squall rig bench`. */
@Command(
    name = "bench",
    description = {
      "Measure job lifecycles a second on three new servers, and check every answer.",
      "A lifecycle is a submission, a lease, K checkpoints and a result, each of them durable."
    },
    footer = "  squall rig bench --checkpoints 4 --server-cpus 0-7 --driver-cpus 8-11")
final class BenchCommand implements Callable<Integer> {
  private static final int SERVERS = 3;
  private static final Duration LEASE = Duration.ofSeconds(30);

  private final Terminal terminal;

  @Option(names = "--checkpoints", paramLabel = "K", description = "Of 1 KiB, a job. Default: 0.")
  private int checkpoints;

  @Mixin private final ServerOptions servers = new ServerOptions();

  @Option(names = "--dir", paramLabel = "D", description = "Keep the run's data and logs in here.")
  private @Nullable Path dir;

  @Option(names = "--warmup", paramLabel = "TIME", description = "Default: 6s.")
  private Duration warmup = Duration.ofSeconds(6);

  @Option(names = "--measure", paramLabel = "TIME", description = "Default: 20s.")
  private Duration measure = Duration.ofSeconds(20);

  @Option(names = "--queues", paramLabel = "N", description = "Default: 6.")
  private int queues = 6;

  @Option(
      names = "--window",
      paramLabel = "N",
      description = "Jobs in flight in each queue. Default: 4000.")
  private int window = 4_000;

  @Option(
      names = "--batch",
      paramLabel = "N",
      description = "Jobs in a call, and slots of a worker. Default: 500.")
  private int batch = 500;

  @Option(names = "--workers", paramLabel = "N", description = "Default: 48.")
  private int workers = 48;

  @Option(names = "--tls", description = "Use TLS everywhere.")
  private boolean tls;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: as in 'cluster init'.")
  private int partitions;

  BenchCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    LocalCluster.Options options = servers.cluster(SERVERS, LEASE, tls, partitions);
    servers.pinRig();
    Figures figures;
    try (RunFolder folder = new RunFolder(terminal, dir)) {
      figures = run(options, folder.path());
      figures.firstErrors().forEach(terminal::warn);
      if (dir == null && figures.verified()) {
        folder.discardLogs();
      }
    }
    terminal.println(figures.toJson());
    return figures.verified() ? ExitCode.OK : ExitCode.FAILED;
  }

  private Figures run(LocalCluster.Options options, Path folder)
      throws IOException, InterruptedException {

    try (LocalCluster cluster = new LocalCluster(options, Scenario.uneventful(), folder)) {
      ConnectionSettings admin = cluster.start();
      Load load = new Load(checkpoints, queues, window, batch, workers, warmup, measure);
      return new Bench(load, admin, cluster::cpuMs, terminal::note).run();
    }
  }

  private void checkOptions() {
    ScenarioOptions.atLeast("--checkpoints", checkpoints, 0);
    ScenarioOptions.atLeast("--queues", queues, 1);
    ScenarioOptions.atLeast("--workers", workers, 1);
    ScenarioOptions.atLeast("--batch", batch, 1);
    ScenarioOptions.atLeast("--window", window, batch);
    if (batch > Limits.JOBS_IN_SUBMISSION) {
      throw CliException.usage("--batch must be at most %d.", Limits.JOBS_IN_SUBMISSION);
    }
    if (measure.toSeconds() < 1) {
      throw CliException.usage("--measure must be at least 1s.");
    }
  }
}
