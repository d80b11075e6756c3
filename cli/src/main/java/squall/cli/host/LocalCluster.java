package squall.cli.host;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import squall.client.ConnectionSettings;
import squall.server.host.config.PrivateFiles;

/** The cluster.json of `squall up`: how to reach a local cluster, and to start each part again. */
public record LocalCluster(
    String token, String workerToken, List<Server> servers, List<Worker> workers) {
  private static final String FILE = "cluster.json";
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build();

  /** One process. Its pid is the one that it had when `up` last saw it. */
  public sealed interface Part {
    String name();

    long pid();

    List<String> command();

    String log();
  }

  /** A server, and its data folder. */
  public record Server(
      String name, String url, long pid, String data, String log, List<String> command)
      implements Part {}

  /** A worker. */
  public record Worker(String name, long pid, int slots, String log, List<String> command)
      implements Part {}

  /** Empty if `up` has not run in the folder. */
  public static Optional<LocalCluster> read(Path dir) throws IOException {
    Path file = dir.resolve(FILE);
    try {
      return Files.exists(file)
          ? Optional.of(JSON.readValue(file.toFile(), LocalCluster.class).in(dir))
          : Optional.empty();
    } catch (JacksonException e) {
      throw new IOException(file + " is garbled. Delete it, and 'squall up' writes it again.", e);
    }
  }

  /**
   * The file in a copy of a folder names the original's parts, which are not the copy's to stop.
   */
  private LocalCluster in(Path dir) throws IOException {
    if (servers.isEmpty()) {
      return this;
    }
    Path origin = Path.of(servers.getFirst().data()).resolveSibling("").resolveSibling("");
    if (!origin.isAbsolute() || !Files.exists(origin) || Files.isSameFile(origin, dir)) {
      return this;
    }
    String here = dir.toRealPath().toString();
    UnaryOperator<String> moved =
        text ->
            text.startsWith(origin + "/")
                ? here + text.substring(origin.toString().length())
                : text;
    return new LocalCluster(
        token,
        workerToken,
        servers.stream()
            .map(
                it ->
                    new Server(
                        it.name,
                        it.url,
                        it.pid,
                        moved.apply(it.data),
                        moved.apply(it.log),
                        it.command.stream().map(moved).toList()))
            .toList(),
        workers.stream()
            .map(
                it ->
                    new Worker(
                        it.name,
                        it.pid,
                        it.slots,
                        moved.apply(it.log),
                        it.command.stream().map(moved).toList()))
            .toList());
  }

  void write(Path dir) throws IOException {
    PrivateFiles.write(
        dir.resolve(FILE), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
  }

  /** The servers' URLs, as --servers takes them. */
  public String urls() {
    return servers.stream().map(Server::url).collect(Collectors.joining(","));
  }

  /** With the admin's token. */
  public ConnectionSettings connection() {
    return ConnectionSettings.of(urls(), token);
  }

  @Override
  public String toString() {
    return "the local cluster at " + urls();
  }
}
