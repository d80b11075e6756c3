package squall.cli.act;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import squall.api.ActRequest;
import squall.api.Verb;
import squall.cli.Terminal;

@Command(
    description = {
      "Stop running jobs, and put them at the head of their line.",
      "A job with a checkpoint signal saves first. Any other resumes from its last checkpoint, or"
          + " starts again. It uses no retry."
    },
    footer = {
      "  squall requeue $sweep:17 --elsewhere",
      "  squall requeue $sweep --where suite=boot"
    })
final class RequeueCommand extends ActCommand {
  @Option(
      names = "--elsewhere",
      description = "Run each on another machine, unless no other could run it.")
  private boolean elsewhere;

  RequeueCommand(Terminal terminal) {
    super(terminal, "requeued");
  }

  @Override
  ActRequest.Builder action() {
    return ActRequest.newBuilder().setVerb(Verb.VERB_REQUEUE).setElsewhere(elsewhere);
  }
}
