package squall.cli.fleet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.FleetsGrpc;
import squall.api.ListQueuesReply;
import squall.api.ListQueuesRequest;
import squall.api.Queue;
import squall.api.SetQueueRequest;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.Converters;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Table;
import squall.cli.output.Text;
import squall.client.SquallClient;

@Command(
    description = {
      "Show who is using the fleet, or change a queue's share.",
      "Among jobs of equal priority, queues share slots by their weights."
    },
    footer = {
      "  squall queue",
      "  squall queue release --weight 4",
      "  squall queue licensed --max-running 200"
    })
final class QueueCommand extends ClientCommand {
  @Parameters(arity = "0..1", paramLabel = "NAME", description = "One queue.")
  private String name = "";

  @Option(
      names = "--weight",
      paramLabel = "N",
      converter = Converters.Positive.class,
      description = "Set its share against other queues. All start with 1.")
  private @Nullable Integer weight;

  @Option(
      names = "--max-running",
      paramLabel = "N",
      converter = Converters.Natural.class,
      description = "Set the most jobs that it may run at once; 0 lifts the cap.")
  private @Nullable Integer maxRunning;

  @Option(
      names = "--limit",
      paramLabel = "N",
      converter = Converters.Positive.class,
      description = "Show the busiest this many. Default: 100.")
  private int limit = 100;

  @Option(
      names = "--search",
      paramLabel = "TEXT",
      description = "Only queues with this in their name.")
  private String search = "";

  @Mixin private JsonOption json = new JsonOption();

  QueueCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    if (weight == null && maxRunning == null) {
      var request =
          ListQueuesRequest.newBuilder().setName(name).setLimit(limit).setSearch(search).build();
      ListQueuesReply reply = client.call(FleetsGrpc.getListQueuesMethod(), request);
      json.print(terminal, reply, () -> table(reply.getQueuesList()));
      if (reply.getTotal() > reply.getQueuesCount() && !json.wanted()) {
        terminal.note(
            Text.count(reply.getTotal() - reply.getQueuesCount())
                + " more are not shown. Use --limit or --search.");
      }
    } else {
      Queue queue = client.call(FleetsGrpc.getSetQueueMethod(), change());
      json.print(terminal, queue, () -> table(List.of(queue)));
    }
    return ExitCode.OK;
  }

  private SetQueueRequest change() {
    if (name.isEmpty()) {
      throw CliException.usage("Name the queue to change, as in: squall queue release --weight 4");
    }
    var request = SetQueueRequest.newBuilder().setName(name);
    if (weight != null) {
      request.setWeight(weight);
    }
    if (maxRunning != null) {
      request.setMaxRunning(maxRunning);
    }
    return request.build();
  }

  private static String table(List<Queue> queues) {
    Table table = new Table("QUEUE", "WEIGHT", "CAP", "QUEUED", "RUNNING", "SLOTS", "");
    for (Queue queue : queues) {
      table.row(
          queue.getName(),
          queue.getWeight(),
          queue.getMaxRunning() == 0 ? "-" : queue.getMaxRunning(),
          queue.getQueued(),
          queue.getRunning(),
          queue.getRunningSlots(),
          queue.getHeld() ? "held" : "");
    }
    return table.isEmpty() ? "No queue has unfinished jobs or settings." : table.toString();
  }
}
