package squall.cli.fleet;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Parameters;
import squall.api.Drain;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.FleetsGrpc;
import squall.api.Hello;
import squall.cli.CliException;
import squall.cli.select.Pairs;
import squall.client.SquallClient;
import squall.client.SquallException;

/** One machine by its name, or all that have a label. */
final class MachineChoice {
  @Parameters(paramLabel = "MACHINE|K=V", description = "A machine's name, or a label.")
  private String choice = "";

  Drain.Builder drain() {
    if (choice.isBlank()) {
      throw CliException.usage("The machine's name is empty. Is a shell variable unset?");
    }
    return isLabel() ? Drain.newBuilder().setLabel(choice) : Drain.newBuilder().setMachine(choice);
  }

  /** The same machines, as a fleet request names them. */
  private Map<String, String> labels() {
    return isLabel() ? Pairs.parse("A label", List.of(choice)) : Map.of("name", choice);
  }

  /** Whether it names one machine, so that no other can match. */
  boolean isOne() {
    return !isLabel();
  }

  /** Whether that drain is the one that this names. */
  boolean names(Drain drain) {
    return drain().build().equals(drain.toBuilder().clearNow().build());
  }

  /** Whether a drain holds for any of these machines, of which {@code fleet} lists some. */
  boolean isCoveredBy(Drain drain, Fleet fleet) {
    return (isOne() && drain.getLabel().equals("name=" + choice))
        || fleet.getMachinesList().stream().anyMatch(it -> covers(drain, it.getHello()));
  }

  private static boolean covers(Drain drain, Hello hello) {
    return drain.getLabel().isEmpty()
        ? drain.getMachine().equals(hello.getWorker())
        : drain.getLabel().equals("name=" + hello.getWorker())
            || hello.getLabelsMap().entrySet().stream()
                .anyMatch(it -> drain.getLabel().equals(it.getKey() + "=" + it.getValue()));
  }

  /** Counts these machines, and lists up to that many. */
  Fleet read(SquallClient client, int listed) {
    var request = FleetRequest.newBuilder().putAllLabels(labels()).setMachines(listed);
    return client.call(FleetsGrpc.getGetFleetMethod(), request.build());
  }

  /** The same, or nothing in an outage, which drains themselves may well outlast. */
  Optional<Fleet> tryRead(SquallClient client, int listed) {
    try {
      return Optional.of(read(client, listed));
    } catch (SquallException e) {
      if (!e.isTemporary()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private boolean isLabel() {
    return choice.contains("=");
  }

  @Override
  public String toString() {
    return choice;
  }
}
