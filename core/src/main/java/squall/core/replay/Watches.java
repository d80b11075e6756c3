package squall.core.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.Totals;
import squall.core.proto.Watch;
import squall.core.state.ApplyContext;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;
import squall.core.state.dependencies.Dependants;
import squall.core.state.queue.Queues;
import squall.core.state.sweep.FailureLimits;

/**
 * The dependants and failure limits that entries of formats 1 and 2 left for a server to poll.
 * Those entries still keep this list as they did. Later ticks hand it over, a slice at a time, to
 * {@link Dependants} and {@link FailureLimits}.
 */
public final class Watches {
  private static final int CONVERTED_IN_TICK = 500;

  private final Store store;
  private final ApplyContext now;
  private final Queues queues;

  public Watches(Store store, ApplyContext now, Queues queues) {
    this.store = store;
    this.now = now;
    this.queues = queues;
  }

  public void begin(Batch batch) {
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
  public void change(long batch, UnaryOperator<Watch.Builder> change) {
    if (now.format >= 3) {
      return;
    }
    byte[] stored = store.get(TableKeys.watch(batch));
    Watch.Builder before =
        stored == null ? Watch.newBuilder() : Codecs.parse(Watch.parser(), stored).toBuilder();
    Watch watch = change.apply(before.setBatch(batch)).build();
    boolean wanted = !watch.getAfter().isEmpty() || watch.getMaxFailures() > 0;
    if (wanted) {
      store.put(TableKeys.watch(batch), watch.toByteArray());
    } else if (stored != null) {
      store.delete(TableKeys.watch(batch));
    }
    Totals.Builder totals = queues.changeTotals();
    totals.setWatches(totals.getWatches() + (wanted ? 1 : 0) - (stored == null ? 0 : 1));
  }

  public boolean isEmpty() {
    return queues.watches() == 0;
  }

  /** Removes the next few. */
  public List<Watch> take() {
    if (isEmpty()) {
      return List.of();
    }
    List<Watch> taken = new ArrayList<>();
    store.scan(
        TableKeys.WATCHES,
        TableKeys.after(TableKeys.WATCHES),
        (_, watch) ->
            taken.add(Codecs.parse(Watch.parser(), watch)) && taken.size() < CONVERTED_IN_TICK);
    taken.forEach(watch -> store.delete(TableKeys.watch(watch.getBatch())));
    queues.changeTotals().setWatches(queues.watches() - taken.size());
    return taken;
  }
}
