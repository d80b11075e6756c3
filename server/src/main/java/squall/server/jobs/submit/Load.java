package squall.server.jobs.submit;

import java.util.LinkedHashSet;
import java.util.Set;
import squall.core.proto.NewBatch;
import squall.core.proto.Submit;

/** What a submission adds to the cluster. */
record Load(long jobs, Set<String> queues) {
  /** A queue this many times smaller than the whole is as light as any. */
  private static final double LIGHTEST = 1_000;

  static Load of(Submit submit) {
    long jobs = 0;
    Set<String> queues = new LinkedHashSet<>();
    for (NewBatch batch : submit.getBatchesList()) {
      jobs += batch.getCount() + batch.getHeader().getSweep().getTotal();
      queues.add(batch.getHeader().getSpec().getQueue());
    }
    return new Load(jobs, queues);
  }

  /** From 0 for a part that is as large as the whole, by ratio up to 1 for a tiny one. */
  static double lightness(long part, long whole) {
    return Math.clamp(
        Math.log((double) Math.max(1, whole) / Math.max(1, part)) / Math.log(LIGHTEST), 0, 1);
  }
}
