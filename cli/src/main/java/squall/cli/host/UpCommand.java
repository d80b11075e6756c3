package squall.cli.host;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Limits;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.replication.Server;
import squall.server.config.Addresses;
import squall.server.host.config.Backup;
import squall.server.host.config.ClusterConfig;
import squall.server.host.config.ClusterFolder;
import squall.server.host.config.PrivateFiles;

@Command(
    description = {
      "Start a cluster on this machine, in the background.",
      "It returns when jobs can be submitted. In a folder that holds a cluster, it starts that one"
          + " again with its data, and with its earlier options unless new ones are given."
    },
    footer = {"  squall up", "  squall up --dir /tmp/trial --port 7500 --workers 4 --slots 2"})
final class UpCommand implements Callable<Integer> {
  private static final int DEFAULT_PORT = 7400;
  private static final int MAX_SERVERS = 25;
  private static final int MAX_WORKERS = 256;

  private final Terminal terminal;

  @Mixin private final LocalFolder folder;

  @Option(names = "--server-count", paramLabel = "N", description = "Default: 3.")
  private @Nullable Integer serverCount;

  @Option(names = "--workers", paramLabel = "N", description = "Default: 2.")
  private @Nullable Integer workers;

  @Option(
      names = "--slots",
      paramLabel = "N",
      description = "For each worker. Default: its share of this machine's cores.")
  private @Nullable Integer slots;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first port; each server takes two. Default: 7400.")
  private @Nullable Integer port;

  @Option(names = "--lease", paramLabel = "D", description = "From 5s. Default: 30s.")
  private @Nullable Duration lease;

  @Option(
      names = "--backlog-limit",
      paramLabel = "N",
      description = "Refuse submissions beyond this many unfinished jobs. Default: no limit.")
  private @Nullable Long backlogLimit;

  @Option(
      names = "--restart-servers",
      description =
          "Restart the servers of a running cluster with this release. Workers keep their jobs.")
  private boolean restartServers;

  /**
   * Starts workers where the system refuses namespaces. Off, since jobs can then read the cluster's
   * tokens. Use it there for jobs that you trust. See journal/bugs/lead-unconfined.md.
   */
  @Option(
      names = "--no-confine",
      description =
          "Let jobs read its tokens. Needed at each start where the system refuses namespaces.")
  private boolean noConfine;

  @Mixin private final RestoreOption restore;

  UpCommand(Terminal terminal) {
    this.terminal = terminal;
    this.folder = new LocalFolder(terminal);
    this.restore = new RestoreOption(terminal);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkRange("--server-count", serverCount, 1, MAX_SERVERS);
    checkRange("--workers", workers, 0, MAX_WORKERS);
    checkRange("--slots", slots, 1, Limits.SLOTS);
    checkRange("--port", port, 1, 65_536 - 2 * requireNonNullElse(serverCount, 3));
    Optional<Backup> backup = restore.checkedFor(new ClusterFolder(folder.path()));
    ClusterConfig fresh = withLimits(freshConfig(backup));
    Path dir = PrivateFiles.createFolder(folder.path()).toRealPath();
    try (var _ = folder.lock()) {
      ClusterFolder files = new ClusterFolder(dir);
      Optional<LocalCluster> before = LocalCluster.read(dir);
      if (files.exists() && backup.isEmpty()) {
        reopen(files, before);
      } else {
        LocalStart.checkPortsFree(fresh.servers());
        warnIfInUse(dir);
        ClusterInitCommand.found(terminal, files, fresh, null, backup);
      }
      announce(start(files, before), dir);
    }
    return ExitCode.OK;
  }

  private void warnIfInUse(Path dir) throws IOException {
    try (Stream<Path> entries = Files.list(dir)) {
      if (entries.anyMatch(entry -> !entry.endsWith(".lock"))) {
        terminal.warn(
            "jobs cannot see into a cluster's folder, and %s holds other files too. Move any that jobs need."
                .formatted(dir));
      }
    }
  }

  private LocalCluster start(ClusterFolder files, Optional<LocalCluster> before)
      throws IOException, InterruptedException {
    Optional<List<LocalCluster.Worker>> earlier = before.map(LocalCluster::workers);
    int count = workers != null ? workers : earlier.map(List::size).orElse(2);
    int share = Math.max(1, Runtime.getRuntime().availableProcessors() / Math.max(1, count));
    int each =
        slots != null
            ? slots
            : earlier
                .flatMap(all -> all.stream().findFirst())
                .map(LocalCluster.Worker::slots)
                .orElse(share);
    return new LocalStart(terminal, files, !noConfine).run(count, each, earlier.orElse(List.of()));
  }

  private void reopen(ClusterFolder files, Optional<LocalCluster> before)
      throws IOException, InterruptedException {
    ClusterConfig config = files.config();
    if (config.tls() || !config.servers().stream().allMatch(Addresses::isLocal)) {
      throw CliException.usage("%s holds a cluster that 'up' did not make.", files.root());
    }
    if (!restartServers && before.isPresent() && isWhollyUp(before.get())) {
      throw CliException.usage(
          "The cluster in %s is already up, at %s. Stop it with 'squall down%s', or add"
              + " --restart-servers to upgrade it under its running jobs.",
          files.root(), before.get().urls(), dirFlag("--dir", files.root()));
    }
    checkUnchanged("--server-count", serverCount, config.servers().size());
    checkUnchanged("--port", port, Addresses.ofUrl(config.servers().getFirst()).getPort());
    if (!withLimits(config).equals(config)) {
      if (before.isPresent() && before.get().servers().stream().anyMatch(UpCommand::isUp)) {
        throw CliException.usage("A new lease or backlog limit needs 'squall down' first.");
      }
      files.saveLimits(withLimits(config));
    }
    if (restartServers && before.isPresent()) {
      Processes.stop(before.get().servers(), DownCommand.SERVERS_GRACE);
    }
  }

  private ClusterConfig freshConfig(Optional<Backup> backup) {
    int first = requireNonNullElse(port, DEFAULT_PORT);
    List<Server> servers =
        IntStream.range(0, requireNonNullElse(serverCount, 3))
            .mapToObj(i -> "server-" + (i + 1) + "=127.0.0.1:" + (first + 2 * i))
            .map(text -> Addresses.server(text, null, false))
            .toList();
    int usual = ClusterConfig.defaultPartitions(servers.size());
    return ClusterConfig.fresh(servers, backup.map(Backup::partitions).orElse(usual), 3);
  }

  private ClusterConfig withLimits(ClusterConfig config) {
    return config.withLimits(
        requireNonNullElse(lease, config.lease()),
        requireNonNullElse(backlogLimit, config.backlogLimit()));
  }

  private void announce(LocalCluster cluster, Path dir) {
    terminal.note(
        """
        Squall is up: %s and %s with %s.
          Servers  %s
          Folder   %s
          Watch    %s in a browser, with the token in %s
          Try      squall submit%s --wait -- echo hello
          Stop     squall down%s\
        """
            .formatted(
                Text.count(cluster.servers().size(), "server"),
                Text.count(cluster.workers().size(), "worker"),
                Text.count(
                    cluster.workers().stream().mapToInt(LocalCluster.Worker::slots).sum(), "slot"),
                cluster.urls(),
                dir,
                cluster.servers().getFirst().url(),
                dir.resolve("admin.token"),
                dirFlag("--cluster", dir),
                dirFlag("--dir", dir)));
  }

  private String dirFlag(String flag, Path dir) {
    return folder.isDefault() ? "" : " " + flag + " " + Text.shell(dir.toString());
  }

  private static boolean isWhollyUp(LocalCluster cluster) {
    return cluster.servers().stream().allMatch(UpCommand::isUp)
        && cluster.workers().stream().allMatch(UpCommand::isUp);
  }

  private static boolean isUp(LocalCluster.Part part) {
    return !Processes.running(part).isEmpty();
  }

  private static void checkUnchanged(String flag, @Nullable Integer given, int actual) {
    if (given != null && given != actual) {
      throw CliException.usage(
          "This folder's cluster has %s %d. Leave the option out, or choose another --dir.",
          flag, actual);
    }
  }

  private static void checkRange(String flag, @Nullable Integer given, int min, int max) {
    if (given != null && (given < min || given > max)) {
      throw CliException.usage("%s must be from %d to %d, not %d.", flag, min, max, given);
    }
  }
}
