package squall.cli.host;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.server.host.SquallServer;
import squall.server.host.config.ServerConfig;

@Command(
    description = {
      "Run one server, in the foreground.",
      "On TERM it hands its leadership and its workers to the others, then exits."
    },
    footer = "  squall server --config /etc/squall/server.toml --data /var/lib/squall")
final class ServerCommand implements Callable<Integer> {
  @Mixin private final ConfigOptions options;

  ServerCommand(Terminal terminal) {
    options = new ConfigOptions(terminal);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ServerConfig config =
        options
            .read()
            .orElseThrow(
                () -> CliException.usage("Give --config FILE. 'squall cluster init' writes it."));
    Logs.start(Logs.Format.valueOf(config.logFormat().toUpperCase(Locale.ROOT)), config.logLevel());
    SquallServer server = SquallServer.start(config);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(server), "stop"));
    Thread.currentThread().join();
    return ExitCode.OK;
  }

  /** Halting gives the exit code of a success, where TERM would leave 143. */
  private static void stop(SquallServer server) {
    server.stop();
    Runtime.getRuntime().halt(ExitCode.OK);
  }
}
