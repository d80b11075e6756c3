package squall.core.state.sweep;

import com.google.common.primitives.Ints;
import squall.core.model.BatchIds;
import squall.core.model.Store;
import squall.core.state.ApplyContext;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;

/**
 * Which sweeps may lack runs. A partition that goes on from an older copy has no trace of the
 * reruns and results that came after it, so each sweep from before may have had a failure that is
 * now gone. Such a sweep passes no gate until somebody waives the loss.
 */
public final class SweepLosses {
  private final Store store;
  private final ApplyContext now;

  public SweepLosses(Store store, ApplyContext now) {
    this.store = store;
    this.now = now;
  }

  public boolean mayLackRuns(Batch batch) {
    int loss = now.branch.getLastLoss();
    if (loss == 0 || !BatchIds.isSweep(batch.id) || batch.header().getAfterLoss() >= loss) {
      return false;
    }
    byte[] waived = store.get(TableKeys.waivedLoss(batch.id));
    return waived == null || Ints.fromByteArray(waived) < loss;
  }

  /**
   * A backup is an older copy too. The restored cluster's first roll call begins the next branch.
   */
  public void noteRestore() {
    now.branch =
        now.branch.toBuilder()
            .setLastLoss(now.branch.getNumber() + 1)
            .clearToldOfLoss()
            .setRestoredMs(now.wallMs)
            .build();
  }

  /** Returns whether there was one to waive. */
  public boolean waive(Batch batch) {
    boolean lacks = mayLackRuns(batch);
    if (lacks) {
      store.put(TableKeys.waivedLoss(batch.id), Ints.toByteArray(now.branch.getLastLoss()));
    }
    return lacks;
  }

  public void deleted(Batch batch) {
    if (now.branch.getLastLoss() > 0 && BatchIds.isSweep(batch.id)) {
      store.delete(TableKeys.waivedLoss(batch.id));
    }
  }
}
