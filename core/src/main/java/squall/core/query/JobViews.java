package squall.core.query;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.Struct;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Attempt;
import squall.api.Columns;
import squall.api.CompleteRequest;
import squall.api.Durations;
import squall.api.Job;
import squall.api.JobChanges;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Outcome;
import squall.api.Outputs;
import squall.api.Result;
import squall.api.ResultData;
import squall.api.RowSetting;
import squall.api.Stored;
import squall.api.SweepOptions;
import squall.api.Waiver;
import squall.core.model.BatchIds;
import squall.core.model.Changes;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.model.Lengths;
import squall.core.model.Parameters;
import squall.core.model.Templates;
import squall.core.proto.Ended;
import squall.core.proto.Filter;
import squall.core.proto.FollowQuery;
import squall.core.proto.JobsQuery;
import squall.core.proto.Verdict;
import squall.core.replay.OldCancels;
import squall.core.replay.OldFailedRuns;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.batch.BatchSettings;
import squall.core.state.batch.DoubtfulPasses;
import squall.core.state.queue.Bucket;
import squall.core.state.running.Started;

/** Describes jobs as users and workers see them. It changes nothing. */
public final class JobViews {
  private static final int ATTEMPT_BYTES = 1_400;

  private static final int RECENT_BATCHES = 64;
  private static final int SMALL_LEASE_BYTES = 4 << 10;

  /**
   * Stands for a command that must not run again, in case its holder ignores the lease's verdict.
   */
  private static final List<String> NOT_AGAIN =
      List.of("sh", "-c", "echo 'squall: not run again, as it has --at-most-once.'; exit 1");

  private static final List<String> ABORTED =
      List.of("sh", "-c", "echo 'squall: not run again, as a user has failed it.'; exit 1");

  private final PartitionView state;

  /** A result's output is left compressed, if it is stored so. */
  private final boolean deflated;

  private final boolean keepsResults;

  /** Of recent leases, by their batch. Only the first place takes large ones. */
  private final @Nullable SharedPart[] recent = new SharedPart[RECENT_BATCHES];

  /** The spec, without a command, of the job that was encoded last. */
  private SharedPart lastSettings = new SharedPart(0, 0, Changes.NONE, ByteString.EMPTY);

  private record SharedPart(long batch, int priority, JobChanges changes, ByteString bytes) {}

  public JobViews(PartitionView state) {
    this(state, false, false);
  }

  private JobViews(PartitionView state, boolean deflated, boolean keepsResults) {
    this.state = state;
    this.deflated = deflated;
    this.keepsResults = keepsResults;
  }

  /** A follower gets each job once. */
  static JobViews of(PartitionView state, FollowQuery query) {
    return new JobViews(state, query.getDeflated(), /* keepsResults= */ false);
  }

  /** A caller who polls may ask about a job again and again. */
  static JobViews of(PartitionView state, JobsQuery query) {
    return new JobViews(state, query.getDeflated(), /* keepsResults= */ true);
  }

  /** Every replica works it out, without building the lease. Earlier releases left out columns. */
  public long leaseBytesAtMost(Started job) {
    BatchSettings settings = job.batch.settings();
    return settings.leaseBytesAtMost()
        + (state.now().format() < 3 ? 0 : settings.columnBytes())
        + job.batch.updatesBytes()
        + job.checkpointSize()
        + (job.hasProvisionalResult() ? resultBytesAtMost() : 0)
        + (long) ATTEMPT_BYTES * job.attemptCount()
        + (settings.shape().getReports() ? failedCasesBytesAtMost(job) : 0);
  }

  private long failedCasesBytesAtMost(Started job) {
    if (state.now().format() >= 11) {
      return (Limits.FAILED_CASES_BYTES + 64L) * job.attemptCount()
          + Owed.of(state, job).getSerializedSize();
    }
    long ofRuns =
        OldFailedRuns.of(state, job).values().stream()
            .mapToLong(
                cases -> Math.max(Limits.FAILED_CASES_BYTES, cases.getSerializedSize()) + 64L)
            .sum();
    return (Limits.FAILED_CASES_BYTES + 64L) * job.attemptCount() + ofRuns;
  }

  private int resultBytesAtMost() {
    int dataBytes = state.now().format() < 4 ? Limits.RESULT_DATA_BYTES : ResultData.STORED_BYTES;
    return Limits.OUTPUT_BYTES + dataBytes + 64;
  }

  /**
   * A serialized Lease. Two messages end to end are read as one, so neighbours share a part.
   *
   * @param length its class, if the lease is to have its estimate, and otherwise 0
   */
  public ByteString lease(Started job, int length, boolean isProbe) {
    Batch batch = job.batch;
    Map<String, String> params = params(batch, job.index);
    Lease.Builder own =
        Lease.newBuilder()
            .setJobId(new JobId(batch.id, job.index).toString())
            .setEpoch(job.epoch())
            .setAttempt(job.epoch() - job.skippedEpochs())
            .setTtlMs(state.now().leaseMs())
            .setLenientSetup(
                !batch.header().getStrictSetup() && !batch.spec().getSetupScript().isEmpty())
            .setLosses(job.losses());
    if (length != 0) {
      own.setEstimateMs(Math.round(Lengths.middleMs(length))).setProbe(isProbe);
    }
    for (Attempt attempt : state.attempts(job)) {
      own.addAttempts(attempt.hasReport() ? attempt.toBuilder().clearReport().build() : attempt);
    }
    if (batch.settings().shape().getReports()) {
      own.setOwed(Owed.of(state, job));
    }
    if (batch.header().hasSweep()) {
      own.setIndex(job.index).putAllParams(params).addAllCommand(command(batch, job.index, params));
    } else {
      state.command(batch, job.index).forEach(own::addCommandBytes);
    }
    if (batch.sliceMs() != 0) {
      own.setHeldMs(job.heldBeforeMs());
    }
    if (job.checkpointSequence() != 0) {
      own.setCheckpoint(state.checkpoint(job));
    }
    if (job.hasProvisionalResult()) {
      own.setProvisional(completion(state.provisionalResult(job)));
      if (batch.spec().getAtMostOnce()) {
        own.clearCommand().addAllCommand(NOT_AGAIN);
      } else if (own.getProvisional().getOutcome() == Outcome.OUTCOME_ABORTED) {
        own.clearCommand().addAllCommand(ABORTED);
      }
    } else if (job.review() != null) {
      own.setSecondRun(true);
    }
    if (batch.holdsSingles()) {
      own.setSetupKey(state.setupKey(job));
      ByteString spec = singleSpec(batch, job.index, job.priority(), /* withCommand= */ false);
      return Codecs.withField(own.build(), Lease.SPEC_FIELD_NUMBER, spec);
    }
    return own.build().toByteString().concat(sharedPart(job, params));
  }

  private ByteString singleSpec(Batch batch, int index, int priority, boolean withCommand) {
    ByteString spec =
        state.single(batch, index).spec(batch.settings().sharedSpec(priority), withCommand);
    JobChanges changes = batch.changes(index);
    return changes.equals(Changes.NONE)
        ? spec
        : Changes.apply(changes, Codecs.parse(JobSpec.parser(), spec).toBuilder())
            .build()
            .toByteString();
  }

  /** As its writer had sent it. */
  private static CompleteRequest.Builder completion(Verdict verdict) {
    Outcome outcome = verdict.getOutcome();
    boolean byExitCode =
        outcome == Outcome.OUTCOME_SUCCEEDED
            || (outcome == Outcome.OUTCOME_FAILED && verdict.getExitCode() != 0);
    CompleteRequest.Builder completion =
        CompleteRequest.newBuilder()
            .setOutcome(byExitCode ? Outcome.OUTCOME_UNSPECIFIED : outcome)
            .setExitCode(verdict.getExitCode())
            .setFinallyFailed(verdict.getFinallyFailed())
            .addAllKilledProcesses(verdict.getKilledProcessesList())
            .setOutputBytes(output(verdict))
            .setOutputOffset(verdict.getOutputOffset())
            .setCpuMs(verdict.getCpuMs())
            .setPeakMemoryMib(verdict.getPeakMemoryMib());
    if (verdict.hasStored()) {
      completion.setStored(verdict.getStored());
    }
    return verdict.hasData() ? completion.setData(data(verdict)) : completion;
  }

  private static Struct data(Verdict verdict) {
    return ResultData.readable(Codecs.parse(Struct.parser(), verdict.getData()));
  }

  private ByteString sharedPart(Started job, Map<String, String> params) {
    Batch batch = job.batch;
    int place =
        batch.settings().leaseBytesAtMost() > SMALL_LEASE_BYTES
            ? 0
            : Math.floorMod(HashCommon.mix(batch.id), RECENT_BATCHES);
    SharedPart shared = recent[place];
    if (shared == null || !isShared(shared, batch, job.index, job.priority())) {
      Lease.Builder lease =
          Lease.newBuilder()
              .setSpec(settings(batch, job.index, job.priority(), params))
              .setSetupKey(state.setupKey(job));
      shared =
          new SharedPart(
              batch.id, job.priority(), batch.changes(job.index), lease.build().toByteString());
      recent[place] = shared;
    }
    return shared.bytes;
  }

  /** The same as {@link #job}, serialized. Settings are copied as bytes where jobs share them. */
  ByteString encoded(Batch batch, int index, boolean brief) {
    if (brief) {
      return job(batch, index, true).toByteString();
    }
    Job.Builder job = Job.newBuilder();
    int priority = describeState(job, batch, index);
    describeOrigin(job, batch, index);
    if (batch.holdsSingles()) {
      ByteString spec = singleSpec(batch, index, priority, /* withCommand= */ true);
      return Codecs.withField(job.build(), Job.SPEC_FIELD_NUMBER, spec);
    }
    Map<String, String> params = params(batch, index);
    if (!isShared(lastSettings, batch, index, priority)) {
      lastSettings =
          new SharedPart(
              batch.id,
              priority,
              batch.changes(index),
              settings(batch, index, priority, params).toByteString());
    }
    return JobBytes.of(job.build(), command(batch, index, params), lastSettings.bytes, params);
  }

  /** Whether what was made for one job of a batch will do for another. */
  private static boolean isShared(SharedPart part, Batch batch, int index, int priority) {
    return part.batch == batch.id
        && part.priority == priority
        && part.changes.equals(batch.changes(index))
        && batch.spec().getTimeoutColumn().isEmpty()
        && batch.spec().getPerJobEnvCount() == 0
        && !batch.hasRowSettings()
        && !batch.hasRowImages();
  }

  /** The batch must have that job. */
  Job job(Batch batch, int index, boolean brief) {
    Job.Builder job = Job.newBuilder();
    int priority = describeState(job, batch, index);
    if (brief) {
      return job.clearAttempts().clearCheckpoint().build();
    }
    describeOrigin(job, batch, index);
    if (batch.holdsSingles()) {
      ByteString spec = singleSpec(batch, index, priority, /* withCommand= */ true);
      return job.setSpec(Codecs.parse(JobSpec.parser(), spec)).build();
    }
    Map<String, String> params = params(batch, index);
    return job.setSpec(
            settings(batch, index, priority, params).toBuilder()
                .addAllCommand(command(batch, index, params)))
        .putAllParams(params)
        .build();
  }

  /** Adds what a brief job lacks, but for its spec and parameters. */
  private void describeOrigin(Job.Builder job, Batch batch, int index) {
    if (job.getState() == JobState.JOB_STATE_QUEUED && state.isHeld(batch.queue())) {
      job.setHeld(true);
    }
    job.setSubmittedBy(batch.header().getSubmittedBy())
        .setSubmittedMs(
            batch.holdsSingles()
                ? state.single(batch, index).submittedMs()
                : batch.header().getSubmittedMs());
  }

  /** Returns its priority. */
  private int describeState(Job.Builder job, Batch batch, int index) {
    job.setId(new JobId(batch.id, index).toString());
    if (BatchIds.isSweep(batch.id)) {
      job.setIndex(index);
    }
    Started started = batch.started(index);
    job.setProvisionalFailure(started != null && started.review() != null);
    Bucket.Kind ofRow =
        started == null && batch.hasRowSettings()
            ? Bucket.Kind.ofRow(withRowSettings(batch, batch.spec(), params(batch, index)))
            : null;
    Bucket bucket =
        started != null
            ? null
            : ofRow == null ? batch.bucketOf(index) : batch.bucketOf(index, ofRow);
    int priority;
    if (started != null) {
      describe(job, started);
      priority = started.priority();
    } else if (bucket != null) {
      job.setState(JobState.JOB_STATE_QUEUED).setHeld(bucket.kind().held());
      priority = bucket.kind().priority();
    } else {
      Ended record =
          keepsResults ? state.cachedRecord(batch.id, index) : state.record(batch.id, index);
      describe(job, batch, index, record);
      priority =
          record != null
              ? record.getPriority()
              : ofRow != null ? ofRow.priority() : batch.spec().getPriority();
    }
    return priority;
  }

  Map<String, String> params(Batch batch, int index) {
    return batch.header().hasSweep()
        ? Parameters.of(batch.header().getSweep(), index, state.row(batch, index))
        : Map.of();
  }

  public static Attempt.Builder withVerdict(Attempt.Builder attempt, Verdict verdict) {
    return attempt
        .setOutcome(verdict.getOutcome())
        .setExitCode(verdict.getExitCode())
        .setCauseValue(verdict.getCauseValue())
        .setSpentMs(verdict.getSpentMs())
        .setCpuMs(verdict.getCpuMs())
        .setPeakMemoryMib(verdict.getPeakMemoryMib());
  }

  private void describe(Job.Builder job, Started started) {
    job.setEpoch(started.epoch()).addAllAttempts(state.attempts(started));
    if (started.isRunning()) {
      job.setState(JobState.JOB_STATE_RUNNING).addAttempts(state.attemptInHand(started));
    } else {
      job.setState(JobState.JOB_STATE_QUEUED).setHeld(started.held());
    }
    if (started.checkpointSequence() != 0) {
      job.setCheckpoint(state.checkpointInfo(started));
    }
  }

  private void describe(Job.Builder job, Batch batch, int index, @Nullable Ended record) {
    String cancelReason = batch.cancelReason(index);
    if (cancelReason != null) {
      job.setState(JobState.JOB_STATE_CANCELLED).setCancelReason(cancelReason);
      if (record != null && state.unsettled(batch).contains(index)) {
        job.setUnsettled(true);
      }
      if (record != null) {
        OldCancels.failure(batch, record)
            .map(it -> it.toBuilder().addAllFailedAfter(failedAfter(batch, index)))
            .ifPresent(job::setFailureBeforeCancel);
      }
    } else {
      boolean succeeded = batch.succeeded().contains(index);
      job.setState(succeeded ? JobState.JOB_STATE_SUCCEEDED : JobState.JOB_STATE_FAILED)
          .setFlaky(batch.flaky().contains(index))
          .setResult(
              result(batch, Objects.requireNonNull(record, "A result is missing"))
                  .setSkipped(batch.skipped().contains(index))
                  .addAllFailedAfter(failedAfter(batch, index)));
      if (batch.mayHaveLateFailure(index)) {
        job.setLateFailure(state.lastWords(batch.id, index));
      }
      if (skippedFailure(batch, index)) {
        job.setSkippedFailure(true);
      }
      if (batch.inDoubt().contains(index)) {
        job.setInDoubt(true);
      }
      Waiver waiver = state.waiver(batch, index);
      if (waiver != null) {
        job.setWaiver(waiver);
      }
    }
    if (record == null) {
      return;
    }
    Stored left = state.leftAtCancel(batch.id, record);
    if (left != null && left.getSerializedSize() > 0) {
      ObjectReads.addFiles(left, job.getLeftAtCancelBuilder().setEpoch(record.getEpoch()));
    }
    job.setEpoch(record.getEpoch()).addAllAttempts(record.getEarlierList());
    if (record.hasVerdict()) {
      Attempt.Builder last =
          withVerdict(Attempt.newBuilder(), record.getVerdict())
              .setEpoch(record.getEpoch())
              .setWorker(record.getWorker())
              .setDetail(cancelReason == null ? "" : state.lastWords(batch.id, index))
              .setStartedMs(record.getStartedMs())
              .setEndedMs(record.getStartedMs() + record.getTookMs());
      job.addAttempts(record.hasLeastRunMs() ? last.setLeastRunMs(record.getLeastRunMs()) : last);
    }
    if (record.hasCheckpoint()) {
      job.setCheckpoint(record.getCheckpoint());
    }
  }

  private boolean skippedFailure(Batch batch, int index) {
    if (!DoubtfulPasses.areIn(batch)) {
      return false;
    }
    Selection all = new RowFilters(state).selection(Filter.getDefaultInstance());
    return Family.skippedFailure(state, batch, RoaringBitmap.bitmapOf(index), all);
  }

  private static Set<String> failedAfter(Batch batch, int index) {
    return batch.failedAfter().isEmpty()
        ? Set.of()
        : Maps.filterValues(batch.failedAfter(), jobs -> jobs.contains(index)).keySet();
  }

  public static ByteString output(Verdict verdict) {
    return verdict.getDeflated()
        ? Outputs.inflate(verdict.getOutput()).orElse(ByteString.EMPTY)
        : verdict.getOutput();
  }

  private Result.Builder result(Batch batch, Ended record) {
    Verdict verdict = record.getVerdict();
    Result.Builder result =
        Result.newBuilder()
            .setEpoch(record.getEpoch())
            .setOutputOffset(verdict.getOutputOffset())
            .setOutcome(verdict.getOutcome())
            .setExitCode(verdict.getExitCode())
            .setFinallyFailed(verdict.getFinallyFailed())
            .addAllKilledProcesses(verdict.getKilledProcessesList());
    if (deflated && verdict.getDeflated()) {
      result.setDeflatedOutput(verdict.getOutput());
    } else {
      result.setOutputBytes(output(verdict));
    }
    if (verdict.hasRanOn()) {
      result.setRanOn(verdict.getRanOn());
    }
    if (verdict.hasAbort()) {
      result.setAbort(verdict.getAbort());
    }
    result.setTouched(verdict.getTouched());
    ObjectReads.addFiles(state, batch.id, record, result);
    return verdict.hasData() ? result.setData(data(verdict)) : result;
  }

  private List<String> command(Batch batch, int index, Map<String, String> params) {
    if (!batch.header().hasSweep()) {
      return state.row(batch, index);
    }
    List<String> command = new ArrayList<>(batch.spec().getCommandList());
    command.replaceAll(Columns.filler(index, params));
    return command;
  }

  /** Its spec without the command. A sweep's timeouts were checked when it was submitted. */
  private static JobSpec settings(
      Batch batch, int index, int priority, Map<String, String> params) {
    JobSpec settings =
        batch.header().hasSweep() ? batch.spec().toBuilder().clearCommand().build() : batch.spec();
    if (batch.hasRowSettings()) {
      settings = withRowSettings(batch, settings, params).build();
    }
    if (batch.mayHaveChanges()) {
      settings = Changes.apply(batch.changes(index), settings.toBuilder()).build();
    }
    if (priority != settings.getPriority()) {
      settings = settings.toBuilder().setPriority(priority).build();
    }
    if (settings.getPerJobEnvCount() > 0) {
      settings = Templates.withEnvFilled(settings, index, params);
    }
    String column = settings.getTimeoutColumn();
    String timeout = column.isEmpty() ? null : Columns.lookUp(params, column);
    if (timeout == null || timeout.isBlank()) {
      return settings;
    }
    try {
      return settings.toBuilder().setTimeoutMs(Durations.parseCapped(timeout).toMillis()).build();
    } catch (IllegalArgumentException notADuration) {
      return settings; // Throwing here would halt every replica that ever describes this job.
    }
  }

  private static JobSpec.Builder withRowSettings(
      Batch batch, JobSpec spec, Map<String, String> params) {
    SweepOptions options = batch.header().getSweep().getOptions();
    return RowSetting.applyAll(
        spec.toBuilder(), options, setting -> firstInAnyCase(params, setting.column(options)));
  }

  /** The column that was checked, if an earlier release took two that differ only in case. */
  private static @Nullable String firstInAnyCase(Map<String, String> params, String column) {
    return params.get(Iterables.find(params.keySet(), column::equalsIgnoreCase, column));
  }
}
