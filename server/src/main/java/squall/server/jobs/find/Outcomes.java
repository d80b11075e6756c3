package squall.server.jobs.find;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobCounts;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.proto.EncodedJob;

/** How many jobs and sweeps stand, whichever each ID names, in a few queries. */
public final class Outcomes {
  private Outcomes() {}

  /** The counts by ID, where a job counts as one. An ID that certainly names nothing is absent. */
  public static CompletableFuture<Map<String, Counts>> read(Finder finder, List<String> ids) {
    List<Long> sweeps =
        ids.stream()
            .flatMapToLong(id -> BatchIds.parseSweep(id, finder.partitionCount()).stream())
            .boxed()
            .toList();
    return new JobFetch(finder, ids, JobFetch.Detail.STATE)
        .run()
        .thenCombine(Standings.COUNTS.read(finder, sweeps), Outcomes::byId);
  }

  private static Map<String, Counts> byId(List<EncodedJob> jobs, List<Standing> sweeps) {
    Map<String, Counts> counts = new HashMap<>();
    jobs.stream()
        .filter(job -> !job.getMissing())
        .map(job -> Codecs.parse(Job.parser(), job.getJob()))
        .forEach(job -> counts.put(job.getId(), JobCounts.of(job)));
    sweeps.stream()
        .filter(Standing::exists)
        .forEach(sweep -> counts.put(BatchIds.sweepText(sweep.batch()), sweep.counts()));
    return counts;
  }
}
