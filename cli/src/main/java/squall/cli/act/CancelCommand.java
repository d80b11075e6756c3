package squall.cli.act;

import picocli.CommandLine.Command;
import squall.api.ActRequest;
import squall.api.Verb;
import squall.cli.Terminal;

@Command(
    description = {
      "Cancel jobs that have not ended.",
      "Running copies get TERM, then KILL after a grace period, with all their descendants."
    },
    footer = {
      "  squall cancel $sweep",
      "  squall cancel $sweep:1-100",
      "  squall cancel $sweep --where firmware=4.2"
    })
final class CancelCommand extends ActCommand {

  CancelCommand(Terminal terminal) {
    super(terminal, "cancelled");
  }

  @Override
  ActRequest.Builder action() {
    return ActRequest.newBuilder().setVerb(Verb.VERB_CANCEL);
  }
}
