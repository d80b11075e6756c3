package squall.server.jobs.find;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.TOO_LARGE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import squall.api.Job;
import squall.api.Limits;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.proto.EncodedJob;
import squall.core.proto.JobsQuery;
import squall.core.proto.Query;
import squall.server.call.Calls;

/**
 * One read of many jobs by ID. It is made on any thread, and run once on the front's loop. The jobs
 * stay encoded, since a structured result can take thirty times its size once parsed.
 */
public final class JobFetch {
  private static final int JOBS_IN_QUERY = 2_000;

  private final Finder finder;
  private final Detail detail;
  private final EncodedJob[] jobs;
  private final List<Wanted> wanted = new ArrayList<>();
  private long bytes;

  /** How much of each job to keep. */
  public enum Detail {
    STATE,
    BRIEF,
    FULL
  }

  private record Wanted(int place, JobId id) {}

  public JobFetch(Finder finder, List<String> ids, Detail detail) {
    this.finder = finder;
    this.detail = detail;
    jobs = new EncodedJob[ids.size()];
    for (int place = 0; place < jobs.length; place++) {
      JobId id = JobId.parse(ids.get(place), finder.partitionCount());
      if (id == null) {
        Job unknown = Job.newBuilder().setId(ids.get(place)).build();
        jobs[place] =
            EncodedJob.newBuilder().setJob(unknown.toByteString()).setMissing(true).build();
      } else {
        wanted.add(new Wanted(place, id));
      }
    }
  }

  /** The jobs in the order asked for. One that certainly does not exist has only its ID. */
  public CompletableFuture<List<EncodedJob>> run() {
    return fetch(wanted).thenCompose(_ -> fetchLate()).thenApply(_ -> Arrays.asList(jobs));
  }

  /** Asks again for the jobs of spread sweeps that their partitions had not heard of. */
  private CompletableFuture<?> fetchLate() {
    List<Wanted> doubtful =
        wanted.stream()
            .filter(job -> BatchIds.isSpread(job.id.batch()) && jobs[job.place].getMissing())
            .toList();
    if (doubtful.isEmpty()) {
      return completedFuture(true);
    }
    return finder
        .settle(doubtful.stream().map(job -> job.id.batch()))
        .thenCompose(_ -> fetch(doubtful));
  }

  private CompletableFuture<?> fetch(List<Wanted> some) {
    Map<Integer, List<Wanted>> byPartition = new TreeMap<>();
    for (Wanted job : some) {
      int partition = job.id.partition(finder.partitionCount());
      byPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(job);
    }
    return Calls.all(
        byPartition.entrySet().stream().map(e -> fetch(e.getKey(), e.getValue(), 0)).toList());
  }

  private CompletableFuture<Boolean> fetch(int partition, List<Wanted> all, int from) {
    if (from == all.size()) {
      return completedFuture(true);
    }
    JobsQuery.Builder query =
        JobsQuery.newBuilder()
            .setEncoded(true)
            .setBrief(detail == Detail.STATE || detail == Detail.BRIEF);
    all.subList(from, Math.min(all.size(), from + JOBS_IN_QUERY))
        .forEach(job -> query.addJobs(job.id.toRef()));
    return finder
        .partitions()
        .query(partition, Query.newBuilder().setJobs(query).build())
        .thenCompose(
            reply -> {
              for (int i = 0; i < reply.getEncodedJobsCount(); i++) {
                keep(all.get(from + i).place, reply.getEncodedJobs(i));
              }
              return fetch(partition, all, from + reply.getEncodedJobsCount());
            });
  }

  private void keep(int place, EncodedJob job) {
    jobs[place] = detail == Detail.STATE ? stateOf(job) : job;
    bytes += jobs[place].getJob().size() + ReplyPage.FRAMING_BYTES;
    if (bytes > Limits.REPLY_BYTES) {
      throw TOO_LARGE.because(
          "These jobs take more than the %d MiB that a reply may hold. Ask for fewer at a time."
              .formatted(Limits.REPLY_BYTES >> 20));
    }
  }

  private static EncodedJob stateOf(EncodedJob whole) {
    Job.Builder job = Codecs.parse(Job.parser(), whole.getJob()).toBuilder();
    return whole.toBuilder().setJob(job.clearResult().clearSpec().build().toByteString()).build();
  }
}
