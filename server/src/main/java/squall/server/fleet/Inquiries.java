package squall.server.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import squall.api.Finding;
import squall.api.Finding.Stage;
import squall.api.Inquiry;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.Inquire;
import squall.core.proto.LikeWorkQuery;
import squall.core.proto.Order;
import squall.core.proto.Placement;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.ReviewStatus;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.dispatch.Pull.Lack;
import squall.server.lease.Session;
import squall.server.lease.Sessions;
import squall.server.proto.FitCount;

/**
 * Tells a worker what has become of a failure that it reported, and who else could run the job. The
 * front's loop owns it.
 */
public final class Inquiries {
  /** For how long one look at the fleet serves all who ask. */
  private static final int KEEP_MS = 200;

  private static final int KEEP_IN_CROWD_MS = 2_000;

  /** Among so many machines at one server, the few that have failed a job do not show. */
  private static final int CROWD = 100;

  /** After so many machines a worker waits for no other, but only for news of other jobs. */
  private static final int ENOUGH_TRIES = 3;

  /** What a machine may come to lack when a job's settings change. */
  private static final Set<Lack> OUTGROWN = EnumSet.of(Lack.SLOTS, Lack.MEMORY, Lack.LABELS);

  private final FrontParts parts;
  private final Sessions sessions;
  private final SurveyedMachines machines;
  private final Map<Shape, CompletableFuture<FitCount>> counts = new HashMap<>();
  private final Map<LikeWorkQuery, CompletableFuture<List<QueryReply>>> likeWork = new HashMap<>();
  private final Map<Long, CompletableFuture<Finding>> keptApart = new HashMap<>();

  public Inquiries(FrontParts parts, Sessions sessions, SurveyedMachines machines) {
    this.parts = parts;
    this.sessions = sessions;
    this.machines = machines;
  }

  public CompletableFuture<Finding> answer(Session asker, Inquiry inquiry) {
    Finding.Builder finding =
        Finding.newBuilder().setJobId(inquiry.getJobId()).setEpoch(inquiry.getEpoch());
    int partitions = parts.partitions().count();
    JobId job = JobId.parse(inquiry.getJobId(), partitions);
    if (job == null) {
      return completedFuture(finding.setStage(Stage.STAGE_CLOSED).build());
    }
    if (inquiry.getBarred()) {
      return shared(keptApart, job.batch(), this::keepApart)
          .thenApply(done -> finding.mergeFrom(done).build());
    }
    Inquire.Builder inquire =
        Inquire.newBuilder()
            .setBatch(job.batch())
            .setIndex(job.index())
            .setEpoch(inquiry.getEpoch())
            .setHolder(asker.pull().secret)
            .setInstance(asker.hello().getInstance())
            .setSuspect(inquiry.getSuspected() ? asker.hello().getWorker() : "")
            .setStepValue(inquiry.getStepValue());
    return inquire(job, inquire)
        .thenCompose(
            status ->
                cannotReturn(status, asker)
                    ? inquire(job, inquire.setStep(Inquiry.Step.STEP_STAND))
                    : completedFuture(status))
        .thenCompose(status -> describe(finding, job, inquiry, status));
  }

  private CompletableFuture<ReviewStatus> inquire(JobId job, Inquire.Builder inquire) {
    Order order = Order.newBuilder().setInquire(inquire).build();
    return parts
        .partitions()
        .order(job.partition(parts.partitions().count()), order)
        .thenApply(reply -> reply.getReview());
  }

  /** A machine that a job has outgrown cannot be judged by it, so it is as if that had left. */
  private static boolean cannotReturn(ReviewStatus status, Session asker) {
    return status.getAwaitsReturn() && OUTGROWN.contains(asker.pull().lack(status.getShape()));
  }

  private CompletableFuture<Finding> describe(
      Finding.Builder finding, JobId job, Inquiry inquiry, ReviewStatus status) {
    finding
        .setStage(status.getStage())
        .setRefuted(status.getRefuted())
        .setHasPassed(status.getHasPassed())
        .setRetriesSuffice(status.getRetriesSuffice())
        .setNearPasses(status.getNearPasses())
        .setNearFailures(status.getNearFailures())
        .setLikeWorkPassed(status.getLikeWorkPassed())
        .setFailedOn(Math.max(status.getFailedOnCount(), status.getSkipped() ? ENOUGH_TRIES : 0));
    if (status.getStage() != Stage.STAGE_HELD && status.getStage() != Stage.STAGE_WAITING) {
      return completedFuture(finding.build());
    }
    Shape.Builder shape = status.getShape().toBuilder();
    if (sessions.count() < CROWD) {
      shape.setPlacement(Placement.newBuilder().addAllNotOn(status.getFailedOnList()));
    }
    LikeWorkQuery.Builder like =
        LikeWorkQuery.newBuilder().setForMs(Math.ceilDiv(inquiry.getOutlastMs(), 1_000) * 1_000);
    if (BatchIds.isSweep(job.batch())) {
      like.setSweep(job.batch());
    } else {
      like.setQueue(status.getQueue()).setProgram(inquiry.getProgram());
    }
    return shared(counts, shape.build(), machines::count)
        .thenCombine(
            shared(likeWork, like.build(), this::askAfter),
            (others, replies) ->
                finding
                    .setOthers(others.getFitting())
                    .setOthersInDoubt(others.getInDoubt())
                    .setMayMissOthers(others.getIncomplete())
                    .setLikeWorkGetsOn(replies.stream().anyMatch(QueryReply::getGetsOn))
                    .setLikePasses(replies.stream().mapToLong(QueryReply::getLikePasses).sum())
                    .setLikeFailures(replies.stream().mapToLong(QueryReply::getLikeFailures).sum())
                    .build());
  }

  private CompletableFuture<List<QueryReply>> askAfter(LikeWorkQuery like) {
    Query query = Query.newBuilder().setLikeWork(like).build();
    return Calls.all(
        partitionsOf(like.getSweep())
            .filter(partition -> !parts.board().isStalled(partition))
            .mapToObj(partition -> parts.partitions().query(partition, query))
            .toList());
  }

  private CompletableFuture<Finding> keepApart(long sweep) {
    Inquire.Builder inquire = Inquire.newBuilder().setBatch(sweep).setKeepApart(true);
    Order order = Order.newBuilder().setInquire(inquire).build();
    return Calls.all(
            partitionsOf(sweep).mapToObj(it -> parts.partitions().order(it, order)).toList())
        .thenApply(all -> all.stream().map(it -> it.getReview().getStage()).toList())
        .thenApply(
            stages ->
                Finding.newBuilder()
                    .setBarred(!stages.contains(Stage.STAGE_CLOSED))
                    .setStage(
                        stages.contains(Stage.STAGE_WAITING)
                            ? Stage.STAGE_WAITING
                            : Stage.STAGE_CLOSED)
                    .build());
  }

  /** With 0, all of them. */
  private IntStream partitionsOf(long sweep) {
    return sweep == 0 || BatchIds.isSpread(sweep)
        ? IntStream.range(0, parts.partitions().count())
        : IntStream.of(BatchIds.home(sweep));
  }

  private <Q, A> CompletableFuture<A> shared(
      Map<Q, CompletableFuture<A>> recent, Q question, Function<Q, CompletableFuture<A>> ask) {
    if (recent.isEmpty()) {
      parts.loop().schedule(sessions.count() < CROWD ? KEEP_MS : KEEP_IN_CROWD_MS, recent::clear);
    }
    return recent.computeIfAbsent(question, ask);
  }
}
