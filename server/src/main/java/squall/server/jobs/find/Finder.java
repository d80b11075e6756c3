package squall.server.jobs.find;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.proto.BatchHeader;
import squall.core.proto.EncodedJob;
import squall.core.proto.JobRef;
import squall.core.proto.PartsQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.chores.OutboxRelay;
import squall.server.route.Partitions;

/**
 * Reads what a caller names, and says "not found" only when that is certain. A spread sweep exists
 * from the moment that its home commits it, so a partition that lacks it may just not have heard.
 * The front's loop owns it.
 */
public final class Finder {
  private final Partitions partitions;
  private final OutboxRelay relay;
  private final JobLookups briefJobs;
  private final JobLookups fullJobs;

  public Finder(Partitions partitions, OutboxRelay relay) {
    this.partitions = partitions;
    this.relay = relay;
    briefJobs = new JobLookups(partitions, JobLookups.Form.BRIEF);
    fullJobs = new JobLookups(partitions, JobLookups.Form.FULL);
  }

  public Partitions partitions() {
    return partitions;
  }

  /** Any thread may ask. */
  public int partitionCount() {
    return partitions.count();
  }

  /** Any thread may ask. Refuses an ID that no job could have. */
  public JobId jobId(String text) {
    JobId id = JobId.parse(text, partitionCount());
    if (id != null) {
      return id;
    }
    throw BatchIds.parseSweep(text, partitionCount()).isEmpty()
        ? Refusal.noSuchJob(text)
        : Refusal.Kind.NOT_FOUND.because(
            "%s would be a sweep, and this call takes one job, such as %s:1."
                .formatted(text, text));
  }

  public CompletableFuture<Job> job(JobId id, boolean brief) {
    return encodedJob(id, brief).thenApply(found -> Codecs.parse(Job.parser(), found.getJob()));
  }

  public CompletableFuture<EncodedJob> encodedJob(JobId id, boolean brief) {
    JobLookups lookups = brief ? briefJobs : fullJobs;
    return find(
        id.batch(),
        id.partition(partitionCount()),
        () -> lookups.get(id),
        EncodedJob::getMissing,
        id);
  }

  /** The header of the target's batch, once its filter is known to suit it. */
  public CompletableFuture<BatchHeader> header(Target target) {
    PartsQuery.Builder parts =
        PartsQuery.newBuilder().addBatches(target.batch()).setHeader(true).setProduct(true);
    return partitions
        .query(BatchIds.home(target.batch()), Query.newBuilder().setParts(parts).build())
        .thenApply(
            reply -> {
              if (reply.getParts(0).getMissing()) {
                throw Refusal.noSuchJob(target.id());
              }
              BatchHeader header = reply.getParts(0).getHeader();
              if (header.hasSweep()) {
                target.checkKeys(header);
              }
              return header;
            });
  }

  /** The settings of the job or sweep that a target names, which is thereby known to exist. */
  public CompletableFuture<JobSpec> spec(Target target) {
    return submission(target).thenApply(Submission::spec);
  }

  /** Settings, and the name of the token that submitted them. */
  public record Submission(JobSpec spec, String by) {}

  public CompletableFuture<Submission> submission(Target target) {
    JobId job = target.job();
    if (job == null) {
      return header(target).thenApply(it -> new Submission(it.getSpec(), it.getSubmittedBy()));
    }
    return checkKeys(target)
        .thenCompose(_ -> job(job, false))
        .thenApply(it -> new Submission(it.getSpec(), it.getSubmittedBy()));
  }

  /** Refuses what a scan would take for an empty selection: a missing job, or an unknown key. */
  public CompletableFuture<?> check(Target target) {
    JobId job = target.job();
    return job == null ? checkKeys(target) : checkKeys(target).thenCompose(_ -> job(job, true));
  }

  /**
   * Checks a target, and reads it with the reruns that it is to fold in. If one of those is deleted
   * meanwhile, the read starts again, so it must keep nothing from one run to the next.
   */
  public <T> CompletableFuture<T> read(Target named, Function<Target, CompletableFuture<T>> read) {
    return check(named)
        .thenCompose(_ -> resolve(named))
        .thenCompose(target -> read(named, target, read));
  }

  private <T> CompletableFuture<T> read(
      Target named, Target target, Function<Target, CompletableFuture<T>> read) {
    return read.apply(target)
        .exceptionallyCompose(
            failure ->
                Refusal.Kind.NOT_FOUND.explains(failure) && named.withReruns()
                    ? settle(Stream.of(named.batch()))
                        .thenCompose(_ -> resolve(named))
                        .thenCompose(
                            now ->
                                now.equals(target)
                                    ? failedFuture(whyMissing(target, failure))
                                    : read(named, now, read))
                    : failedFuture(failure));
  }

  /** With no delete on its way, a partition lacks what others have only after a loss. */
  private static Throwable whyMissing(Target folded, Throwable failure) {
    return folded.scope().getRerunsCount() == 0
        ? failure
        : Refusal.Kind.UNAVAILABLE.because(
            ("A partition has lost its part of %s or of a rerun, so there is no verdict until that"
                    + " is repaired. If this lasts, submit the sweep again.")
                .formatted(folded.id()));
  }

  private CompletableFuture<Target> resolve(Target named) {
    return named.withReruns()
        ? descendants(List.of(named.batch())).thenApply(named::folding)
        : completedFuture(named);
  }

  /** Checks a target, and counts its jobs by state. */
  public CompletableFuture<Counts> count(Target named) {
    return read(named, this::sum);
  }

  private CompletableFuture<Counts> sum(Target target) {
    Counts.Builder sum = Counts.newBuilder().setFilteredByState(target.isByState());
    if (target.withReruns()) {
      sum.setReruns(target.scope().getRerunsCount());
    }
    JobWalk scan =
        new JobWalk(
            page -> Query.newBuilder().setCount(page),
            reply ->
                JobCounts.add(sum, reply.getCounts())
                    .setDeleteMark(sum.getDeleteMark() + reply.getDeleteMark()));
    return scan(target, scan)
        .thenApply(
            _ ->
                sum.getTotal() > 0 && JobCounts.allEnded(sum.build())
                    ? sum.build()
                    : sum.clearDeleteMark().build());
  }

  /**
   * The reruns of some sweeps that share a home, and theirs. All their partitions are asked, since
   * the home may have lost one.
   */
  private CompletableFuture<List<Long>> descendants(List<Long> sweeps) {
    if (sweeps.isEmpty()) {
      return completedFuture(List.of());
    }
    Query query =
        Query.newBuilder().setParts(PartsQuery.newBuilder().addAllBatches(sweeps)).build();
    List<Integer> holders = Target.holders(sweeps.getFirst(), partitionCount());
    return Calls.all(holders.stream().map(holder -> partitions.query(holder, query)).toList())
        .thenApply(
            replies ->
                replies.stream()
                    .flatMap(reply -> reply.getPartsList().stream())
                    .flatMap(part -> part.getRerunsList().stream())
                    .distinct()
                    .toList())
        .thenCompose(
            children ->
                descendants(children)
                    .thenApply(rest -> Stream.concat(children.stream(), rest.stream()).toList()));
  }

  /** Asks one partition about a target's jobs. */
  public CompletableFuture<QueryReply> ask(Target target, int partition, Query query) {
    return ask(target.batch(), partition, query, target.id());
  }

  /** The same, with a question that is asked in another way. It may be asked twice. */
  public CompletableFuture<QueryReply> ask(
      Target target, int partition, Supplier<CompletableFuture<QueryReply>> question) {
    return find(target.batch(), partition, question, QueryReply::getMissing, target.id());
  }

  /** Asks a job's partition about it. */
  public CompletableFuture<QueryReply> ask(JobId job, Query query) {
    int partition = job.partition(partitionCount());
    return ask(job.batch(), partition, query, job.toString());
  }

  /** Asks each of a target's partitions, and gives the answers in their order. */
  public CompletableFuture<List<QueryReply>> askAll(Target target, Query query) {
    return Calls.all(target.partitions().stream().map(p -> ask(target, p, query)).toList());
  }

  /** Scans a target's partitions side by side, each to its end, with one page of each in hand. */
  public CompletableFuture<?> scan(Target target, JobWalk scan) {
    JobRef start = JobRef.getDefaultInstance();
    return Calls.all(target.partitions().stream().map(p -> scan(target, scan, p, start)).toList());
  }

  private CompletableFuture<Boolean> scan(Target target, JobWalk scan, int partition, JobRef from) {
    ScanQuery.Builder page = ScanQuery.newBuilder().setScope(target.scope()).setFrom(from);
    return ask(target, partition, scan.query().apply(page).build())
        .thenCompose(
            reply -> {
              scan.onPage().accept(reply);
              return reply.hasNext()
                  ? scan(target, scan, partition, reply.getNext())
                  : completedFuture(true);
            });
  }

  /** Completes once every partition has all that these batches' homes had committed by now. */
  public CompletableFuture<?> settle(Stream<Long> batches) {
    List<Integer> homes = batches.map(BatchIds::home).distinct().toList();
    return Calls.all(homes.stream().map(home -> relay.flush(home).thenApply(_ -> true)).toList());
  }

  private CompletableFuture<?> checkKeys(Target target) {
    boolean needed = BatchIds.isSweep(target.batch()) && target.hasOwnKeys();
    return needed ? header(target) : completedFuture(true);
  }

  private CompletableFuture<QueryReply> ask(long batch, int partition, Query query, String id) {
    return find(
        batch, partition, () -> partitions.query(partition, query), QueryReply::getMissing, id);
  }

  /** {@code id} is made into text only for a refusal. */
  private <T> CompletableFuture<T> find(
      long batch,
      int partition,
      Supplier<CompletableFuture<T>> read,
      Predicate<T> absent,
      Object id) {
    CompletableFuture<T> found = read.get();
    if (BatchIds.isSpread(batch) && partition != BatchIds.home(batch)) {
      found =
          found.thenCompose(
              first ->
                  absent.test(first)
                      ? relay.flushTo(BatchIds.home(batch), partition).thenCompose(_ -> read.get())
                      : completedFuture(first));
    }
    return found.thenApply(
        reply -> {
          if (absent.test(reply)) {
            throw Refusal.noSuchJob(id.toString());
          }
          return reply;
        });
  }
}
