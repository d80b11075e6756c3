package squall.cli.act;

import picocli.CommandLine.Command;
import squall.api.ActRequest;
import squall.api.Verb;
import squall.cli.Terminal;

@Command(
    description = {"Let held jobs start."},
    footer = {"  squall release $sweep", "  squall release --queue nightly"})
final class ReleaseCommand extends ActCommand {

  ReleaseCommand(Terminal terminal) {
    super(terminal, "released");
  }

  @Override
  ActRequest.Builder action() {
    return ActRequest.newBuilder().setVerb(Verb.VERB_RELEASE);
  }
}
