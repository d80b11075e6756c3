package squall.cli.act;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import squall.api.ActRequest;
import squall.api.JobChanges;
import squall.api.Verb;
import squall.cli.CliException;
import squall.cli.Terminal;

@Command(
    description = {
      "Change the settings of jobs that have not ended.",
      "They keep their IDs, checkpoints, places and dependants. It binds attempts that start later."
          + " A longer timeout, and more retries, also reach those that run."
    },
    footer = {
      "  squall update $sweep --timeout 2h",
      "  squall update $sweep --where suite=boot --memory 8G --require disk=fast",
      "  squall update $sweep --deadline 17:30"
    })
final class UpdateCommand extends ActCommand {
  @Mixin private ChangeOptions options = new ChangeOptions();

  UpdateCommand(Terminal terminal) {
    super(terminal, "updated");
  }

  @Override
  ActRequest.Builder action() {
    JobChanges changes = options.read();
    if (changes.equals(JobChanges.getDefaultInstance())) {
      throw CliException.usage(
          "Say what to change: --timeout, --memory, --slots, --retries, --require or --deadline.");
    }
    return ActRequest.newBuilder().setVerb(Verb.VERB_UPDATE).setChanges(changes);
  }
}
