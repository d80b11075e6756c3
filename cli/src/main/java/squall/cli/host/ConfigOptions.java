package squall.cli.host;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.cli.CliException;
import squall.cli.Terminal;
import squall.server.host.config.NamedValues;
import squall.server.host.config.ServerConfig;

/** How a command finds one server's settings: a file, then variables, then flags. */
final class ConfigOptions {
  private final Terminal terminal;
  private final Map<String, String> flags = new LinkedHashMap<>();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The server.toml that 'squall cluster init' wrote. Default: SQUALL_CONFIG.")
  private @Nullable Path file;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      order = 10,
      description = "Overrides any setting of the file, as SQUALL_SERVER_<KEY> does.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  ConfigOptions(Terminal terminal) {
    this.terminal = terminal;
  }

  @Option(names = "--data", paramLabel = "DIR", order = 1, description = "The data folder.")
  void data(String folder) {
    flags.put("data", folder);
  }

  @Option(names = "--listen", paramLabel = "HOST:PORT", order = 2, description = "For clients.")
  void listen(String address) {
    flags.put("listen", address);
  }

  @Option(names = "--peer-listen", paramLabel = "HOST:PORT", order = 3, description = "For peers.")
  void peerListen(String address) {
    flags.put("peer_listen", address);
  }

  @Option(names = "--log-format", paramLabel = "FORMAT", order = 4, description = "text or json.")
  void logFormat(String format) {
    flags.put("log_format", format);
  }

  /** For when there is no file. */
  Path dataOrHere() {
    return Path.of(flags.getOrDefault("data", "")).toAbsolutePath();
  }

  /** Empty if no file is named. */
  Optional<ServerConfig> read() throws IOException {
    Optional<Path> named = file();
    return named.isEmpty()
        ? Optional.empty()
        : Optional.of(ServerConfig.read(overriding(NamedValues.read(named.get()))));
  }

  Optional<Path> file() {
    return Optional.ofNullable(file).or(() -> terminal.variable("SQUALL_CONFIG").map(Path::of));
  }

  /** For a server that joins. Its --data is a whole server's folder, which has the data inside. */
  ServerConfig over(NamedValues base, Path folder) {
    if (file != null) {
      throw CliException.usage("Give --config or --join, not both.");
    }
    return ServerConfig.read(
        overriding(base).withFlags(Map.of("data", folder.resolve("data").toString())));
  }

  /** A setting that a flag or a variable gives. */
  Optional<String> given(String key) {
    return Optional.ofNullable(flags.getOrDefault(key, overrides.get(key)))
        .or(() -> terminal.variable(NamedValues.variable(key)));
  }

  private NamedValues overriding(NamedValues base) {
    return base.withEnvironment(terminal.environment()).withFlags(overrides).withFlags(flags);
  }
}
