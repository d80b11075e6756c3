package squall.core.command;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import squall.api.JobChanges;
import squall.core.model.BatchIds;
import squall.core.state.State;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Updates;
import squall.core.state.sweep.SweepLists;

/** Changes the settings of jobs that have not ended. */
record UpdateOrders(State state) {
  /** Whether an update of a queue is for this batch too. */
  static boolean suits(JobChanges changes, Batch batch) {
    return batch.hasRoomFor(changes) && !(changes.getRetries() > 0 && batch.spec().getAtMostOnce());
  }

  /** Returns how many of the jobs have not ended. {@code whole} says that all were chosen. */
  int apply(Batch batch, RoaringBitmap chosen, JobChanges changes, boolean whole) {
    RoaringBitmap jobs = RoaringBitmap.andNot(chosen, batch.endedAmong(chosen));
    boolean mayBeRerun = BatchIds.isSweep(batch.id);
    if ((mayBeRerun ? chosen : jobs).isEmpty() && !BatchIds.isSpread(batch.id)) {
      return 0;
    }
    boolean relists = changes.hasDeadlineMs() && state.now.isHomeOf(batch.id);
    boolean hadDeadline = relists && batch.deadlineMs() != 0;
    if (relists) {
      SweepLists.remove(state.store, batch);
    }
    RoaringBitmap ended = mayBeRerun && !whole ? batch.endedAmong(chosen) : new RoaringBitmap();
    state.transitions.update(batch, jobs, ended, changes, whole);
    if (relists) {
      SweepLists.add(state.store, batch);
    }
    if (relists && !hadDeadline) {
      state.dependants.watchDeadline(batch);
    }
    return jobs.getCardinality();
  }

  /** Gives each job of a new rerun the updates that named it in the original, and then its own. */
  void inherit(Batch rerun, Batch original) {
    List<Updates.Inherited> updates = original.updatesForRerunOf(rerun.all());
    updates.forEach(it -> apply(rerun, it.jobs(), it.changes(), false));
    if (!updates.isEmpty()) {
      apply(rerun, rerun.all(), rerun.header().getSweep().getRerunChanges(), false);
    }
  }
}
