package squall.cli.host;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.cli.worker.ClusterNotes;
import squall.replication.Server;
import squall.server.config.Addresses;
import squall.server.host.config.Backup;
import squall.server.host.config.ClusterConfig;
import squall.server.host.config.ClusterFolder;
import squall.server.host.config.PrivateFiles;

@Command(
    name = "init",
    description = {
      "Make a new cluster: a folder for each server, certificates and two tokens.",
      "It works offline, and once. Nothing else ever makes a cluster."
    },
    footer = {
      "  squall cluster init --dir prod --server a=10.0.1.5:7400@zone-a \\",
      "      --server b=10.0.2.5:7400@zone-b --server c=10.0.3.5:7400@zone-c"
    })
final class ClusterInitCommand implements Callable<Integer> {
  private final Terminal terminal;

  @Option(names = "--dir", paramLabel = "D", required = true, description = "Where to write it.")
  private Path dir = Path.of("");

  @Option(
      names = "--server",
      paramLabel = "NAME=HOST:PORT[@ZONE]",
      required = true,
      description =
          "A server, and where clients reach it. Give one for each. ZONE may be REGION/ZONE.")
  private List<String> servers = new ArrayList<>();

  @Option(
      names = "--peer",
      paramLabel = "NAME=HOST:PORT",
      description = "Where other servers reach one. Default: the next port up.")
  private Map<String, String> peers = new LinkedHashMap<>();

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Fixed for good. Default: 2 or more for each server, and at least 12.")
  private @Nullable Integer partitions;

  @Option(names = "--replicas", paramLabel = "N", description = "1, 3 or 5. Default: 3.")
  private int replicas = 3;

  @Option(names = "--lease", paramLabel = "D", description = "From 5s. Default: 30s.")
  private Duration lease = ClusterConfig.DEFAULT_LEASE;

  @Option(
      names = "--backlog-limit",
      paramLabel = "N",
      description = "Refuse submissions beyond this many unfinished jobs. Default: no limit.")
  private long backlogLimit;

  @Option(
      names = "--tls",
      negatable = true,
      description = "Default: on, unless every host is loopback.")
  private @Nullable Boolean tls;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "Trust your own authority, and bring your own server certificates.")
  private @Nullable Path caFile;

  @Mixin private final RestoreOption restore;

  ClusterInitCommand(Terminal terminal) {
    this.terminal = terminal;
    restore = new RestoreOption(terminal);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (caFile != null && Boolean.FALSE.equals(tls)) {
      throw CliException.usage("Give --ca-file or --no-tls, not both.");
    }
    boolean remote = !parse(false).stream().allMatch(Addresses::isLocal);
    List<Server> all = parse(requireNonNullElse(tls, remote || caFile != null));
    ClusterFolder folder = new ClusterFolder(dir);
    Optional<Backup> backup = restore.checkedFor(folder);
    int usual = backup.map(Backup::partitions).orElse(ClusterConfig.defaultPartitions(all.size()));
    int count = requireNonNullElse(partitions, usual);
    ClusterConfig config =
        ClusterConfig.fresh(all, count, replicas).withLimits(lease, backlogLimit);
    found(terminal, folder, config, caFile, backup);
    announce(folder, config);
    return ExitCode.OK;
  }

  /** A refusal leaves no folder behind. */
  static void found(
      Terminal terminal,
      ClusterFolder folder,
      ClusterConfig config,
      @Nullable Path caFile,
      Optional<Backup> backup)
      throws IOException, InterruptedException {
    boolean isNew = Files.notExists(folder.root());
    ClusterNotes notes = new ClusterNotes(terminal);
    notes.requireHideable(folder.root());
    try {
      notes.fill(
          PrivateFiles.createFolder(folder.root()),
          () -> {
            folder.found(config, caFile, backup);
            return folder;
          });
    } finally {
      var _ = isNew && !folder.exists() && folder.root().toFile().delete();
    }
  }

  private List<Server> parse(boolean withTls) {
    List<Server> parsed =
        servers.stream()
            .map(text -> Addresses.server(text, peers.get(nameIn(text)), withTls))
            .toList();
    for (String name : peers.keySet()) {
      if (parsed.stream().noneMatch(server -> server.name().equals(name))) {
        throw CliException.usage("--peer names '%s', which no --server does.", name);
      }
    }
    return parsed;
  }

  static String nameIn(String server) {
    return Splitter.on('=').split(server).iterator().next();
  }

  private void announce(ClusterFolder folder, ClusterConfig config) {
    terminal.note(
        """
        Made cluster %s in %s: %s, %s, TLS %s.
        1. Move each server's folder to its machine%s, and there run:
             squall server --config NAME/server.toml
        2. Reach the cluster with:
             export SQUALL_SERVERS=%s
             export SQUALL_TOKEN=$(cat %s)
        3. Give workers the same servers, and the token in %s.
        Keep the rest of the folder private: adding a server needs it.\
        """
            .formatted(
                config.id(),
                folder.root(),
                Text.count(config.servers().size(), "server"),
                Text.count(config.partitions(), "partition"),
                config.tls() ? "on" : "off",
                folder.hasOutsideAuthority() ? ", add its server.pem and server.key" : "",
                config.urls(),
                Text.shell(folder.adminToken().toString()),
                folder.workerToken()));
    if (Math.min(config.servers().size(), config.replicas()) < 3) {
      terminal.warn("With fewer than 3 copies, the cluster cannot carry on without a server.");
    }
  }
}
