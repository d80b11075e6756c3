package squall.core.state.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.api.JobSpec;
import squall.api.Outcome;
import squall.api.StoreNeeds;
import squall.api.Stored;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.model.ObjectName;
import squall.core.model.Store;
import squall.core.proto.Census;
import squall.core.proto.Chores;
import squall.core.proto.DeletedSource;
import squall.core.proto.Litter;
import squall.core.proto.ObjectsOrder;
import squall.core.proto.OpenUpload;
import squall.core.proto.ResultFiles;
import squall.core.proto.Ruling;
import squall.core.proto.Shape;
import squall.core.proto.Succession;
import squall.core.proto.Verdict;
import squall.core.state.ApplyContext;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;
import squall.core.state.running.Started;

/**
 * Which objects of the cluster's store a partition's jobs have and use, and where they may have
 * left some behind. A batch's outputs outlast its delete, until the collector has found that no
 * input in any partition comes from them. Jobs that do not use the store write nothing here.
 */
public final class ObjectRecords {
  private static final byte[] NOTHING = {};

  /** The value of litter that a delete has left. */
  private static final byte[] BY_DELETE = {1};

  private static final byte[] ADOPTED = table('a');
  private static final byte[] CENSUS = table('c');
  private static final byte[] DELETED = table('d');
  private static final byte[] LAST_PINS = table('h');
  private static final byte[] UPLOADS = table('i');
  private static final byte[] LITTER = table('l');
  private static final byte[] RESULTS = table('o');
  private static final byte[] ORIGINALS = table('p');
  private static final byte[] RERUNS = table('r');
  private static final byte[] SUCCESSIONS = table('s');
  private static final byte[] USES = table('u');

  /** More keys than this are deleted as a range. */
  private static final int FEW_KEYS = 64;

  private final Store store;
  private final ApplyContext now;

  public ObjectRecords(Store store, ApplyContext now) {
    this.store = store;
    this.now = now;
  }

  public void created(Batch batch) {
    sources(batch.spec()).forEach(source -> store.put(use(source, batch.id), NOTHING));
  }

  /** Notes that a new rerun's outputs may stand for its original's. */
  public void standsFor(Batch rerun, Batch original) {
    if (StoreNeeds.forResult(rerun.spec())) {
      List<Long> originals = new ArrayList<>(originals(original.id));
      originals.removeIf(each -> now.format >= 10 && store.get(key(DELETED, each)) != null);
      originals.add(original.id);
      for (long each : originals) {
        store.put(key(key(ORIGINALS, rerun.id), each), NOTHING);
        store.put(key(key(RERUNS, each), rerun.id), NOTHING);
      }
    }
  }

  /** For a batch that is to be deleted, since its outputs outlast all else that is known of it. */
  public void keepSuccession(Batch sweep, Succession succession) {
    store.put(key(SUCCESSIONS, sweep.id), succession.toByteArray());
  }

  /**
   * A branch may be a rehearsal on a clone of the disks. So what it deletes of earlier branches'
   * work keeps its files, until the branch is a week old or is adopted.
   */
  public void deleted(Batch batch) {
    boolean held =
        now.format >= 12
            && batch.header().getBranch() != now.branch.getNumber()
            && adoptedAt() < now.branch.getIndex();
    DeletedSource.Builder deleted =
        DeletedSource.newBuilder().setBatch(batch.id).setEntry(now.index);
    for (String source : sources(batch.spec())) {
      if (held && source.startsWith(ObjectName.INPUTS)) {
        deleted.addUploads(source);
      } else {
        endUse(source, batch.id);
      }
    }
    if (StoreNeeds.forResult(batch.spec()) || deleted.getUploadsCount() > 0) {
      deleted.setBranchBeganMs(held ? now.branch.getBeganMs() : 0);
      deleted.addAllOriginals(originals(batch.id));
      deleted.setMayBeEmpty(now.format >= 10 && keepsOnlyDumps(batch.spec()));
      store.put(key(DELETED, batch.id), deleted.build().toByteArray());
    }
  }

  private void endUse(String source, long batch) {
    store.delete(use(source, batch));
    if (source.startsWith(ObjectName.INPUTS)) {
      addLitter(source, BY_DELETE);
    }
  }

  /** The entry of the last adoption, or 0. */
  private long adoptedAt() {
    byte[] stored = store.get(ADOPTED);
    return stored == null ? 0 : Longs.fromByteArray(stored);
  }

  /** Some attempt of the job has given it no result. */
  public void abandoned(Started job) {
    if (storesResults(job)) {
      mayHaveLeftOutputs(job.batch.id, job.index);
    }
  }

  void mayHaveLeftOutputs(long batch, int index) {
    addLitter(ObjectName.outputsOf(new JobId(batch, index)), NOTHING);
  }

  private static boolean storesResults(Started job) {
    Shape shape = job.batch.settings().shape();
    return shape.getReports() || (shape.getFiles() && StoreNeeds.forResult(job.batch.spec()));
  }

  /** Keeps a result's files, and gives the verdict with only a mark in their place. */
  public Verdict keepFiles(Started job, Verdict verdict) {
    if (verdict.getStored().getFiles().getCount() == 0
        && !verdict.getStored().hasLog()
        && !verdict.getStored().getReport().hasList()) {
      return verdict;
    }
    if (!storesResults(job)) {
      Stored.Builder rest = verdict.getStored().toBuilder().clearFiles().clearLog().clearReport();
      return verdict.toBuilder().setStored(rest).build();
    }
    ResultFiles.Builder files =
        ResultFiles.newBuilder()
            .setStored(verdict.getStored())
            .setPassed(verdict.getOutcome() == Outcome.OUTCOME_SUCCEEDED);
    store.put(result(job.batch.id, job.index), files.build().toByteArray());
    return verdict.toBuilder().setStored(Stored.getDefaultInstance()).build();
  }

  public Ruling obey(ObjectsOrder order, String by) {
    switch (order.getKindCase()) {
      case BEGIN_UPLOAD -> keepUpload(order.getBeginUpload(), by);
      case KEEP_UPLOAD -> {
        OpenUpload open = upload(order.getKeepUpload());
        if (open == null || !open.getBy().equals(by)) {
          return open == null ? Ruling.RULING_NO_SUCH_JOB : Ruling.RULING_FORBIDDEN;
        }
        keepUpload(open.getId(), by);
      }
      case DONE -> finish(order.getDone());
      case ADOPT -> store.put(ADOPTED, Longs.toByteArray(now.index));
      case CENSUS -> store.put(CENSUS, order.getCensus().toByteArray());
      case LAST_PINS -> order.getLastPins().getByNameMap().forEach(this::noteLastPin);
      case KIND_NOT_SET -> {}
    }
    return Ruling.RULING_ACCEPTED;
  }

  private void noteLastPin(String name, long pin) {
    if (pin == 0) {
      store.delete(key(LAST_PINS, name));
    } else {
      store.put(key(LAST_PINS, name), Longs.toByteArray(pin));
    }
  }

  private void keepUpload(String id, String by) {
    OpenUpload open = OpenUpload.newBuilder().setId(id).setBy(by).setEntry(now.index).build();
    store.put(key(UPLOADS, id), open.toByteArray());
  }

  /** Only what is still as the collector saw it. */
  private void finish(Chores chores) {
    chores.getLitterList().forEach(litter -> store.delete(key(litter)));
    for (OpenUpload lapsed : chores.getLapsedList()) {
      if (Objects.equals(lapsed, upload(lapsed.getId()))) {
        store.delete(key(UPLOADS, lapsed.getId()));
        addLitter(ObjectName.inputsOf(lapsed.getId()), NOTHING);
      }
    }
    for (DeletedSource deleted : chores.getDeletedList()) {
      if (Objects.equals(deleted, read(key(DELETED, deleted.getBatch()), DeletedSource.parser()))) {
        forget(deleted);
      }
    }
  }

  private void forget(DeletedSource deleted) {
    long batch = deleted.getBatch();
    store.delete(key(DELETED, batch));
    store.delete(key(SUCCESSIONS, batch));
    deleted.getUploadsList().forEach(upload -> endUse(upload, batch));
    for (long original : deleted.getOriginalsList()) {
      store.delete(key(key(ORIGINALS, batch), original));
      store.delete(key(key(RERUNS, original), batch));
    }
    byte[] results = key(RESULTS, batch);
    List<byte[]> keys = new ArrayList<>();
    scan(results, (key, _) -> keys.add(key) && keys.size() < FEW_KEYS);
    if (keys.size() < FEW_KEYS) {
      keys.forEach(store::delete);
    } else {
      store.deleteRange(results, TableKeys.after(results));
    }
    addLitter(ObjectName.outputsOf(batch), BY_DELETE);
  }

  private void addLitter(String prefix, byte[] cause) {
    store.put(key(Litter.newBuilder().setEntry(now.index).setPrefix(prefix).build()), cause);
  }

  /** As a source, it may have no files. */
  public static boolean keepsOnlyDumps(JobSpec job) {
    return job.getOutputsCount() == 0 && job.getOutputsOnFailureCount() > 0;
  }

  /** The folders that a job's inputs come from. */
  public static List<String> sources(JobSpec job) {
    return job.getInputsCount() == 0
        ? List.of()
        : job.getInputsList().stream()
            .flatMap(input -> ObjectName.sourceOf(input).stream())
            .distinct()
            .toList();
  }

  /** All that follows only reads. */
  public Reader reader() {
    return new Reader();
  }

  /** The records, for queries. */
  public final class Reader {
    private Reader() {}

    public @Nullable ResultFiles files(long batch, int index) {
      return read(result(batch, index), ResultFiles.parser());
    }

    /** Visits the results in [from, to) by index, while the visitor says true. */
    public void scanFiles(
        long batch, long from, long to, BiPredicate<Integer, ResultFiles> visitor) {
      store.scan(
          result(batch, (int) from),
          result(batch, (int) to),
          (key, value) ->
              visitor.test(
                  (int) TableKeys.lastNumber(key), Codecs.parse(ResultFiles.parser(), value)));
    }

    /** Of a deleted batch. Formats up to 9 kept none, and format 10 only if it had reruns. */
    public @Nullable Succession succession(long sweep) {
      return read(key(SUCCESSIONS, sweep), Succession.parser());
    }

    public boolean isOpen(String upload) {
      return upload(upload) != null;
    }

    public boolean isUsed(String source) {
      List<byte[]> first = new ArrayList<>();
      scan(key(USES, source), (key, _) -> !first.add(key));
      return !first.isEmpty();
    }

    /** The first batches that have an input from a source. */
    public List<Long> usersOf(String source, int limit) {
      List<Long> users = new ArrayList<>();
      scan(
          key(USES, source),
          (key, _) -> users.add(TableKeys.lastNumber(key)) && users.size() < limit);
      return users;
    }

    /** The sweeps that a rerun stands for. */
    public List<Long> originalsOf(long rerun) {
      return originals(rerun);
    }

    /** The reruns that stand for a sweep, oldest first. */
    public List<Long> rerunsOf(long sweep) {
      return numbers(key(RERUNS, sweep));
    }

    public void scanUploads(Predicate<OpenUpload> visitor) {
      scan(UPLOADS, (_, value) -> visitor.test(Codecs.parse(OpenUpload.parser(), value)));
    }

    public void scanDeleted(long from, Predicate<DeletedSource> visitor) {
      store.scan(
          key(DELETED, from),
          TableKeys.after(DELETED),
          (_, value) -> visitor.test(Codecs.parse(DeletedSource.parser(), value)));
    }

    /** Oldest first. */
    public void scanLitter(Litter after, Predicate<Litter> visitor) {
      int text = LITTER.length + Long.BYTES;
      store.scan(
          key(key(after), "\0"),
          TableKeys.after(LITTER),
          (key, cause) ->
              visitor.test(
                  Litter.newBuilder()
                      .setDeleted(Arrays.equals(cause, BY_DELETE))
                      .setEntry(TableKeys.lastNumber(Arrays.copyOf(key, text)))
                      .setPrefix(new String(key, text, key.length - text, UTF_8))
                      .build()));
    }

    public boolean keptOnlyDumps(long deletedBatch) {
      DeletedSource deleted = read(key(DELETED, deletedBatch), DeletedSource.parser());
      return deleted != null && deleted.getMayBeEmpty();
    }

    /** Whether its files are still kept, in case that it was deleted at a clone. */
    public boolean isHeld(DeletedSource deleted, long beganThroughMs) {
      return deleted.getBranchBeganMs() != 0
          && deleted.getBranchBeganMs() > beganThroughMs
          && deleted.getEntry() > adoptedAt();
    }

    public boolean isDeleted(long batch) {
      return store.get(key(DELETED, batch)) != null;
    }

    /** 0 if none is noted. */
    public long lastPin(String name) {
      byte[] stored = store.get(key(LAST_PINS, name));
      return stored == null ? 0 : Longs.fromByteArray(stored);
    }

    /** The objects that have a {@link #lastPin}, by name. */
    public void scanPinned(String after, Predicate<String> visitor) {
      int text = LAST_PINS.length;
      store.scan(
          key(LAST_PINS, after + "\0"),
          TableKeys.after(LAST_PINS),
          (key, _) -> visitor.test(new String(key, text, key.length - text, UTF_8)));
    }

    public Census census() {
      Census census = read(CENSUS, Census.parser());
      return census == null ? Census.getDefaultInstance() : census;
    }
  }

  private List<Long> originals(long rerun) {
    return numbers(key(ORIGINALS, rerun));
  }

  private @Nullable OpenUpload upload(String id) {
    return read(key(UPLOADS, id), OpenUpload.parser());
  }

  private List<Long> numbers(byte[] prefix) {
    List<Long> numbers = new ArrayList<>();
    scan(prefix, (key, _) -> numbers.add(TableKeys.lastNumber(key)));
    return numbers;
  }

  private <T extends Message> @Nullable T read(byte[] key, Parser<T> parser) {
    byte[] stored = store.get(key);
    return stored == null ? null : Codecs.parse(parser, stored);
  }

  private void scan(byte[] prefix, BiPredicate<byte[], byte[]> visitor) {
    store.scan(prefix, TableKeys.after(prefix), visitor);
  }

  private static byte[] result(long batch, int index) {
    return Bytes.concat(RESULTS, Longs.toByteArray(batch), Ints.toByteArray(index));
  }

  private static byte[] use(String source, long batch) {
    return key(key(USES, source), batch);
  }

  private static byte[] key(Litter litter) {
    return key(key(LITTER, litter.getEntry()), litter.getPrefix());
  }

  private static byte[] key(byte[] prefix, long number) {
    return Bytes.concat(prefix, Longs.toByteArray(number));
  }

  private static byte[] key(byte[] prefix, String text) {
    return Bytes.concat(prefix, text.getBytes(UTF_8));
  }

  private static byte[] table(char letter) {
    return Bytes.concat(TableKeys.OBJECTS, new byte[] {(byte) letter});
  }
}
