package squall.server.jobs.act;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.board.Board.POLICY_HOME;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import squall.api.SetQueueRequest;
import squall.api.Verb;
import squall.core.BatchIds;
import squall.core.proto.ActOnBatch;
import squall.core.proto.ActOnQueue;
import squall.core.proto.AtOnce;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Query;
import squall.core.proto.SetPolicy;
import squall.server.FrontParts;
import squall.server.board.QueueView;
import squall.server.call.Calls;
import squall.server.chores.Courier;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Standing;
import squall.server.jobs.find.Standings;
import squall.server.jobs.find.SweepIndex;

/**
 * One action on a queue, in slices, with all partitions side by side. It is not atomic, but each
 * step has its own key, so a repeat finishes what was left. A partition with more than one slice is
 * asked to do the rest at once. It runs on the front's loop.
 */
record QueueAct(FrontParts parts, Finder finder, Courier courier, Deed deed) {
  private static final int SWEEPS_IN_STEP = 100;

  /** Gives the number of jobs changed. */
  CompletableFuture<Long> run() {
    Verb verb = deed.act().getVerb();
    if (deed.target().isWhole() && verb == Verb.VERB_HOLD) {
      return setHeld(true);
    }
    if (deed.target().isWhole() && verb == Verb.VERB_RELEASE) {
      return setHeld(false).thenCompose(freed -> slices().thenApply(own -> Math.max(freed, own)));
    }
    CompletableFuture<Long> changed = audit().thenCompose(_ -> slices());
    return verb == Verb.VERB_DELETE
        ? changed.thenCompose(jobs -> deleteSweeps(new SweepIndex(finder, queue(), ""), jobs))
        : changed;
  }

  /** Gives the number of queued jobs, or 0 if the queue was that way already. */
  private CompletableFuture<Long> setHeld(boolean held) {
    return parts
        .hints()
        .refresh()
        .thenCompose(_ -> send(POLICY_HOME, policyOrder(held)))
        .thenCompose(
            reply ->
                courier
                    .delivered(POLICY_HOME, reply.getNotice())
                    .thenApply(_ -> reply.getChanged()));
  }

  private Order.Builder policyOrder(boolean held) {
    QueueView view = parts.board().queue(queue());
    long changed =
        view == null || view.policy().getHeld() == held ? 0 : view.unfinished() - view.running();
    SetPolicy.Builder policy =
        SetPolicy.newBuilder()
            .setSettings(SetQueueRequest.newBuilder().setName(queue()))
            .setHeld(held)
            .setChanged(changed);
    return deed.stamp().toBuilder().setSetPolicy(policy).setAudit(deed.audit());
  }

  /** An order that does nothing but leave the record, and catch a key that is used wrongly. */
  private CompletableFuture<OrderReply> audit() {
    return send(POLICY_HOME, deed.stamp().toBuilder().setAudit(deed.audit()));
  }

  /** A sweep that its home has committed must not be missed where it has yet to arrive. */
  private CompletableFuture<Long> slices() {
    List<Integer> partitions = deed.target().partitions();
    boolean whole = deed.target().isWhole() && deed.act().getVerb() != Verb.VERB_DELETE;
    return Calls.all(partitions.stream().map(p -> courier.flush(p).thenApply(_ -> true)).toList())
        .thenCompose(_ -> sum(partitions.stream().map(p -> slices(p, 0, 0, whole))));
  }

  private CompletableFuture<Long> slices(
      int partition, long fromBatch, long changedSoFar, boolean whole) {
    boolean large = fromBatch != 0 || parts.config().smallQueuesAtOnce();
    return slice(partition, fromBatch, large && whole)
        .thenCompose(slice -> send(partition, deed.step("slice", fromBatch).setActOnQueue(slice)))
        .thenCompose(
            reply -> {
              long changed = changedSoFar + reply.getChanged();
              return reply.getNextBatch() == 0
                  ? completedFuture(changed)
                  : slices(partition, reply.getNextBatch(), changed, whole);
            });
  }

  /** A step has the same key whether or not it asks for all the rest, so a repeat may differ. */
  private CompletableFuture<ActOnQueue.Builder> slice(
      int partition, long fromBatch, boolean atOnce) {
    ActOnQueue.Builder slice =
        ActOnQueue.newBuilder().setQueue(queue()).setFromBatch(fromBatch).setAct(deed.act());
    if (!atOnce) {
      return completedFuture(slice);
    }
    return parts
        .partitions()
        .query(partition, Query.newBuilder().setSetAside(queue()).build())
        .thenApply(
            reply -> slice.setAtOnce(AtOnce.newBuilder().addAllSetAside(reply.getBatchesList())));
  }

  /** Sweeps that have not ended are left alone. */
  private CompletableFuture<Long> deleteSweeps(SweepIndex index, long deletedSoFar) {
    if (index.atEnd()) {
      return completedFuture(deletedSoFar);
    }
    return index
        .next(SWEEPS_IN_STEP)
        .thenCompose(sweeps -> Standings.COUNTS.read(finder, sweeps))
        .thenCompose(
            sweeps ->
                sum(
                    sweeps.stream()
                        .filter(s -> s.exists() && s.unfinished() == 0)
                        .map(this::delete)))
        .thenCompose(deleted -> deleteSweeps(index, deletedSoFar + deleted));
  }

  /** If somebody else has just deleted it, the refusal changes nothing and counts as 0. */
  private CompletableFuture<Long> delete(Standing sweep) {
    int home = BatchIds.home(sweep.batch());
    ActOnBatch.Builder act = ActOnBatch.newBuilder().setBatch(sweep.batch()).setAct(deed.act());
    return parts
        .partitions()
        .order(home, deed.step("sweep", sweep.batch()).setActOnBatch(act).build())
        .thenCompose(reply -> Acts.changed(courier, home, reply));
  }

  private CompletableFuture<OrderReply> send(int partition, Order.Builder order) {
    return parts
        .partitions()
        .order(partition, order.build())
        .thenApply(reply -> Acts.accepted(reply, deed.target()));
  }

  private String queue() {
    return deed.target().scope().getQueue();
  }

  private static CompletableFuture<Long> sum(Stream<CompletableFuture<Long>> counts) {
    return Calls.all(counts.toList())
        .thenApply(all -> all.stream().mapToLong(Long::longValue).sum());
  }
}
