package squall.cli.fleet;

import java.util.function.BiFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import squall.api.FleetsGrpc;
import squall.api.SetFleetRequest;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.client.SquallClient;

/** Turns one of the fleet's settings on or off. */
abstract class SwitchCommand extends ClientCommand {
  enum Position {
    ON,
    OFF
  }

  @Command(name = "brake", description = "Stop every job from starting. Running jobs go on.")
  static final class Brake extends SwitchCommand {
    Brake(Terminal terminal) {
      super(terminal, "The brake", SetFleetRequest.Builder::setBraked);
    }
  }

  @Command(
      name = "consolidate",
      description = "Let nearly empty machines hand checkpointing jobs to fuller ones and leave.")
  static final class Consolidate extends SwitchCommand {
    Consolidate(Terminal terminal) {
      super(terminal, "Consolidation", SetFleetRequest.Builder::setConsolidate);
    }
  }

  private final String subject;
  private final BiFunction<SetFleetRequest.Builder, Boolean, SetFleetRequest.Builder> setter;

  @Parameters(paramLabel = "on|off", description = "Turn it on or off.")
  private Position position = Position.OFF;

  SwitchCommand(
      Terminal terminal,
      String subject,
      BiFunction<SetFleetRequest.Builder, Boolean, SetFleetRequest.Builder> setter) {
    super(terminal);
    this.subject = subject;
    this.setter = setter;
  }

  @Override
  protected int run(SquallClient client) {
    var request = setter.apply(SetFleetRequest.newBuilder(), position == Position.ON);
    client.call(FleetsGrpc.getSetFleetMethod(), request.build());
    terminal.println(subject + " is " + Text.word(position) + ".");
    return ExitCode.OK;
  }
}
