package squall.cli.rig;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.cli.CliException;
import squall.rig.part.Processes;
import squall.rig.servers.LocalCluster;

/** Where the servers that the rig starts are to run, and where the rig itself is. */
final class ServerOptions {
  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Use four ports for each server from here, and one more. Default: free ones.")
  private int port;

  @Option(
      names = "--server-cpus",
      paramLabel = "LIST",
      split = "/",
      description = "Cores that the servers share, as 0-7, or take in turn, as 0-3/4-7/8-11.")
  private List<String> serverCpus = List.of();

  @Option(names = "--driver-cpus", paramLabel = "LIST", description = "Cores for the rig itself.")
  private @Nullable String driverCpus;

  @Option(
      names = "--server-java-opts",
      paramLabel = "FLAGS",
      description = "JVM flags for the servers alone.")
  private String javaOptions = "";

  boolean hasPort() {
    return port != 0;
  }

  LocalCluster.Options cluster(int servers, Duration lease, boolean tls, int partitions) {
    ScenarioOptions.atLeast("--port", port, 0);
    ScenarioOptions.atLeast("--partitions", partitions, 0);
    if (driverCpus != null && serverCpus.isEmpty()) {
      throw CliException.usage("With --driver-cpus give --server-cpus, or both share those cores.");
    }
    return new LocalCluster.Options(servers, lease, port, tls, partitions, serverCpus, javaOptions);
  }

  void pinRig() {
    if (driverCpus != null) {
      Processes.pinSelf(driverCpus);
    }
  }
}
