package squall.cli.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.cli.CliException;
import squall.cli.Terminal;
import squall.client.AccessToken;
import squall.client.ConnectionSettings;
import squall.client.ServerUrl;

/** How a blank machine finds the cluster that it is to serve. */
final class JoinOptions {
  private final Terminal terminal;

  @Option(
      names = "--join",
      paramLabel = "URL,URL",
      description =
          "Wait for a vacancy in this cluster, and fill it. A later start with the same --data"
              + " (default: ~/.squall/server) carries on as that server.")
  private @Nullable String servers;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "With --join: a file that holds a join token, or an admin's.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "With --join: this machine's zone. Copies go to different zones.")
  private String zone = "";

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "With --join: certificates to trust, if the token pins none.")
  private @Nullable Path caFile;

  JoinOptions(Terminal terminal) {
    this.terminal = terminal;
  }

  boolean given() {
    if (servers == null && (tokenFile != null || !zone.isEmpty() || caFile != null)) {
      throw CliException.usage("--token-file, --zone and --ca-file go with --join URL.");
    }
    return servers != null;
  }

  String zone() {
    return zone;
  }

  List<ServerUrl> servers() {
    return ServerUrl.parseList(String.valueOf(servers));
  }

  /** Only a spare reads its token, so a member outlives that file. */
  ConnectionSettings connection() throws IOException {
    if (tokenFile == null) {
      throw CliException.usage(
          "Give --token-file FILE. 'squall token create NAME --role join' makes the token.");
    }
    return new ConnectionSettings(
        servers(),
        AccessToken.parse(Files.readString(tokenFile)),
        caFile != null ? caFile : terminal.variable("SQUALL_CA_FILE").map(Path::of).orElse(null));
  }
}
