package squall.cli.act;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import squall.api.ActRequest;
import squall.api.Verb;
import squall.cli.Terminal;

@Command(
    description = {
      "End running jobs as failed, such as those that hang.",
      "Their logs and outputs are kept as after a timeout, and they get no retry. They can be"
          + " waived or rerun. Queued jobs are left alone. It cannot be undone."
    },
    footer = "  squall fail $sweep:17 --reason 'Deadlock in the USB model'")
final class FailCommand extends ActCommand {
  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      required = true,
      description = "Why. Their results show it, with your token's name.")
  private String reason = "";

  FailCommand(Terminal terminal) {
    super(terminal, "failed");
  }

  @Override
  ActRequest.Builder action() {
    return ActRequest.newBuilder().setVerb(Verb.VERB_FAIL).setReason(reason);
  }
}
