package squall.core.state.failures;

import java.util.Objects;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.Verdict;
import squall.core.state.TableKeys;
import squall.core.state.running.Started;

/**
 * How commands ended whose results are not yet recorded. Each later lease of the job carries that,
 * for its holder to record without running the job.
 */
public final class ProvisionalResults {
  private final Store store;

  public ProvisionalResults(Store store) {
    this.store = store;
  }

  /** The job must have one. */
  public Verdict of(Started job) {
    byte[] stored = Objects.requireNonNull(store.get(key(job)), "A provisional result is missing");
    return Codecs.parse(Verdict.parser(), stored);
  }

  public void put(Started job, Verdict verdict) {
    store.put(key(job), verdict.toByteArray());
    job.setHasProvisionalResult(true);
  }

  public void drop(Started job) {
    if (job.hasProvisionalResult()) {
      store.delete(key(job));
      job.setHasProvisionalResult(false);
    }
  }

  private static byte[] key(Started job) {
    return TableKeys.provisionalResult(job.batch.id, job.index);
  }
}
