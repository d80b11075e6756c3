package squall.core.mix;

import static java.util.Collections.nCopies;
import static squall.core.mix.Feature.AT_ONCE;
import static squall.core.mix.Feature.CANCEL;
import static squall.core.mix.Feature.DELETE;
import static squall.core.mix.Feature.FAIL;
import static squall.core.mix.Feature.HOLD;
import static squall.core.mix.Feature.KEYS;
import static squall.core.mix.Feature.NOTIFY;
import static squall.core.mix.Feature.PREVIEW;
import static squall.core.mix.Feature.PRIORITIZE;
import static squall.core.mix.Feature.QUEUE_ACTS;
import static squall.core.mix.Feature.REQUEUE;
import static squall.core.mix.Feature.UPDATE;
import static squall.core.mix.Feature.WAIVE;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Verb;
import squall.core.mix.Mix.Known;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.model.JobRanges;
import squall.core.proto.Act;
import squall.core.proto.ActOnBatch;
import squall.core.proto.ActOnQueue;
import squall.core.proto.DeleteSweeps;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Part;
import squall.core.proto.Query;

/** Does each verb to jobs, sweeps and queues, as a server would. */
final class Acts {
  /** With the feature that each needs. The more often a verb is listed, the likelier it is. */
  private static final List<Map.Entry<Verb, Feature>> VERBS =
      Stream.of(
              nCopies(2, Map.entry(Verb.VERB_HOLD, HOLD)),
              nCopies(3, Map.entry(Verb.VERB_RELEASE, HOLD)),
              nCopies(1, Map.entry(Verb.VERB_CANCEL, CANCEL)),
              nCopies(2, Map.entry(Verb.VERB_PRIORITIZE, PRIORITIZE)),
              nCopies(3, Map.entry(Verb.VERB_UPDATE, UPDATE)),
              nCopies(2, Map.entry(Verb.VERB_REQUEUE, REQUEUE)),
              nCopies(1, Map.entry(Verb.VERB_FAIL, FAIL)),
              nCopies(1, Map.entry(Verb.VERB_WAIVE, WAIVE)))
          .flatMap(List::stream)
          .toList();

  private final Mix mix;
  private final Dice dice;

  Acts(Mix mix) {
    this.mix = mix;
    dice = mix.dice;
  }

  void act(int at) {
    List<Verb> verbs =
        VERBS.stream().filter(it -> dice.has(it.getValue())).map(Map.Entry::getKey).toList();
    if (verbs.isEmpty() || mix.known.isEmpty()) {
      return;
    }
    Known batch = dice.recent(mix.known, dice.oneIn(3) ? 30 : 5);
    boolean onQueue = dice.may(QUEUE_ACTS, 3);
    Part part = mix.part(BatchIds.home(batch.id()), batch.id());
    Act.Builder act = Act.newBuilder().setVerb(dice.any(verbs)).setFilter(mix.filter());
    switch (act.getVerb()) {
      case VERB_CANCEL -> act.setReason(dice.of("one", "other"));
      case VERB_PRIORITIZE -> act.setPriority(dice.below(3));
      case VERB_UPDATE ->
          act.setChanges(mix.changes(!onQueue && part.getHeader().getSpec().getAtMostOnce()));
      case VERB_REQUEUE ->
          act.getEndOrderBuilder().setBy("u").getRequeueBuilder().setElsewhere(!dice.oneIn(3));
      case VERB_FAIL ->
          act.getEndOrderBuilder().setBy("u").getFailBuilder().setBy("u").setReason("hung");
      case VERB_WAIVE ->
          act.setWithReruns(!onQueue && BatchIds.isSweep(batch.id()) && dice.oneIn(2))
              .getWaiverBuilder()
              .setBy("u")
              .setReason("known");
      default -> {}
    }
    if (dice.may(PREVIEW, 4)) {
      Map<Long, RoaringBitmap> only = new TreeMap<>();
      for (Known one : onQueue ? mix.known : List.of(batch)) {
        only.computeIfAbsent(one.id(), _ -> new RoaringBitmap())
            .add(mix.anyIndex(one), mix.anyIndex(one), mix.anyIndex(one));
      }
      only.forEach((id, jobs) -> act.getOnlyBuilder().addBatches(JobRanges.encode(id, jobs)));
    }
    if (onQueue) {
      String queue = mix.queue();
      boolean atOnce = dice.has(AT_ONCE) && !dice.oneIn(4);
      for (int q = 0; q < mix.partitions; q++) {
        onQueue(q, queue, act, atOnce);
      }
    } else if (BatchIds.isSweep(batch.id()) && !dice.oneIn(3)) {
      if (act.getVerb() == Verb.VERB_UPDATE
          && !act.hasOnly()
          && act.getFilter().getSerializedSize() == 0
          && dice.may(NOTIFY, 2)) {
        act.getChangesBuilder().setDeadlineMs(3_000_000 + dice.below(2));
      }
      mix.order(
          BatchIds.home(batch.id()),
          Order.newBuilder()
              .setActOnBatch(ActOnBatch.newBuilder().setBatch(batch.id()).setAct(act)));
    } else {
      JobId job = new JobId(batch.id(), mix.anyIndex(batch));
      job =
          mix.leases.isEmpty() || dice.oneIn(2) || act.getVerb() == Verb.VERB_UPDATE
              ? job
              : mix.id(dice.recent(mix.leases, 6));
      mix.order(
          job.partition(mix.partitions),
          Order.newBuilder()
              .setActOnBatch(
                  ActOnBatch.newBuilder().setBatch(job.batch()).setIndex(job.index()).setAct(act)));
    }
  }

  void delete(int at) {
    if (!dice.has(DELETE) || mix.known.isEmpty()) {
      return;
    }
    Act.Builder act = Act.newBuilder().setVerb(Verb.VERB_DELETE);
    if (dice.may(QUEUE_ACTS, 3)) {
      onQueue(at, mix.queue(), act.setOlderThanMs(dice.of(0, 0, 20)), false);
      return;
    }
    Known batch = dice.any(mix.known);
    ActOnBatch.Builder order = ActOnBatch.newBuilder().setBatch(batch.id()).setAct(act);
    if (!BatchIds.isSweep(batch.id())) {
      order.setIndex(mix.anyIndex(batch));
    } else if (order.setSettledThrough(settledThrough(batch.id())).getSettledThrough() == 0) {
      return;
    } else if (dice.oneIn(2)) {
      DeleteSweeps.Builder sweeps =
          DeleteSweeps.newBuilder()
              .addSweeps(batch.id())
              .addSettledThrough(order.getSettledThrough());
      mix.order(BatchIds.home(batch.id()), Order.newBuilder().setDeleteSweeps(sweeps));
      return;
    } else {
      order.setAllCancelled(
          IntStream.range(0, mix.partitions)
              .mapToObj(q -> mix.part(q, batch.id()).getCounts())
              .allMatch(it -> it.getCancelled() == it.getTotal()));
    }
    mix.order(BatchIds.home(batch.id()), Order.newBuilder().setActOnBatch(order));
  }

  void onQueue(int at, String queue, Act.Builder act, boolean atOnce) {
    ActOnQueue.Builder order = ActOnQueue.newBuilder().setQueue(queue).setAct(act);
    if (atOnce) {
      order
          .getAtOnceBuilder()
          .addAllSetAside(mix.query(at, Query.newBuilder().setSetAside(queue)).getBatchesList());
    }
    OrderReply reply;
    do {
      if (atOnce && dice.may(KEYS, 4)) {
        mix.order(at, Order.newBuilder().setActOnQueue(order).setProvisional(true));
      }
      reply = mix.order(at, Order.newBuilder().setActOnQueue(order).setActions(mix.actions));
      for (long sweep : reply.getBatchesList()) {
        if (act.getVerb() == Verb.VERB_UPDATE && BatchIds.home(sweep) == at) {
          mix.order(
              at,
              Order.newBuilder()
                  .setActOnBatch(ActOnBatch.newBuilder().setBatch(sweep).setAct(act)));
        } else if (act.getVerb() == Verb.VERB_DELETE && settledThrough(sweep) != 0) {
          mix.order(
              at,
              Order.newBuilder()
                  .setDeleteSweeps(
                      DeleteSweeps.newBuilder()
                          .addSweeps(sweep)
                          .addSettledThrough(settledThrough(sweep))));
        }
      }
      order.clearAtOnce().setFromBatch(reply.getNextBatch());
    } while (reply.getNextBatch() != 0);
  }

  /** The newest of a sweep and its reruns, or 0 unless all of them have ended everywhere. */
  private long settledThrough(long sweep) {
    long newest = sweep;
    for (int at = 0; at < mix.partitions; at++) {
      Part part = mix.part(at, sweep);
      boolean due = BatchIds.isSpread(sweep) || at == BatchIds.home(sweep);
      if (due
          && (part.getMissing()
              || part.getCounts().getQueued() + part.getCounts().getRunning() > 0
              || part.getAwaitsWaiver())) {
        return 0;
      }
      for (long rerun : at == BatchIds.home(sweep) ? part.getRerunsList() : List.<Long>of()) {
        long through = settledThrough(rerun);
        if (through == 0) {
          return 0;
        }
        newest = Math.max(newest, through);
      }
    }
    return newest;
  }
}
