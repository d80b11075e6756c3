package squall.server.host.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import squall.api.Durations;
import squall.replication.NodeConfig;
import squall.replication.Server;
import squall.server.config.Addresses;

/**
 * The settings that all servers of a cluster share.
 *
 * @param secret what servers prove to each other
 * @param backlogLimit 0 for none
 * @param servers whom a server asks first; the cluster itself keeps the current list
 */
public record ClusterConfig(
    String id,
    String secret,
    int partitions,
    int replicas,
    Duration lease,
    long backlogLimit,
    List<Server> servers) {
  public static final Duration DEFAULT_LEASE = Duration.ofSeconds(30);

  private static final String FORMAT = "1";
  private static final Duration MIN_LEASE = Duration.ofSeconds(5);
  private static final Duration MAX_LEASE = Duration.ofHours(1);

  public ClusterConfig {
    servers = List.copyOf(servers);
    checkArgument(!servers.isEmpty(), "A cluster needs at least one server.");
    checkArgument(id.matches("[\\w-]{1,64}"), "'%s' is not a cluster ID.", id);
    checkArgument(secret.matches("[\\w-]{16,}"), "The cluster's secret is too short or garbled.");
    checkArgument(
        lease.compareTo(MIN_LEASE) >= 0 && lease.compareTo(MAX_LEASE) <= 0,
        "A lease must last from 5s to 1h, not %s.",
        Durations.format(lease));
    checkArgument(backlogLimit >= 0, "The backlog limit cannot be negative. 0 means no limit.");
    checkApart(servers);
    var _ = new NodeConfig(id, servers.getFirst().name(), servers, partitions, replicas);
  }

  /** Shows a server that a caller can read its configuration, without sending the secret. */
  public String proof() {
    return Hashing.sha256().hashString("repair " + secret, UTF_8).toString();
  }

  /** A cluster that does not exist yet, with a random ID and secret. */
  public static ClusterConfig fresh(List<Server> servers, int partitions, int replicas) {
    return new ClusterConfig(
        randomHex(8), randomHex(32), partitions, replicas, DEFAULT_LEASE, 0, servers);
  }

  /**
   * Enough to spread evenly over the founders, and over twice as many. Every server sends to every
   * partition on each beat, so more would cost them all. See journal/nine-servers.md.
   */
  public static int defaultPartitions(int servers) {
    return servers * Math.max(2, Math.ceilDiv(12, servers));
  }

  public boolean tls() {
    return Addresses.usesTls(servers.getFirst());
  }

  /** As clients take them. */
  public String urls() {
    return servers.stream().map(Server::url).collect(joining(","));
  }

  public NodeConfig node(String name) {
    return new NodeConfig(id, name, servers, partitions, replicas);
  }

  public ClusterConfig withServers(List<Server> others) {
    return new ClusterConfig(id, secret, partitions, replicas, lease, backlogLimit, others);
  }

  public ClusterConfig withLimits(Duration newLease, long newBacklogLimit) {
    return new ClusterConfig(id, secret, partitions, replicas, newLease, newBacklogLimit, servers);
  }

  public static ClusterConfig read(NamedValues settings) {
    String format = settings.required("format", Function.identity());
    checkArgument(
        format.equals(FORMAT), "This config has format %s, and Squall reads %s.", format, FORMAT);
    return new ClusterConfig(
        settings.required("cluster_id", Function.identity()),
        settings.required("cluster_secret", Function.identity()),
        settings
            .required("partitions", NamedValues.between(1, NodeConfig.MAX_PARTITIONS))
            .intValue(),
        settings.required("replicas", NamedValues.between(1, 5)).intValue(),
        settings.optional("lease", Durations::parse).orElse(DEFAULT_LEASE),
        // A limit refuses a flood early, with a hint, so the backlog stays short; the gain was not
        // measured. Off, since no number fits every fleet, and short memory or disk refuses by
        // itself. Set it where callers can slow down. See journal/backlog-limit.md.
        settings.optional("backlog_limit", NamedValues.between(0, Long.MAX_VALUE)).orElse(0L),
        settings.tables("servers", ClusterConfig::readServer));
  }

  /** Holds only plain keys, so that an operator can add more at the end. */
  public String toToml() {
    return """
    # Keep these alike on all servers.
    %s

    # These must never change.
    format = %s
    cluster_id = "%s"
    cluster_secret = "%s"
    partitions = %s
    replicas = %s

    # Whom a server asks first. Use 'squall cluster add' and 'remove' to change the cluster.
    servers = [
    %s]
    """
        .formatted(
            String.join("\n", limitsToToml()),
            FORMAT,
            id,
            secret,
            partitions,
            replicas,
            servers.stream().map(ClusterConfig::toToml).collect(joining()));
  }

  List<String> limitsToToml() {
    long ms = lease.toMillis();
    return List.of(
        "lease = \"" + (ms % 1000 == 0 ? ms / 1000 + "s" : ms + "ms") + "\"",
        "backlog_limit = " + backlogLimit);
  }

  private static String toToml(Server server) {
    return "  { name = \"%s\", url = \"%s\", peer = \"%s\", zone = \"%s\" },\n"
        .formatted(server.name(), server.url(), server.peerAddress(), server.zone());
  }

  private static Server readServer(NamedValues table) {
    return new Server(
        table.required("name", Function.identity()),
        table.required("url", Function.identity()),
        table.required("peer", Function.identity()),
        table.optional("zone", Function.identity()).orElse(""));
  }

  private static String randomHex(int bytes) {
    byte[] bits = new byte[bytes];
    new SecureRandom().nextBytes(bits);
    return HexFormat.of().formatHex(bits);
  }

  private static void checkApart(List<Server> servers) {
    Set<String> taken = new HashSet<>();
    for (Server server : servers) {
      String address = Addresses.ofUrl(Addresses.checked(server)).toString();
      checkArgument(
          taken.add(address) && taken.add(server.peerAddress()),
          "Server %s, at %s with peers at %s, takes an address that is used already."
              + " Each server needs two ports.",
          server.name(),
          address,
          server.peerAddress());
      checkArgument(
          Addresses.usesTls(server) == Addresses.usesTls(servers.getFirst()),
          "Either all servers use https or none does.");
    }
  }

  @Override
  public String toString() {
    return "cluster " + id;
  }
}
