package squall.cli.fleet;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Fleet;
import squall.api.FleetsGrpc;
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
  private boolean notedAbsence;

  DrainCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws InterruptedException {
    var request = SetFleetRequest.newBuilder().setDrain(machines.drain().setNow(now)).build();
    Optional<Integer> matching = machines.tryRead(client, 0).map(it -> it.getTotal().getMachines());
    client.call(FleetsGrpc.getSetFleetMethod(), request);
    if (matching.equals(Optional.of(0))) {
      terminal.warn("no connected machine matches " + machines + ".");
    }
    String drained =
        matching.map(n -> Text.count(n, "machine")).orElse(Text.line(machines.toString()));
    terminal.println("Draining " + drained + ".");
    if (waits) {
      new Outages(terminal).readUntil(() -> noteSilence(machines.read(client, 0)), this::allSafe);
      terminal.println("Safe to stop.");
    }
    return ExitCode.OK;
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
    if (!notedAbsence && countedAreSafe(fleet) && mayMissOne(fleet)) {
      notedAbsence = true;
      terminal.note(
          "Waiting until leases would have run out, since such a machine may be out of touch with"
              + " its jobs still running.");
    }
    return fleet;
  }

  /** A machine that is not counted may be busy behind a server that did not answer. */
  private boolean allSafe(Fleet fleet) {
    return fleet.getSilentServersCount() == 0 && countedAreSafe(fleet) && !mayMissOne(fleet);
  }

  private static boolean countedAreSafe(Fleet fleet) {
    return fleet.getTotal().getSafeToStop() == fleet.getTotal().getMachines();
  }

  private boolean mayMissOne(Fleet fleet) {
    return fleet.getUnaccounted() && !(machines.isOne() && fleet.getTotal().getMachines() > 0);
  }
}
