package squall.server.jobs.act;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.board.Board.POLICY_HOME;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import squall.api.SetQueueRequest;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.proto.ActOnBatch;
import squall.core.proto.ActOnQueue;
import squall.core.proto.AtOnce;
import squall.core.proto.BatchRanges;
import squall.core.proto.DeleteSweeps;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Previewed;
import squall.core.proto.Query;
import squall.core.proto.Ruling;
import squall.core.proto.SetPolicy;
import squall.server.FrontParts;
import squall.server.board.QueueView;
import squall.server.call.Calls;
import squall.server.chores.OutboxRelay;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Standings;

/**
 * One action on a queue, in slices, with all partitions side by side. It is not atomic, but each
 * step has its own key, and its first reply says what the next step is. So a repeat finishes what
 * was left, and does nothing more. A partition with more than one slice is asked to do the rest at
 * once. It runs on the front's loop.
 */
record QueueAct(FrontParts parts, Finder finder, OutboxRelay relay, ValidatedAction action) {
  private static final int BATCHES_IN_SLICE = 1_000;

  /** A filter may read the record of each job in a batch of single jobs. */
  private static final int COST_OF_SINGLES = 250;

  /** Gives the number of jobs changed. */
  CompletableFuture<Long> run() {
    Verb verb = action.act().getVerb();
    if (action.isWhole() && verb == Verb.VERB_HOLD) {
      return setHeld(true);
    }
    if (action.isWhole() && verb == Verb.VERB_RELEASE) {
      return setHeld(false).thenCompose(freed -> slices().thenApply(own -> Math.max(freed, own)));
    }
    return audit()
        .thenApply(reply -> new QueueAct(parts, finder, relay, action.recorded(reply.getActions())))
        .thenCompose(action.act().hasOnly() ? QueueAct::previewed : QueueAct::slices);
  }

  /** A preview names its batches, and saw them where they are, so it needs no walk of the queue. */
  private CompletableFuture<Long> previewed() {
    return sum(action.target().partitions().stream().map(this::previewed));
  }

  private CompletableFuture<Long> previewed(int partition) {
    CompletableFuture<Long> changed = completedFuture(0L);
    Previewed.Builder slice = Previewed.newBuilder();
    int cost = 0;
    for (BatchRanges jobs : action.act().getOnly().getBatchesList()) {
      long batch = jobs.getBatch();
      if (BatchIds.isSpread(batch) || BatchIds.home(batch) == partition) {
        if (cost >= BATCHES_IN_SLICE) {
          changed = thenAct(changed, partition, slice.build());
          slice.clear();
          cost = 0;
        }
        slice.addBatches(jobs);
        cost += BatchIds.holdsSingles(batch) && !action.target().isWhole() ? COST_OF_SINGLES : 1;
      }
    }
    return cost == 0 ? changed : thenAct(changed, partition, slice.build());
  }

  private CompletableFuture<Long> thenAct(
      CompletableFuture<Long> before, int partition, Previewed jobs) {
    ActOnQueue.Builder slice =
        ActOnQueue.newBuilder().setQueue(queue()).setAct(action.act().toBuilder().setOnly(jobs));
    Order.Builder order =
        action.step("previewed", jobs.getBatches(0).getBatch()).setActOnQueue(slice);
    return before.thenCompose(
        soFar -> send(partition, order).thenApply(reply -> soFar + reply.getChanged()));
  }

  /** Gives the number of queued jobs, or 0 if the queue was that way already. */
  private CompletableFuture<Long> setHeld(boolean held) {
    return parts
        .hints()
        .refresh()
        .thenCompose(_ -> send(POLICY_HOME, policyOrder(held)))
        .thenCompose(
            reply ->
                relay.delivered(POLICY_HOME, reply.getNotice()).thenApply(_ -> reply.getChanged()));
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
    return action.stamp().toBuilder().setSetPolicy(policy).setAudit(action.audit());
  }

  /** An order that does nothing but leave the record, and catch a key that is used wrongly. */
  private CompletableFuture<OrderReply> audit() {
    return send(POLICY_HOME, action.stamp().toBuilder().setAudit(action.audit()));
  }

  /** A sweep that its home has committed must not be missed where it has yet to arrive. */
  private CompletableFuture<Long> slices() {
    List<Integer> partitions = action.target().partitions();
    Set<Long> updated = new HashSet<>();
    return Calls.all(partitions.stream().map(p -> relay.flush(p).thenApply(_ -> true)).toList())
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && action.act().getVerb() != Verb.VERB_DELETE
                  && !action.act().hasChanges()) {
                partitions.forEach(p -> actMeanwhile(p, 0));
              }
            })
        .thenCompose(_ -> sum(partitions.stream().map(p -> slices(p, 0, 0, updated))));
  }

  private CompletableFuture<Long> slices(
      int partition, long fromBatch, long changedSoFar, Set<Long> updated) {
    return slice(partition, fromBatch)
        .thenCompose(slice -> send(partition, action.step("slice", fromBatch).setActOnQueue(slice)))
        .thenCompose(
            reply ->
                (action.act().getVerb() == Verb.VERB_UPDATE
                        ? sum(
                            reply.getBatchesList().stream().filter(updated::add).map(this::update))
                        : deleteSweeps(partition, fromBatch, reply.getBatchesList()))
                    .thenApply(inSweeps -> changedSoFar + reply.getChanged() + inSweeps)
                    .thenCompose(
                        changed ->
                            reply.getNextBatch() == 0
                                ? completedFuture(changed)
                                : slices(partition, reply.getNextBatch(), changed, updated)));
  }

  /**
   * While some partition is down the call fails, but the others need not wait for it. They may lack
   * a sweep of that one's, so a repeat acts on them again. Once it has, this does nothing. All of
   * these orders have the first slice's key, so that slice's reply counts what they changed.
   */
  private void actMeanwhile(int partition, long fromBatch) {
    Order.Builder order = action.step("slice", 0).setProvisional(true);
    Calls.whenDone(
        slice(partition, fromBatch).thenCompose(s -> send(partition, order.setActOnQueue(s))),
        reply -> {
          if (reply.getNextBatch() > fromBatch) {
            actMeanwhile(partition, reply.getNextBatch());
          }
        },
        _ -> {});
  }

  /** A step has the same key whether or not it asks for all the rest, so a repeat may differ. */
  private CompletableFuture<ActOnQueue.Builder> slice(int partition, long fromBatch) {
    boolean whole =
        action.isWhole()
            && action.act().getVerb() != Verb.VERB_DELETE
            && !action.act().hasChanges();
    boolean atOnce =
        whole && (fromBatch != 0 || parts.config().thresholds().smallQueueSlices() == 0);
    ActOnQueue.Builder slice =
        ActOnQueue.newBuilder().setQueue(queue()).setFromBatch(fromBatch).setAct(action.act());
    if (!atOnce) {
      return completedFuture(slice);
    }
    return parts
        .partitions()
        .query(partition, Query.newBuilder().setSetAside(queue()).build())
        .thenApply(
            reply -> slice.setAtOnce(AtOnce.newBuilder().addAllSetAside(reply.getBatchesList())));
  }

  /** Has its home update a spread sweep, unless that has gone or can keep no more updates. */
  private CompletableFuture<Long> update(long sweep) {
    int home = BatchIds.home(sweep);
    ActOnBatch.Builder update = ActOnBatch.newBuilder().setBatch(sweep).setAct(action.act());
    return parts
        .partitions()
        .order(home, action.step("update", sweep).setActOnBatch(update).build())
        .thenCompose(
            reply ->
                reply.getRuling() != Ruling.RULING_ACCEPTED
                    ? completedFuture(0L)
                    : relay
                        .delivered(home, reply.getNotice())
                        .thenApply(rest -> reply.getChanged() + rest));
  }

  /** Deletes those of a slice's spread sweeps that have ended. The first answer to that stands. */
  private CompletableFuture<Long> deleteSweeps(int home, long fromBatch, List<Long> sweeps) {
    if (sweeps.isEmpty()) {
      return completedFuture(0L);
    }
    return Standings.COUNTS
        .read(finder, sweeps)
        .thenCompose(
            standings ->
                Calls.all(standings.stream().map(sweep -> sweep.settledThrough(finder)).toList()))
        .thenCompose(
            verdicts -> {
              DeleteSweeps.Builder ended = DeleteSweeps.newBuilder();
              IntStream.range(0, sweeps.size())
                  .filter(i -> verdicts.get(i).isPresent())
                  .forEach(
                      i ->
                          ended
                              .addSweeps(sweeps.get(i))
                              .addSettledThrough(verdicts.get(i).getAsLong()));
              return send(home, action.step("sweeps", fromBatch).setDeleteSweeps(ended));
            })
        .thenCompose(
            reply -> relay.delivered(home, reply.getNotice()).thenApply(_ -> reply.getChanged()));
  }

  private CompletableFuture<OrderReply> send(int partition, Order.Builder order) {
    return parts
        .partitions()
        .order(partition, order.build())
        .thenApply(reply -> Acts.accepted(reply, action.target()));
  }

  private String queue() {
    return action.target().scope().getQueue();
  }

  private static CompletableFuture<Long> sum(Stream<CompletableFuture<Long>> counts) {
    return Calls.all(counts.toList())
        .thenApply(all -> all.stream().mapToLong(Long::longValue).sum());
  }
}
