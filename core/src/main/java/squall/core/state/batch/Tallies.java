package squall.core.state.batch;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import squall.api.Counts;
import squall.core.model.Codecs;
import squall.core.model.PoolKeys;
import squall.core.model.Store;
import squall.core.proto.Image;
import squall.core.proto.Phase;
import squall.core.state.TableKeys;
import squall.core.state.queue.QueueState;
import squall.core.state.queue.Queues;
import squall.core.state.running.Column;

/**
 * The counts of each queue's stored batches, and of all together, so that counting takes time by
 * the few batches that have changed since they were written, and not by all. They change only in a
 * save, a deletion or a decree, so a job's moves cost nothing here.
 */
public final class Tallies {
  /** No queue has this name. */
  private static final String ALL = "";

  private static final int KEPT = 2_048;

  private final Store store;
  private final boolean complete;

  /** By queue: the unsaved counts, and some saved ones, which are likely to change again. */
  private final Map<String, Counts.Builder> known = new HashMap<>();

  private final Set<String> unsaved = new HashSet<>();

  /** Unless they are complete they are not kept. */
  public Tallies(Store store, boolean complete) {
    this.store = store;
    this.complete = complete;
  }

  /** Squall 0.1.0 kept none, and formats before 4 kept them in 32 bits. */
  public static boolean areCompleteIn(Image image) {
    long submitted = image.getTotals().getSubmitted();
    return submitted == 0
        || (image.getTallied() && (image.getFormat() >= 4 || submitted < 1L << 32));
  }

  public boolean areComplete() {
    return complete;
  }

  /** The batch's stored progress is about to have these counts. */
  void update(Batch batch, Counts now) {
    if (complete) {
      for (String name : new String[] {ALL, batch.queue()}) {
        replace(change(name), batch.tallied, now);
      }
      batch.tallied = now;
    }
  }

  /** A decree has cancelled all that is stored of a queue. {@code active} are its batches. */
  public void cancelAll(String queue, Collection<Batch> active) {
    if (complete) {
      Counts before = current(queue).build();
      for (String name : new String[] {ALL, queue}) {
        replace(change(name), before, allCancelled(before));
      }
      active.forEach(batch -> batch.tallied = allCancelled(batch.tallied));
    }
  }

  void save() {
    for (String name : unsaved) {
      Counts counts = current(name).build();
      if (counts.getTotal() == 0) {
        store.delete(key(name));
        known.remove(name);
      } else {
        store.put(key(name), counts.toByteArray());
      }
    }
    unsaved.clear();
    if (known.size() > KEPT) {
      known.clear();
    }
  }

  private Counts.Builder change(String queue) {
    unsaved.add(queue);
    return known.computeIfAbsent(queue, this::stored);
  }

  /** Of one queue, or with an empty name of all. Stored counts take a running job for queued. */
  public Counts count(String queue, Batches batches, Queues queues) {
    Counts.Builder sum = current(queue);
    Predicate<String> counted = name -> queue.isEmpty() || queue.equals(name);
    for (Batch batch : batches.unwritten()) {
      if (counted.test(batch.queue())) {
        Counts.Builder now = batch.storedCounts().toBuilder();
        if (queues.isHeld(batch.queue())) {
          now.setHeld(batch.tallied.getHeld());
        }
        replace(sum, batch.tallied, now.build());
      }
    }
    for (QueueState each : queues.all()) {
      if (counted.test(each.name) && !PoolKeys.isPool(each.name) && !each.isTeam) {
        sum.setRunning(sum.getRunning() + each.running).setQueued(sum.getQueued() - each.running);
        if (each.isHeld()) {
          long queued = each.unfinished - each.running;
          sum.setHeld(sum.getHeld() - current(each.name).getHeld() + queued);
        }
      }
    }
    batches
        .started()
        .forEachWithin(
            Column.HELD,
            1,
            1,
            job -> {
              String name = job.batch.queue();
              boolean inNoBucket = job.phase() == Phase.PHASE_BACKING_OFF;
              if (inNoBucket && counted.test(name) && !queues.isHeld(name)) {
                sum.setHeld(sum.getHeld() + 1);
              }
            });
    return sum.build();
  }

  private static Counts allCancelled(Counts stored) {
    long cancelled = stored.getCancelled() + stored.getQueued();
    return stored.toBuilder().setCancelled(cancelled).clearQueued().clearHeld().build();
  }

  private Counts.Builder current(String queue) {
    Counts.Builder counts = known.get(queue);
    return counts == null ? stored(queue) : counts.clone();
  }

  private Counts.Builder stored(String queue) {
    byte[] bytes = store.get(key(queue));
    return bytes == null ? Counts.newBuilder() : Codecs.parse(Counts.parser(), bytes).toBuilder();
  }

  private static byte[] key(String queue) {
    return TableKeys.tally(ByteString.copyFromUtf8(queue));
  }

  private static void replace(Counts.Builder sum, Counts before, Counts now) {
    sum.setTotal(sum.getTotal() - before.getTotal() + now.getTotal())
        .setQueued(sum.getQueued() - before.getQueued() + now.getQueued())
        .setRunning(sum.getRunning() - before.getRunning() + now.getRunning())
        .setSucceeded(sum.getSucceeded() - before.getSucceeded() + now.getSucceeded())
        .setFailed(sum.getFailed() - before.getFailed() + now.getFailed())
        .setCancelled(sum.getCancelled() - before.getCancelled() + now.getCancelled())
        .setHeld(sum.getHeld() - before.getHeld() + now.getHeld())
        .setFlaky(sum.getFlaky() - before.getFlaky() + now.getFlaky())
        .setSkipped(sum.getSkipped() - before.getSkipped() + now.getSkipped())
        .setWaived(sum.getWaived() - before.getWaived() + now.getWaived());
  }
}
