package squall.worker.process.inputs;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import squall.api.Cause;
import squall.api.FileTimes;
import squall.api.FileTrees;
import squall.api.FolderTimes;
import squall.api.ImageName;
import squall.api.Input;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;
import squall.client.files.CutOffException;
import squall.client.files.DamagedObjectException;
import squall.client.files.Downloads;
import squall.client.files.FileSets;
import squall.client.files.InputFiles;
import squall.client.files.LocalFile;
import squall.client.files.Transfer;
import squall.worker.AttemptResult;
import squall.worker.Trouble;
import squall.worker.files.Transfers;
import squall.worker.linux.Disk;
import squall.worker.linux.Namespaces;
import squall.worker.linux.Spawner;
import squall.worker.linux.Spawner.CannotRun;
import squall.worker.process.Decision;
import squall.worker.process.RunnerContext;
import squall.worker.process.StoreNotes;
import squall.worker.process.confinement.JobUser;
import squall.worker.process.folders.JobFolder;
import squall.worker.process.health.MachineHealth;
import squall.worker.process.outputs.CopiedReports;
import squall.worker.process.outputs.Output;

/**
 * What one attempt needs from the store before it can start: its inputs, and a large checkpoint. A
 * confined job gets read-only mounts of copies in the cache, and any other gets new copies. Either
 * way its files have {@link GivenTimes}, which no other job sees. Lives on the event loop, except
 * where a method says otherwise.
 */
public final class JobInputs {
  private static final String CHECKPOINT = "checkpoint";

  /**
   * A job with no room keeps its slot so long, or this machine would rush through its whole sweep.
   */
  private static final long NO_ROOM_MS = 2_000;

  private static final long NOTED_WAIT_MS = 10_000;

  private final RunnerContext context;
  private final Lease lease;
  private final Output output;
  private final boolean mounts;

  /** The `written_ns` of its inputs' files and folders. It is guarded like {@link #entries}. */
  private final Map<Path, Long> toDate = new HashMap<>();

  private GivenTimes.Rule rule = _ -> LongUnaryOperator.identity();

  private volatile @Nullable LongUnaryOperator dating;
  private volatile long datedAtNs;

  /** By name. Only the transfer's thread touches it, until that has ended. */
  private final Map<String, InputCache.Entry> entries = new LinkedHashMap<>();

  private final Map<Object, Path> mounted = new ConcurrentHashMap<>();

  /** Holds the checkpoint and the copies until the job has a folder. */
  private @Nullable Path staging;

  private volatile @Nullable Transfer transfer;
  private volatile String fetching = "";

  /**
   * For all that it has come to so far. Only the transfer's thread touches it, until that has
   * ended.
   */
  private long neededBytes;

  private boolean closed;

  public JobInputs(RunnerContext context, Lease lease, Output output) {
    this.context = context;
    this.lease = lease;
    this.output = output;
    mounts = context.confinement().isInForce();
  }

  public boolean areNeeded() {
    return lease.getSpec().getInputsCount() > 0 || lease.getCheckpoint().hasObject();
  }

  /** Runs one of the callbacks, unless it is closed first. */
  public void fetch(Runnable onReady, Consumer<AttemptResult> onFailed) {
    Path folder = context.workspace().newPath("stage");
    staging = folder;
    MachineHealth.Before before = context.health().before(lease.getJobId());
    try {
      context.workspace().restore();
    } catch (IOException e) {
      onFailed.accept(failure(e, before));
      return;
    }
    transfer =
        context
            .transfers()
            .download(
                it -> download(folder, it),
                _ -> onEnd(onReady),
                e -> onEnd(() -> onFailed(e, before, onFailed)));
  }

  /** Just before the job's start. Runs one of the callbacks, unless it is closed first. */
  public void date(squall.api.Files shipped, Runnable onReady, Consumer<AttemptResult> onFailed) {
    if (toDate.isEmpty() && shipped.getFilesCount() + shipped.getFoldersCount() == 0) {
      onReady.run();
      return;
    }
    JobSpec spec = lease.getSpec();
    boolean mayFindABuild =
        !spec.getCwd().isEmpty() || !spec.getSetupScript().isEmpty() || !spec.getImage().isEmpty();
    var times =
        new GivenTimes(
            LongStream.concat(toDate.values().stream().mapToLong(ns -> ns), GivenTimes.of(shipped)),
            GivenTimes.Spacing.of(mayFindABuild),
            context.workspace().keepsWholeSeconds());
    rule = times::endingAt;
    long waitMs = times.waitMs();
    if (waitMs >= NOTED_WAIT_MS) {
      output.note(
          "the worker's disk keeps times in whole seconds, so dating the job's files takes %d s."
              .formatted(waitMs / 1_000));
    }
    unlessClosedIn(waitMs, toDate.isEmpty() ? onReady : () -> dateInputs(onReady, onFailed));
  }

  private void unlessClosedIn(long delayMs, Runnable task) {
    context
        .loop()
        .schedule(
            delayMs,
            () -> {
              if (!closed) {
                task.run();
              }
            });
  }

  private void dateInputs(Runnable onReady, Consumer<AttemptResult> onFailed) {
    Path clock = requireNonNull(staging).resolve("clock");
    MachineHealth.Before before = context.health().before(lease.getJobId());
    transfer =
        context
            .transfers()
            .download(
                _ -> dateAll(clock),
                _ -> onEnd(onReady),
                e -> onEnd(() -> onFailed.accept(failure(e, before))));
  }

  private boolean dateAll(Path clock) throws IOException {
    long startNs = FileTimes.toNs(Files.getLastModifiedTime(Files.createFile(clock)));
    LongUnaryOperator times = rule.forFolderMadeAt(startNs);
    for (var path : toDate.entrySet()) {
      FileTimes.restore(path.getKey(), times.applyAsLong(path.getValue()));
    }
    toDate.clear();
    datedAtNs = startNs;
    dating = times;
    return true;
  }

  /** For the job's shipped files, which must keep their order among its inputs. */
  public GivenTimes.Rule dating() {
    LongUnaryOperator ofAll = dating;
    return ofAll != null ? _ -> ofAll : rule;
  }

  /**
   * Whether a file has the size of one in an input, and the time that this was given, or that time
   * as tar keeps it. No write of the job's can leave such a time. For any thread.
   */
  public boolean haveTheLikeOf(LocalFile copy) {
    LongUnaryOperator times = dating;
    long copyNs = FileTimes.toNs(copy.written());
    return times != null
        && copyNs < datedAtNs
        && Streams.stream(files())
            .filter(it -> it.bytes() == copy.bytes())
            .mapToLong(it -> times.applyAsLong(it.writtenNs()))
            .anyMatch(ns -> copyNs == ns || copyNs == ns - ns % 1_000_000_000);
  }

  private void onFailed(IOException e, MachineHealth.Before before, Consumer<AttemptResult> then) {
    if (!onlyLacksRoom(e) || context.health().othersLeftNoRoom(before)) {
      then.accept(failure(e, before));
      return;
    }
    context.dropUnused();
    output.note("could not fetch " + fetching + ": " + StoreNotes.reason(e) + ".");
    AttemptResult noRoom =
        AttemptResult.of(Outcome.OUTCOME_RELEASED, 0, output.tail()).withCause(Cause.CAUSE_NO_ROOM);
    unlessClosedIn(NO_ROOM_MS, () -> then.accept(noRoom));
  }

  /**
   * Then what others keep on the disk is the cause, and the job is to wait as for a failed setup.
   */
  private boolean onlyLacksRoom(IOException e) {
    return Throwables.getCausalChain(e).stream()
            .anyMatch(it -> String.valueOf(it.getMessage()).contains(InputCache.DISK_FULL))
        && neededBytes <= Disk.of(context.settings().workDir().path(), true).bytes();
  }

  /** A sentence on what it does now, or "". For any thread. */
  public String progress() {
    return StoreNotes.progress("fetching " + fetching, transfer);
  }

  /** Where an input lies in the cache. */
  public Path cached(String name) {
    return requireNonNull(entries.get(name)).path();
  }

  public Map<String, String> digests() {
    Map<String, String> digests = new TreeMap<>();
    entries.forEach((name, entry) -> digests.put(name, entry.digest()));
    return digests;
  }

  /** Once they are fetched, for any thread. */
  public Iterable<CopiedReports.Given> files() {
    return Iterables.concat(Iterables.transform(entries.values(), InputCache.Entry::files));
  }

  /** Puts all of it in a new job's folder. */
  public void layOut(JobFolder folder) throws IOException {
    JobUser user = context.settings().user();
    if (staging != null && lease.getCheckpoint().hasObject()) {
      user.give(Files.move(staging.resolve(CHECKPOINT), folder.checkpoint()));
    }
    int number = 0;
    for (var input : entries.entrySet()) {
      if (ImageName.isArchive(lease.getSpec().getImage(), input.getKey())) {
        continue;
      }
      Path place = makeWayFor(folder.work(), input.getKey(), user);
      InputCache.Entry entry = input.getValue();
      if (staging != null && !mounts) {
        Files.move(staging.resolve(String.valueOf(number++)), place);
        entry.finishCopy(place, user);
      } else {
        Path point = entry.isFolder() ? Files.createDirectory(place) : Files.createFile(place);
        mounted.put(Files.readAttributes(point, BasicFileAttributes.class).fileKey(), entry.path());
      }
    }
  }

  /** The cached inputs, by the file keys of what they are mounted on. For any thread. */
  public Map<Object, Path> mounted() {
    return mounted;
  }

  /** Leaves out places that the command has moved, or made into links. For any thread. */
  public List<Namespaces.ReadOnly> mounts(JobFolder folder) throws IOException {
    List<Namespaces.ReadOnly> all = new ArrayList<>();
    for (var input : entries.entrySet()) {
      Path place = folder.work().resolve(input.getKey()).normalize();
      if (mounts && Files.exists(place) && place.toRealPath().equals(place)) {
        all.add(new Namespaces.ReadOnly(input.getValue().path(), place));
      }
    }
    return all;
  }

  /** Tells whether the cache still has all that the job sees of it. */
  public void check(Consumer<Boolean> isWhole) {
    if (entries.isEmpty() || !mounts) {
      isWhole.accept(true);
    } else {
      List<InputCache.Entry> used = List.copyOf(entries.values());
      context.supervisor().inspect(() -> used.stream().allMatch(it -> it.isWhole()), isWhole);
    }
  }

  public void close() {
    closed = true;
    if (transfer != null) {
      transfer.cancel();
    } else if (staging != null) {
      Path folder = staging;
      staging = null;
      context.supervisor().inBackground(() -> release(folder));
    }
  }

  private void onEnd(Runnable then) {
    transfer = null;
    if (closed) {
      close();
    } else {
      then.run();
    }
  }

  private boolean download(Path folder, Transfer running) throws IOException {
    Files.createDirectory(folder, PosixFilePermissions.asFileAttribute(InputCache.OURS_ALONE));
    Downloads downloads = context.transfers().downloads(lease);
    for (Input input : lease.getSpec().getInputsList()) {
      fetching = "its input " + input.getName();
      InputFiles files = context.listings().find(lease, input, running);
      neededBytes += InputCache.roomFor(files) * (mounts ? 1 : 2);
      boolean isDated = !ImageName.isArchive(lease.getSpec().getImage(), input.getName());
      String queue = lease.getSpec().getQueue();
      InputCache.Entry entry =
          context.inputs().acquire(queue, files, isDated && mounts, downloads, running);
      entries.put(input.getName(), entry);
      Path place = mounts ? entry.path() : folder.resolve(String.valueOf(entries.size() - 1));
      if (!mounts) {
        entry.copyTo(place, context.settings().user());
      }
      if (isDated) {
        noteTimes(place, files);
      }
    }
    if (lease.getCheckpoint().hasObject()) {
      fetching = "its checkpoint " + lease.getCheckpoint().getSequence();
      neededBytes += lease.getCheckpoint().getObject().getBytes();
      var file = FileSets.asFile(CHECKPOINT, lease.getCheckpoint().getObject());
      downloads.into(folder, List.of(file), running);
      Spawner.awaitStarts();
    }
    return true;
  }

  private void noteTimes(Path place, InputFiles input) {
    if (!input.isFolder()) {
      toDate.put(place, input.files().getFirst().getWrittenNs());
      return;
    }
    toDate.put(place, 0L);
    input.files().forEach(it -> toDate.put(place.resolve(it.getPath()), it.getWrittenNs()));
    FolderTimes.of(input.files()).forEach((path, ns) -> toDate.put(place.resolve(path), ns));
  }

  private void release(Path folder) {
    entries.values().forEach(context.inputs()::release);
    try {
      FileTrees.delete(folder);
    } catch (IOException _) {
      // It goes with the worker's folder.
    }
  }

  private AttemptResult failure(IOException e, MachineHealth.Before before) {
    String why = "could not fetch " + fetching + ": " + StoreNotes.reason(e);
    output.note(why + ".");
    Decision decision;
    if (e instanceof DamagedObjectException
        || e instanceof InputFiles.Unfit
        || e instanceof Transfers.Refused) {
      decision = Decision.incomplete(null);
    } else if (e instanceof CutOffException) {
      decision = Decision.incomplete(new Trouble(why, false));
    } else {
      boolean mayBeJobsDoing = !context.health().othersLeftNoRoom(before);
      decision = Decision.incomplete(new Trouble(why, mayBeJobsDoing));
      context.dropUnused();
    }
    AttemptResult result = AttemptResult.of(decision.outcome(), decision.exitCode(), output.tail());
    return decision.trouble() == null ? result : result.with(decision.trouble());
  }

  private static Path makeWayFor(Path work, String name, JobUser user) throws IOException {
    Path place = work.resolve(name).normalize();
    if (!place.startsWith(work) || Files.exists(place, LinkOption.NOFOLLOW_LINKS)) {
      throw new CannotRun("the input " + name + " has the name of another file");
    }
    for (int depth = work.getNameCount() + 1; depth < place.getNameCount(); depth++) {
      Path above = Path.of("/").resolve(place.subpath(0, depth));
      if (!Files.exists(above, LinkOption.NOFOLLOW_LINKS)) {
        user.give(Files.createDirectory(above));
      } else if (!Files.isDirectory(above, LinkOption.NOFOLLOW_LINKS)) {
        throw new CannotRun("the input " + name + " lies below a file");
      }
    }
    return place;
  }
}
