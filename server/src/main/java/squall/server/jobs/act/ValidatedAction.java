package squall.server.jobs.act;

import static squall.server.call.Refusal.Kind.INVALID;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import squall.api.Abort;
import squall.api.ActRequest;
import squall.api.Action;
import squall.api.Exported;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.Release;
import squall.api.Selector;
import squall.api.Token;
import squall.api.Verb;
import squall.api.Waiver;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.Order;
import squall.server.call.Refusal;
import squall.server.jobs.find.Target;
import squall.server.jobs.follow.Following;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Digest;
import squall.server.jobs.input.IdempotencyKeys;
import squall.server.jobs.input.Rights;
import squall.server.jobs.input.Rights.Deed;

/**
 * A request to act, checked.
 *
 * @param named it names every job of the target's batch below this index
 * @param stamp the start of every order for it: the caller's key, if any, a digest and a name
 */
record ValidatedAction(
    Target target,
    int named,
    Act act,
    Action audit,
    Order stamp,
    Token token,
    @Nullable Export export) {

  /**
   * What the caller's export holds of the jobs that it deletes.
   *
   * @param sweeps the target and its reruns
   */
  record Export(List<Long> sweeps, Exported held) {}

  static ValidatedAction of(ActRequest request, Token token, int partitions) {
    Verb verb = request.getVerb();
    Target named = target(verb, request.getSelector(), partitions);
    String queue = named.scope().getQueue();
    String owner =
        queue.isEmpty()
            ? ""
            : Rights.checkInQueue(token, Deed.of(verb, request.getPriority()), queue);
    Target target = named.ownedBy(owner);
    checkReason(request);
    if (verb != Verb.VERB_WAIVE && !request.getBeforeCursor().isEmpty()) {
      throw INVALID.because("`before_cursor` is only for VERB_WAIVE.");
    }
    if (verb != Verb.VERB_REQUEUE && request.getElsewhere()) {
      throw INVALID.because("`elsewhere` is only for VERB_REQUEUE.");
    }
    if (verb != Verb.VERB_UPDATE && request.hasChanges()) {
      throw INVALID.because("`changes` is only for VERB_UPDATE.");
    }
    Act.Builder act = Act.newBuilder().setFilter(target.scope().getFilter());
    Action.Builder audit = Action.newBuilder().setSelector(request.getSelector());
    if (!request.getPreview().isEmpty()) {
      Previews.checkVerb(verb);
      act.setOnly(Previews.parse(request.getPreview()));
    }
    switch (verb) {
      case VERB_CANCEL -> act.setReason(token.getName() + " asked for it");
      case VERB_PRIORITIZE -> {
        act.setPriority(request.getPriority());
        audit.setDetail("priority " + request.getPriority());
      }
      case VERB_WAIVE -> {
        act.setWaiver(Waiver.newBuilder().setBy(token.getName()).setReason(request.getReason()));
        act.setWithReruns(target.withReruns());
        if (!request.getBeforeCursor().isEmpty()) {
          act.getFilterBuilder()
              .addAllFailedBefore(Following.places(request.getBeforeCursor(), partitions));
        }
        audit.setDetail(request.getReason());
      }
      case VERB_WAIVE_LOSS -> {
        if (!target.isWhole() || target.job() != null) {
          throw INVALID.because("A loss is waived for a whole sweep or queue, with no filter.");
        }
        audit.setDetail(request.getReason());
      }
      case VERB_DELETE -> {
        checkDeletable(target);
        act.setOlderThanMs(request.getOlderThanMs());
      }
      case VERB_REQUEUE -> {
        act.getEndOrderBuilder()
            .setBy(token.getName())
            .getRequeueBuilder()
            .setElsewhere(request.getElsewhere());
        audit.setDetail(request.getElsewhere() ? "elsewhere" : "");
      }
      case VERB_FAIL -> {
        act.getEndOrderBuilder()
            .setBy(token.getName())
            .setFail(Abort.newBuilder().setBy(token.getName()).setReason(request.getReason()));
        audit.setDetail(request.getReason());
      }
      case VERB_UPDATE -> {
        UpdateChecks.check(request.getChanges(), target);
        act.setChanges(request.getChanges());
        audit.setDetail(UpdateChecks.describe(request.getChanges()));
      }
      case VERB_HOLD, VERB_RELEASE -> {}
      case VERB_UNSPECIFIED, UNRECOGNIZED ->
          throw INVALID.because(
              "Give a `verb`: VERB_CANCEL, VERB_HOLD, VERB_RELEASE, VERB_PRIORITIZE, VERB_WAIVE,"
                  + " VERB_WAIVE_LOSS, VERB_REQUEUE, VERB_FAIL, VERB_UPDATE or VERB_DELETE.");
    }
    if (!owner.isEmpty()) {
      audit.setDetail((audit.getDetail() + " (own jobs only)").strip());
    }
    checkAge(request, verb == Verb.VERB_DELETE && target.batch() == 0);
    audit.setWhat(
        verb.name().substring("VERB_".length()).toLowerCase(Locale.ROOT).replace('_', ' '));
    Order stamp =
        Order.newBuilder()
            .setKey(
                IdempotencyKeys.hash("act " + target.id() + " " + queue, request.getKey(), token))
            .setDigest(new Digest().add(request).finish())
            .setBy(token.getName())
            .build();
    return new ValidatedAction(
        target,
        countNamed(request, target, partitions),
        act.setVerb(verb).build(),
        audit.build(),
        stamp,
        token,
        request.hasExported() ? export(request, target, partitions) : null);
  }

  static Target target(Verb verb, Selector selector, int partitions) {
    Checks.atMost("Bytes in a selector", selector.getSerializedSize(), Limits.JOB_BYTES);
    Target target =
        verb == Verb.VERB_WAIVE
            ? Target.foldable(selector, partitions)
            : Target.of(selector, partitions);
    if (target.batch() == 0 && target.scope().getQueue().isEmpty()) {
      throw INVALID.because("An action needs a selector with an `id` or a `queue`.");
    }
    return target;
  }

  /** Refuses unless the token may do this to a job or sweep that {@code submitter} made. */
  void checkRights(JobSpec spec, String submitter) {
    Rights.check(token, Deed.of(act.getVerb(), act.getPriority()), spec.getQueue(), submitter);
  }

  boolean isHeldToOwnJobs() {
    return !act.getFilter().getOwner().isEmpty();
  }

  /** Whether it takes all the jobs of what it names, whenever they came. */
  boolean isWhole() {
    return target.isWhole() && !act.hasOnly();
  }

  private static Export export(ActRequest request, Target target, int partitions) {
    if (request.getVerb() != Verb.VERB_DELETE || target.batch() == 0) {
      throw INVALID.because("`exported` is only for VERB_DELETE of a job or a sweep.");
    }
    Exported exported = request.getExported();
    if (exported.getApiLevel() < Release.API_LEVEL) {
      throw Refusal.Kind.CONFLICT.because(
          "This export is by a command older than the servers, which left out the fields that it"
              + " did not know, so nothing was deleted. Upgrade the command, and export again.");
    }
    Checks.atMost("IDs in `reruns`", exported.getRerunsCount(), Limits.JOBS_IN_SUBMISSION);
    Set<Long> sweeps = new LinkedHashSet<>(List.of(target.batch()));
    for (String id : exported.getRerunsList()) {
      Target rerun = Target.of(Selector.newBuilder().setId(id).build(), partitions);
      if (!rerun.isSweep()) {
        throw INVALID.because("`reruns` must name sweeps.");
      }
      sweeps.add(rerun.batch());
    }
    return new Export(List.copyOf(sweeps), exported);
  }

  ValidatedAction withKey(ByteString key) {
    return new ValidatedAction(
        target, named, act, audit, stamp.toBuilder().setKey(key).build(), token, export);
  }

  /** Once it is the last of this many in the record of actions. */
  ValidatedAction recorded(long actions) {
    return new ValidatedAction(
        target, named, act, audit, stamp.toBuilder().setActions(actions).build(), token, export);
  }

  /** The start of the order for one of many steps, each of which a repeat must skip. */
  Order.Builder step(String name, long number) {
    ByteString key = new Digest().add(stamp.getKey().toByteArray()).add(name).add(number).finish();
    return stamp.toBuilder().setKey(key);
  }

  private static int countNamed(ActRequest request, Target target, int partitions) {
    Checks.atMost("IDs in `along_with`", request.getAlongWithCount(), Limits.JOBS_IN_SUBMISSION);
    if (request.getAlongWithCount() > 0 && request.getVerb() != Verb.VERB_DELETE) {
      throw INVALID.because("`along_with` is only for VERB_DELETE.");
    }
    BitSet indexes = new BitSet();
    for (String text : Iterables.concat(List.of(target.id()), request.getAlongWithList())) {
      JobId job = JobId.parse(text, partitions);
      if (job != null && job.batch() == target.batch() && job.index() < Limits.JOBS_IN_SUBMISSION) {
        indexes.set(job.index());
      }
    }
    return indexes.nextClearBit(0);
  }

  private static void checkReason(ActRequest request) {
    boolean waives =
        request.getVerb() == Verb.VERB_WAIVE || request.getVerb() == Verb.VERB_WAIVE_LOSS;
    boolean fails = request.getVerb() == Verb.VERB_FAIL;
    if (!waives && !fails && !request.getReason().isEmpty()) {
      throw INVALID.because("`reason` is only for VERB_FAIL, VERB_WAIVE and VERB_WAIVE_LOSS.");
    }
    if (fails && request.getReason().isBlank()) {
      throw INVALID.because("To fail jobs, give a `reason`, which their results show.");
    }
    if (waives && request.getReason().isBlank()) {
      throw INVALID.because("A waiver needs a `reason`, which reports show beside the failure.");
    }
    Checks.atMost("Bytes in a reason", request.getReasonBytes().size(), Limits.REASON_BYTES);
  }

  /** A queue may have gained results since its caller last looked. */
  private static void checkAge(ActRequest request, boolean deletesQueue) {
    if (deletesQueue != request.hasOlderThanMs()) {
      throw INVALID.because(
          deletesQueue
              ? "A queue may hold results that are newer than its export, so nothing was deleted."
                  + " Delete just what was exported, with `squall delete --from FILE`, or give an"
                  + " age, such as --older-than 30d (in the API, `olderThanMs`)."
              : "An age (--older-than, `olderThanMs`) is only for deleting from a queue.");
    }
    Checks.inRange("older_than_ms", request.getOlderThanMs(), Long.MAX_VALUE);
  }

  private static void checkDeletable(Target target) {
    if (!target.isWhole() || (target.job() != null && BatchIds.isSweep(target.batch()))) {
      throw INVALID.because(
          "Only whole sweeps and submissions can be deleted. Give an ID or a queue, with no"
              + " filter.");
    }
  }
}
