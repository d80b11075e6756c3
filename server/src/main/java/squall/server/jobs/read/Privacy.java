package squall.server.jobs.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static squall.server.call.Refusal.Kind.FORBIDDEN;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.NOT_FOUND;
import static squall.server.jobs.input.Checks.quote;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.Input;
import squall.api.Job;
import squall.api.Limits;
import squall.api.Role;
import squall.api.Token;
import squall.core.model.ObjectName;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.ObjectsReply;
import squall.core.proto.SourceInQueues;
import squall.core.proto.Submit;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Rights;
import squall.server.store.PartitionRecords;

/**
 * A token reads variables' values, checkpoints and files only in the queues where it may submit.
 * One that may submit anywhere pays nothing for that. The checks run on the front's loop.
 */
public record Privacy(Finder finder) {
  /** Whether any queue is closed to it. */
  public static boolean limits(Token token) {
    return !mayRead(token, "");
  }

  static boolean mayRead(Token token, String queue) {
    return submits(token) && Rights.reaches(token, queue);
  }

  /** A service that no host guards has a caller with no role. */
  private static boolean submits(Token token) {
    Role role = token.getRole();
    return role == Role.ROLE_ADMIN || role == Role.ROLE_USER || role == Role.ROLE_UNSPECIFIED;
  }

  /** Makes a read of what a job or a sweep holds depend on its queue. */
  public <T> Supplier<CompletableFuture<T>> guard(
      Token token, String id, Supplier<CompletableFuture<T>> read) {
    return limits(token) ? () -> check(token, id).thenCompose(_ -> read.get()) : read;
  }

  /** A job's folder holds its inputs too, which may be the outputs of another queue. */
  public CompletableFuture<?> checkFolder(Token token, Job job) {
    requireQueue(token, job.getId(), job.getSpec().getQueue());
    return checkInputs(token, job.getSpec().getInputsList());
  }

  /** A job could print the outputs that it takes as inputs. */
  public CompletableFuture<Submit> checkInputs(Token token, Submit submit) {
    if (!limits(token)) {
      return completedFuture(submit);
    }
    List<Input> inputs =
        submit.getBatchesList().stream()
            .flatMap(batch -> batch.getHeader().getSpec().getInputsList().stream())
            .toList();
    return checkInputs(token, inputs).thenApply(_ -> submit);
  }

  public CompletableFuture<?> checkInputs(Token token, List<Input> inputs) {
    if (!limits(token)) {
      return completedFuture(true);
    }
    List<String> sources =
        inputs.stream().map(Input::getJob).filter(id -> !id.isEmpty()).distinct().toList();
    Checks.atMost("Dependencies in a submission", sources.size(), Limits.DEPENDENCIES);
    return Calls.all(sources.stream().map(id -> checkSource(token, id)).toList());
  }

  /** An upload of inputs is in the queues of the jobs that name it. */
  public CompletableFuture<?> checkObjects(Token token, List<ObjectName> names) {
    if (!limits(token)) {
      return completedFuture(true);
    }
    Map<String, ObjectName> byOwner = new TreeMap<>();
    names.forEach(name -> byOwner.put(name.folder(), name));
    return Calls.all(
        byOwner.values().stream()
            .map(
                name ->
                    name instanceof ObjectName.Leased leased
                        ? check(token, leased.job().toString())
                        : checkUpload(token, name))
            .toList());
  }

  private CompletableFuture<Boolean> checkSource(Token token, String id) {
    return completedFuture(id)
        .thenCompose(_ -> check(token, id))
        .exceptionallyCompose(
            failure ->
                failedFuture(
                    NOT_FOUND.explains(failure)
                        ? INVALID.because(
                            "An input is to come from %s, but no job or sweep has that ID."
                                .formatted(quote(id)))
                        : failure));
  }

  private CompletableFuture<Boolean> check(Token token, String id) {
    return finder
        .spec(Target.of(id, finder.partitionCount()))
        .thenApply(
            spec -> {
              requireQueue(token, id, spec.getQueue());
              return true;
            });
  }

  private static void requireQueue(Token token, String id, String queue) {
    if (!mayRead(token, queue)) {
      throw refusal(token, id + " is in " + quote(queue));
    }
  }

  private CompletableFuture<Boolean> checkUpload(Token token, ObjectName name) {
    PartitionRecords records = new PartitionRecords(finder.partitions());
    List<CompletableFuture<ObjectsReply>> asked = new ArrayList<>();
    for (String prefix : submits(token) ? Rights.prefixes(token) : List.<String>of()) {
      var use = SourceInQueues.newBuilder().setSource(name.folder()).setQueuePrefix(prefix);
      for (int each = 0; each < records.count(); each++) {
        asked.add(records.ask(each, ObjectsQuery.newBuilder().setUsedIn(use)));
      }
    }
    return Calls.all(asked)
        .thenApply(
            replies -> {
              if (replies.stream().noneMatch(reply -> reply.getYes(0))) {
                throw refusal(token, "no job there has the input " + quote(name.toString()));
              }
              return true;
            });
  }

  private static Refusal refusal(Token token, String but) {
    return FORBIDDEN.because(
        "The token %s reads files and checkpoints only in the queues where it may submit, and %s."
            .formatted(quote(token.getName()), but));
  }
}
