package squall.cli.training;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import squall.cli.Main;
import squall.cli.Terminal;
import squall.cli.host.Logs;
import squall.server.host.SquallServer;
import squall.server.host.config.ClusterFolder;
import squall.server.host.config.NamedValues;
import squall.server.host.config.ServerConfig;

/**
 * The run from which the build makes the servers' ahead-of-time cache. The server that is trained
 * has a JVM of its own, since every class in a cache is loaded at every start. Its one peer and its
 * load are in this one.
 */
final class ServerTraining {
  private static final int HEALTH_CHECKS = 1_200;
  private static final int BETWEEN_CHECKS_MS = 100;
  private static final int PORT_TRIES = 100;

  private final ClusterFolder folder;
  private final String address;
  private final JsonCalls json;

  /** Below those that any program's outgoing connection might take before a server binds it. */
  private int nextPort = ThreadLocalRandom.current().nextInt(10_000, 20_000);

  private ServerTraining(Path dir) throws IOException {
    folder = new ClusterFolder(dir.resolve("cluster"));
    address = freeAddress();
    List<String> init = new ArrayList<>(List.of("cluster", "init", "--tls", "--partitions=2"));
    init.add("--dir=" + folder.root());
    init.addAll(List.of("--server=trained=" + address, "--peer=trained=" + freeAddress()));
    init.addAll(List.of("--server=peer=" + freeAddress(), "--peer=peer=" + freeAddress()));
    run(init.toArray(String[]::new));
    json = new JsonCalls("https://" + address, folder);
  }

  /** Takes a scratch folder, and then the command that starts the JVM to be trained. */
  static void main(String[] args) {
    Logs.start(Logs.Format.TEXT, "warn");
    try {
      new ServerTraining(Path.of(args[0])).train(Arrays.asList(args).subList(1, args.length));
      System.exit(0);
    } catch (IOException | InterruptedException | RuntimeException e) {
      System.err.println(e);
      System.exit(1);
    }
  }

  private void train(List<String> java) throws IOException, InterruptedException {
    ProcessBuilder command = new ProcessBuilder(new ArrayList<>(java)).inheritIO();
    command.command().add(Main.class.getName());
    command.command().addAll(List.of("server", "--config=" + folder.serverConfig("trained")));
    command.environment().keySet().removeIf(name -> name.startsWith("SQUALL_"));
    Process trained = command.start();
    try {
      SquallServer.start(ServerConfig.read(NamedValues.read(folder.serverConfig("peer"))));
      awaitHealth(trained);
      runScenario();
      json.makeAll();
    } finally {
      trained.destroy();
      trained.waitFor();
    }
  }

  private void awaitHealth(Process trained) throws IOException, InterruptedException {
    for (int check = 0; !isHealthy(); check++) {
      checkState(trained.isAlive() && check < HEALTH_CHECKS, "The server did not start.");
      Thread.sleep(BETWEEN_CHECKS_MS);
    }
  }

  private boolean isHealthy() throws IOException {
    try {
      return json.call("/healthz", "").status() == 200;
    } catch (ConnectException _) {
      return false;
    }
  }

  private void runScenario() throws IOException {
    Path scenario = folder.root().resolve("training.toml");
    Files.writeString(
        scenario,
        Resources.toString(Resources.getResource(ServerTraining.class, "training.toml"), UTF_8));
    run(
        "rig",
        "run",
        scenario.toString(),
        "--dir=" + folder.root().resolveSibling("rig"),
        "--servers=https://" + address,
        "--token-file=" + folder.adminToken());
  }

  private static void run(String... command) {
    var input = InputStream.nullInputStream();
    Terminal terminal = new Terminal(input, System.out, System.err, Map.of(), false, false);
    checkState(Main.run(terminal, command) == 0, "'squall %s' failed.", command[0]);
  }

  private String freeAddress() throws IOException {
    for (int tries = 1; ; tries++) {
      try (ServerSocket socket =
          new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress())) {
        return "127.0.0.1:" + socket.getLocalPort();
      } catch (BindException e) {
        if (tries == PORT_TRIES) {
          throw e;
        }
      }
    }
  }
}
