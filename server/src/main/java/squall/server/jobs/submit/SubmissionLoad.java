package squall.server.jobs.submit;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import squall.api.JobSpec;
import squall.core.model.Footprints;
import squall.core.proto.NewBatch;
import squall.core.proto.Submit;

/**
 * What a submission adds to the cluster.
 *
 * @param laneBytes the memory that its lanes take, if none exists yet. One batch counts for
 *     nothing, since the bound on open calls covers it
 * @param rowLaneBytes the part of that for a sweep with settings by row
 */
record SubmissionLoad(long jobs, Set<String> queues, long laneBytes, long rowLaneBytes) {
  /** A queue this many times smaller than the whole is as light as any. */
  private static final double LIGHTEST = 1_000;

  static SubmissionLoad of(Submit submit) {
    long jobs = 0;
    long laneBytes = 0;
    long rowLaneBytes = 0;
    Set<List<?>> lanes = new HashSet<>();
    Set<String> queues = new LinkedHashSet<>();
    for (NewBatch batch : submit.getBatchesList()) {
      jobs += batch.getCount() + batch.getHeader().getSweep().getTotal();
      JobSpec spec = batch.getHeader().getSpec();
      queues.add(spec.getQueue());
      int rowLanes = batch.getHeader().getSweep().getRowLanes();
      rowLaneBytes += rowLanes == 0 ? 0 : rowLanes * Footprints.ofLaneAlone(spec);
      laneBytes +=
          submit.getBatchesCount() > 1 && lanes.add(lane(spec)) ? Footprints.ofLaneFor(spec) : 0;
    }
    return new SubmissionLoad(jobs, queues, laneBytes + rowLaneBytes, rowLaneBytes);
  }

  /** Equal for jobs of one submission that share a lane. It is cheaper than the lane's own key. */
  private static List<?> lane(JobSpec spec) {
    return List.of(
        spec.getQueue(),
        spec.getPriority(),
        spec.getSlots(),
        spec.getMemoryMib(),
        spec.getRequireMap(),
        spec.getSecretsList(),
        spec.getUseMap(),
        spec.getPool(),
        spec.getImage(),
        spec.getSetupScript(),
        spec.getSetupScript().isEmpty() ? Map.of() : spec.getEnvMap());
  }

  /** From 0 for a part that is as large as the whole, by ratio up to 1 for a tiny one. */
  static double lightness(long part, long whole) {
    return Math.clamp(
        Math.log((double) Math.max(1, whole) / Math.max(1, part)) / Math.log(LIGHTEST), 0, 1);
  }
}
