package squall.server.jobs.submit;

import static squall.server.call.Refusal.Kind.INVALID;

import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import squall.api.JobScripts;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.SubmitRequest;
import squall.api.Token;
import squall.core.proto.BatchHeader;
import squall.core.proto.NewBatch;
import squall.core.proto.Order;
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
 * where they differ from the job before.
 */
final class PlainJobs {
  private final Token token;
  private final SubmittedFiles files;
  private final Submit.Builder submit = Submit.newBuilder();
  private final Digest digest = new Digest();

  private byte[] lastSettings = new byte[0];
  private JobSpec spec = JobSpec.getDefaultInstance();
  private RowPages commands = new RowPages();

  private PlainJobs(SubmittedFiles files, Token token) {
    this.files = files;
    this.token = token;
  }

  /** The order to save a submission, with its digest. */
  static Order.Builder order(SubmitRequest request, Token token) {
    if (request.getJobsCount() == 0) {
      throw INVALID.because("The submission has no `jobs`.");
    }
    Checks.atMost(
        "Jobs in one submission (split it, or make it a sweep)",
        request.getJobsCount(),
        Limits.JOBS_IN_SUBMISSION);
    PlainJobs jobs = new PlainJobs(SubmittedFiles.of(request.getFiles()), token);
    JobScripts scripts = Checks.parsed(() -> new JobScripts(request.getFiles(), ""));
    for (int i = 0; i < request.getJobsCount(); i++) {
      try {
        JobSpec job = request.getJobs(i);
        Checks.passes(() -> scripts.check(job));
        jobs.add(job);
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

  private void add(JobSpec job) {
    Specs.checkCommand(job);
    byte[] bytes = job.toByteArray();
    int split = commandBytes(bytes, job.getCommandCount());
    if (commands.rows() == 0
        || !Arrays.equals(bytes, split, bytes.length, lastSettings, 0, lastSettings.length)) {
      lastSettings = Arrays.copyOfRange(bytes, split, bytes.length);
      adopt(job);
    }
    commands.add(UnsafeByteOperations.unsafeWrap(bytes, 0, split));
  }

  /** Settings that were only written differently, as with maps in another order, share a batch. */
  private void adopt(JobSpec job) {
    if (!job.getTimeoutColumn().isEmpty()) {
      throw INVALID.because("Only a sweep has columns. Use `timeout_ms`, not `timeout_column`.");
    }
    JobSpec settings = Specs.complete(job, files.digest(), token).clearCommand().build();
    if (job.getSliceMs() != 0) {
      throw INVALID.because("Only a sweep has slices, as a job gives way to others of its sweep.");
    }
    if (commands.rows() > 0 && !settings.equals(spec)) {
      endBatch();
    }
    spec = settings;
  }

  private void endBatch() {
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

  /** Skips the arguments: each is a tag of one byte, a length as a varint, and that many bytes. */
  private static int commandBytes(byte[] job, int arguments) {
    int end = 0;
    for (int argument = 0; argument < arguments; argument++) {
      int length = 0;
      int shift = 0;
      do {
        length |= (job[++end] & 0x7f) << shift;
        shift += 7;
      } while (job[end] < 0);
      end += 1 + length;
    }
    return end;
  }
}
