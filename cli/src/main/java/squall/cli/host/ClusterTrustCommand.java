package squall.cli.host;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import squall.api.AdminGrpc;
import squall.api.TrustServerRequest;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.client.SquallClient;

@Command(
    name = "trust",
    description = {
      "Vouch that a running server's disk is not an old copy, so that it stops waiting.",
      "Nothing is declared lost. Trust in a restored disk can lose acknowledged work.",
      "If the disk came from another machine, first reboot that one or destroy its copy."
    },
    footer = "  squall cluster trust b")
final class ClusterTrustCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The server that waits, not the absent one.")
  private String name = "";

  ClusterTrustCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    client.call(
        AdminGrpc.getTrustServerMethod(), TrustServerRequest.newBuilder().setName(name).build());
    terminal.note(
        "Server "
            + name
            + " waits for no absent server. See 'squall cluster status' for others. If its disk"
            + " came from another machine, reboot that one or destroy its copy.");
    return ExitCode.OK;
  }
}
