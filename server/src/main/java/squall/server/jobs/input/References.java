package squall.server.jobs.input;

import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.quote;

import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import squall.api.Case;
import squall.api.CaseCounts;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.CheckpointRequest;
import squall.api.FileSet;
import squall.api.Limits;
import squall.api.ObjectRef;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.OwedCase.Standing;
import squall.api.OwedCases;
import squall.api.SavedFailures;
import squall.api.Stored;
import squall.api.StoredFile;
import squall.core.command.Finishes;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.model.ObjectName;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Verdict;
import squall.core.proto.WithheldSave;
import squall.server.route.CheckedReport;

/**
 * Checks what names objects: each must be its sender's own, or the collector would judge it by
 * another's needs. Any thread may call, and the checks throw refusals.
 */
public final class References {
  private static final int SHA256_DIGITS = 64;

  /** More than its known fields can take. */
  private static final int MOST_STORED_BYTES = 48 << 10;

  private static final int PROBLEM_CHARS = 1_000;

  private References() {}

  /** What stands for a checkpoint in the log. */
  public static ObjectRef checkpoint(JobId job, CheckpointRequest request) {
    ObjectRef object = request.getObject();
    if (!request.getData().isEmpty()) {
      throw INVALID.because("A checkpoint has either `data` or an `object`.");
    }
    check(object);
    Checks.atMost("Bytes in a checkpoint", object.getBytes(), Limits.STORED_CHECKPOINT_BYTES);
    ObjectName name = parse(object.getName());
    if (!name.equals(
        new ObjectName.Saved(name.cluster(), job, request.getEpoch(), request.getSequence()))) {
      throw INVALID.because(
          quote(object.getName()) + " was not uploaded for this job, epoch and sequence.");
    }
    return object.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance()).build();
  }

  public static SavedFailures checked(SavedFailures failures) {
    // Those of a worker of 0.5.0 may have 8,192 keys and 8 KiB of cases beside their passes.
    Checks.atMost(
        "Bytes in `failures`", failures.getSerializedSize(), Limits.SAVED_CASES_BYTES + (80 << 10));
    return failures;
  }

  /** Without the fields that only the servers set. */
  public static OwedCases checked(OwedCases sent) {
    OwedCases.Builder owed = OwedCases.newBuilder();
    for (OwedCase one : sent.getCasesList()) {
      boolean isNamed = !one.getFailed().getName().isEmpty() && one.getIdsCount() == 1;
      if (one.getKind() == OwedCase.Kind.UNRECOGNIZED
          || one.getKey() == 0
          || (one.getKind() != OwedCase.Kind.KIND_WITHDRAWN && !isNamed)) {
        throw INVALID.because(
            "Each owed case needs a known `kind`, a `key`, one of `ids`, and a name in `failed`.");
      }
      if (one.getStanding() != Standing.STANDING_UNSPECIFIED
          && one.getStanding() != Standing.STANDING_SHOWN) {
        throw INVALID.because("A worker can give an owed case no `standing` but STANDING_SHOWN.");
      }
      owed.addCases(one.toBuilder().clearEpoch().clearWorker().clearRun().clearErased());
    }
    return owed.build();
  }

  public static boolean anyIn(Verdict verdict) {
    return verdict.getWithheldSave().getByReference()
        || (verdict.hasStored()
            && (verdict.getStored().hasLog()
                || verdict.getStored().getReport().hasList()
                || !ObjectName.in(verdict.getStored().getFiles()).isEmpty()));
  }

  /** An object of each attempt and checkpoint that a report can name, in no place. */
  public static List<ObjectName> namedBy(CheckedReport report) {
    return switch (report) {
      case CheckedReport.Checkpoint it ->
          List.of(new ObjectName.Saved("", it.job(), it.epoch(), it.sequence()));
      case CheckedReport.Finish it -> {
        Finish finish = Codecs.parse(Commands.parser(), it.commands()).getFinishes(0);
        yield namedBy(it.job(), finish.getEpoch(), Finishes.result(finish)).toList();
      }
    };
  }

  private static Stream<ObjectName> namedBy(JobId job, int epoch, Verdict verdict) {
    Stream<ObjectName> files = filesOf(verdict.getStored());
    WithheldSave save = verdict.getWithheldSave();
    return save.getByReference()
        ? Stream.concat(files, Stream.of(new ObjectName.Saved("", job, epoch, save.getSequence())))
        : files;
  }

  public static Stream<ObjectName> filesOf(Stored stored) {
    return Stream.concat(
            Stream.of(stored.getLog().getName(), stored.getReport().getList().getName()),
            ObjectName.in(stored.getFiles()).stream())
        .filter(name -> !name.isEmpty())
        .map(References::parse);
  }

  public static void check(JobId job, int epoch, Verdict verdict) {
    if (!verdict.hasStored()) {
      return;
    }
    Stored stored = verdict.getStored();
    if (stored.getLacksFiles() && verdict.getOutcome() == Outcome.OUTCOME_SUCCEEDED) {
      throw INVALID.because("A pass cannot lack its files. Release the job instead.");
    }
    Checks.atMost("Digests of inputs", stored.getInputDigestsCount(), Limits.INPUTS);
    stored
        .getInputDigestsMap()
        .forEach(
            (name, digest) -> {
              Checks.name("an input's name", name);
              checkDigest(digest);
            });
    List<ObjectName> names = new ArrayList<>(check(stored.getFiles()));
    if (stored.hasLog()) {
      check(stored.getLog());
      names.add(parse(stored.getLog().getName()));
    }
    if (stored.hasReport()) {
      check(stored.getReport());
    }
    if (stored.getReport().hasList()) {
      check(stored.getReport().getList());
      names.add(parse(stored.getReport().getList().getName()));
    }
    Checks.atMost("Bytes in `stored`", stored.getSerializedSize(), MOST_STORED_BYTES);
    for (ObjectName name : names) {
      if (!(name instanceof ObjectName.Output output
          && output.job().equals(job)
          && Integer.compareUnsigned(output.epoch(), epoch) <= 0)) {
        throw INVALID.because(quote(name.toString()) + " was not uploaded for this job's result.");
      }
    }
  }

  /** A verdict goes by the counts, so they must cover the cases. */
  private static void check(CaseReport report) {
    CaseCounts counts = report.getCounts();
    CaseCounts.Builder listed = CaseCounts.newBuilder();
    long bytes = 0;
    for (Case one : report.getCasesList()) {
      if (one.getName().isEmpty()
          || one.getStateValue() == 0
          || one.getState() == CaseState.UNRECOGNIZED) {
        throw INVALID.because("Each case needs a `name` and a `state`.");
      }
      CaseReports.count(listed, one);
      bytes += one.getSerializedSize();
    }
    Checks.atMost(
        "Bytes in a report's `cases` (store a list instead)", bytes, Limits.LISTED_CASES_BYTES);
    Checks.atMost(
        "Characters in a report's `problem`", report.getProblem().length(), PROBLEM_CHARS);
    Checks.atMost(
        "Bytes in `failed_cases`",
        report.getFailedCases().getSerializedSize(),
        Limits.FAILED_CASES_BYTES);
    Checks.inRange("bytes", report.getList().getBytes(), Limits.STORED_CASES_BYTES);
    Checks.inRange("passed", counts.getPassed(), Limits.STORED_CASES_BYTES);
    Checks.inRange("failed", counts.getFailed(), Limits.STORED_CASES_BYTES);
    Checks.inRange("skipped", counts.getSkipped(), Limits.STORED_CASES_BYTES);
    if (counts.getTotal() != counts.getPassed() + counts.getFailed() + counts.getSkipped()
        || counts.getPassed() < listed.getPassed()
        || counts.getFailed() < listed.getFailed()
        || counts.getSkipped() < listed.getSkipped()) {
      throw INVALID.because("A report's `counts` must add up, and include all of its `cases`.");
    }
  }

  /** Gives the objects that it names. */
  static List<ObjectName> check(FileSet set) {
    Checks.atMost("Files in an input or a result", set.getCount(), Limits.STORED_FILES);
    Checks.atMost("Bytes in an input or a result", set.getBytes(), Limits.STORED_BYTES);
    Checks.atMost(
        "Bytes in a set's `files` (store a list instead)",
        set.getFilesList().stream().mapToLong(StoredFile::getSerializedSize).sum(),
        Limits.LISTED_FILES_BYTES);
    if (set.hasList()
        ? set.getFilesCount() > 0 || set.getCount() == 0
        : set.getFilesCount() != set.getCount()) {
      throw INVALID.because("A set has either a `list`, or as many `files` as its `count`.");
    }
    if (set.hasList()) {
      check(set.getList());
    }
    for (String digest : List.of(set.getSha256(), set.getSha256WithModes(), set.getCountsAs())) {
      if (!digest.isEmpty()) {
        checkDigest(digest);
      }
    }
    set.getFilesList().forEach(References::check);
    return ObjectName.in(set).stream().map(References::parse).toList();
  }

  private static void check(StoredFile file) {
    String path = file.getPath();
    SubmittedFiles.checkParts(path.endsWith("/") ? path.substring(0, path.length() - 1) : path);
    Checks.inRange("bytes", file.getBytes(), Limits.STORED_BYTES);
    Checks.inRange("offset", file.getOffset(), Limits.STORED_BYTES);
    if (file.getBytes() > 0) {
      checkDigest(file.getSha256());
      if (file.getObject().isEmpty()) {
        throw INVALID.because("The file " + quote(path) + " has bytes, and needs an `object`.");
      }
    }
  }

  private static void check(ObjectRef object) {
    Checks.inRange("bytes", object.getBytes(), Limits.STORED_BYTES);
    checkDigest(object.getSha256());
    var _ = parse(object.getName());
  }

  static void checkDigest(String digest) {
    if (digest.length() != SHA256_DIGITS || !digest.chars().allMatch(HexFormat::isHexDigit)) {
      throw INVALID.because(quote(digest) + " is no SHA-256. Give its 64 hexadecimal digits.");
    }
  }

  public static ObjectName parse(String name) {
    return ObjectName.parse(name)
        .orElseThrow(() -> INVALID.because(quote(name) + " is no name that Upload has given."));
  }
}
