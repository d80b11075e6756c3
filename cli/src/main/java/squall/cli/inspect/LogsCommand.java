package squall.cli.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.JobsGrpc;
import squall.api.LogsReply;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.JobText;
import squall.cli.output.Text;
import squall.cli.select.Selectors;
import squall.client.SquallClient;

@Command(
    description = "Print the end of a job's output, also while it runs.",
    footer = "  squall logs $sweep:17")
final class LogsCommand extends ClientCommand {
  @Parameters(paramLabel = "JOB", description = "A job's ID.")
  private String id = "";

  @Option(names = "--raw", description = "Keep colours and other control characters.")
  private boolean raw;

  @Mixin private JsonOption json = new JsonOption();

  LogsCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws IOException {
    LogsReply logs = client.call(JobsGrpc.getGetLogsMethod(), Selectors.job(id));
    if (json.wanted()) {
      terminal.printJson(logs);
    } else if (logs.getOutput().isEmpty()) {
      terminal.note(id + " has no output. State: " + JobText.state(client.job(id)) + ".");
    } else {
      terminal.out().write((raw ? logs.getOutput() : Text.block(logs.getOutput())).getBytes(UTF_8));
    }
    return ExitCode.OK;
  }
}
