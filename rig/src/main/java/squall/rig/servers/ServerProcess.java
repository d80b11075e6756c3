package squall.rig.servers;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.FileTrees;
import squall.client.ServerUrl;
import squall.rig.part.Processes;

/** One `squall server` process that the rig may start, freeze and kill. */
public final class ServerProcess implements AutoCloseable {
  /**
   * How to run it.
   *
   * @param cpus the cores to run it on, as taskset lists them, or "" for any
   * @param javaOptions more flags for its JVM
   */
  public record Launch(Path config, Path data, Path log, String cpus, String javaOptions) {}

  /** In the folder of `cluster init`. */
  static final String JOIN_TOKEN = "join.token";

  private static final String SPARES = "127.1.";

  private final ServerUrl url;
  private volatile Launch launch;
  private final Proxies proxies;
  private @Nullable Process process;

  /** Of the machine that has replaced the first, if any. */
  private List<String> joining = List.of();

  public ServerProcess(ServerUrl url, Launch launch, Proxies proxies) {
    this.url = url;
    this.launch = launch;
    this.proxies = proxies;
  }

  public synchronized void start() {
    List<String> arguments = new ArrayList<>(List.of("server"));
    arguments.addAll(
        joining.isEmpty()
            ? List.of("--config=" + launch.config(), "--data=" + launch.data())
            : joining);
    arguments.addAll(proxies.serverArguments());
    ProcessBuilder command = Processes.squall(arguments, launch.cpus(), launch.log());
    if (!launch.javaOptions().isEmpty()) {
      command.environment().put("SQUALL_JAVA_OPTS", launch.javaOptions());
    }
    process = Processes.start(command);
  }

  /**
   * Makes its next start that of a blank machine at a new address. Its first address then leads
   * there, as a DNS name would, so that machines which boot later find the cluster.
   */
  synchronized void replace(int fault, List<ServerUrl> cluster) throws IOException {
    FileTrees.delete(launch.data());
    Path folder = launch.config().resolveSibling("spare-" + fault);
    launch =
        new Launch(
            launch.config(),
            folder.resolve("data"),
            launch.log(),
            launch.cpus(),
            launch.javaOptions());
    String host = SPARES + (1 + fault / 250) + "." + (1 + fault % 250);
    proxies.forwardTo(host);
    joining =
        List.of(
            "--join=" + cluster.stream().map(ServerUrl::toString).collect(joining(",")),
            "--token-file=" + launch.config().resolveSibling("../" + JOIN_TOKEN),
            "--listen=" + host + ":" + url.port(),
            "--data=" + folder);
  }

  /** Whether a listed server is the one that began at that URL, or has replaced it. */
  static boolean standsFor(ServerUrl listed, ServerUrl first) {
    return listed.equals(first)
        || (listed.host().startsWith(SPARES) && listed.port() == first.port());
  }

  public ServerUrl url() {
    return url;
  }

  Launch launch() {
    return launch;
  }

  Proxies proxies() {
    return proxies;
  }

  /** Null while it has been killed. */
  synchronized @Nullable Process process() {
    return process;
  }

  /** Whether it ended without being killed. */
  synchronized boolean hasCrashed() {
    return process != null && !process.isAlive();
  }

  synchronized void freeze() {
    if (process != null) {
      Processes.freeze(process);
    }
  }

  synchronized void thaw() {
    if (process != null) {
      Processes.thaw(process);
    }
  }

  synchronized void kill() {
    if (process != null) {
      Processes.kill(process);
      process = null;
    }
  }

  @Override
  public void close() {
    kill();
    proxies.close();
  }
}
