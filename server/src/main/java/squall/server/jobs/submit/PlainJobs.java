package squall.server.jobs.submit;

import static squall.server.call.Refusal.Kind.INVALID;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.SubmitRequest;
import squall.api.Token;
import squall.api.scripts.JobScripts;
import squall.core.model.FieldCursor;
import squall.core.proto.BatchHeader;
import squall.core.proto.NewBatch;
import squall.core.proto.Order;
import squall.core.proto.Page;
import squall.core.proto.Submit;
import squall.server.call.Refusal;
import squall.server.call.UnparsedJobs;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Digest;
import squall.server.jobs.input.FileSettings;
import squall.server.jobs.input.Specs;
import squall.server.jobs.input.SubmittedFiles;

/**
 * Turns a submission into batches: runs of jobs that differ only in their command. Every submitted
 * job passes through here, so none is rebuilt. Its command comes first in its bytes, encoded just
 * as a row is, and the rest are its settings, which are parsed only where they differ from the job
 * before. A job that is a run by itself is sent as a single job.
 */
final class PlainJobs {
  private final Token token;
  private final SubmittedFiles files;
  private final LateRefusal late;
  private final SharedSettings shared;
  private final Submit.Builder submit = Submit.newBuilder();
  private final Digest digest = new Digest();

  // The last job that was parsed, and its bytes after the command.
  private JobSpec last = JobSpec.getDefaultInstance();
  private ByteString lastSettings = ByteString.EMPTY;

  private JobScripts scripts = new JobScripts(Files.getDefaultInstance(), "");
  private JobSpec spec = JobSpec.getDefaultInstance();
  private RowPages commands = new RowPages();

  private PlainJobs(Files shipped, Token token, SharedSettings shared, LateRefusal late) {
    this.shared = shared;
    files = SubmittedFiles.of(shipped);
    this.late = late;
    if (shipped.getFilesCount() > 0) {
      late.check(() -> scripts = new JobScripts(shipped, ""));
    }
    this.token = token;
  }

  /** The order to save a submission, with its digest. */
  static Order.Builder order(
      SubmitRequest request, Token token, SharedSettings shared, LateRefusal late) {
    List<ByteString> given = UnparsedJobs.of(request);
    if (given.isEmpty()) {
      late.refuse("The submission has no `jobs`.");
    }
    Checks.atMost(
        "Jobs in one submission (split it, or make it a sweep)",
        given.size(),
        Limits.JOBS_IN_SUBMISSION);
    PlainJobs jobs = new PlainJobs(request.getFiles(), token, shared, late);
    jobs.addAll(given);
    jobs.endBatch();
    return Order.newBuilder()
        .setSubmit(jobs.submit.setFiles(jobs.files.bytes()))
        .setDigest(jobs.digest.finish());
  }

  private void addAll(List<ByteString> jobs) {
    if (jobs.size() == 1) {
      if (!addSingle(jobs.getFirst().toByteArray())) {
        add(JobParts.parse(jobs.getFirst()));
      }
      return;
    }
    JobSpec before = null;
    JobSpec next = null;
    for (int i = 0; i < jobs.size(); i++) {
      CommandRow row = commands.rows() == 0 ? null : CommandRow.before(lastSettings, jobs.get(i));
      JobSpec job = row != null ? last : next != null ? next : JobParts.parse(jobs.get(i));
      boolean startsRun = row == null && (before == null || differ(before, job));
      next = startsRun && i + 1 < jobs.size() ? JobParts.parse(jobs.get(i + 1)) : null;
      boolean alone = startsRun && (next == null || differ(job, next));
      boolean wasSound = late.reason() == null;
      try {
        if (row != null) {
          addLikeLast(row);
        } else if (!alone || !addSingle(jobs.get(i).toByteArray())) {
          add(job);
        }
      } catch (Refusal refusal) {
        throw refusal.kind().because("In jobs[" + i + "]: " + refusal.getMessage());
      }
      if (wasSound && late.reason() != null) {
        late.refuse("In jobs[" + i + "]: " + late.reason());
      }
      before = job;
    }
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

  /**
   * Returns false if the job needs a batch to itself. Its digest is that of such a batch, however
   * it is split.
   */
  private boolean addSingle(byte[] job) {
    if (!files.digest().isEmpty()) {
      return false;
    }
    Specs.checkSize(job.length);
    JobParts parts = JobParts.of(job);
    SharedSettings.Split split = shared.split(parts, token);
    if (split == null) {
      return false;
    }
    Settings settings = split.settings();
    checkOwn(split.own(), settings);
    endBatch();
    byte[] own = Digest.canonical(split.own());
    FieldCursor fields = new FieldCursor(own, 0);
    int command = fields.skipAll(JobSpec.COMMAND_FIELD_NUMBER);
    byte[] labels = Arrays.copyOfRange(own, fields.skipAll(JobSpec.ENV_FIELD_NUMBER), own.length);
    Page page = Page.newBuilder().addRows(UnsafeByteOperations.unsafeWrap(own, 0, command)).build();
    digest.addMerged(settings.canonical, parts.variables().bytes, labels).add(1).add(page);
    submit.addBatches(
        NewBatch.newBuilder()
            .setHeader(settings.header)
            .setCount(1)
            .setSettingsId(settings.id)
            .setJob(UnsafeByteOperations.unsafeWrap(own)));
    return true;
  }

  private void checkOwn(JobSpec own, Settings settings) {
    JobSpec spec = settings.header.getSpec();
    Predicate<String> isSet =
        name -> own.containsEnv(name) || settings.variableNames.contains(name);
    late.check(() -> scripts.check(spec, own.getCommandList(), isSet));
    Specs.checkWords(own.getCommandList());
    Specs.checkOwn(own, spec.getSecretsList());
  }

  private void add(JobSpec job) {
    late.check(() -> scripts.check(job));
    Specs.checkCommand(job);
    byte[] bytes = job.toByteArray();
    int split = new FieldCursor(bytes, 0).skipAll(JobSpec.COMMAND_FIELD_NUMBER);
    ByteString settings = UnsafeByteOperations.unsafeWrap(bytes, split, bytes.length - split);
    if (commands.rows() == 0 || !settings.equals(lastSettings)) {
      adopt(job);
    }
    last = job;
    lastSettings = settings;
    commands.add(UnsafeByteOperations.unsafeWrap(bytes, 0, split));
  }

  private void addLikeLast(CommandRow row) {
    late.check(() -> scripts.check(last, row.words(), last::containsEnv));
    Specs.checkWords(row.words());
    Specs.checkSize(row.bytes().size() + lastSettings.size());
    commands.add(row.bytes());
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
    digest.add(FileSettings.asRepeated(spec)).addModes(spec.getInputsList()).add(commands.rows());
    for (byte[] page : commands.finish()) {
      digest.add(page);
      batch.addPages(RowPages.wrap(page));
    }
    submit.addBatches(batch);
    commands = new RowPages();
  }
}
