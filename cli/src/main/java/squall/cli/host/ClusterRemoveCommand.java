package squall.cli.host;

import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.AdminGrpc;
import squall.api.ClusterStatus;
import squall.api.ClusterStatusRequest;
import squall.api.RemoveServerRequest;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.watch.Outages;
import squall.client.ClientOptions;
import squall.client.SquallClient;

@Command(
    name = "remove",
    description = {
      "Move a server's replicas to the others, and forget it.",
      "A change that is not safe is refused, with the reason."
    },
    footer = {"  squall cluster remove c --wait", "  squall cluster remove c --lost"})
final class ClusterRemoveCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The server.")
  private String name = "";

  /**
   * Ends the wait for a server that cannot hand its replicas over; the time saved was not measured.
   * Off, since whatever only that disk had is given up. Use it only when the disk is gone for good.
   * See journal/bugs/replicas-8.md.
   */
  @Option(
      names = "--lost",
      description = "It and its disk will never return, so nobody must wait for it.")
  private boolean lost;

  @Option(names = "--wait", description = "Return only when it holds nothing, and can be stopped.")
  private boolean wait;

  @Mixin private ConfigProofOption config = new ConfigProofOption();

  ClusterRemoveCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws IOException, InterruptedException {
    RemoveServerRequest removal =
        RemoveServerRequest.newBuilder()
            .setName(name)
            .setLost(lost)
            .setConfigProof(config.proof(terminal, connection()))
            .build();
    Optional<Views.View> judge =
        lost
            ? Views.hearing(name, connection().settings(), ClusterStatusCommand.read(client))
            : Optional.empty();
    if (judge.isEmpty()) {
      client.call(AdminGrpc.getRemoveServerMethod(), removal);
    } else {
      // Only a server that hears it can tell whether it runs with its data.
      try (SquallClient near =
          SquallClient.connect(judge.get().server(), ClientOptions.defaults())) {
        near.call(AdminGrpc.getRemoveServerMethod(), removal);
      }
    }
    terminal.note(
        lost
            ? "Server " + name + " is declared lost. Never start it on its old disk again."
            : "Server "
                + name
                + " is leaving. Keep it running while 'squall cluster status' lists it.");
    if (wait) {
      ClusterStatusRequest request = ClusterStatusRequest.newBuilder().setLeaving(name).build();
      new Outages(terminal)
          .readUntil(() -> client.call(AdminGrpc.getGetClusterMethod(), request), this::hasLeft);
      terminal.note("Server " + name + " has left. Stop it, and delete its folder.");
    }
    return ExitCode.OK;
  }

  private boolean hasLeft(ClusterStatus status) {
    return status.getServersList().stream().noneMatch(server -> server.getName().equals(name));
  }
}
