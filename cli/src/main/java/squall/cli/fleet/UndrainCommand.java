package squall.cli.fleet;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import squall.api.FleetsGrpc;
import squall.api.SetFleetRequest;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.client.SquallClient;

@Command(name = "undrain", description = "Undo a drain, named as it was given.")
final class UndrainCommand extends ClientCommand {
  @Mixin private MachineChoice machines = new MachineChoice();

  UndrainCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    var request = SetFleetRequest.newBuilder().setUndrain(machines.drain()).build();
    client.call(FleetsGrpc.getSetFleetMethod(), request);
    terminal.println("No longer draining " + Text.line(machines.toString()) + ".");
    return ExitCode.OK;
  }
}
