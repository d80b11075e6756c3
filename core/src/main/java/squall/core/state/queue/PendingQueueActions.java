package squall.core.state.queue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Verb;
import squall.core.proto.Act;
import squall.core.proto.Decree;
import squall.core.state.ApplyContext;
import squall.core.state.batch.Batch;

/**
 * Cancels and changes of priority for whole queues, which some stored batches do not yet reflect. A
 * batch catches up as it is read from the store, so nobody sees it as it was. That changes only the
 * batch, and so may happen at different times on different replicas.
 */
public final class PendingQueueActions {
  private static final int MAX_PENDING = 64;

  private final ApplyContext now;
  private final List<Decree> pending;

  public PendingQueueActions(ApplyContext now, List<Decree> stored) {
    this.now = now;
    pending = new ArrayList<>(stored);
  }

  /** Oldest first. */
  public List<Decree> pending() {
    return Collections.unmodifiableList(pending);
  }

  boolean hasRoom() {
    return pending.size() < MAX_PENDING;
  }

  /** The entries of the cancels that are pending for this queue, or with an empty name for any. */
  public LongStream cancels(String queue) {
    return pending.stream()
        .filter(each -> isCancel(each.getAct()) && (queue.isEmpty() || isFor(each, queue)))
        .mapToLong(Decree::getIndex);
  }

  /** The queues that have such a cancel. */
  public List<String> cancelledQueues() {
    return pending.stream().filter(each -> isCancel(each.getAct())).map(Decree::getQueue).toList();
  }

  /** It overrides an earlier change of priority. {@code inMemory} are the queue's batches there. */
  void issue(String queue, Act act, List<Batch> inMemory) {
    pending.removeIf(earlier -> isFor(earlier, queue) && !isCancel(earlier.getAct()));
    pending.add(Decree.newBuilder().setQueue(queue).setAct(act).setIndex(now.index).build());
    inMemory.forEach(batch -> obey(batch, pending.getLast()));
  }

  /**
   * Has one of them carried to some more batches. They take turns, so that a large queue holds up
   * no other. {@code rewrite} gives the batch to go on from, or 0 at the end.
   */
  void advanceOne(ToLongFunction<Decree> rewrite) {
    if (pending.isEmpty()) {
      return;
    }
    int turn = (int) (now.index % pending.size());
    long nextBatch = rewrite.applyAsLong(pending.get(turn));
    if (nextBatch == 0) {
      pending.remove(turn);
    } else {
      pending.set(turn, pending.get(turn).toBuilder().setNextBatch(nextBatch).build());
    }
  }

  /** For a batch that has just been read from the store. */
  public void catchUp(Batch batch) {
    for (Decree decree : pending) {
      if (decree.getIndex() > batch.asOf && isFor(decree, batch.queue())) {
        obey(batch, decree);
      }
    }
  }

  /** For a batch that is about to be saved. With none pending 0 will do, and takes no room. */
  public void stamp(Batch batch) {
    batch.asOf = pending.isEmpty() ? 0 : now.index;
  }

  /** Only its buckets are concerned: started jobs were dealt with when the decree was issued. */
  private static void obey(Batch batch, Decree decree) {
    Act act = decree.getAct();
    List<Bucket> buckets = batch.buckets;
    batch.clearBuckets();
    if (!isCancel(act)) {
      buckets.forEach(it -> batch.join(it.kind().withPriority(act.getPriority()), it.jobs()));
    } else if (!buckets.isEmpty()) {
      RoaringBitmap jobs = RoaringBitmap.or(buckets.stream().map(Bucket::jobs).iterator());
      batch.addCancelled(act.getReason(), jobs);
      batch.ended += jobs.getCardinality();
      batch.unlisted = jobs;
      batch.unlistedSince = decree.getIndex();
    }
  }

  private static boolean isFor(Decree decree, String queue) {
    return decree.getQueue().equals(queue);
  }

  private static boolean isCancel(Act act) {
    return act.getVerb() == Verb.VERB_CANCEL;
  }
}
