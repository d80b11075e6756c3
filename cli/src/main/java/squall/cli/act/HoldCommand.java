package squall.cli.act;

import picocli.CommandLine.Command;
import squall.api.ActRequest;
import squall.api.Verb;
import squall.cli.Terminal;

@Command(
    description = {
      "Keep queued jobs from starting.",
      "Running jobs go on. Holding a whole queue also holds the jobs that join it later."
    },
    footer = {"  squall hold $sweep --where suite=slow", "  squall hold --queue nightly"})
final class HoldCommand extends ActCommand {

  HoldCommand(Terminal terminal) {
    super(terminal, "held");
  }

  @Override
  ActRequest.Builder action() {
    return ActRequest.newBuilder().setVerb(Verb.VERB_HOLD);
  }
}
