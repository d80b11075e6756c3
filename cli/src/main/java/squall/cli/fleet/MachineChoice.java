package squall.cli.fleet;

import java.util.List;
import java.util.Map;
import picocli.CommandLine.Parameters;
import squall.api.Drain;
import squall.cli.CliException;
import squall.cli.select.Pairs;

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
  Map<String, String> labels() {
    return isLabel() ? Pairs.parse("A label", List.of(choice)) : Map.of("name", choice);
  }

  private boolean isLabel() {
    return choice.contains("=");
  }

  @Override
  public String toString() {
    return choice;
  }
}
