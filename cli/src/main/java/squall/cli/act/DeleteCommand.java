package squall.cli.act;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import squall.api.ActRequest;
import squall.api.Ids;
import squall.api.Selector;
import squall.api.Verb;
import squall.cli.Terminal;

@Command(
    description = {
      "Forget submissions that have ended, and free their disk.",
      "This cannot be undone, so run 'squall export' first. Nothing is deleted otherwise.",
      "Jobs that were submitted in one call with the same settings must be named together.",
      "A rerun that has results goes only with its original, or after it."
    },
    footer = {"  squall export $sweep --out record.jsonl.gz && squall delete $sweep"})
final class DeleteCommand extends ActCommand {

  /** A rerun has a higher ID than its original. */
  private static final Comparator<Selector> ORIGINALS_FIRST =
      Comparator.comparing(
          selector -> Ids.isSweep(selector.getId()) ? selector.getId() : "",
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));

  DeleteCommand(Terminal terminal) {
    super(terminal, "deleted");
  }

  @Override
  ActRequest.Builder action() {
    return ActRequest.newBuilder().setVerb(Verb.VERB_DELETE);
  }

  @Override
  List<ActRequest> requests(List<Selector> selectors) {
    Map<String, ActRequest.Builder> byBatch = new LinkedHashMap<>();
    for (Selector selector : selectors.stream().sorted(ORIGINALS_FIRST).toList()) {
      ActRequest.Builder request =
          byBatch.computeIfAbsent(Ids.batchOf(selector.getId()), _ -> action());
      if (request.hasSelector()) {
        request.addAlongWith(selector.getId());
      } else {
        request.setSelector(selector);
      }
    }
    return byBatch.values().stream().map(ActRequest.Builder::build).toList();
  }
}
