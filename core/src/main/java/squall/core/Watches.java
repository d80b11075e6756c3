package squall.core;

import java.util.function.UnaryOperator;
import squall.core.proto.JobRef;
import squall.core.proto.QueryReply;
import squall.core.proto.Totals;
import squall.core.proto.Watch;

/**
 * The batches at home here whose fate hangs on other partitions. The leader's server looks after
 * them.
 */
final class Watches {
  private static final int IN_REPLY = 1_000;

  private final Store store;
  private final Queues queues;

  Watches(Store store, Queues queues) {
    this.store = store;
    this.queues = queues;
  }

  void begin(Batch batch) {
    boolean counted = BatchIds.isSpread(batch.id);
    int maxFailures = counted ? batch.header().getSweep().getOptions().getMaxFailures() : 0;
    if (batch.blocked || maxFailures > 0) {
      change(
          batch.id,
          watch ->
              watch
                  .setAfter(batch.spec().getAfter())
                  .setAfterAny(batch.spec().getAfterAny())
                  .setMaxFailures(maxFailures));
    }
  }

  /** A watch with nothing left to watch for is dropped. */
  void change(long batch, UnaryOperator<Watch.Builder> change) {
    byte[] stored = store.get(Keys.watch(batch));
    Watch.Builder before =
        stored == null ? Watch.newBuilder() : Codecs.parse(Watch.parser(), stored).toBuilder();
    Watch watch = change.apply(before.setBatch(batch)).build();
    boolean wanted = !watch.getAfter().isEmpty() || watch.getMaxFailures() > 0;
    if (wanted) {
      store.put(Keys.watch(batch), watch.toByteArray());
    } else if (stored != null) {
      store.delete(Keys.watch(batch));
    }
    Totals.Builder totals = queues.changeTotals();
    totals.setWatches(totals.getWatches() + (wanted ? 1 : 0) - (stored == null ? 0 : 1));
  }

  void list(long from, QueryReply.Builder reply) {
    store.scan(
        Keys.watch(from),
        Keys.after(Keys.WATCHES),
        (key, watch) -> {
          if (reply.getWatchesCount() == IN_REPLY) {
            reply.setNext(JobRef.newBuilder().setBatch(Keys.lastNumber(key)));
            return false;
          }
          reply.addWatches(Codecs.parse(Watch.parser(), watch));
          return true;
        });
  }
}
