package squall.cli.fleet;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.FleetsGrpc;
import squall.cli.ClientCommand;
import squall.cli.Converters;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.select.Pairs;
import squall.client.SquallClient;

@Command(
    description = "Show machines and slots, or drain, brake or consolidate the fleet.",
    subcommands = {
      DrainCommand.class,
      UndrainCommand.class,
      SwitchCommand.Brake.class,
      SwitchCommand.Consolidate.class
    },
    footer = {
      "  squall fleet --label zone=a",
      "  squall fleet --json | jq .machineHours",
      "  squall fleet drain worker-17 --wait"
    })
final class FleetCommand extends ClientCommand {
  @Option(
      names = "--label",
      paramLabel = "K=V",
      description = "Only machines with this label. The key 'name' is a machine's name.")
  private List<String> labels = new ArrayList<>();

  @Option(
      names = "--machines",
      paramLabel = "N",
      converter = Converters.Natural.class,
      description = "List this many machines, those that need attention first. Default: 20.")
  private int machines = 20;

  @Mixin private JsonOption json = new JsonOption();

  FleetCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    var request =
        FleetRequest.newBuilder()
            .setMachines(machines)
            .putAllLabels(Pairs.parse("--label", labels));
    Fleet fleet = client.call(FleetsGrpc.getGetFleetMethod(), request.build());
    json.print(terminal, fleet, () -> FleetView.of(fleet));
    return ExitCode.OK;
  }
}
