package squall.core.model;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.FileSet;
import squall.api.Input;
import squall.api.StoredFile;

/**
 * An object's name says who wrote it, so whether it is needed is one question to that owner, and no
 * two writers share a name. It starts with the folder of the cluster that it was written in.
 */
public sealed interface ObjectName {
  String CHECKPOINTS = "checkpoints/";
  String INPUTS = "inputs/";
  String OUTPUTS = "outputs/";

  Pattern LABEL = Pattern.compile("[a-z0-9-]{1,32}");
  Pattern UPLOAD = Pattern.compile("[0-9a-f]{32}");
  Pattern FORM =
      Pattern.compile(
          "([0-9a-f]{12})/(?:inputs/(%s)/|(outputs|checkpoints)/(\\w+)/\\d+/(\\d+)-(\\d{1,10})-)(%s)"
              .formatted(UPLOAD, LABEL));

  String cluster();

  /**
   * The start of its name, within its cluster's folder, that it shares with its batch or upload.
   */
  String folder();

  /** One that was uploaded under a lease. */
  sealed interface Leased extends ObjectName {
    JobId job();

    int epoch();
  }

  /** An attempt's outputs, its log or the list of its files. */
  record Output(String cluster, JobId job, int epoch, String label) implements Leased {
    @Override
    public String folder() {
      return outputsOf(job.batch());
    }

    @Override
    public String toString() {
      return cluster + "/" + outputsOf(job) + Integer.toUnsignedString(epoch) + "-" + label;
    }
  }

  /** A checkpoint. */
  record Saved(String cluster, JobId job, int epoch, long sequence) implements Leased {
    @Override
    public String folder() {
      return CHECKPOINTS + Long.toString(job.batch(), Character.MAX_RADIX) + "/";
    }

    @Override
    public String toString() {
      return cluster
          + "/"
          + folder()
          + within(job)
          + Integer.toUnsignedString(epoch)
          + "-"
          + sequence;
    }
  }

  /** A part of an upload of inputs. */
  record Uploaded(String cluster, String upload, String label) implements ObjectName {
    @Override
    public String folder() {
      return inputsOf(upload);
    }

    @Override
    public String toString() {
      return cluster + "/" + folder() + label;
    }
  }

  static String outputsOf(long batch) {
    return OUTPUTS + Long.toString(batch, Character.MAX_RADIX) + "/";
  }

  static String outputsOf(JobId job) {
    return outputsOf(job.batch()) + within(job);
  }

  /** A shared folder is slow to search if it holds the files of millions of jobs. */
  private static String within(JobId job) {
    return job.index() / 1_000 + "/" + job.index() + "-";
  }

  static String inputsOf(String upload) {
    return INPUTS + upload + "/";
  }

  /** Empty for any text that Squall would not have written. */
  static Optional<ObjectName> parse(String name) {
    return read(name).filter(it -> it.toString().equals(name));
  }

  private static Optional<ObjectName> read(String name) {
    Matcher parts = FORM.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    String cluster = parts.group(1);
    String label = parts.group(7);
    if (parts.group(2) != null) {
      return Optional.of(new Uploaded(cluster, parts.group(2), label));
    }
    long batch = BatchIds.parseNumber(name, parts.start(4), parts.end(4), Character.MAX_RADIX);
    long index = BatchIds.parseNumber(name, parts.start(5), parts.end(5), 10);
    long epoch = BatchIds.parseNumber(name, parts.start(6), parts.end(6), 10);
    if (batch <= 0 || index < 0 || index > Integer.MAX_VALUE || epoch >>> Integer.SIZE != 0) {
      return Optional.empty();
    }
    JobId job = new JobId(batch, (int) index);
    if (parts.group(3).equals("outputs")) {
      return Optional.of(new Output(cluster, job, (int) epoch, label));
    }
    return Optional.ofNullable(Longs.tryParse(label))
        .filter(sequence -> sequence > 0)
        .map(sequence -> new Saved(cluster, job, (int) epoch, sequence));
  }

  /** The objects that a set names itself. Those in its list come from the same writer. */
  static List<String> in(FileSet files) {
    return Stream.concat(
            Stream.of(files.getList().getName()),
            files.getFilesList().stream().map(StoredFile::getObject))
        .filter(name -> !name.isEmpty())
        .distinct()
        .toList();
  }

  /** The folder that an input's objects are in. Empty if it has none. */
  static Optional<String> sourceOf(Input input) {
    if (input.getJob().isEmpty()) {
      return in(input.getFiles()).stream()
          .findFirst()
          .flatMap(ObjectName::parse)
          .map(ObjectName::folder);
    }
    JobId job = JobId.parse(input.getJob(), BatchIds.MAX_PARTITIONS);
    return job != null
        ? Optional.of(outputsOf(job.batch()))
        : BatchIds.parseSweep(input.getJob(), BatchIds.MAX_PARTITIONS).stream()
            .mapToObj(ObjectName::outputsOf)
            .findFirst();
  }
}
