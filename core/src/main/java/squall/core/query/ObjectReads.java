package squall.core.query;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.After;
import squall.api.Attempt;
import squall.api.CaseReport;
import squall.api.Ids;
import squall.api.JobSpec;
import squall.api.Result;
import squall.api.Stored;
import squall.core.model.JobId;
import squall.core.model.ObjectName;
import squall.core.proto.Chores;
import squall.core.proto.ChoresQuery;
import squall.core.proto.Ended;
import squall.core.proto.LeaseKey;
import squall.core.proto.Litter;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.ObjectsReply;
import squall.core.proto.ResultFiles;
import squall.core.proto.SourceInQueues;
import squall.core.proto.WithheldSave;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.files.ObjectRecords;
import squall.core.state.running.Checkpoints;
import squall.core.state.running.Started;

/** Answers questions about the objects in the cluster's store. */
public final class ObjectReads {
  private static final int CHORES_IN_PAGE = 500;
  private static final int USERS_EXAMINED = 1_000;

  private final PartitionView state;
  private final ObjectRecords.Reader records;
  private final SourceReads sources;

  ObjectReads(PartitionView state, RowFilters rowFilters) {
    sources = new SourceReads(state, rowFilters);
    this.state = state;
    records = state.objects();
  }

  ObjectsReply.Builder answer(ObjectsQuery query) {
    ObjectsReply.Builder reply = ObjectsReply.newBuilder();
    switch (query.getKindCase()) {
      case LEASES -> query.getLeases().getKeysList().forEach(it -> addLease(it, reply));
      case READABLE -> readable(holder(query.getReadable()), reply);
      case NEEDED -> query.getNeeded().getNamesList().forEach(it -> reply.addYes(isNeeded(it)));
      case OPEN -> query.getOpen().getNamesList().forEach(it -> reply.addYes(records.isOpen(it)));
      case USED -> query.getUsed().getNamesList().forEach(it -> reply.addYes(records.isUsed(it)));
      case USED_IN -> reply.addYes(isUsed(query.getUsedIn()));
      case ORIGINALS ->
          records
              .originalsOf(query.getOriginals())
              .forEach(original -> reply.addSources(ObjectName.outputsOf(original)));
      case OUTPUTS -> new SourceOutputs(state, sources).answer(query.getOutputs(), reply);
      case INHERITED -> sources.inherited(query.getInherited(), reply);
      case SUCCESSOR -> reply.setSuccessor(sources.successor(query.getSuccessor()));
      case CHORES -> chores(query.getChores(), reply);
      case BRANCHED ->
          reply
              .addYes(state.now().branch().getNumber() > 0)
              .setBranch(state.now().branch().getSeed());
      case CENSUS -> reply.setCensus(records.census());
      case LAST_PINS ->
          query.getLastPins().getNamesList().forEach(it -> reply.addPins(records.lastPin(it)));
      case PINNED_AFTER ->
          records.scanPinned(
              query.getPinnedAfter(), it -> reply.addPinned(it).getPinnedCount() < CHORES_IN_PAGE);
      case KIND_NOT_SET -> {}
    }
    return reply;
  }

  /** Adds what its verdict has to do with the store to a job's result. */
  static void addFiles(PartitionView state, long batch, Ended record, Result.Builder result) {
    if (!record.getVerdict().hasStored()) {
      return;
    }
    addFiles(stored(state, batch, record), result);
  }

  static void addFiles(Stored stored, Result.Builder result) {
    if (stored.getFiles().hasList()) {
      result.setFileList(stored.getFiles().getList());
    }
    if (stored.hasReport()) {
      CaseReport report = stored.getReport();
      result.setReport(report.hasTrail() ? report.toBuilder().clearTrail().build() : report);
    }
    if (stored.hasLog()) {
      result.setLog(stored.getLog());
    }
    result
        .addAllFiles(stored.getFiles().getFilesList())
        .setFileCount(stored.getFiles().getCount())
        .setFileBytes(stored.getFiles().getBytes())
        .setLacksFiles(stored.getLacksFiles())
        .putAllInputDigests(stored.getInputDigestsMap());
  }

  public static Stored stored(PartitionView state, long batch, Ended record) {
    ResultFiles kept = state.objects().files(batch, record.getIndex());
    return kept == null ? record.getVerdict().getStored() : kept.getStored();
  }

  private boolean isUsed(SourceInQueues use) {
    return records.usersOf(use.getSource(), USERS_EXAMINED).stream()
        .anyMatch(
            id -> {
              Batch batch = state.batch(id);
              return batch != null && batch.spec().getQueue().startsWith(use.getQueuePrefix());
            });
  }

  private void addLease(LeaseKey lease, ObjectsReply.Builder reply) {
    boolean current = mayUpload(lease);
    int needed = current && lease.hasSecret() ? secretForUploads(lease) : 0;
    if (needed != 0 && needed != lease.getSecret()) {
      reply.addNotHolder(reply.getYesCount());
    }
    reply.addYes(current);
  }

  /** For a lease that may upload. It is 0 if anyone may do so. */
  private int secretForUploads(LeaseKey lease) {
    Started job = holder(lease);
    if (job != null) {
      return job.uploadsWithSecret() ? job.holder() : 0;
    }
    Ended cancelled = requireNonNull(state.record(lease.getBatch(), lease.getIndex()));
    return cancelled.getUploadsWithSecret() ? cancelled.getHolder() : 0;
  }

  private boolean mayUpload(LeaseKey lease) {
    return holder(lease) != null
        || state.awaitsFilesAfterCancel(lease.getBatch(), lease.getIndex(), lease.getEpoch());
  }

  private @Nullable Started holder(LeaseKey lease) {
    Started job = state.started(lease.getBatch(), lease.getIndex());
    return job != null && job.isRunning() && job.epoch() == lease.getEpoch() ? job : null;
  }

  private void readable(@Nullable Started job, ObjectsReply.Builder reply) {
    reply.addYes(job != null);
    if (job != null) {
      reply.addAllSources(ObjectRecords.sources(job.batch.spec())).setCheckpoint(checkpoint(job));
      reply.addAllSourceRuns(job.batch.sources(job.index));
      JobSpec spec = job.batch.spec();
      if (spec.getInputsCount() > 0) {
        reply.addAllPassed(After.ids(spec, /* anyEnd= */ false));
        if (!spec.getAfterEach().isEmpty()) {
          reply.addPassed(Ids.ofSweepJob(spec.getAfterEach(), job.index));
        }
      }
    }
  }

  private String checkpoint(Started job) {
    return state.checkpointInfo(job).getObject().getName();
  }

  /** Once this says no, it never says yes again, since no later report can name the object. */
  private boolean isNeeded(String name) {
    if (!(ObjectName.parse(name).orElse(null) instanceof ObjectName.Leased object)) {
      return true;
    }
    JobId id = object.job();
    Started job = state.started(id.batch(), id.index());
    boolean leased = job != null && job.isRunning() && job.epoch() == object.epoch();
    return switch (object) {
      case ObjectName.Saved saved when job != null ->
          (leased && saved.sequence() > job.checkpointSequence())
              || checkpoint(job).equals(name)
              || isWithheld(job, name);
      case ObjectName.Saved _ -> {
        Ended record = state.record(id.batch(), id.index());
        yield record != null && record.getCheckpoint().getObject().getName().equals(name);
      }
      case ObjectName.Output _ when job != null ->
          leased
              || job.hasProvisionalResult()
              || job.review() != null
              || isListOfAny(state.attempts(job), name);
      case ObjectName.Output output ->
          isOfResult(output) || isOfCancel(output) || isListOfFailure(id, name);
    };
  }

  /** The cases of an attempt that failed stay for as long as its job does. */
  private boolean isListOfFailure(JobId id, String name) {
    Ended record = state.batch(id.batch()) == null ? null : state.record(id.batch(), id.index());
    return record != null
        && (isListOfAny(record.getEarlierList(), name)
            || record.getFailureBeforeCancel().getReport().getList().getName().equals(name));
  }

  private static boolean isListOfAny(List<Attempt> attempts, String name) {
    return attempts.stream().anyMatch(it -> it.getReport().getList().getName().equals(name));
  }

  private boolean isWithheld(Started job, String name) {
    return state.withheldSaves(job).stream()
        .filter(WithheldSave::getByReference)
        .map(save -> Checkpoints.decode(save.getData(), save.getByReference(), save.getWrapped()))
        .anyMatch(save -> save.getObject().getName().equals(name));
  }

  /** A list may name any of its attempt's objects, so they all stay. */
  private boolean isOfResult(ObjectName.Output object) {
    ResultFiles result = records.files(object.job().batch(), object.job().index());
    return result != null && namesAttemptOf(result.getStored(), object);
  }

  private boolean isOfCancel(ObjectName.Output object) {
    JobId id = object.job();
    Ended record = state.batch(id.batch()) == null ? null : state.record(id.batch(), id.index());
    Stored left = record == null ? null : state.leftAtCancel(id.batch(), record);
    return left != null
        ? namesAttemptOf(left, object)
        : state.awaitsFilesAfterCancel(id.batch(), id.index(), object.epoch());
  }

  private static boolean namesAttemptOf(Stored stored, ObjectName.Output object) {
    return Stream.concat(
            Stream.of(stored.getLog().getName(), stored.getReport().getList().getName()),
            ObjectName.in(stored.getFiles()).stream())
        .flatMap(name -> ObjectName.parse(name).stream())
        .anyMatch(it -> it instanceof ObjectName.Output own && own.epoch() == object.epoch());
  }

  private void chores(ChoresQuery query, ObjectsReply.Builder reply) {
    Chores.Builder chores = reply.getChoresBuilder();
    records.scanUploads(
        upload ->
            upload.getEntry() > query.getLapsedThrough()
                || chores.addLapsed(upload).getLapsedCount() < CHORES_IN_PAGE);
    int[] examined = {0};
    records.scanDeleted(
        query.getFromDeleted(),
        deleted -> {
          if (examined[0]++ == CHORES_IN_PAGE) {
            reply.setNextDeleted(deleted.getBatch());
          } else if (deleted.getEntry() <= query.getDeletedThrough()
              && !records.isHeld(deleted, query.getBeganThroughMs())) {
            chores.addDeleted(deleted);
          }
          return reply.getNextDeleted() == 0;
        });
    records.scanLitter(
        Litter.getDefaultInstance(),
        litter ->
            litter.getEntry() <= query.getLitterThrough()
                && chores.addLitter(litter).getLitterCount() < CHORES_IN_PAGE);
    records.scanLitter(
        query.getAfterLitter(),
        litter -> reply.addFreshLitter(litter).getFreshLitterCount() < CHORES_IN_PAGE);
    reply.setEntry(state.now().index()).setBranch(state.now().branch().getSeed());
  }
}
