package squall.cli.act;

import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import squall.api.ActRequest;
import squall.api.Ids;
import squall.api.JobChanges;
import squall.api.Selector;
import squall.api.Verb;
import squall.cli.CliException;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.cli.select.Selectors;
import squall.client.JobStates;
import squall.client.SquallClient;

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

  @Override
  Optional<String> doneInstead(SquallClient client, ActRequest request) {
    Selector selector = request.getSelector();
    if (!Ids.isSweep(selector.getId()) && Ids.sweepOf(selector.getId()).isEmpty()) {
      return Optional.empty();
    }
    JobChanges ofJobs = request.getChanges().toBuilder().clearDeadlineMs().build();
    if (ofJobs.equals(JobChanges.getDefaultInstance())) {
      return Optional.of("updated its deadline");
    }
    long ended = JobStates.ended(Selectors.count(client, selector));
    return ended == 0
        ? Optional.empty()
        : Optional.of("updated " + Text.count(ended, "ended job") + " for a later rerun");
  }
}
