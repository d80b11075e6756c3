package squall.core.command;

import org.roaringbitmap.RoaringBitmap;
import squall.api.JobChanges;
import squall.core.model.BatchIds;
import squall.core.state.State;
import squall.core.state.batch.Batch;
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
    if (jobs.isEmpty() && !BatchIds.isSpread(batch.id) && !(whole && BatchIds.isSweep(batch.id))) {
      return 0;
    }
    boolean relists = changes.hasDeadlineMs() && state.now.isHomeOf(batch.id);
    boolean hadDeadline = relists && batch.deadlineMs() != 0;
    if (relists) {
      SweepLists.remove(state.store, batch);
    }
    state.transitions.update(batch, jobs, changes, whole);
    if (relists) {
      SweepLists.add(state.store, batch);
    }
    if (relists && !hadDeadline) {
      state.dependants.watchDeadline(batch);
    }
    return jobs.getCardinality();
  }
}
