package squall.cli.inspect;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import squall.api.ExplainReply;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.client.SquallClient;

@Command(
    description = "Say why a job or a sweep is waiting, and what would start it.",
    footer = "  squall explain $sweep:17")
final class ExplainCommand extends ClientCommand {
  @Parameters(paramLabel = "ID", description = "A job or a sweep.")
  private String id = "";

  @Mixin private JsonOption json = new JsonOption();

  ExplainCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    ExplainReply reply =
        client.call(JobsGrpc.getExplainMethod(), JobRequest.newBuilder().setId(id).build());
    json.print(terminal, reply, () -> Text.block(reply.getText()));
    return ExitCode.OK;
  }
}
