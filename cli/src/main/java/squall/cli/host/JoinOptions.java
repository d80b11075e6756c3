package squall.cli.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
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
      description =
          "With --join: this machine's zone, or REGION/ZONE. Copies go to different ones.")
  private String zone = "";

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "With --join: certificates to trust, if the token pins none.")
  private @Nullable Path caFile;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description =
          "With --join: where clients reach it. Default: --listen, or port 7400 of the address from"
              + " which it reaches the cluster.")
  private @Nullable String address;

  @Option(
      names = "--peer",
      paramLabel = "HOST:PORT",
      description =
          "With --join: where servers reach it. Default: --peer-listen, or the next port up.")
  private @Nullable String peer;

  JoinOptions(Terminal terminal) {
    this.terminal = terminal;
  }

  boolean given() {
    if (servers == null
        && (!zone.isEmpty()
            || Stream.of(tokenFile, caFile, address, peer).anyMatch(Objects::nonNull))) {
      throw CliException.usage("That option is for a server that joins. Give --join URL too.");
    }
    return servers != null;
  }

  Optional<String> address() {
    return Optional.ofNullable(address);
  }

  Optional<String> peer() {
    return Optional.ofNullable(peer);
  }

  String zone() {
    return zone;
  }

  List<ServerUrl> servers() {
    return ServerUrl.parseList(String.valueOf(servers));
  }

  /** Only a spare reads its token, so a member outlives that file. */
  ConnectionSettings connection(List<String> moreUrls) throws IOException {
    if (tokenFile == null) {
      throw CliException.usage(
          "Give --token-file FILE. 'squall token create NAME --role join' makes the token.");
    }
    return new ConnectionSettings(
        Stream.concat(servers().stream(), moreUrls.stream().map(ServerUrl::parse))
            .distinct()
            .toList(),
        AccessToken.parse(Files.readString(tokenFile)),
        caFile != null ? caFile : terminal.variable("SQUALL_CA_FILE").map(Path::of).orElse(null));
  }
}
