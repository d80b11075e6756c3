package squall.core.query;

import com.google.common.collect.MinMaxPriorityQueue;
import java.util.OptionalLong;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Straggler;
import squall.core.model.JobId;
import squall.core.model.Lengths;
import squall.core.model.StragglerRule;
import squall.core.proto.StragglersQuery;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.running.Started;

/** Finds the worst of a sweep's stragglers in this partition, and counts them all. */
final class StragglersRead extends Read {
  private static final int JOBS_IN_STEP = 1_024;

  private final PartitionView state;
  private final long sweep;
  private final StragglerRule rule;
  private final MinMaxPriorityQueue<Straggler> worst;
  private int total;

  /** The jobs of one class of length that are yet to be looked at. */
  private IntIterator jobs = new RoaringBitmap().getIntIterator();

  private int length;
  private int nextBlock;

  StragglersRead(PartitionView state, StragglersQuery query) {
    this.state = state;
    sweep = query.getSweep();
    rule =
        new StragglerRule(
            query.hasFellowsMs() ? OptionalLong.of(query.getFellowsMs()) : OptionalLong.empty());
    worst =
        MinMaxPriorityQueue.orderedBy(StragglerRule.WORST_FIRST)
            .maximumSize(query.getLimit())
            .create();
  }

  @Override
  boolean advance() {
    Batch batch = state.batch(sweep);
    reply.setMissing(batch == null);
    if (batch == null || (!jobs.hasNext() && !takeMore(batch))) {
      reply
          .getStragglersBuilder()
          .setTotal(total)
          .addAllJobs(worst.stream().sorted(StragglerRule.WORST_FIRST).toList());
      return false;
    }
    OptionalLong expectedMs = rule.expectedMs(length);
    for (int i = 0; i < JOBS_IN_STEP && jobs.hasNext(); i++) {
      Started job = state.started(sweep, jobs.next());
      if (job != null && expectedMs.isPresent()) {
        consider(job, expectedMs.getAsLong());
      }
    }
    return true;
  }

  /** Without estimates, all that have started make one block. */
  private boolean takeMore(Batch batch) {
    int from = nextBlock;
    if (batch.hasEstimates()) {
      state.scanLengths(
          batch,
          from,
          block -> {
            RoaringBitmap started = new RoaringBitmap();
            batch.startedAmong(block.rows()).forEach(job -> started.add(job.index));
            take(started, block.length(), block.number() + 1);
            return false;
          });
    } else if (from == 0) {
      take(batch.startedIndexes(), Lengths.UNKNOWN, 1);
    }
    return nextBlock != from;
  }

  private void take(RoaringBitmap started, int ofLength, int next) {
    jobs = started.getIntIterator();
    length = ofLength;
    nextBlock = next;
  }

  private void consider(Started job, long expectedMs) {
    long runningMs = job.runningMs(state.now());
    if (runningMs > StragglerRule.limitFor((double) expectedMs)) {
      total++;
      worst.add(
          Straggler.newBuilder()
              .setId(new JobId(sweep, job.index).toString())
              .setMachine(job.worker())
              .setRunningSeconds(runningMs / 1_000.0)
              .setExpectedSeconds(expectedMs / 1_000.0)
              .build());
    }
  }
}
