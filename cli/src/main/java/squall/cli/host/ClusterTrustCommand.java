package squall.cli.host;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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
      "Nothing is declared lost. Trust in a restored disk can lose acknowledged work."
    },
    footer = "  squall cluster trust b")
final class ClusterTrustCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The server that waits, not the absent one.")
  private String name = "";

  /**
   * Lets a moved disk be trusted at once; the time saved was not measured. Off, since the copy that
   * it left behind could come back and lose acknowledged jobs. Use it once that copy is destroyed,
   * or its machine rebooted. See journal/bugs/replicas-4.md.
   */
  @Option(
      names = "--moved",
      description =
          "The disk came from another machine or folder. You have destroyed the copy that it left"
              + " there, or rebooted that machine.")
  private boolean moved;

  /**
   * Gets a cluster serving that would otherwise wait for good; there is no gain to measure. Off,
   * since it gives up acknowledged work. Use it only when no better disk can return. See
   * journal/bugs/replicas-3.md.
   */
  @Option(
      names = "--accept-loss",
      description = "Go on although the disk is known to lack data. Acknowledged work may be lost.")
  private boolean acceptLoss;

  @Mixin private ConfigProofOption config = new ConfigProofOption();

  ClusterTrustCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws IOException {
    client.call(
        AdminGrpc.getTrustServerMethod(),
        TrustServerRequest.newBuilder()
            .setName(name)
            .setMoved(moved)
            .setConfigProof(config.proof(terminal, connection()))
            .setAcceptLoss(acceptLoss)
            .build());
    terminal.note(
        "Server " + name + " waits for no absent server. See 'squall cluster status' for others.");
    return ExitCode.OK;
  }
}
