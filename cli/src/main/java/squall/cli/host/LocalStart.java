package squall.cli.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.grpc.Status;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import squall.api.ObjectsGrpc;
import squall.api.SetStoreRequest;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.client.SquallClient;
import squall.client.SquallException;
import squall.replication.Server;
import squall.server.config.Addresses;
import squall.server.host.config.ClusterFolder;
import squall.server.host.config.PrivateFiles;
import squall.worker.process.folders.WorkFolders;

/** One start of a local cluster. It launches the parts that are not running, and waits for them. */
final class LocalStart {
  private static final Set<String> STORE_KEYS =
      Set.of("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN");
  private static final Duration GRACE = Duration.ofSeconds(10);
  private static final String JAVA_OPTIONS = "SQUALL_JAVA_OPTS";

  /** These servers share their machine, so their heaps take only what they come to need. */
  private static final String GROWING_HEAP =
      "-XX:InitialRAMPercentage=0.5 -XX:MaxHeapFreeRatio=70 ";

  private final Terminal terminal;
  private final ClusterFolder files;
  private final boolean confine;
  private final Path workDir;
  private final String launcher = System.getProperty("squall.launcher", "");
  private final Map<LocalCluster.Part, Process> started = new LinkedHashMap<>();

  LocalStart(Terminal terminal, ClusterFolder files, boolean confine) throws IOException {
    this.terminal = terminal;
    this.files = files;
    this.confine = confine;
    Path inside = files.root().resolve("work");
    WorkFolders folders = new WorkFolders(terminal.environment());
    workDir = folders.objection(inside).flatMap(_ -> folders.standard()).orElse(inside);
  }

  LocalCluster run(int workers, int slots, List<LocalCluster.Worker> earlier)
      throws IOException, InterruptedException {
    if (launcher.isEmpty()) {
      throw CliException.usage(
          "Run this through the squall launcher, which it needs to start others.");
    }
    List<Server> servers = files.presentServers();
    checkPortsFree(
        servers.stream().filter(it -> Processes.running(plan(it, 0)).isEmpty()).toList());
    String urls = servers.stream().map(Server::url).collect(Collectors.joining(","));
    List<LocalCluster.Worker> wanted =
        IntStream.rangeClosed(1, workers)
            .mapToObj(number -> keptOrNew(plan(number, slots, urls), urls, earlier))
            .toList();
    Processes.stop(earlier.stream().filter(worker -> !wanted.contains(worker)).toList(), GRACE);
    PrivateFiles.createFolder(files.root().resolve("logs"));

    List<LocalCluster.Server> serverParts = new ArrayList<>();
    for (Server server : servers) {
      serverParts.add(plan(server, launch(plan(server, 0))));
    }
    // Written at each step, so that `down` finds what an interrupted `up` leaves.
    String own = Files.readString(files.adminToken()).strip();
    String last = LocalCluster.read(files.root()).map(LocalCluster::token).orElse(own);
    LocalCluster cluster = save(last, serverParts, earlier);
    Readiness readiness = new Readiness(terminal, this::checkNoneEnded);
    String token = awaitServers(readiness, cluster, own);
    offerStore(new LocalCluster(token, cluster.workerToken(), serverParts, earlier));

    List<LocalCluster.Worker> workerParts = new ArrayList<>();
    for (LocalCluster.Worker it : wanted) {
      workerParts.add(
          new LocalCluster.Worker(it.name(), launch(it), it.slots(), it.log(), it.command()));
    }
    cluster = save(token, serverParts, workerParts);
    readiness.awaitWorkers(cluster, this::hasLeft);
    for (LocalCluster.Worker worker : workerParts) {
      if (hasLeft(worker)) {
        terminal.note(worker.name() + " was told to leave. 'squall fleet' shows its drain.");
      }
    }
    return cluster;
  }

  /** Jobs without files need none, so the cluster comes up whatever the answer. */
  private void offerStore(LocalCluster cluster) {
    String url = "file://" + files.root().resolve("objects").toUri().getRawPath();
    try (SquallClient client = SquallClient.connect(cluster.connection())) {
      var request = SetStoreRequest.newBuilder().setUrl(url).setIfUnset(true).build();
      client.call(ObjectsGrpc.getSetStoreMethod(), request);
    } catch (SquallException e) {
      terminal.warn(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the first token that they accept. The folder's own may have been revoked. */
  private String awaitServers(Readiness readiness, LocalCluster cluster, String own)
      throws IOException, InterruptedException {
    String given = terminal.variable("SQUALL_TOKEN").map(String::strip).orElse(own);
    for (String token : ImmutableSet.of(own, given, cluster.token())) {
      try {
        readiness.awaitServers(
            new LocalCluster(token, cluster.workerToken(), cluster.servers(), cluster.workers()));
        return token;
      } catch (SquallException e) {
        if (e.code() != Status.Code.UNAUTHENTICATED) {
          throw e;
        }
      }
    }
    throw new CliException(
        ExitCode.UNAVAILABLE,
        "The servers are up, but refuse the token in %s. Put its successor there, and run this again."
            .formatted(files.adminToken()));
  }

  static void checkPortsFree(List<Server> servers) {
    for (Server server : servers) {
      for (HostAndPort address :
          List.of(Addresses.ofUrl(server), Addresses.hostAndPort(server.peerAddress()))) {
        try (ServerSocket trial = new ServerSocket()) {
          trial.setReuseAddress(true);
          trial.bind(new InetSocketAddress(address.getHost(), address.getPort()));
        } catch (IOException e) {
          throw CliException.usage(
              "Port %d cannot be used: %s. Stop what holds it, or give a new cluster another"
                  + " --port.",
              address.getPort(), e.getMessage());
        }
      }
    }
  }

  /** A running worker keeps its jobs, whichever release started it, and by whatever command. */
  private static LocalCluster.Worker keptOrNew(
      LocalCluster.Worker fresh, String urls, List<LocalCluster.Worker> earlier) {
    return earlier.stream()
        .filter(worker -> worker.name().equals(fresh.name()) && worker.slots() == fresh.slots())
        .filter(worker -> worker.command().contains(urls) && !Processes.running(worker).isEmpty())
        .findFirst()
        .orElse(fresh);
  }

  private LocalCluster.Server plan(Server server, long pid) {
    String name = server.name();
    List<String> command =
        List.of(launcher, "server", "--config", files.serverConfig(name).toString());
    return new LocalCluster.Server(
        name, server.url(), pid, files.data(name).toString(), log(name), command);
  }

  private LocalCluster.Worker plan(int number, int slots, String urls) {
    String name = "worker-" + number;
    List<String> command =
        Lists.newArrayList(
            launcher,
            "worker",
            "--name",
            name,
            "--slots",
            Integer.toString(slots),
            "--servers",
            urls,
            "--token-file",
            files.workerToken().toString(),
            "--no-cleaner", // It lies beside the servers' data, or else is a default folder.
            "--work-dir",
            workDir.toString());
    if (!confine) {
      command.add("--no-confine");
    }
    return new LocalCluster.Worker(name, 0, slots, log(name), command);
  }

  private String log(String name) {
    return files.root().resolve("logs").resolve(name + ".log").toString();
  }

  /** The pid of the part's process, which is started unless it runs already. */
  private long launch(LocalCluster.Part part) throws IOException {
    List<ProcessHandle> running = Processes.running(part);
    if (!running.isEmpty()) {
      return running.getFirst().pid();
    }
    Map<String, String> environment = new HashMap<>(terminal.environment());
    if (part instanceof LocalCluster.Server) {
      environment.put(JAVA_OPTIONS, GROWING_HEAP + environment.getOrDefault(JAVA_OPTIONS, ""));
    } else {
      environment.keySet().removeAll(STORE_KEYS);
    }
    Process process = Processes.start(part.command(), Path.of(part.log()), environment);
    started.put(part, process);
    return process.pid();
  }

  private LocalCluster save(
      String token, List<LocalCluster.Server> servers, List<LocalCluster.Worker> workers)
      throws IOException {
    LocalCluster cluster =
        new LocalCluster(token, Files.readString(files.workerToken()).strip(), servers, workers);
    cluster.write(files.root());
    return cluster;
  }

  /** If a part that this start launched has ended, stops the others and says why. */
  private void checkNoneEnded() throws IOException, InterruptedException {
    for (var entry : started.entrySet()) {
      if (!entry.getValue().isAlive() && !hasLeft(entry.getKey())) {
        Processes.stop(List.copyOf(started.keySet()), GRACE);
        LocalCluster.Part part = entry.getKey();
        throw new CliException(
            ExitCode.UNAVAILABLE,
            "%s ended with exit code %d, so the start was undone. The end of %s:\n%s"
                .formatted(part.name(), entry.getValue().exitValue(), part.log(), tail(part)));
      }
    }
  }

  /** A worker that is under a drain with --now exits with 0 as soon as it joins. */
  private boolean hasLeft(LocalCluster.Part part) {
    return part instanceof LocalCluster.Worker
        && started.entrySet().stream()
            .filter(entry -> entry.getKey().command().equals(part.command()))
            .anyMatch(entry -> !entry.getValue().isAlive() && entry.getValue().exitValue() == 0);
  }

  private static String tail(LocalCluster.Part part) throws IOException {
    ByteSource log = MoreFiles.asByteSource(Path.of(part.log()));
    return log.slice(Math.max(0, log.size() - 2_000), 2_000).asCharSource(UTF_8).read().strip();
  }
}
