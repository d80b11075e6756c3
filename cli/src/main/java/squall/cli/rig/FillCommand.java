package squall.cli.rig;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.rig.fill.Fill;
import squall.rig.fill.WrongAnswer;
import squall.rig.servers.LocalCluster;

/** `squall rig fill`. */
@Command(
    name = "fill",
    description = {
      "Fill three new servers with records, and measure memory, disk, speed and restarts.",
      "Each million records takes about 150 MB of disk in all, besides the three logs."
    },
    footer = "  squall rig fill --records 147000000 --server-cpus 0-7 --driver-cpus 8-11")
final class FillCommand implements Callable<Integer> {
  private static final int SERVERS = 3;
  private static final Duration LEASE = Duration.ofSeconds(30);
  private static final int ENDED_PERCENT = 15;

  private final Terminal terminal;

  @Option(names = "--records", paramLabel = "N", description = "Default: 10 million.")
  private long records = 10_000_000;

  @Option(names = "--ended", paramLabel = "N", description = "How many are run. Default: 15%%.")
  private @Nullable Long ended;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Comparisons with a new cluster. Default: 3.")
  private int rounds = 3;

  @Option(
      names = "--measure",
      paramLabel = "TIME",
      description = "For each kind of call, in each round. Default: 6s.")
  private Duration measure = Duration.ofSeconds(6);

  @Option(names = "--no-rebuild", description = "Do not empty a server and time its rebuilding.")
  private boolean noRebuild;

  @Option(
      names = "--keep",
      paramLabel = "D",
      description = "Leave the cluster in here, or carry on with the one left. Needs --port.")
  private @Nullable Path keep;

  @Mixin private final ServerOptions servers = new ServerOptions();

  FillCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Fill.Plan plan = plan();
    LocalCluster.Options options = servers.cluster(SERVERS, LEASE, false, 0);
    servers.pinRig();
    try {
      if (keep != null) {
        fill(plan, options, keep.toAbsolutePath());
      } else {
        try (RunFolder folder = new RunFolder(terminal, null)) {
          fill(plan, options, folder.path());
          folder.discardLogs();
        }
      }
      return ExitCode.OK;
    } catch (WrongAnswer e) {
      terminal.warn(String.valueOf(e.getMessage()));
      return ExitCode.FAILED;
    }
  }

  private void fill(Fill.Plan plan, LocalCluster.Options options, Path folder)
      throws IOException, InterruptedException {

    terminal.println(new Fill(plan, options, folder, terminal::note).run().toJson());
  }

  private Fill.Plan plan() {
    ScenarioOptions.atLeast("--rounds", rounds, 0);
    long ending = ended == null ? records * ENDED_PERCENT / 100 : ended;
    if (records < 1 || records > Fill.MAX_RECORDS) {
      throw CliException.usage("--records must be from 1 to %d.", Fill.MAX_RECORDS);
    }
    if (ending < 0 || ending > records) {
      throw CliException.usage("--ended must be from 0 to the %d records.", records);
    }
    if (measure.toMillis() < 100) {
      throw CliException.usage("--measure must be at least 100ms.");
    }
    if (keep != null && !servers.hasPort()) {
      throw CliException.usage("With --keep give --port, the same each time.");
    }
    return new Fill.Plan(records, ending, rounds, measure, !noRebuild);
  }
}
