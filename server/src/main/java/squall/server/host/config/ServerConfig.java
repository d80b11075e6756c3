package squall.server.host.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import squall.api.Durations;
import squall.platform.real.PeerSettings;
import squall.replication.NodeConfig;
import squall.replication.Server;
import squall.replication.Tuning;
import squall.server.config.Addresses;
import squall.server.config.FrontConfig;

/**
 * All that one server is told, checked for agreement.
 *
 * @param tls null for plain connections
 * @param maxConnections 0 for as many as the open-file limit allows
 * @param openMetrics whether /metrics needs no token, which spares a scraper one; there is no gain
 *     to measure, and no journal entry. Off beyond loopback, since anyone could read the cluster's
 *     load. Turn it on where only trusted hosts reach the port
 * @param diskReserveBytes free space below which submissions are refused, so that jobs can end
 */
public record ServerConfig(
    Server self,
    ClusterConfig cluster,
    Path data,
    HostAndPort listen,
    HostAndPort peerListen,
    PeerSettings.@Nullable Tls tls,
    int maxConnections,
    boolean openMetrics,
    long diskReserveBytes,
    long heavySaveBytesPerSecond,
    Tuning tuning,
    String logFormat,
    String logLevel) {

  public static final long DEFAULT_DISK_RESERVE_BYTES = 1536L << 20;

  /** The version of all that servers say to each other. Raise it with any change to that. */
  public static final int PEER_PROTOCOL = 11;

  /** Throws IllegalArgumentException, with a message for the operator, if anything is amiss. */
  public static ServerConfig read(NamedValues settings) {
    ClusterConfig cluster = ClusterConfig.read(settings);
    Server self = settings.required("name", name -> find(cluster, name));
    HostAndPort listen = listen(settings, "listen", Addresses.ofUrl(self));
    ServerConfig config =
        new ServerConfig(
            self,
            cluster,
            settings.path("data").orElse(settings.besideFile("data")),
            listen,
            listen(settings, "peer_listen", Addresses.hostAndPort(self.peerAddress())),
            readTls(settings, cluster),
            settings
                .optional("max_connections", NamedValues.between(0, 1 << 24))
                .orElse(0L)
                .intValue(),
            settings
                .optional("open_metrics", NamedValues.truth())
                .orElse(Addresses.isLoopback(listen)),
            settings.optional("disk_reserve_mib", mebibytes(0)).orElse(DEFAULT_DISK_RESERVE_BYTES),
            settings
                .optional("checkpoint_mib_per_s", mebibytes(1))
                .orElse(FrontConfig.HEAVY_SAVE_BYTES_PER_SECOND),
            readTuning(settings),
            settings.optional("log_format", NamedValues.oneOf("text", "json")).orElse("text"),
            settings
                .optional("log_level", NamedValues.oneOf("debug", "info", "warn"))
                .orElse("info"));
    // Spares a cluster its certificates; what it saves in CPU was not measured for a whole
    // cluster. Off, since tokens and secrets would cross the network in the clear. Turn it on only
    // where something else encrypts that network. journal/peer-links.md has one link's figures.
    boolean allowPlaintext =
        settings.optional("allow_plaintext", NamedValues.truth()).orElse(false);
    settings.checkAllRead();
    config.checkPorts(allowPlaintext);
    return config;
  }

  public NodeConfig node() {
    return new NodeConfig(
        cluster.id(),
        self.name(),
        cluster.servers(),
        cluster.partitions(),
        cluster.replicas(),
        tuning);
  }

  public PeerSettings peers() {
    return new PeerSettings(
        cluster.id(),
        cluster.secret(),
        PEER_PROTOCOL,
        self.peerAddress(),
        peerListen.toString(),
        tls);
  }

  private void checkPorts(boolean allowPlaintext) {
    checkArgument(
        !listen.equals(peerListen),
        "listen and peer_listen are both %s. They must differ.",
        listen);
    for (HostAndPort address : new HostAndPort[] {listen, peerListen}) {
      checkArgument(
          tls != null || allowPlaintext || Addresses.isLoopback(address),
          "Listening on %s without TLS would show tokens and jobs to the network. Make the cluster"
              + " with --tls, or set allow_plaintext = true if that network is private.",
          address);
    }
  }

  private static HostAndPort listen(NamedValues settings, String key, HostAndPort advertised) {
    return settings.optional(key, Addresses::hostAndPort).orElse(Addresses.toListenOn(advertised));
  }

  private static PeerSettings.@Nullable Tls readTls(NamedValues settings, ClusterConfig cluster) {
    Optional<Path> certificate = settings.path("tls_certificate");
    Optional<Path> key = settings.path("tls_key");
    Optional<Path> authority = settings.path("tls_ca");
    if (!cluster.tls()) {
      checkArgument(
          certificate.or(() -> key).or(() -> authority).isEmpty(),
          "TLS files are set, but this cluster was made without TLS: its URLs begin with http://.");
      return null;
    }
    return new PeerSettings.Tls(
        certificate.orElseThrow(() -> missing("tls_certificate")),
        key.orElseThrow(() -> missing("tls_key")),
        authority.orElseThrow(() -> missing("tls_ca")));
  }

  private static Tuning readTuning(NamedValues settings) {
    Tuning usual = Tuning.DEFAULT;
    Function<String, Long> millis = text -> Durations.parse(text).toMillis();
    // It does nothing now, but a file that has it must not keep a server from starting.
    var _ = settings.optional("vote_out_after", millis);
    return new Tuning(
            settings.optional("replace_after", millis).orElse(usual.replaceMs()),
            usual.logKeepMs(),
            usual.logFloorBytes(),
            usual.logCapBytes(),
            usual.saveBytes(),
            settings
                .optional("repair_mib_per_s", mebibytes(1))
                .orElse(usual.snapshotBytesPerSecond()))
        .withLog(
            settings.optional("raft_log_keep", millis).orElse(usual.logKeepMs()),
            settings.optional("raft_log_mib", mebibytes(1)).orElse(usual.logCapBytes()));
  }

  private static Function<String, Long> mebibytes(int min) {
    return NamedValues.between(min, 1 << 24).andThen(mib -> mib << 20);
  }

  private static Server find(ClusterConfig cluster, String name) {
    return cluster.servers().stream()
        .filter(server -> server.name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("'" + name + "' is not among the servers."));
  }

  private static IllegalArgumentException missing(String key) {
    return new IllegalArgumentException("The config lacks the setting " + key + ".");
  }
}
