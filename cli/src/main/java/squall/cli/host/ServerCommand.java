package squall.cli.host;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.worker.ClusterNotes;
import squall.server.host.SquallServer;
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
  @Mixin private final ConfigOptions options;
  @Mixin private final JoinOptions join;

  ServerCommand(Terminal terminal) {
    this.terminal = terminal;
    options = new ConfigOptions(terminal);
    join = new JoinOptions(terminal);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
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
      options.file().ifPresent(new ClusterNotes(terminal)::addOfServer);
      startLog(config);
      start(config);
      Thread.currentThread().join();
    }
    return ExitCode.OK;
  }

  static void startLog(ServerConfig config) {
    Logs.start(Logs.Format.valueOf(config.logFormat().toUpperCase(Locale.ROOT)), config.logLevel());
  }

  /** A server whose place was taken while it was away becomes the next spare. */
  private void serveOrStandBy() throws IOException, InterruptedException {
    SpareFolder folder =
        new SpareFolder(options.given("data").map(Path::of).orElseGet(terminal::joinedServerDir));
    Spare spare = new Spare(join, options, folder);
    SquallServer server = start(spare.becomeServer());
    do {
      Thread.sleep(WATCH);
    } while (!server.superseded() && server.question().filter(spare::wasSuperseded).isEmpty());
    folder.supersede(server.othersUrls());
    server.restart("A spare took this server's place while it was silent");
  }

  private static SquallServer start(ServerConfig config) throws IOException {
    SquallServer server = SquallServer.start(config);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(server), "stop"));
    return server;
  }

  /** Halting gives the exit code of a success, where TERM would leave 143. */
  private static void stop(SquallServer server) {
    server.stop();
    Runtime.getRuntime().halt(ExitCode.OK);
  }
}
