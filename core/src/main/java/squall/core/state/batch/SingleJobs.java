package squall.core.state.batch;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.JobSpec;
import squall.core.model.Codecs;
import squall.core.model.Shapes;
import squall.core.model.Store;
import squall.core.state.TableKeys;

/** The records of single jobs, each under its batch and index. */
public final class SingleJobs {
  /** Of a batch's jobs, up to this many are looked up one by one. */
  private static final int FEW = 8;

  private final Store store;
  private final CommandCache cache;

  // The last one used, which is often wanted again at once.
  private long lastBatch;
  private @Nullable SingleJob last;

  public SingleJobs(Store store, CommandCache cache) {
    this.cache = cache;
    this.store = store;
  }

  /** Stores the record of the batch's next job. */
  public SingleJob add(
      Batch batch, long submittedMs, long journalStart, ByteString key, ByteString own) {
    SingleJob job = SingleJob.of(batch.nextIndex(), submittedMs, journalStart, key, own);
    store.put(TableKeys.commands(batch.id, job.index), job.bytes);
    cache.keep(batch.id, job.index, job.bytes);
    return use(batch, job);
  }

  /** The batch must have that job. */
  public SingleJob get(Batch batch, int index) {
    if (last != null && lastBatch == batch.id && last.index == index) {
      return last;
    }
    return use(batch, new SingleJob(index, cache.get(batch.id, index, () -> load(batch, index))));
  }

  private byte[] load(Batch batch, int index) {
    byte[] stored = store.get(TableKeys.commands(batch.id, index));
    return Objects.requireNonNull(stored, "A job is missing");
  }

  /** A new list, in order. The batch must have them all. */
  public List<SingleJob> getAll(Batch batch, RoaringBitmap indexes) {
    List<SingleJob> jobs = new ArrayList<>();
    if (!indexes.cardinalityExceeds(FEW)) {
      indexes.forEach((int index) -> jobs.add(get(batch, index)));
      return jobs;
    }
    store.scan(
        TableKeys.commands(batch.id, indexes.first()),
        TableKeys.commands(batch.id, indexes.last() + 1),
        (key, value) -> {
          int index = TableKeys.lastIndex(key);
          return !indexes.contains(index) || jobs.add(new SingleJob(index, value));
        });
    return jobs;
  }

  /** Empty for a job with no setup, which is not read. */
  public String setupKey(Batch batch, int index) {
    JobSpec shared = batch.spec();
    if (!Shapes.hasSetup(shared)) {
      return "";
    }
    ByteString whole = batch.settings().sharedSpec(shared.getPriority());
    ByteString spec = get(batch, index).spec(whole, /* withCommand= */ false);
    return Shapes.setupKey(Codecs.parse(JobSpec.parser(), spec));
  }

  private SingleJob use(Batch batch, SingleJob job) {
    lastBatch = batch.id;
    last = job;
    return job;
  }
}
