package squall.client.files;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.api.Ids;
import squall.api.Input;
import squall.api.Job;
import squall.api.JobRecords;
import squall.api.ObjectRef;
import squall.api.Selector;
import squall.api.StoredFile;
import squall.client.JobStates;
import squall.client.ListedJob;
import squall.client.SquallClient;

/** A user's way to jobs' files in the store. All that it moves counts towards one transfer. */
public final class JobFiles {
  /** Bounds memory, however many jobs there are. */
  private static final int FILES_AT_ONCE = 10_000;

  /**
   * What a fetch found.
   *
   * @param unfinished jobs that have no result yet
   * @param lacking failures whose files were not stored
   */
  public record Fetched(long jobs, long files, long bytes, long unfinished, long lacking) {}

  private final SquallClient client;
  private final Downloads downloads;
  private final Transfer transfer;

  public JobFiles(SquallClient client, Transfer transfer) {
    this.client = client;
    this.transfer = transfer;
    downloads = new Downloads(client::call);
  }

  /**
   * An input that is another job's output.
   *
   * @param source "JOB/PATH"; "JOB" for all its outputs; or "SWEEP" for all its jobs', as
   *     INDEX/PATH
   */
  public static Input outputOf(String name, String source) {
    String[] parts = source.replaceFirst("^([^/:]+):(\\{[^/]*)", "$1/$2").split("/", 2);
    if (parts[0].isEmpty()) {
      throw new IllegalArgumentException(
          "The input " + name + " names no job. Is a shell variable unset?");
    }
    String path = parts.length == 1 ? "" : FileSets.placeOf(parts[1]);
    return Input.newBuilder().setName(name).setJob(parts[0]).setPath(path).build();
  }

  /** Begins an upload of inputs. */
  public InputUpload upload() throws IOException {
    return new InputUpload(client::call, new UploadRecord(), transfer, client.openInputs());
  }

  /**
   * The same for just these inputs, to be added in this order. It carries on from an upload of the
   * same files that was cut short in the last few minutes.
   *
   * @param records a folder in which it notes what it has done
   */
  public InputUpload upload(List<LocalInput> inputs, Path records) throws IOException {
    Path file = records.resolve(LocalInput.identity(inputs));
    return new InputUpload(client::call, new UploadRecord(file), transfer, client.openInputs());
  }

  /**
   * An uploaded input, marked as the same as an earlier one if it is, as for a rerun.
   *
   * @param isWanted such as {@link LocalInput#covers}
   */
  public Input asBefore(Input input, List<Input> earlier, Predicate<String> isWanted)
      throws IOException {
    return new SameInputs(downloads, transfer).asBefore(input, earlier, isWanted);
  }

  /** A job's outputs, also if they are too many for its result to list. */
  public List<StoredFile> outputs(Job job) throws IOException {
    return downloads.list(FileSets.of(JobRecords.files(job)), transfer);
  }

  /**
   * Downloads the selected jobs' outputs, and writes nothing outside the folder. One job's arrive
   * at PATH, a sweep's at INDEX/PATH, and a queue's at JOB/PATH. Files that are there already are
   * kept, and a download that was cut short is resumed.
   *
   * @throws DamagedObjectException once all the sound files are written
   */
  public Fetched fetch(Selector selector, Path folder) throws IOException {
    Function<Job, String> place = places(selector);
    Batch batch = new Batch(folder);
    long jobs = 0;
    long unfinished = 0;
    long lacking = 0;
    for (Job job : list(selector)) {
      jobs++;
      unfinished += JobStates.hasEnded(job) ? 0 : 1;
      lacking += JobRecords.files(job).getLacksFiles() ? 1 : 0;
      batch.add(place.apply(job), job);
    }
    batch.finish();
    return new Fetched(jobs, batch.files, batch.bytes, unfinished, lacking);
  }

  /** Downloads a whole object, such as a result's log or a large checkpoint. */
  public void download(ObjectRef object, Path file) throws IOException {
    StoredFile stored = FileSets.asFile(String.valueOf(file.getFileName()), object);
    downloads.into(file.toAbsolutePath().resolveSibling(""), List.of(stored), transfer);
  }

  /** Lays one of a job's inputs into a folder, and returns its digest. */
  public String downloadInput(Job job, Input input, Path folder) throws IOException {
    String path = InputFiles.path(input, job.hasIndex(), job.getIndex(), job.getParamsMap());
    InputFiles files = InputFiles.require(input, source(input), path);
    Path place = new TargetFolder(folder).prepare(FileSets.placeOf(input.getName()));
    files.download(
        downloads, place.resolveSibling(""), String.valueOf(place.getFileName()), transfer);
    return files.digest();
  }

  private List<StoredFile> source(Input input) throws IOException {
    if (input.getJob().isEmpty()) {
      return downloads.list(input.getFiles(), transfer);
    }
    boolean isSweep = Ids.isSweep(input.getJob());
    String sweep = isSweep ? input.getJob() : Ids.sweepOf(input.getJob());
    Selector.Builder selector = Selector.newBuilder().setId(input.getJob());
    if (!isSweep && !sweep.isEmpty()) {
      selector.setId(sweep).setIndexes(input.getJob().substring(sweep.length() + 1));
    }
    List<StoredFile> files = new ArrayList<>();
    int lastIndex = -1;
    for (Job job : list(selector.setWithReruns(!sweep.isEmpty()).build())) {
      if (job.getIndex() != lastIndex) {
        files.addAll(FileSets.below(isSweep ? "" + job.getIndex() : "", outputs(job)));
      }
      lastIndex = job.getIndex();
    }
    return FileSets.sorted(files);
  }

  /** Files are worth having even where a loss leaves the verdict in doubt. */
  private Iterable<Job> list(Selector selector) {
    return Iterables.transform(client.download(selector), ListedJob::parse);
  }

  /** A rerun with other parameters counts beside its original, and so goes by its ID. */
  private static Function<Job, String> places(Selector selector) {
    if (selector.getId().isEmpty()) {
      return Job::getId;
    }
    boolean isSweep = Ids.isSweep(selector.getId());
    int[] lastIndex = {-1};
    return job -> {
      boolean isRepeat = job.getIndex() == lastIndex[0];
      lastIndex[0] = job.getIndex();
      return isRepeat ? job.getId() : isSweep ? "" + job.getIndex() : "";
    };
  }

  /** Gathers many jobs' files, so that they can be fetched side by side. */
  private final class Batch {
    private final Path folder;
    private final List<StoredFile> waiting = new ArrayList<>();
    private @Nullable DamagedObjectException damage;
    long files;
    long bytes;

    Batch(Path folder) {
      this.folder = folder;
    }

    void add(String place, Job job) throws IOException {
      try {
        waiting.addAll(FileSets.below(place, outputs(job)));
        if (waiting.size() >= FILES_AT_ONCE) {
          flush();
        }
      } catch (DamagedObjectException e) {
        damage = damage == null ? e : damage;
      }
    }

    void finish() throws IOException {
      flush();
      if (damage != null) {
        throw damage;
      }
    }

    private void flush() throws IOException {
      List<StoredFile> now = List.copyOf(waiting);
      waiting.clear();
      files += now.size();
      bytes += now.stream().mapToLong(StoredFile::getBytes).sum();
      downloads.into(folder, now, transfer);
    }
  }
}
