package squall.cli.fleet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.FleetsGrpc;
import squall.api.ListPoolsReply;
import squall.api.ListPoolsRequest;
import squall.api.Pool;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.Converters;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Table;
import squall.client.SquallClient;

@Command(
    description = {
      "Show, make or resize a pool of counted things, such as licences.",
      "Each job that was submitted with --pool takes one while it runs, whatever its queue."
    },
    footer = {"  squall pool matlab --size 40", "  squall pool"})
final class PoolCommand extends ClientCommand {
  @Parameters(arity = "0..1", paramLabel = "NAME", description = "One pool.")
  private String name = "";

  @Option(
      names = "--size",
      paramLabel = "N",
      converter = Converters.Natural.class,
      description =
          "Set the most jobs that may run at once. Those that run go on. 0 removes the pool.")
  private @Nullable Integer size;

  @Mixin private JsonOption json = new JsonOption();

  PoolCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    if (size == null) {
      var request = ListPoolsRequest.newBuilder().setName(name).build();
      ListPoolsReply reply = client.call(FleetsGrpc.getListPoolsMethod(), request);
      if (reply.getPoolsCount() == 0 && !name.isEmpty()) {
        throw CliException.usage("There is no pool '%s'. --size N makes it.", name);
      }
      json.print(terminal, reply, () -> table(reply.getPoolsList()));
    } else if (name.isEmpty()) {
      throw CliException.usage("Name the pool, as in: squall pool matlab --size 40");
    } else {
      Pool pool = client.setPool(name, size);
      json.print(terminal, pool, () -> table(List.of(pool)));
    }
    return ExitCode.OK;
  }

  private static String table(List<Pool> pools) {
    Table table = new Table("POOL", "SIZE", "RUNNING", "WAITING");
    pools.forEach(
        pool -> table.row(pool.getName(), pool.getSize(), pool.getRunning(), pool.getWaiting()));
    return table.isEmpty() ? "There are no pools." : table.toString();
  }
}
