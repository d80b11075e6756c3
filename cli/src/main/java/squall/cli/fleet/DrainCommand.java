package squall.cli.fleet;

import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.FleetsGrpc;
import squall.api.Limits;
import squall.api.Machine;
import squall.api.SetFleetRequest;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.cli.watch.Outages;
import squall.client.SquallClient;

@Command(
    name = "drain",
    description = {
      "Give machines no more jobs.",
      "The drain also holds for matching machines that join later, until it is undone."
    },
    footer = {"  squall fleet drain worker-17 --wait", "  squall fleet drain zone=a --now"})
final class DrainCommand extends ClientCommand {
  @Mixin private MachineChoice machines = new MachineChoice();

  @Option(names = "--now", description = "Have them save, hand their jobs back and exit.")
  private boolean now;

  @Option(names = "--wait", description = "Return only when each is safe to stop, or has left.")
  private boolean waits;

  private final Set<String> silentServers = new HashSet<>();

  DrainCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws InterruptedException {
    var request = SetFleetRequest.newBuilder().setDrain(machines.drain().setNow(now)).build();
    int matching = read(client, 0).getTotal().getMachines();
    client.call(FleetsGrpc.getSetFleetMethod(), request);
    if (matching == 0) {
      terminal.warn("no connected machine matches " + machines + ".");
    }
    terminal.println("Draining " + Text.count(matching, "machine") + ".");
    if (waits) {
      new Outages(terminal)
          .readUntil(() -> noteSilence(read(client, Limits.ITEMS_IN_CALL)), this::allSafe);
      terminal.println("Safe to stop.");
    }
    return ExitCode.OK;
  }

  private Fleet read(SquallClient client, int listed) {
    var request = FleetRequest.newBuilder().putAllLabels(machines.labels()).setMachines(listed);
    return client.call(FleetsGrpc.getGetFleetMethod(), request.build());
  }

  private Fleet noteSilence(Fleet fleet) {
    for (String server : fleet.getSilentServersList()) {
      if (silentServers.add(server)) {
        terminal.note(
            ("Waiting for server %s, which is silent and may have some of these machines."
                    + " If it is gone for good: squall cluster remove %s --lost")
                .formatted(server, server));
      }
    }
    return fleet;
  }

  /** A machine that is not listed may be busy behind a server that did not answer. */
  private boolean allSafe(Fleet fleet) {
    return fleet.getSilentServersCount() == 0
        && fleet.getMachinesCount() == fleet.getTotal().getMachines()
        && fleet.getMachinesList().stream().allMatch(Machine::getSafeToStop);
  }
}
