package squall.cli.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.rig.fleet.FleetOptions;
import squall.rig.run.RunOptions;
import squall.rig.run.ScenarioRun;
import squall.rig.scenario.Scenario;
import squall.rig.scenario.ScenarioReader;
import squall.rig.score.Report;
import squall.rig.servers.LocalCluster;

/** `squall demo`: a small scenario in which every server, worker and job is a real process. */
@Command(description = "Run a campaign on a local cluster while workers and a server are killed.")
public final class DemoCommand implements Callable<Integer> {
  private static final int SERVERS = 3;

  /** Short, so that a lost job is seen to come back without a long wait. */
  private static final Duration LEASE = Duration.ofSeconds(8);

  private final Terminal terminal;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Use ports from P to P+12. Default: free ones.")
  private int port;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Keep the cluster in here while it runs. Default: among the temporary files.")
  private @Nullable Path dir;

  DemoCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ScenarioOptions.atLeast("--port", port, 0);
    String toml = Resources.toString(Resources.getResource(DemoCommand.class, "demo.toml"), UTF_8);
    Scenario scenario = ScenarioReader.parse(toml, "demo.toml", null, null);
    try (RunFolder folder = new RunFolder(terminal, dir)) {
      Report report =
          new ScenarioRun(
                  scenario, options(folder.path()), RunCommand::partitionOf, new View(scenario))
              .run();
      terminal.println(story(report) + Summary.verdict(report));
      if (Summary.exitCode(report) == ExitCode.OK) {
        folder.discardLogs();
        terminal.note("\nThe demo's cluster is gone. For one of your own, run 'squall up'.");
      }
      return Summary.exitCode(report);
    }
  }

  private RunOptions options(Path folder) {
    var cluster = new LocalCluster.Options(SERVERS, LEASE, port, false, 0, List.of(), "");
    FleetOptions fleet = new FleetOptions(true, Integer.MAX_VALUE, 1, 1, folder);
    return new RunOptions(
        folder,
        new RunOptions.NewCluster(cluster),
        new RunOptions.ThisHost(fleet, List.of(), 1, 1),
        RunOptions.Limits.NONE);
  }

  private static String story(Report report) {
    Report.Jobs jobs = report.jobs();
    String results =
        Summary.exitCode(report) == ExitCode.OK ? ", and each has exactly one result" : "";
    return """

    %d jobs were submitted. %d ended%s.
    %d attempts were interrupted, and %d resumed from their latest checkpoint.
    The jobs of lost workers were queued again within %s s.
    %d stale reports were rejected, and %d leases were lost on healthy workers.
    """
        .formatted(
            jobs.accepted(),
            jobs.ended(),
            results,
            report.lostWorkS().interrupted(),
            jobs.resumed(),
            Summary.number(report.requeueS().max()),
            report.staleReportsRejected(),
            report.healthyLeasesLost());
  }

  private final class View extends LiveView {
    View(Scenario scenario) {
      super(terminal, scenario);
    }

    @Override
    public void dashboard(String address) {
      super.dashboard(address);
      note("Running a sweep of shell scripts that save checkpoints, for about a minute.\n");
    }
  }
}
