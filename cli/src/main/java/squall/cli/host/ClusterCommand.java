package squall.cli.host;

import picocli.CommandLine.Command;

@Command(
    description = "Make a cluster, see how it is, back it up, and add or remove servers.",
    subcommands = {
      ClusterInitCommand.class,
      ClusterStatusCommand.class,
      ClusterBackupCommand.class,
      ClusterAddCommand.class,
      ClusterHomeCommand.class,
      ClusterTrustCommand.class,
      ClusterRemoveCommand.class
    })
final class ClusterCommand {}
