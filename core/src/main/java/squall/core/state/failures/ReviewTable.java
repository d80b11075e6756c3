package squall.core.state.failures;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.Review;
import squall.core.proto.StoredReview;
import squall.core.proto.Verdict;
import squall.core.state.TableKeys;
import squall.core.state.running.Started;
import squall.core.state.running.StartedJobs;

/**
 * Stores reviews, which are also kept with their batches, the verdicts that they weigh, and the
 * machines that they have shown broken.
 */
public final class ReviewTable {
  private static final int MOST_BROKEN_MACHINES = 10_000;

  private final Store store;
  private int size;

  public ReviewTable(Store store) {
    this.store = store;
  }

  /** The started jobs must be back already. */
  public void restore(StartedJobs started) {
    List<StoredReview> all = new ArrayList<>();
    store.scan(
        TableKeys.REVIEWS,
        TableKeys.after(TableKeys.REVIEWS),
        (_, value) -> all.add(Codecs.parse(StoredReview.parser(), value)));
    size = all.size();
    for (StoredReview stored : all) {
      Started job = Objects.requireNonNull(started.find(stored.getBatch(), stored.getIndex()));
      job.batch.setReview(job.index, stored.getReview());
      job.batch.stopped = job.batch.mayHaveReachedFailureLimit();
    }
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Null removes it. The verdicts that it no longer names go too. */
  public void put(Started job, @Nullable Review review) {
    List<Integer> unwanted = epochs(job.review());
    unwanted.removeAll(epochs(review));
    unwanted.forEach(epoch -> store.delete(verdictKey(job, epoch)));
    size += (review == null ? 0 : 1) - (job.review() == null ? 0 : 1);
    job.batch.setReview(job.index, review);
    byte[] key = TableKeys.review(job.batch.id, job.index);
    if (review == null) {
      store.delete(key);
    } else {
      StoredReview.Builder stored = StoredReview.newBuilder().setReview(review);
      store.put(key, stored.setBatch(job.batch.id).setIndex(job.index).build().toByteArray());
    }
  }

  /** Keeps the verdict of the attempt in hand, which the job's next review must name. */
  public void keepVerdict(Started job, Verdict verdict) {
    store.put(verdictKey(job, job.epoch()), verdict.toByteArray());
  }

  public Verdict verdict(Started job, int epoch) {
    byte[] stored = store.get(verdictKey(job, epoch));
    return Codecs.parse(Verdict.parser(), Objects.requireNonNull(stored, "A verdict is missing"));
  }

  public void noteBroken(String worker, long wallMs) {
    store.put(TableKeys.brokenMachine(worker), Longs.toByteArray(wallMs));
  }

  public Map<String, Long> brokenAtMs() {
    Map<String, Long> found = new TreeMap<>();
    store.scan(
        TableKeys.BROKEN_MACHINES,
        TableKeys.after(TableKeys.BROKEN_MACHINES),
        (key, value) -> {
          found.put(new String(key, 1, key.length - 1, UTF_8), Longs.fromByteArray(value));
          return found.size() < MOST_BROKEN_MACHINES;
        });
    return found;
  }

  private static List<Integer> epochs(@Nullable Review review) {
    List<Integer> epochs = new ArrayList<>();
    if (review != null) {
      review.getFailuresList().forEach(failure -> epochs.add(failure.getEpoch()));
      if (review.getPassedEpoch() != 0) {
        epochs.add(review.getPassedEpoch());
      }
    }
    return epochs;
  }

  private static byte[] verdictKey(Started job, int epoch) {
    return TableKeys.reviewedVerdict(job.batch.id, job.index, epoch);
  }
}
