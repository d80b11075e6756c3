package squall.rig.run;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.client.ConnectionSettings;
import squall.rig.fleet.FleetOptions;
import squall.rig.servers.LocalCluster;

/**
 * How to run a scenario.
 *
 * @param dir an empty folder for the run's logs and data
 */
public record RunOptions(Path dir, Cluster cluster, Hosts hosts, Limits limits) {
  /** The servers under test. */
  public sealed interface Cluster {}

  /** The rig makes them, on this machine. */
  public record NewCluster(LocalCluster.Options options) implements Cluster {}

  /**
   * They are running already.
   *
   * @param faultsFile where others say what they do to them
   */
  public record ExistingCluster(ConnectionSettings settings, @Nullable Path faultsFile)
      implements Cluster {}

  /** Where the rig's parts run. */
  public sealed interface Hosts {}

  /**
   * All on this machine, in more processes if they need that.
   *
   * @param partArguments the command line of such a process, but for what names its part
   * @param fleetParts 0 for as many as the fleet needs
   * @param clientParts 0 for as many as the load needs
   */
  public record ThisHost(
      FleetOptions fleet, List<String> partArguments, int fleetParts, int clientParts)
      implements Hosts {}

  /**
   * Others start them, anywhere.
   *
   * @param keepers whether there is a part beside each server
   */
  public record ManyHosts(
      InetSocketAddress listen,
      long startUnixMs,
      int fleetParts,
      int clientParts,
      boolean keepers,
      Duration clockSkew)
      implements Hosts {}

  /** Reasons to stop before the scenario does. */
  public record Limits(
      @Nullable Duration stopAfter, @Nullable String untilSource, @Nullable Path stopFile) {
    public static final Limits NONE = new Limits(null, null, null);
  }
}
