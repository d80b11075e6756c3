package squall.cli.host;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import squall.api.Limits;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.Text;

@Command(
    description = {
      "Stop the local cluster, and keep its data.",
      "Workers save and hand back their jobs first. 'squall up' carries on from there."
    },
    footer = "  squall down")
final class DownCommand implements Callable<Integer> {
  /** A worker ends by itself, as soon as its jobs' save times allow. */
  private static final Duration WORKERS_GRACE =
      Duration.ofMillis(Limits.SAVE_TIME_MS).plusSeconds(30);

  static final Duration SERVERS_GRACE = Duration.ofSeconds(15);

  private final Terminal terminal;

  @Mixin private final LocalFolder folder;

  DownCommand(Terminal terminal) {
    this.terminal = terminal;
    this.folder = new LocalFolder(terminal);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path dir = folder.path();
    if (LocalCluster.read(dir).isEmpty()) {
      terminal.note(dir + " holds no local cluster, so there is nothing to stop.");
      return folder.isDefault() ? ExitCode.OK : ExitCode.USAGE;
    }
    try (var _ = folder.lock()) {
      int stopped = stop(LocalCluster.read(dir).orElseThrow());
      terminal.note(
          (stopped == 0
                  ? "Nothing was running."
                  : "Stopped " + Text.count(stopped) + " of its processes.")
              + " The cluster's data stays in "
              + dir
              + ".");
    }
    return ExitCode.OK;
  }

  /** Workers go first, while there are servers to take their jobs back. */
  static int stop(LocalCluster cluster) throws IOException, InterruptedException {
    for (LocalCluster.Server server : cluster.servers()) {
      for (ProcessHandle process : Processes.running(server)) {
        Processes.signal(process, "CONT");
      }
    }
    return Processes.stop(cluster.workers(), WORKERS_GRACE)
        + Processes.stop(cluster.servers(), SERVERS_GRACE);
  }
}
