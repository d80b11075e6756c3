package squall.core.state.queue;

import static java.util.Comparator.comparingInt;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import squall.api.Verb;
import squall.core.proto.Act;
import squall.core.proto.ActOnQueue;
import squall.core.proto.Decree;
import squall.core.proto.Filter;
import squall.core.proto.Totals;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.batch.Tallies;
import squall.core.state.dependencies.Prerequisites;
import squall.core.state.results.CompletionLog;

/**
 * Cancels, releases or reprioritises a whole queue in one step, however many batches it has. Those
 * with started jobs, or with jobs set aside, are acted on one by one. For the rest, lanes and
 * counts change in bulk and a {@linkplain PendingQueueActions decree} is left, which ticks then
 * carry to the store.
 */
public final class WholeQueues {
  /** Nobody but a follower waits for these, so they are kept to a few milliseconds. */
  private static final int BATCHES_IN_TICK = 250;

  private final Batches batches;
  private final Queues queues;
  private final Tallies tallies;
  private final CompletionLog completions;
  private final PendingQueueActions queueActions;
  private final Prerequisites prerequisites;

  public WholeQueues(
      Batches batches,
      Queues queues,
      Tallies tallies,
      CompletionLog completions,
      PendingQueueActions queueActions,
      Prerequisites prerequisites) {
    this.batches = batches;
    this.queues = queues;
    this.tallies = tallies;
    this.completions = completions;
    this.queueActions = queueActions;
    this.prerequisites = prerequisites;
  }

  /**
   * Returns how many jobs it changed, or nothing, having changed none, if it takes a scan. {@code
   * oneByOne} does the same act to one batch.
   */
  public OptionalLong act(ActOnQueue order, ToLongFunction<Batch> oneByOne) {
    String name = order.getQueue();
    Act act = order.getAct();
    QueueState queue = queues.find(name);
    if (!isForAll(act)) {
      return OptionalLong.empty();
    }
    if (queue == null) {
      return OptionalLong.of(0);
    }
    Collection<Batch> singled = singleOut(name, order.getAtOnce().getSetAsideList());
    // Jobs that are in no lane must be found: to be released, or for the count to be exact.
    if ((act.getVerb() != Verb.VERB_CANCEL && !allInLanesOr(singled, queue))
        || (act.getVerb() != Verb.VERB_RELEASE && !queueActions.hasRoom())) {
      return OptionalLong.empty();
    }
    long changed = singled.stream().mapToLong(oneByOne).sum();
    if (act.getVerb() == Verb.VERB_CANCEL) {
      changed += cancelRest(queue, act);
    } else if (act.getVerb() == Verb.VERB_PRIORITIZE) {
      changed += prioritizeRest(name, act);
    }
    return OptionalLong.of(changed);
  }

  /** Brings a slice of the store in line with the pending actions. */
  public void rewriteSome() {
    queueActions.advanceOne(this::rewrite);
  }

  /** Finishes what a decree's cancel of a batch has left undone, if anything. */
  public void list(Batch batch) {
    if (batch.unlisted != null) {
      completions.addLate(batch.id, batch.unlisted, Math.max(1, batch.unlistedSince));
      prerequisites.ended(batch, batch.unlisted);
      batch.unlisted = null;
      batches.allEnded(batch);
    }
  }

  private long rewrite(Decree decree) {
    Batches.Slice slice =
        batches.slice(decree.getQueue(), decree.getNextBatch(), BATCHES_IN_TICK, true);
    return batches.visit(
        slice,
        batch -> {
          list(batch);
          batches.changed(batch);
          return true;
        });
  }

  private static boolean isForAll(Act act) {
    return List.of(Verb.VERB_CANCEL, Verb.VERB_RELEASE, Verb.VERB_PRIORITIZE)
            .contains(act.getVerb())
        && act.getFilter().equals(Filter.getDefaultInstance());
  }

  /** In the order of their IDs. Named ones are marked as changed, to keep them in memory. */
  private Collection<Batch> singleOut(String queue, List<Long> named) {
    Map<Long, Batch> singled = new TreeMap<>();
    for (Batch batch : inMemory(queue)) {
      if (batch.hasStarted()) {
        singled.put(batch.id, batch);
      }
    }
    for (long id : named) {
      Batch batch = batches.find(id);
      if (batch != null && batch.queue().equals(queue)) {
        batches.changed(batch);
        singled.put(id, batch);
      }
    }
    return singled.values();
  }

  private boolean allInLanesOr(Collection<Batch> singled, QueueState queue) {
    long found = queues.lanesOf(queue.name).stream().mapToLong(lane -> lane.waiting).sum();
    for (Batch batch : singled) {
      found += batch.total - batch.ended;
      for (Bucket bucket : batch.buckets) {
        found -= batch.isStartable(bucket.kind()) ? bucket.jobs().getCardinality() : 0;
      }
    }
    return found == queue.unfinished;
  }

  private long cancelRest(QueueState queue, Act act) {
    long jobs = queue.unfinished;
    if (jobs > 0) {
      for (Lane lane : queues.lanesOf(queue.name)) {
        lane.waiting = 0;
        drop(lane);
      }
      queues.change(queue.name).unfinished = 0;
      queue.setAside.clear();
      queues.dropIfIdle(queue);
      Totals.Builder totals = queues.changeTotals();
      totals.setEnded(totals.getEnded() + jobs);
      tallies.cancelAll(queue.name, inMemory(queue.name));
      issue(queue.name, act);
    }
    return jobs;
  }

  /**
   * Lanes that are too many to merge by age follow in the order in which they would have been
   * served.
   */
  private long prioritizeRest(String queue, Act act) {
    List<Lane> others =
        queues.lanesOf(queue).stream()
            .filter(lane -> lane.key.getPriority() != act.getPriority())
            .sorted(comparingInt((Lane lane) -> lane.key.getPriority()).reversed())
            .toList();
    long jobs = 0;
    for (Lane lane : others) {
      jobs += lane.waiting;
      queues.change(lane.key.toBuilder().setPriority(act.getPriority()).build()).takeOver(lane);
      drop(lane);
    }
    if (jobs > 0) {
      issue(queue, act);
    }
    return jobs;
  }

  private void drop(Lane emptied) {
    queues.changed(emptied);
    queues.dropIfEmpty(emptied);
  }

  private void issue(String queue, Act act) {
    batches.forgetRecent();
    queueActions.issue(queue, act, inMemory(queue));
  }

  private List<Batch> inMemory(String queue) {
    return batches.active().stream().filter(b -> b.queue().equals(queue)).toList();
  }
}
