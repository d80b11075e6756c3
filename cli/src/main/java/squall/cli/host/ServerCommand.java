package squall.cli.host;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.worker.ClusterNotes;
import squall.platform.real.CompilerThreads;
import squall.platform.real.PeerSettings;
import squall.server.host.SquallServer;
import squall.server.host.config.PrivateFiles;
import squall.server.host.config.ServerConfig;
import squall.server.host.config.SpareFolder;

@Command(
    description = {
      "Run one server, in the foreground.",
      "On TERM it hands its leadership and its workers to the others, then exits."
    },
    footer = {
      "  squall server --config /etc/squall/server.toml --data /var/lib/squall",
      "  squall server --join https://10.0.1.5:7400 --token-file join.token --zone zone-a"
    })
final class ServerCommand implements Callable<Integer> {
  private static final Duration WATCH = Duration.ofSeconds(1);

  private final Terminal terminal;
  private final ClusterNotes notes;
  @Mixin private final ConfigOptions options;
  @Mixin private final JoinOptions join;
  private volatile @Nullable SquallServer running;

  ServerCommand(Terminal terminal) {
    this.terminal = terminal;
    notes = new ClusterNotes(terminal);
    options = new ConfigOptions(terminal);
    join = new JoinOptions(terminal);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    CompilerThreads.lowerOptimising();
    Thread onSignal = new Thread(this::stop, "stop");
    Runtime.getRuntime().addShutdownHook(onSignal);
    try {
      serve();
      return ExitCode.OK;
    } finally {
      Runtime.getRuntime().removeShutdownHook(onSignal); // A failure keeps its own exit code.
    }
  }

  private void serve() throws IOException, InterruptedException {
    if (join.given()) {
      serveOrStandBy();
    } else {
      ServerConfig config =
          options
              .read()
              .orElseThrow(
                  () ->
                      CliException.usage(
                          "Give --config FILE, which 'squall cluster init' writes, or --join"
                              + " URL."));
      startLog(config);
      start(options.file().orElseThrow(), config);
      Thread.currentThread().join();
    }
  }

  static void startLog(ServerConfig config) {
    Logs.start(Logs.Format.valueOf(config.logFormat().toUpperCase(Locale.ROOT)), config.logLevel());
  }

  /** A server whose place was taken while it was away becomes the next spare. */
  private void serveOrStandBy() throws IOException, InterruptedException {
    SpareFolder folder =
        new SpareFolder(options.given("data").map(Path::of).orElseGet(terminal::joinedServerDir));
    Spare spare = new Spare(join, options, folder);
    SquallServer server = start(folder.config(), notes.fill(folder.root(), spare::becomeServer));
    do {
      Thread.sleep(WATCH);
    } while (!server.superseded() && server.question().filter(spare::wasSuperseded).isEmpty());
    folder.supersede(server.othersUrls());
    server.restart("A spare took this server's place while it was silent");
  }

  private SquallServer start(Path file, ServerConfig config)
      throws IOException, InterruptedException {
    PeerSettings.Tls tls = config.tls();
    notes.addOfServer(file, tls == null ? List.of() : List.of(tls.key()));
    SquallServer server =
        notes.fill(PrivateFiles.createFolder(config.data()), () -> SquallServer.start(config));
    running = server;
    return server;
  }

  /** Halting gives the exit code of a success, where TERM would leave 143. */
  private void stop() {
    SquallServer server = running;
    if (server != null) {
      server.stop();
    }
    Runtime.getRuntime().halt(ExitCode.OK);
  }
}
