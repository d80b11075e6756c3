package squall.cli.act;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.ActRequest;
import squall.api.Selector;
import squall.api.Verb;
import squall.cli.Terminal;
import squall.cli.select.RerunsOption;

@Command(
    description = {
      "Let jobs that have already failed pass 'squall wait' and --after.",
      "They stay failed, and reports say who waived them and why. It covers the failures that the"
          + " same tests have had so far in reruns, and no later one. It cannot be undone."
    },
    footer = {
      "  squall waive $sweep --where test=test_usb --reason 'Known bug 4711'",
      "  squall waive $sweep:17 --reason 'The rig lost power'"
    })
final class WaiveCommand extends ActCommand {
  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      required = true,
      description = "Why these failures need not stop a release.")
  private String reason = "";

  @Option(
      names = "--loss",
      description =
          "Waive no failure, but accept that a lost server or disk may have taken reruns or"
              + " results of a sweep or queue.")
  private boolean loss;

  @Mixin private RerunsOption reruns = new RerunsOption();

  WaiveCommand(Terminal terminal) {
    super(terminal, "waived");
  }

  @Override
  String done() {
    return loss ? "waived the loss for" : super.done();
  }

  @Override
  ActRequest.Builder action() {
    return ActRequest.newBuilder()
        .setVerb(loss ? Verb.VERB_WAIVE_LOSS : Verb.VERB_WAIVE)
        .setReason(reason);
  }

  @Override
  List<ActRequest> requests(List<Selector> selectors) {
    return super.requests(loss ? selectors : selectors.stream().map(reruns::apply).toList());
  }
}
