package squall.cli.act;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import squall.api.ActRequest;
import squall.api.Verb;
import squall.cli.Terminal;

@Command(
    description = {"Change the priority of jobs."},
    footer = {"  squall prioritize $sweep --where suite=boot --priority 10"})
final class PrioritizeCommand extends ActCommand {
  @Option(
      names = {"--priority", "--to"},
      required = true,
      paramLabel = "N",
      description = "The new priority. Higher starts first.")
  private int priority;

  PrioritizeCommand(Terminal terminal) {
    super(terminal, "reprioritised");
  }

  @Override
  ActRequest.Builder action() {
    return ActRequest.newBuilder().setVerb(Verb.VERB_PRIORITIZE).setPriority(priority);
  }
}
