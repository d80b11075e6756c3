package squall.core.state.running;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.EndOrder;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;
import squall.core.state.failures.ProvisionalResults;

/**
 * Users' orders to end running attempts. Only a lease's holder can carry one out, so each answer to
 * its renewals repeats the order until the attempt is over.
 */
public final class EndOrders {
  private final Store store;
  private final ProvisionalResults provisionals;

  public EndOrders(Store store) {
    this.store = store;
    provisionals = new ProvisionalResults(store);
  }

  public @Nullable EndOrder of(Started job) {
    return job.get(Column.END_ORDER) == 0
        ? null
        : Codecs.parse(EndOrder.parser(), requireNonNull(store.get(key(job))));
  }

  public boolean isToFail(Started job) {
    EndOrder order = of(job);
    return order != null && order.hasFail();
  }

  /** Whether such an order would apply to the job now. One whose command has ended takes none. */
  public boolean applies(EndOrder.KindCase kind, Started job) {
    return job.isRunning()
        && switch (kind) {
          case REQUEUE -> !job.hasProvisionalResult() && !job.batch.spec().getAtMostOnce();
          case FAIL -> !job.hasProvisionalResult() || provisionals.of(job).getStillRuns();
          case KIND_NOT_SET -> false;
        };
  }

  /** Gives the order to those of the jobs to which it applies, and returns how many. */
  public int give(Batch batch, RoaringBitmap chosen, EndOrder order) {
    byte[] encoded = order.toByteArray();
    int given = 0;
    for (Started job : batch.startedAmong(chosen)) {
      EndOrder earlier = of(job);
      if (applies(order.getKindCase(), job) && (earlier == null || !bindsLaterAttempts(earlier))) {
        store.put(key(job), encoded);
        job.set(Column.END_ORDER, true);
        job.noteNews();
        given++;
      }
    }
    return given;
  }

  /** For a job whose attempt has ended with no result. */
  public void onAttemptEnd(Started job) {
    EndOrder order = of(job);
    if (order != null && !bindsLaterAttempts(order)) {
      drop(job);
    }
  }

  /** For a job that ends. */
  public void drop(Started job) {
    if (job.get(Column.END_ORDER) != 0) {
      store.delete(key(job));
      job.set(Column.END_ORDER, false);
    }
  }

  /** Such an order stands until the job ends, and no other replaces it. */
  private static boolean bindsLaterAttempts(EndOrder order) {
    return switch (order.getKindCase()) {
      case FAIL -> true;
      case REQUEUE, KIND_NOT_SET -> false;
    };
  }

  private static byte[] key(Started job) {
    return TableKeys.endOrder(job.batch.id, job.index);
  }
}
