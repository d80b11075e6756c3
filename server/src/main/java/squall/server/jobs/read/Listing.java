package squall.server.jobs.read;

import static java.util.Comparator.comparingLong;
import static squall.server.call.Refusal.Kind.INVALID;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.Job;
import squall.api.Limits;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;
import squall.core.model.BatchIds;
import squall.core.proto.EncodedJob;
import squall.core.proto.Query;
import squall.core.proto.ScanQuery;
import squall.server.call.Caller;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.ReplyPage;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Checks;

/** Lists jobs in pages: a sweep's by index, and others partition by partition. */
public record Listing(Finder finder) {
  private static final int DEFAULT_PAGE = 100;

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<ListJobsReply>> list(ListJobsRequest request) {
    int stripes = Math.max(1, request.getStripes());
    Checks.inRange("stripes", request.getStripes(), BatchIds.MAX_PARTITIONS);
    Checks.inRange("stripe", request.getStripe(), stripes - 1);
    Target target =
        Target.foldable(request.getSelector(), finder.partitionCount())
            .outsideSweeps(request.getOutsideSweeps())
            .stripe(request.getStripe(), stripes);
    int pageJobs = Checks.pageSize(request.getPageSize(), DEFAULT_PAGE, Limits.ITEMS_IN_CALL);
    var pageBytes = Math.min(ReplyPage.BYTES, Caller.PAGE_BYTES.get());
    if (request.getOldestRunning() && target.withReruns()) {
      throw INVALID.because("The oldest running jobs are listed for one sweep at a time.");
    }
    return () ->
        finder.read(
            target,
            resolved -> {
              ReplyPage<EncodedJob> page = new ReplyPage<>(pageJobs, pageBytes);
              return fill(request, resolved, page)
                  .thenApply(next -> reply(page.jobs(), next, request.getEncoded()));
            });
  }

  private static ListJobsReply reply(List<EncodedJob> jobs, String next, boolean encoded) {
    ListJobsReply.Builder reply = ListJobsReply.newBuilder().setNextPageToken(next);
    return encoded
        ? reply.addAllEncodedJobs(Lists.transform(jobs, EncodedJob::getJob)).build()
        : reply.setUnknownFields(Encoded.asField(ListJobsReply.JOBS_FIELD_NUMBER, jobs)).build();
  }

  /** Gives the token of the next page. */
  private CompletableFuture<String> fill(
      ListJobsRequest request, Target target, ReplyPage<EncodedJob> page) {
    ScanQuery query =
        ScanQuery.newBuilder()
            .setScope(target.scope())
            .setBrief(request.getBrief())
            .setEncoded(true)
            .build();
    if (target.partitions().isEmpty()) {
      return CompletableFuture.completedFuture("");
    }
    if (request.getOldestRunning()) {
      return fillOldest(target, query, page);
    }
    return target.isSweep()
        ? new IndexWalk(finder, target, query, page, request.getPageToken()).fill()
        : new PartitionWalk(finder, target, query, page, request.getPageToken()).fill();
  }

  /** Jobs are merged by their attempts, so they are read in full. */
  private CompletableFuture<String> fillOldest(
      Target target, ScanQuery query, ReplyPage<EncodedJob> page) {
    ScanQuery.Builder oldest =
        query.toBuilder()
            .setBrief(false)
            .setLimit(page.room())
            .setLimitBytes(ReplyPage.BYTES / target.partitions().size());
    return finder
        .askAll(target, Query.newBuilder().setOldest(oldest).build())
        .thenApply(
            replies -> {
              replies.stream()
                  .flatMap(reply -> reply.getJobsList().stream())
                  .sorted(comparingLong(job -> job.getAttemptsList().getLast().getStartedMs()))
                  .map(job -> Encoded.of(query.getBrief() ? brief(job) : job))
                  .takeWhile(job -> page.canTake(List.of(job)))
                  .forEach(page::add);
              return "";
            });
  }

  private static Job brief(Job job) {
    Job.Builder brief =
        Job.newBuilder().setId(job.getId()).setState(job.getState()).setEpoch(job.getEpoch());
    return (job.hasIndex() ? brief.setIndex(job.getIndex()) : brief).build();
  }
}
