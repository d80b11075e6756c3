package squall.server.jobs.submit;

import static squall.server.call.Refusal.Kind.INVALID;

import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import squall.api.After;
import squall.api.JobScripts;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.StoreNeeds;
import squall.api.SubmitRequest;
import squall.api.Token;
import squall.core.model.FieldCursor;
import squall.core.proto.BatchHeader;
import squall.core.proto.NewBatch;
import squall.core.proto.Order;
import squall.core.proto.Page;
import squall.core.proto.Submit;
import squall.server.call.Refusal;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Digest;
import squall.server.jobs.input.Specs;
import squall.server.jobs.input.SubmittedFiles;
import squall.server.objects.FileSettings;

/**
 * Turns a submission into batches: runs of jobs that differ only in their command. Every submitted
 * job passes through here, so each is serialized once and never rebuilt. Its command comes first in
 * those bytes, encoded just as a row is, and the rest are its settings, which need checking only
 * where they differ from the job before. A job that is a run by itself is sent as a single job.
 */
final class PlainJobs {
  private final Token token;
  private final SubmittedFiles files;
  private final SharedSettings shared;
  private final Submit.Builder submit = Submit.newBuilder();
  private final Digest digest = new Digest();

  private byte[] lastSettings = new byte[0];
  private JobSpec spec = JobSpec.getDefaultInstance();
  private RowPages commands = new RowPages();

  private PlainJobs(SubmittedFiles files, Token token, SharedSettings shared) {
    this.shared = shared;
    this.files = files;
    this.token = token;
  }

  /** The order to save a submission, with its digest. */
  static Order.Builder order(SubmitRequest request, Token token, SharedSettings shared) {
    if (request.getJobsCount() == 0) {
      throw INVALID.because("The submission has no `jobs`.");
    }
    Checks.atMost(
        "Jobs in one submission (split it, or make it a sweep)",
        request.getJobsCount(),
        Limits.JOBS_IN_SUBMISSION);
    PlainJobs jobs = new PlainJobs(SubmittedFiles.of(request.getFiles()), token, shared);
    JobScripts scripts = Checks.parsed(() -> new JobScripts(request.getFiles(), ""));
    boolean startsRun = true;
    for (int i = 0; i < request.getJobsCount(); i++) {
      try {
        JobSpec job = request.getJobs(i);
        Checks.passes(() -> scripts.check(job));
        Specs.checkWords(job);
        boolean endsRun = i + 1 == request.getJobsCount() || differ(job, request.getJobs(i + 1));
        if (startsRun && endsRun && jobs.mayJoinOthers(job)) {
          jobs.addSingle(job);
        } else {
          jobs.add(job);
        }
        startsRun = endsRun;
      } catch (Refusal refusal) {
        throw request.getJobsCount() == 1
            ? refusal
            : refusal.kind().because("In jobs[" + i + "]: " + refusal.getMessage());
      }
    }
    jobs.endBatch();
    return Order.newBuilder()
        .setSubmit(jobs.submit.setFiles(jobs.files.bytes()))
        .setDigest(jobs.digest.finish());
  }

  /** Checks all but its command, and gives those settings in their standard form. */
  static JobSpec.Builder settings(JobSpec job, String filesDigest, Token token) {
    if (!job.getTimeoutColumn().isEmpty()) {
      throw INVALID.because("Only a sweep has columns. Use `timeout_ms`, not `timeout_column`.");
    }
    JobSpec.Builder settings = Specs.complete(job, filesDigest, token).clearCommand();
    if (job.getSliceMs() != 0) {
      throw INVALID.because("Only a sweep has slices, as a job gives way to others of its sweep.");
    }
    return settings;
  }

  private static boolean differ(JobSpec one, JobSpec other) {
    return !one.getNameBytes().equals(other.getNameBytes())
        || !one.getTagsMap().equals(other.getTagsMap())
        || !one.getEnvMap().equals(other.getEnvMap());
  }

  /** A partition frees dependants, files and objects by the batch. */
  private boolean mayJoinOthers(JobSpec job) {
    return files.digest().isEmpty()
        && After.of(job).isEmpty()
        && !job.getKeepCheckpoint()
        && !StoreNeeds.any(job);
  }

  /** Its digest is that of a batch of one, however it is split. */
  private void addSingle(JobSpec job) {
    endBatch();
    SharedSettings.Split split = shared.split(job, token);
    Settings settings = split.settings();
    byte[] own = Digest.canonical(split.own());
    if (own.length + settings.canonical.length > Limits.JOB_BYTES / 2) {
      Specs.checkSize(job); // To measure a map costs as much as to write it.
    }
    int command = commandBytes(own);
    Page page = Page.newBuilder().addRows(UnsafeByteOperations.unsafeWrap(own, 0, command)).build();
    digest.addMerged(settings.canonical, own, command).add(1).add(page.toByteArray());
    submit.addBatches(
        NewBatch.newBuilder()
            .setHeader(settings.header)
            .setCount(1)
            .setSettingsId(settings.id)
            .setJob(UnsafeByteOperations.unsafeWrap(own)));
  }

  private void add(JobSpec job) {
    Specs.checkSize(job);
    byte[] bytes = job.toByteArray();
    int split = commandBytes(bytes);
    if (commands.rows() == 0
        || !Arrays.equals(bytes, split, bytes.length, lastSettings, 0, lastSettings.length)) {
      lastSettings = Arrays.copyOfRange(bytes, split, bytes.length);
      adopt(job);
    }
    commands.add(UnsafeByteOperations.unsafeWrap(bytes, 0, split));
  }

  /** Settings that were only written differently, as with maps in another order, share a batch. */
  private void adopt(JobSpec job) {
    JobSpec settings = settings(job, files.digest(), token).build();
    if (!settings.equals(spec)) {
      endBatch();
    }
    spec = settings;
  }

  private void endBatch() {
    if (commands.rows() == 0) {
      return;
    }
    BatchHeader.Builder header =
        BatchHeader.newBuilder().setSpec(spec).setLargestRowBytes(commands.largestRowBytes());
    NewBatch.Builder batch = NewBatch.newBuilder().setHeader(header).setCount(commands.rows());
    digest.add(FileSettings.asRepeated(spec)).add(commands.rows());
    for (byte[] page : commands.finish()) {
      digest.add(page);
      batch.addPages(RowPages.wrap(page));
    }
    submit.addBatches(batch);
    commands = new RowPages();
  }

  private static int commandBytes(byte[] job) {
    return new FieldCursor(job, 0).skipAll(JobSpec.COMMAND_FIELD_NUMBER);
  }
}
