package squall.cli.host;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.AdminGrpc;
import squall.api.SetHomeRegionRequest;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.client.SquallClient;

@Command(
    name = "home",
    description = {
      "Keep the partitions' leaders in one region, so that calls made there are quickest.",
      "A server's region is the first part of a zone that is written REGION/ZONE."
    },
    footer = "  squall cluster home eu-west")
final class ClusterHomeCommand extends ClientCommand {
  @Parameters(paramLabel = "REGION", arity = "0..1", description = "Where most callers are.")
  private String region = "";

  @Option(names = "--none", description = "Spread the leaders over all servers again.")
  private boolean none;

  ClusterHomeCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    if (none != region.isEmpty()) {
      throw CliException.usage("Give either a REGION or --none.");
    }
    client.call(
        AdminGrpc.getSetHomeRegionMethod(),
        SetHomeRegionRequest.newBuilder().setRegion(region).build());
    terminal.note(
        (none
                ? "The leaders now spread over all servers."
                : "The leaders now move to " + region + ".")
            + " See 'squall cluster status'.");
    return ExitCode.OK;
  }
}
