package squall.cli.fleet;

import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import squall.api.Fleet;
import squall.api.FleetsGrpc;
import squall.api.Limits;
import squall.api.SetFleetRequest;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.client.SquallClient;

@Command(name = "undrain", description = "Undo a drain, named as it was given.")
final class UndrainCommand extends ClientCommand {
  private static final int NAMED_DRAINS = 5;

  @Mixin private MachineChoice machines = new MachineChoice();

  UndrainCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    var request = SetFleetRequest.newBuilder().setUndrain(machines.drain()).build();
    Optional<Fleet> before = machines.tryRead(client, Limits.ITEMS_IN_CALL);
    client.call(FleetsGrpc.getSetFleetMethod(), request);
    String choice = Text.line(machines.toString());
    if (before.isEmpty()) {
      terminal.println("Any drain of " + choice + " is undone. Other drains may still hold.");
      return ExitCode.OK;
    }
    boolean existed = before.get().getDrainsList().stream().anyMatch(machines::names);
    String others = otherDrains(before.get());
    if (others.isEmpty()) {
      terminal.println((existed ? "No longer draining " : "There was no drain of ") + choice + ".");
    } else if (existed) {
      terminal.println(
          "The drain of %s is undone, but that of %s still holds.".formatted(choice, others));
    } else {
      throw CliException.usage(
          "%s has no drain of its own, and stays under that of %s. Undo a drain as it was given.",
          choice, others);
    }
    return ExitCode.OK;
  }

  private String otherDrains(Fleet fleet) {
    return fleet.getDrainsList().stream()
        .filter(drain -> !machines.names(drain) && machines.isCoveredBy(drain, fleet))
        .limit(NAMED_DRAINS)
        .map(drain -> Text.line(drain.getMachine() + drain.getLabel()))
        .collect(Collectors.joining(", "));
  }
}
