package squall.server.host;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ServerServiceDefinition;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.Leaders;
import squall.api.MemberQuestion;
import squall.platform.Loop;
import squall.platform.real.LibraryFolder;
import squall.platform.real.RealPlatform;
import squall.replication.Cluster;
import squall.replication.Node;
import squall.replication.Server;
import squall.replication.wire.CommitPosition;
import squall.server.config.FrontConfig;
import squall.server.config.Thresholds;
import squall.server.front.Front;
import squall.server.host.config.PrivateFiles;
import squall.server.host.config.ServerConfig;
import squall.server.host.http.ApiServer;
import squall.server.host.security.TlsFiles;
import squall.server.host.security.Tokens;
import squall.server.host.sso.SignIn;
import squall.server.host.transport.LentLoops;
import squall.server.host.transport.OpenFiles;
import squall.server.store.StoreAccess;
import squall.server.webhooks.HttpPoster;

/** One server process: its replicas and its front, on real threads, disks and sockets. */
public final class SquallServer {
  private static final Logger LOG = LoggerFactory.getLogger(SquallServer.class);
  private static final long WATCH_MS = 100;
  private static final Pattern CALL_LOOPS = Pattern.compile("front|replicas-.*");
  private static final Duration HAND_OVER = Duration.ofSeconds(3);
  private static final Duration LAST_CALLS = Duration.ofSeconds(2);

  /**
   * A busy processor is shared equally among threads. With fewer loops than this, a small server
   * takes in a dead one's workers too slowly for their leases. With many more, its replicas starve.
   */
  private static final int LEAST_WORKER_LOOPS = 3;

  private final ServerConfig config;
  private final RealPlatform platform;
  private final Loop loop;
  private final Node node;
  private final Front front;
  private final Tokens tokens;
  private final ApiServer api;

  /** Nothing is short of room until the node has measured it. */
  private volatile boolean diskLow;

  private volatile long workersWaitMs;
  private volatile boolean stopping;
  private boolean announced;
  private String loggedOutside = "";

  private SquallServer(ServerConfig config, @Nullable TlsFiles tls, RealPlatform platform)
      throws IOException {
    this.config = config;
    this.platform = platform;
    FrontConfig frontConfig =
        new FrontConfig(
            Math.toIntExact(config.cluster().lease().toMillis()),
            config.cluster().backlogLimit(),
            shareOfHeap(512 << 20),
            Runtime.getRuntime().maxMemory(),
            config.heavySaveBytesPerSecond(),
            Thresholds.DEFAULT.withConnections(maxConnections(config)));
    Divergences divergences = new Divergences(config.self().name());
    node =
        Node.open(
            platform,
            config.node(),
            Front.machines(
                config.cluster().partitions(),
                frontConfig.leaseMs(),
                () -> diskLow,
                () -> workersWaitMs,
                divergences));
    node.setDiskReserve(config.diskReserveBytes());
    platform.setDiskReserve(config.diskReserveBytes());
    loop = node.onClusterTime(platform.newLoop("host"));
    front =
        Front.start(
                node.onClusterTime(platform.newBusyLoop("front")),
                node,
                frontConfig,
                StoreAccess.real(
                    config.cluster().id(),
                    positions(config, Integer.MAX_VALUE, node::answeredPositions)),
                new HttpPoster(node::timeMs))
            .join();
    tokens = new Tokens(node, loop);
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    api = new ApiServer(apiOptions(config, tls, platform.cores()), threads(), tokens, registry);

    List<ServerServiceDefinition> services = new ArrayList<>();
    front.services().forEach(service -> services.add(service.bindService()));
    services.add(
        new AdminService(
                node,
                tokens,
                loop,
                config.cluster(),
                config.tls() == null ? "" : Files.readString(config.tls().authority()),
                api::workers,
                divergences,
                front.objects().pins())
            .bindService());
    SignIn signIn = new SignIn(node, tokens, loop);
    services.add(signIn.service().bindService());
    api.offer(signIn);
    new Metrics(registry).addAll(platform, node, front.fleets(), divergences, tls);
    api.checkPositions(positions(config, SignedPositions.FOR_CALLERS_BYTES, node::seenPositions));
    api.start(services, () -> node.healthy() && !shouldBeAvoided());
    // Last, since on a starved server catching up would leave this thread little of the processor.
    node.join();
  }

  private SignedPositions positions(
      ServerConfig config, int maxBytes, Supplier<List<CommitPosition>> seen) {
    return new SignedPositions(
        config.cluster().secret(), maxBytes, loop::nowMs, seen, node::requirePosition);
  }

  /** Returns once the server listens, which is before it has caught up. */
  public static SquallServer start(ServerConfig config) throws IOException {
    TlsFiles tls = config.tls() == null ? null : TlsFiles.load(config.tls());
    LibraryFolder.choose(PrivateFiles.createFolder(config.data()));
    RealPlatform platform = new RealPlatform(config.data(), config.peers());
    SquallServer server;
    try {
      server = new SquallServer(config, tls, platform);
    } catch (IOException | RuntimeException e) {
      platform.close();
      throw e;
    }
    LOG.info(
        "Server {} of cluster {} listens on {}, with its data in {}",
        config.self().name(),
        config.cluster().id(),
        config.listen(),
        config.data());
    server.loop.execute(server::watch);
    return server;
  }

  /** Whether a spare has taken this server's place, and others hold all that it had. */
  public boolean superseded() {
    return node.superseded();
  }

  /** What to ask the cluster while this server hears none of the peers that it knows. */
  public Optional<MemberQuestion> question() {
    int others = node.members().size() - 1;
    return others == 0 || node.unreachableServers() < others
        ? Optional.empty()
        : Optional.of(
            MemberQuestion.newBuilder()
                .setClusterId(config.cluster().id())
                .setName(node.self())
                .setVersion(node.directoryVersion())
                .build());
  }

  /** Of the other servers, as last heard. */
  public List<String> othersUrls() {
    return node.listed().stream()
        .filter(server -> !server.name().equals(node.self()))
        .map(Server::url)
        .toList();
  }

  /** Runs this process's command again in its place. */
  public void restart(String reason) {
    platform.restart(reason, null);
  }

  /** Sends leadership and workers elsewhere, lets the calls in hand end, and lets go of all. */
  public void stop() {
    LOG.info("Stopping");
    stopping = true;
    api.setAvoided(true);
    front.moveWorkers();
    CountDownLatch handedOver = new CountDownLatch(1);
    node.handOver(HAND_OVER.toMillis(), loop, handedOver::countDown);
    var _ = Uninterruptibles.awaitUninterruptibly(handedOver, HAND_OVER.plusSeconds(1));
    api.drain(LAST_CALLS);
    api.close();
    try {
      platform.close();
    } catch (IOException e) {
      LOG.warn("Could not let go of {}", config.data(), e);
    }
    LOG.info("Stopped");
  }

  private void watch() {
    tokens.keepFresh();
    api.expelRevoked();
    api.advertise(node.members().stream().map(Cluster.Member::url).toList());
    api.advertise(
        new Leaders(IntStream.range(0, node.partitions()).mapToObj(node::leadersUrl).toList()));
    // A stutter is over too soon for a health check, which might have the machine replaced.
    api.setAvoided(shouldBeAvoided() || node.stutters() || node.isFarFromLeaders());
    workersWaitMs = Math.max(api.workersWaitMs(), front.workersWaitMs());
    watchDisk();
    String outside = node.whyOutside().orElse("");
    if (!outside.isEmpty() && !outside.equals(loggedOutside)) {
      LOG.warn("{}", outside);
    }
    loggedOutside = outside;
    if (!announced && node.caughtUp()) {
      announced = true;
      api.caughtUp();
      LOG.info("Caught up, and serving at {}", config.self().url());
    }
    loop.schedule(WATCH_MS, this::watch);
  }

  private boolean shouldBeAvoided() {
    return stopping || node.isSlow();
  }

  /** It must not touch the disk, which may hang: every change waits for this loop. */
  private void watchDisk() {
    long free = node.freeDiskBytes();
    boolean low = node.diskFull() || free < config.diskReserveBytes();
    if (low && !diskLow) {
      String why = node.diskFault().orElse("only %d MiB is free".formatted(free >> 20));
      LOG.warn("Refusing submissions, because of the disk of {}: {}", config.data(), why);
    } else if (diskLow && !low) {
      LOG.info("The disk has room, and can be written");
    }
    diskLow = low;
  }

  private ApiServer.Threads threads() {
    return new ApiServer.Threads(
        platform.loops().stream()
            .filter(each -> CALL_LOOPS.matcher(each.name()).matches())
            .toList(),
        platform.newBackgroundLoop("pages"),
        front::entryMs,
        new LentLoops(loop));
  }

  private static int maxConnections(ServerConfig config) {
    long files = OpenFiles.limit();
    int room = OpenFiles.roomUnder(files);
    if (config.maxConnections() > room) {
      throw new IllegalArgumentException(
          "max_connections is %d, but the limit of %d open files leaves room for %d."
              .formatted(config.maxConnections(), files, room));
    }
    return config.maxConnections() == 0 ? room : config.maxConnections();
  }

  private static ApiServer.Options apiOptions(
      ServerConfig config, @Nullable TlsFiles tls, int cores) {
    int loops = Math.clamp(cores / 2, 1, 8);
    return new ApiServer.Options(
        config.listen(),
        tls,
        Math.max(LEAST_WORKER_LOOPS, loops),
        loops,
        maxConnections(config),
        shareOfHeap(1 << 30) / 2,
        // Most of these wait outside the heap, where the JVM allows as much again.
        Runtime.getRuntime().maxMemory() / 5,
        config.openMetrics());
  }

  /** Requests are held several times over on their way in, so each buffer gets a small share. */
  private static long shareOfHeap(long atMost) {
    return Math.min(atMost, Runtime.getRuntime().maxMemory() / 10);
  }
}
