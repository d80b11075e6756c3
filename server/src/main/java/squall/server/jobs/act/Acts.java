package squall.server.jobs.act;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.board.Board.POLICY_HOME;
import static squall.server.call.Refusal.Kind.CONFLICT;
import static squall.server.call.Refusal.Kind.INVALID;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Exported;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.Selector;
import squall.api.Token;
import squall.api.Verb;
import squall.core.filter.Fold;
import squall.core.model.BatchIds;
import squall.core.model.Changes;
import squall.core.model.JobId;
import squall.core.proto.ActOnBatch;
import squall.core.proto.ExportedPart;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Part;
import squall.server.FrontParts;
import squall.server.call.Ages;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.chores.OutboxRelay;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Repeats;
import squall.server.jobs.find.Standing;
import squall.server.jobs.find.Standings;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.IdempotencyKeys;
import squall.server.jobs.input.Specs;

/**
 * Cancels, holds, releases, reprioritises, waives and deletes jobs, and leaves a record of who did.
 */
public record Acts(FrontParts parts, Finder finder, OutboxRelay relay) {

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<ActReply>> act(ActRequest request, Token token) {
    ValidatedAction action = ValidatedAction.of(request, token, finder.partitionCount());
    return () ->
        (action.target().batch() == 0 ? onQueue(action) : onBatch(action))
            .thenApply(
                changed ->
                    ActReply.newBuilder()
                        .setChanged(changed)
                        .setOwnOnly(action.isHeldToOwnJobs())
                        .build());
  }

  /** Likewise. A cancel is final, so it is harmless to repeat even with no key. */
  public Supplier<CompletableFuture<Job>> cancelJob(String text, Token token) {
    JobId id = finder.jobId(text);
    ActRequest.Builder request =
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_CANCEL)
            .setSelector(Selector.newBuilder().setId(text));
    ValidatedAction action = ValidatedAction.of(request.build(), token, finder.partitionCount());
    return () ->
        finder
            .job(id, false)
            .thenCompose(
                job -> {
                  action.checkRights(job.getSpec(), job.getSubmittedBy());
                  return !JobCounts.hasEnded(job)
                      ? send(keyed(action), job.getSpec(), ActOnBatch.newBuilder())
                          .thenCompose(_ -> Calls.afterSaving(finder.job(id, false)))
                      : completedFuture(job);
                });
  }

  private CompletableFuture<Long> onQueue(ValidatedAction action) {
    String queue = action.target().scope().getQueue();
    if (action.act().getOlderThanMs() > 0) {
      Ages.requireKnown(parts.cluster());
    }
    if (action.act().getVerb() == Verb.VERB_HOLD && action.isWhole()) {
      parts.memory().checkRoomForSettings(parts.board().queue(queue));
    }
    if (changesNeeds(action)) {
      parts.memory().checkRoomForLane();
    }
    CompletableFuture<OrderReply> checked =
        new SparingKeys(finder, action.target())
            .check()
            .thenApply(_ -> OrderReply.getDefaultInstance());
    return Repeats.orFirstReply(checked, finder, POLICY_HOME, action.stamp())
        .thenCompose(
            _ -> Calls.afterSaving(new QueueAct(parts, finder, relay, keyed(action)).run()));
  }

  private CompletableFuture<Long> onBatch(ValidatedAction action) {
    Target target = action.target();
    CompletableFuture<OrderReply> attempt =
        permitted(action)
            .thenCompose(
                spec -> {
                  if (action.act().getVerb() == Verb.VERB_REQUEUE && spec.getAtMostOnce()) {
                    throw startsOnce(target);
                  }
                  if (action.act().hasChanges()) {
                    Specs.checkChanges(action.act().getChanges(), spec);
                  }
                  if (action.act().getVerb() == Verb.VERB_PRIORITIZE || changesNeeds(action)) {
                    parts.memory().checkRoomForLane();
                  }
                  return checkNamed(action)
                      .thenCompose(_ -> tellHomeOfLosses(action))
                      .thenCompose(_ -> checkEnded(action))
                      .thenCompose(act -> withExport(action, act))
                      .thenCompose(act -> send(keyed(action), spec, act));
                });
    return Repeats.orFirstReply(attempt, finder, partition(target), action.stamp())
        .thenCompose(reply -> changed(partition(target), accepted(reply, target)));
  }

  /** The settings of the job or sweep, if it exists and the token may do this to it. */
  private CompletableFuture<JobSpec> permitted(ValidatedAction action) {
    return finder
        .submission(action.target())
        .thenApply(
            it -> {
              action.checkRights(it.spec(), it.by());
              return it.spec();
            });
  }

  private static boolean changesNeeds(ValidatedAction action) {
    return !Changes.needs(action.act().getChanges()).equals(Changes.NONE);
  }

  /** A part takes no waiver that its home sent before it had heard of the loss. */
  private CompletableFuture<?> tellHomeOfLosses(ValidatedAction action) {
    long sweep = action.target().batch();
    return action.act().getVerb() == Verb.VERB_WAIVE_LOSS && BatchIds.isSpread(sweep)
        ? relay.collect(BatchIds.home(sweep))
        : completedFuture(true);
  }

  /**
   * A spread sweep's home sees only its own part. Ended jobs stay so, and the home refuses a delete
   * if there is a rerun that this read has not seen.
   */
  private CompletableFuture<ActOnBatch.Builder> checkEnded(ValidatedAction action) {
    Target target = action.target();
    if (action.act().getVerb() != Verb.VERB_DELETE || !target.isSweep()) {
      return completedFuture(ActOnBatch.newBuilder());
    }
    return Standings.COUNTS
        .read(finder, target.batch())
        .thenCompose(sweep -> checkSettled(sweep, target))
        .thenCompose(
            sweep ->
                sweep
                    .settledThrough(finder)
                    .thenApply(
                        settled -> {
                          if (settled.isEmpty()) {
                            throw sweep.awaitsWaiver() ? unwaived(target) : unfinished(target);
                          }
                          return ActOnBatch.newBuilder()
                              .setAllCancelled(sweep.leftNoResult())
                              .setSettledThrough(settled.getAsLong());
                        }));
  }

  /** This passes within a lease's time, so clients are told to try again. */
  private CompletableFuture<Standing> checkSettled(Standing sweep, Target target) {
    return sweep
        .awaitsLastWords(finder)
        .thenApply(
            awaits -> {
              if (awaits) {
                throw Refusal.overloaded(
                    ("A run of %s was just cancelled, and its worker may yet tell of a failed"
                            + " case.")
                        .formatted(target.id()),
                    /* meanWaitMs= */ 1_000,
                    parts.loop().random());
              }
              return sweep;
            });
  }

  /**
   * A batch is deleted whole, unless it holds single jobs. Its size never changes, which makes a
   * read enough.
   */
  private CompletableFuture<?> checkNamed(ValidatedAction action) {
    Target target = action.target();
    if (action.act().getVerb() != Verb.VERB_DELETE
        || target.isSweep()
        || BatchIds.holdsSingles(target.batch())) {
      return completedFuture(true);
    }
    return Standings.COUNTS
        .read(finder, List.of(target.batch()))
        .thenAccept(
            batches -> {
              int size = Math.toIntExact(batches.getFirst().counts().getTotal());
              if (action.named() < size) {
                throw notAllNamed(target.batch(), size);
              }
            });
  }

  /** A sweep's home holds it to its export in the entry that deletes it, but sees only its part. */
  private CompletableFuture<ActOnBatch.Builder> withExport(
      ValidatedAction action, ActOnBatch.Builder act) {
    ValidatedAction.Export export = action.export();
    if (export == null) {
      return completedFuture(act);
    }
    Exported held = export.held();
    ExportedPart.Builder part =
        ExportedPart.newBuilder()
            .setWaived(held.getWaived())
            .setInDoubt(held.getInDoubt())
            .setWithLateWords(held.getWithLateWords());
    if (!action.target().isSweep()) {
      return completedFuture(act.setExported(part));
    }
    return Standings.WITH_LATE_WORDS
        .read(finder, export.sweeps())
        .thenApply(
            found -> {
              List<Standing> sweeps = found.stream().filter(Standing::exists).toList();
              if (sweeps.stream().anyMatch(Standing::mayLackRuns) != held.getMayLackRuns()) {
                throw outdated(action.target());
              }
              if (held.hasFailuresBeforeCancel()) {
                part.setFailuresBeforeCancel(
                    held.getFailuresBeforeCancel()
                        - elsewhere(sweeps, Part::getCancelledAfterFailure));
              }
              part.setWithLateWords(
                  held.getWithLateWords() - elsewhere(sweeps, Part::getWithLateWords));
              return act.setExported(
                  part.addAllSweeps(export.sweeps())
                      .setWaived(
                          held.getWaived() - elsewhere(sweeps, it -> it.getCounts().getWaived()))
                      .setInDoubt(held.getInDoubt() - elsewhere(sweeps, Part::getInDoubt)));
            });
  }

  /** A count in all parts but the sweeps' homes. */
  private static long elsewhere(List<Standing> sweeps, ToLongFunction<Part> count) {
    return sweeps.stream()
        .mapToLong(it -> it.parts().stream().mapToLong(count).sum() - count.applyAsLong(it.home()))
        .sum();
  }

  private CompletableFuture<OrderReply> send(
      ValidatedAction action, JobSpec spec, ActOnBatch.Builder act) {
    act.setBatch(action.target().batch()).setAct(action.act());
    JobId job = action.target().job();
    if (job != null) {
      act.setIndex(job.index());
    }
    Order.Builder order =
        action.stamp().toBuilder()
            .setActOnBatch(act)
            .setAudit(action.audit().toBuilder().setQueue(spec.getQueue()));
    return parts.partitions().order(partition(action.target()), order.build());
  }

  /** The jobs that an order changed in all partitions, once it has reached them all. */
  private CompletableFuture<Long> changed(int partition, OrderReply reply) {
    return relay
        .delivered(partition, reply.getNotice())
        .thenApply(rest -> reply.getChanged() + rest);
  }

  static OrderReply accepted(OrderReply reply, Target target) {
    return switch (reply.getRuling()) {
      case RULING_ACCEPTED -> reply;
      case RULING_KEY_CONFLICT -> throw IdempotencyKeys.conflict();
      case RULING_UNFINISHED -> throw unfinished(target);
      case RULING_ORIGINAL_KEPT ->
          throw CONFLICT.because(
              ("%s is a rerun, and counts in the verdict on its original, so nothing was deleted."
                      + " Delete the original first: `squall status %1$s` names it. To let a"
                      + " failure pass a gate, waive it.")
                  .formatted(target.id()));
      case RULING_TOO_MANY_UPDATES ->
          throw CONFLICT.because(
              ("%s has had about a thousand different updates, which is all that it can keep."
                      + " Nothing was updated. Cancel its jobs, and rerun them with new settings.")
                  .formatted(target.id()));
      case RULING_EXPORT_OUTDATED -> throw outdated(target);
      case RULING_NO_SUCH_JOB -> throw Refusal.noSuchJob(target.id());
      case RULING_FORBIDDEN,
          RULING_STALE,
          RULING_CANCELLED,
          RULING_OLD_SEQUENCE,
          RULING_NOT_HOLDER,
          RULING_ROWS_CHANGED,
          RULING_SETTINGS_BEHIND,
          RULING_NO_SUCH_TEAM,
          RULING_TEAMS_OVERLAP,
          RULING_TOO_MANY_TEAMS,
          RULING_SETTINGS_UNKNOWN,
          UNRECOGNIZED ->
          throw new IllegalStateException("An action was answered with " + reply.getRuling());
    };
  }

  private ValidatedAction keyed(ValidatedAction action) {
    return action.withKey(IdempotencyKeys.orDraw(action.stamp().getKey(), parts.loop()));
  }

  private static int partition(Target target) {
    return target.isSweep() ? BatchIds.home(target.batch()) : target.partitions().getFirst();
  }

  private static Refusal notAllNamed(long batch, int size) {
    return INVALID.because(
        ("The %d jobs from %s to %s were submitted together and can only be deleted together, so"
                + " none was. Name them all (in the API, with `alongWith`), or delete from their"
                + " queue by age.")
            .formatted(size, new JobId(batch, 0), new JobId(batch, size - 1)));
  }

  private static Refusal startsOnce(Target target) {
    return CONFLICT.because(
        "%s has --at-most-once, so it may not start again, and was not requeued. Let it run on, or cancel it."
            .formatted(target.id()));
  }

  private static Refusal outdated(Target target) {
    return CONFLICT.because(
        ("%s was kept, since its export lacks a rerun, a waiver, a late failure, a loss or a"
                + " cancelled job's output or files. Export it again: squall export %1$s --out"
                + " FILE")
            .formatted(target.id()));
  }

  private static Refusal unwaived(Target target) {
    return CONFLICT.because(
        "Nothing was deleted, since that would cancel any job that is after it. "
            + Fold.whyNoPass(target.id()));
  }

  private static Refusal unfinished(Target target) {
    String which = target.isSweep() ? "of %s, or of its reruns," : "submitted with %s";
    return CONFLICT.because(
        "Some jobs %s have not ended, so nothing was deleted. Cancel them, or wait for them."
            .formatted(which.formatted(target.id())));
  }
}
