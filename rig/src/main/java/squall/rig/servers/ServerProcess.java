package squall.rig.servers;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

  private final ServerUrl url;
  private final Launch launch;
  private final Proxies proxies;
  private @Nullable Process process;

  public ServerProcess(ServerUrl url, Launch launch, Proxies proxies) {
    this.url = url;
    this.launch = launch;
    this.proxies = proxies;
  }

  public synchronized void start() {
    List<String> arguments =
        new ArrayList<>(
            List.of("server", "--config=" + launch.config(), "--data=" + launch.data()));
    arguments.addAll(proxies.serverArguments());
    ProcessBuilder command = Processes.squall(arguments, launch.cpus(), launch.log());
    if (!launch.javaOptions().isEmpty()) {
      command.environment().put("SQUALL_JAVA_OPTS", launch.javaOptions());
    }
    process = Processes.start(command);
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
