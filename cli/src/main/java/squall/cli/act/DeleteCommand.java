package squall.cli.act;

import picocli.CommandLine.Command;
import squall.api.ActRequest;
import squall.api.Verb;
import squall.cli.Terminal;

@Command(
    description = {
      "Forget submissions that have ended, and free their disk.",
      "This cannot be undone, so run 'squall export' first. Nothing is deleted otherwise."
    },
    footer = {"  squall export $sweep --out record.jsonl.gz && squall delete $sweep"})
final class DeleteCommand extends ActCommand {

  DeleteCommand(Terminal terminal) {
    super(terminal, "deleted");
  }

  @Override
  ActRequest.Builder action() {
    return ActRequest.newBuilder().setVerb(Verb.VERB_DELETE);
  }
}
