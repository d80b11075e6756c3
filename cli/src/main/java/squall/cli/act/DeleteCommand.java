package squall.cli.act;

import com.google.common.collect.Lists;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.AdminGrpc;
import squall.api.ClusterStatusRequest;
import squall.api.Ids;
import squall.api.JobsGrpc;
import squall.api.Selector;
import squall.api.Verb;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.client.SquallClient;
import squall.client.SquallException;

@Command(
    description = {
      "Forget submissions that have ended, and free their disk.",
      "This cannot be undone, so run 'squall export' first. Nothing is deleted otherwise.",
      "Jobs that were submitted in one call with the same settings must be named together.",
      "A rerun that has results goes only with its original, or after it."
    },
    footer = {
      "  squall export --queue nightly --out record.jsonl.gz && squall delete --from"
          + " record.jsonl.gz",
      "  squall delete $sweep",
      "  squall delete --queue scratch --older-than 30d"
    })
final class DeleteCommand extends ActCommand {

  /** A rerun has a higher ID than its original. */
  private static final Comparator<Selector> ORIGINALS_FIRST =
      Comparator.comparing(
          selector -> Ids.isSweep(selector.getId()) ? selector.getId() : "",
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));

  private static final int CALLS_AT_ONCE = 64;

  @Option(
      names = "--from",
      paramLabel = "FILE",
      description = "Delete just what this export holds, instead of an ID.")
  private @Nullable Path export;

  @Option(
      names = "--older-than",
      paramLabel = "DURATION",
      description = "Required with --queue: only what was submitted at least this long ago.")
  private @Nullable Duration olderThan;

  DeleteCommand(Terminal terminal) {
    super(terminal, "deleted");
  }

  @Override
  ActRequest.Builder action() {
    ActRequest.Builder request = ActRequest.newBuilder().setVerb(Verb.VERB_DELETE);
    return olderThan == null ? request : request.setOlderThanMs(olderThan.toMillis());
  }

  @Override
  protected int run(SquallClient client) throws IOException {
    if (export == null) {
      return super.run(client);
    }
    if (!selection.isEmpty() || olderThan != null) {
      throw CliException.usage("--from takes no ID, queue, filter or age: the export decides.");
    }
    var status = ClusterStatusRequest.getDefaultInstance();
    var cluster = client.call(AdminGrpc.getGetClusterMethod(), status);
    ExportedSubmissions exported = ExportedSubmissions.read(export, cluster);
    // One sweep at a time, since a rerun can go only after its original.
    long deleted =
        delete(client, exported, exported.sweeps(), 1)
            + delete(client, exported, exported.jobs(), CALLS_AT_ONCE);
    ActReply reply = ActReply.newBuilder().setChanged(deleted).build();
    json.print(terminal, reply, () -> export + ": deleted " + Text.count(deleted, "job"));
    return ExitCode.OK;
  }

  private long delete(
      SquallClient client, ExportedSubmissions exported, List<String> ids, int atOnce) {
    long deleted = 0;
    List<Selector> selectors = Lists.transform(ids, id -> Selector.newBuilder().setId(id).build());
    for (List<ActRequest> some : Lists.partition(requests(selectors), atOnce)) {
      var calls =
          some.stream()
              .map(exported::guard)
              .map(it -> client.callAsync(JobsGrpc.getActMethod(), it))
              .toList();
      deleted += calls.stream().mapToLong(DeleteCommand::changed).sum();
    }
    return deleted;
  }

  /** What is gone already is no error, so that a command which was cut short can be repeated. */
  private static long changed(Future<ActReply> call) {
    try {
      return SquallClient.await(call).getChanged();
    } catch (SquallException e) {
      if (e.code() != Status.Code.NOT_FOUND) {
        throw e;
      }
      return 0;
    }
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
