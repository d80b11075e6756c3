package squall.cli.act;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Counts;
import squall.api.JobsGrpc;
import squall.api.Selector;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.JobText;
import squall.cli.output.Text;
import squall.cli.select.Selection;
import squall.cli.select.Selectors;
import squall.client.SquallClient;

/** A command that does one thing to the selected jobs, and says how many it changed. */
abstract class ActCommand extends ClientCommand {
  private final String done;

  @Mixin Selection selection = new Selection();
  @Mixin JsonOption json = new JsonOption();

  /** {@code done} is the verb in the past tense. */
  ActCommand(Terminal terminal, String done) {
    super(terminal);
    this.done = done;
  }

  String done() {
    return done;
  }

  /** The request, without its selector. */
  abstract ActRequest.Builder action();

  /** One request for each selector, unless a command has to join some. */
  List<ActRequest> requests(List<Selector> selectors) {
    return selectors.stream().map(selector -> action().setSelector(selector).build()).toList();
  }

  /** What a request has done, though it changed no job. */
  Optional<String> doneInstead(SquallClient client, ActRequest request) {
    return Optional.empty();
  }

  @Override
  protected int run(SquallClient client) throws IOException {
    for (ActRequest request : requests(selection.each())) {
      Selector selector = request.getSelector();
      ActReply reply = client.call(JobsGrpc.getActMethod(), request);
      Optional<String> instead =
          reply.getChanged() == 0 ? doneInstead(client, request) : Optional.empty();
      String said = instead.orElse(done() + " " + Text.count(reply.getChanged(), "job"));
      if (reply.getOwnOnly()) {
        terminal.note("This token acts only on its own jobs. The rest of the queue is as it was.");
      } else if (reply.getChanged() == 0 && instead.isEmpty()) {
        whyNone(client, selector).ifPresent(terminal::note);
      }
      json.print(terminal, reply, () -> Selectors.arguments(selector) + ": " + said);
    }
    return ExitCode.OK;
  }

  /** A slip in a filter must not look like a job well done. */
  private static Optional<String> whyNone(SquallClient client, Selector selector) {
    if (Selectors.isOneJob(selector)) {
      return Optional.of("Its state is: " + JobText.state(client.job(selector.getId())) + ".");
    }
    if (!Selectors.isNarrowed(selector)) {
      return Optional.empty();
    }
    Counts counts = Selectors.count(client, selector);
    return Optional.of(
        counts.getTotal() == 0
            ? "No job matches. 'squall list' with the ID shows what jobs have."
            : "That selects " + JobText.counts(counts) + ".");
  }
}
