package squall.rig.servers;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import squall.api.ClusterStatus;
import squall.client.AccessToken;
import squall.client.ConnectionSettings;
import squall.client.ServerUrl;
import squall.rig.part.Processes;
import squall.rig.scenario.Scenario;
import squall.rig.scenario.ServerFault;

/** A new cluster on this machine, made and started with the commands that an operator would use. */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_WITHIN = Duration.ofMinutes(2);

  /**
   * What to start.
   *
   * @param firstPort 0 to find free ports
   * @param cpus lists of cores for taskset, which the servers take in turn; empty for any
   * @param partitions 0 for the default
   */
  public record Options(
      int servers,
      Duration lease,
      int firstPort,
      boolean tls,
      int partitions,
      List<String> cpus,
      String javaOptions) {}

  private final Options options;
  private final Scenario scenario;
  private final Path dir;
  private final List<ServerUrl> urls;
  private final List<ServerProcess> servers = new ArrayList<>();

  public LocalCluster(Options options, Scenario scenario, Path dir) {
    this.options = options;
    this.scenario = scenario;
    this.dir = dir;
    urls = options.firstPort() == 0 ? freeAddresses() : addresses(options.firstPort());
    if (!urls.stream().allMatch(LocalCluster::isFree)) {
      throw new IllegalArgumentException(
          "Ports %d to %d are not all free. Choose others with --port."
              .formatted(urls.getFirst().port(), urls.getLast().port() + Proxies.PORTS - 1));
    }
  }

  /** Returns, with an admin's settings, once every server serves. */
  public ConnectionSettings start() throws IOException, InterruptedException {
    init();
    ConnectionSettings admin = resume();
    if (scenario.serverFaults().stream()
        .anyMatch(it -> it.effect() == ServerFault.Effect.REPLACE)) {
      makeJoinToken(admin);
    }
    return admin;
  }

  /** The same for a cluster that was made before, in this folder and on these ports. */
  public ConnectionSettings resume() throws IOException, InterruptedException {
    for (int i = 0; i < urls.size(); i++) {
      Path home = dir.resolve("cluster").resolve(name(i));
      var launch =
          new ServerProcess.Launch(
              home.resolve("server.toml"),
              home.resolve("data"),
              dir.resolve(name(i) + ".log"),
              options.cpus().isEmpty() ? "" : options.cpus().get(i % options.cpus().size()),
              options.javaOptions());
      servers.add(new ServerProcess(urls.get(i), launch, new Proxies(urls.get(i), scenario)));
      servers.getLast().start();
    }
    ConnectionSettings admin = settings("admin.token");
    awaitHealthy(admin);
    return admin;
  }

  /** The same options with the ports that were found, so that the cluster can be resumed. */
  public Options options() {
    return new Options(
        options.servers(),
        options.lease(),
        urls.getFirst().port(),
        options.tls(),
        options.partitions(),
        options.cpus(),
        options.javaOptions());
  }

  public List<ServerProcess> servers() {
    return List.copyOf(servers);
  }

  /** The CPU time that the running servers have used. */
  public long cpuMs() {
    return servers.stream()
        .map(ServerProcess::process)
        .mapToLong(process -> process == null ? 0 : Processes.cpuMs(process.toHandle()))
        .sum();
  }

  public ConnectionSettings workerSettings() throws IOException {
    return settings("worker.token");
  }

  @Override
  public void close() {
    servers.forEach(ServerProcess::close);
  }

  private ConnectionSettings settings(String tokenFile) throws IOException {
    String token = Files.readString(dir.resolve("cluster").resolve(tokenFile));
    return new ConnectionSettings(urls, AccessToken.parse(token), null);
  }

  private void init() throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of("cluster", "init"));
    arguments.add("--dir=" + dir.resolve("cluster"));
    arguments.add("--lease=" + options.lease().toMillis() + "ms");
    for (int i = 0; i < urls.size(); i++) {
      arguments.add(
          "--server=" + name(i) + "=" + urls.get(i).host() + ":" + urls.get(i).port() + zone(i));
    }
    if (options.partitions() > 0) {
      arguments.add("--partitions=" + options.partitions());
    }
    if (scenario.backlogLimit() > 0) {
      arguments.add("--backlog-limit=" + scenario.backlogLimit());
    }
    if (options.tls()) {
      arguments.add("--tls");
    }
    Path log = dir.resolve("init.log");
    if (Processes.start(Processes.squall(arguments, "", log)).waitFor() != 0) {
      throw new IOException("The cluster could not be made:\n" + Files.readString(log).strip());
    }
  }

  private void makeJoinToken(ConnectionSettings admin) throws IOException, InterruptedException {
    Path home = dir.resolve("cluster");
    Path log = dir.resolve("init.log");
    List<String> arguments = List.of("token", "create", "spares", "--role=join", "--dir=" + home);
    ProcessBuilder command =
        Processes.connected(Processes.squall(arguments, "", log), admin)
            .redirectOutput(home.resolve(ServerProcess.JOIN_TOKEN).toFile());
    if (Processes.start(command).waitFor() != 0) {
      throw new IOException("No join token could be made:\n" + Files.readString(log).strip());
    }
  }

  private void awaitHealthy(ConnectionSettings admin) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + START_WITHIN.toNanos();
    try (Statuses statuses = new Statuses(admin)) {
      for (ServerUrl url : urls) {
        while (!statuses.from(url).map(ClusterStatus::getHealthy).orElse(false)) {
          requireRunning();
          if (System.nanoTime() - deadline > 0) {
            throw new IOException("The cluster did not become healthy. Its logs are in " + dir);
          }
          Thread.sleep(100);
        }
      }
    }
  }

  private void requireRunning() throws IOException {
    for (ServerProcess server : servers) {
      if (server.hasCrashed()) {
        throw new IOException(
            "A server did not start:\n" + Files.readString(server.launch().log()).strip());
      }
    }
  }

  /** Servers that may be partitioned get an address each, by which proxies tell them apart. */
  private List<ServerUrl> addresses(int firstPort) {
    return IntStream.range(0, options.servers())
        .mapToObj(
            i ->
                new ServerUrl(
                    options.tls(),
                    "127.0.0." + (scenario.partitionsServers() ? 2 + i : 1),
                    firstPort + i * Proxies.PORTS))
        .toList();
  }

  /** Stays below the ports that the system hands out to outgoing connections. */
  private List<ServerUrl> freeAddresses() {
    List<ServerUrl> found;
    int tries = 0;
    do {
      found = addresses(ThreadLocalRandom.current().nextInt(10_000, 20_000));
    } while (++tries < 100 && !found.stream().allMatch(LocalCluster::isFree));
    return found;
  }

  private static boolean isFree(ServerUrl server) {
    for (int port = server.port(); port < server.port() + Proxies.PORTS; port++) {
      try (ServerSocket probe = new ServerSocket()) {
        probe.bind(new InetSocketAddress(server.host(), port));
      } catch (IOException | IllegalArgumentException _) {
        return false;
      }
    }
    return true;
  }

  /** Servers take three zones in turn, if the scenario hits one. */
  private String zone(int server) {
    return scenario.serverFaults().stream().anyMatch(it -> it.target() == ServerFault.Target.ZONE)
        ? "@zone-" + server % 3
        : "";
  }

  private static String name(int server) {
    return "server-" + (server + 1);
  }
}
