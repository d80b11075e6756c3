package squall.server.jobs.input;

import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.quote;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Stream;
import squall.api.After;
import squall.api.FileSet;
import squall.api.FileTimes;
import squall.api.ImageName;
import squall.api.Input;
import squall.api.JobSpec;
import squall.api.KeepLog;
import squall.api.Limits;
import squall.api.ReportSource;
import squall.api.RerunRequest;
import squall.api.StoreNeeds;
import squall.core.model.ObjectName;

/** Checks a job's inputs and outputs. Any thread may call, and the checks throw refusals. */
public final class FileSettings {
  private static final int IMAGE_BYTES = 1_024;

  private static final int MAY_SKIP_GLOBS = 100;

  /** Enough for the longest name of a case. */
  private static final int MAY_SKIP_CHARS = 600;

  private FileSettings() {}

  public static void checkMaySkip(JobSpec.Builder job) {
    if (job.getMaySkipCount() == 0) {
      return;
    }
    if (job.getReportsCount() == 0) {
      throw INVALID.because("`may_skip` names cases of a report, and the job has no `reports`.");
    }
    Checks.atMost("Globs in `may_skip`", job.getMaySkipCount(), MAY_SKIP_GLOBS);
    for (String glob : job.getMaySkipList()) {
      Checks.atMost("Characters in a glob of `may_skip`", glob.length(), MAY_SKIP_CHARS);
    }
  }

  /** Also makes the job wait for those whose outputs it takes. */
  public static void complete(JobSpec.Builder job) {
    if (!job.getImage().isEmpty()) {
      checkImage(job);
    }
    if (job.getReportsCount() > 0) {
      Checks.atMost("Reports", job.getReportsCount(), Limits.INPUTS);
      job.getReportsList()
          .forEach(it -> checkGlob("report", Checks.parsed(() -> ReportSource.parse(it)).place()));
    }
    checkMaySkip(job);
    if (!StoreNeeds.any(job) && job.getKeepLogValue() == 0) {
      return;
    }
    if (job.getKeepLog() == KeepLog.UNRECOGNIZED) {
      throw INVALID.because("`keep_log` has a value that this server does not know.");
    }
    List<String> globs =
        Stream.concat(job.getOutputsList().stream(), job.getOutputsOnFailureList().stream())
            .toList();
    Checks.atMost("Globs of outputs", globs.size(), Limits.INPUTS);
    globs.forEach(glob -> checkGlob("output", glob));
    Checks.atMost("Inputs", job.getInputsCount(), Limits.INPUTS);
    SubmittedFiles.checkPaths(job.getInputsList().stream().map(Input::getName).toList());
    job.getInputsList().forEach(FileSettings::check);
    var _ = awaitSources(job, job.getInputsList());
  }

  private static void checkImage(JobSpec.Builder job) {
    String image = job.getImage();
    Checks.atMost("Characters in the image's name", image.length(), IMAGE_BYTES);
    if (image.startsWith(ImageName.ARCHIVE)) {
      if (job.getInputsList().stream().noneMatch(it -> ImageName.isArchive(image, it.getName()))) {
        throw INVALID.because(
            "The image %s names none of the job's inputs.".formatted(quote(image)));
      }
      return;
    }
    try {
      if (ImageName.parse(image).digest().isEmpty()) {
        throw INVALID.because(
            "The image %s must end in @sha256:DIGEST, since a tag may move. Pin it with Images.pin in Java, or pin_image in Python."
                .formatted(quote(image)));
      }
    } catch (IllegalArgumentException e) {
      throw INVALID.because(String.valueOf(e.getMessage()));
    }
  }

  /** For a rerun. */
  public static void replaceInputs(JobSpec.Builder job, List<Input> inputs) {
    List<String> names = job.getInputsList().stream().map(Input::getName).toList();
    for (Input input : inputs) {
      check(input);
      if (!names.contains(input.getName())) {
        throw INVALID.because(
            "The sweep has no input %s to replace. It has %s."
                .formatted(
                    quote(input.getName()),
                    names.isEmpty() ? "none" : Checks.abridge(String.join(", ", names))));
      }
      job.setInputs(names.indexOf(input.getName()), input);
    }
  }

  /**
   * A source that the job only waits to end stays so, as for a report on a sweep's failures. So
   * does one in which it waits for, and reads, only the job with its own index.
   */
  public static JobSpec.Builder awaitSources(JobSpec.Builder job, List<Input> inputs) {
    for (Input input : inputs) {
      String source = input.getJob();
      boolean isPartners = source.equals(job.getAfterEach()) && isByIndex(input);
      if (!source.isEmpty()
          && !isPartners
          && After.of(job).stream().noneMatch(it -> it.id().equals(source))) {
        job.addAfterAll(source);
      }
    }
    return job;
  }

  /** Whether each job reads only what the source's job with its own index has left. */
  public static boolean isByIndex(Input input) {
    return (input.getPath() + "/").startsWith("{index}/");
  }

  /** A repeat of a submission may have uploaded the same inputs anew. */
  public static JobSpec asRepeated(JobSpec job) {
    return job.getInputsCount() == 0
        ? job
        : job.toBuilder()
            .clearInputs()
            .addAllInputs(Lists.transform(job.getInputsList(), FileSettings::asRepeated))
            .build();
  }

  public static Input asRepeated(Input input) {
    return input.toBuilder()
        .clearSameAs()
        .setFiles(FileSet.newBuilder().setSha256(input.getFiles().getSha256()))
        .build();
  }

  public static RerunRequest asRepeated(RerunRequest request) {
    RerunRequest.Builder plain = request.toBuilder();
    if (request.hasFiles()) {
      plain.setFiles(FileTimes.without(request.getFiles()));
    }
    return plain
        .clearCallId()
        .clearInputs()
        .addAllInputs(Lists.transform(request.getInputsList(), FileSettings::asRepeated))
        .build();
  }

  private static void check(Input input) {
    String name = input.getName();
    Checks.name("an input's name", name);
    if (input.hasFiles() != input.getJob().isEmpty()) {
      throw INVALID.because("The input " + quote(name) + " needs either `files` or a `job`.");
    }
    if (!input.getPath().isEmpty()) {
      SubmittedFiles.checkPath(input.getPath());
    }
    if (!input.hasFiles()) {
      Checks.name("an input's job", input.getJob());
      return;
    }
    References.checkDigest(input.getFiles().getSha256());
    List<ObjectName> objects = References.check(input.getFiles());
    if (!objects.stream().allMatch(ObjectName.Uploaded.class::isInstance)
        || objects.stream().map(ObjectName::folder).distinct().count() > 1) {
      throw INVALID.because(
          "The files of %s must come from one upload. For a job's outputs, give its ID as `job`."
              .formatted(quote(name)));
    }
  }

  private static void checkGlob(String kind, String glob) {
    Checks.name("the " + kind + "'s glob", glob);
    if (glob.isEmpty()
        || glob.startsWith("/")
        || Splitter.on('/').splitToList(glob).contains("..")) {
      throw INVALID.because(
          "The %s %s must be a path inside the job's folder, with no '..'."
              .formatted(kind, quote(glob)));
    }
  }
}
