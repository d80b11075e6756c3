package squall.core.state;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.Endings;
import squall.core.proto.Notice;

/**
 * Tells partitions how the jobs that their {@link Dependants} wait for have ended. A notice leaves
 * with the entry that ends the job. A deleted batch leaves a record of how it ended, so a question
 * gets the same answer however late it comes.
 *
 * <p>What is awaited is an <i>event</i>: the end of the job with some index, or one of the two
 * below.
 */
public final class Prerequisites {
  /** All of a batch's jobs in one partition have succeeded, or one has ended otherwise. */
  static final int ALL_SUCCEED = -1;

  /** They have all ended. */
  static final int ALL_END = -2;

  private final Store store;
  private final Now now;
  private final Batches batches;
  private final Outbox outbox;

  /** Awaited batches that this entry has changed, and thereby keeps in memory. */
  private final Map<Long, Batch> changed = new TreeMap<>();

  Prerequisites(Store store, Now now, Batches batches, Outbox outbox) {
    this.store = store;
    this.now = now;
    this.batches = batches;
    this.outbox = outbox;
  }

  /** Takes a partition's question about some events. */
  public void await(long id, RoaringBitmap events, int partition) {
    Batch batch = batches.find(id);
    if (batch != null) {
      batch.addAwaited(partition, events);
      batches.changed(batch);
      changed.put(id, batch);
      return;
    }
    byte[] record = store.get(Keys.deleted(id));
    RoaringBitmap unsuccessful =
        record == null
            ? events
            : RoaringBitmap.and(events, Codecs.bitmap(ByteString.copyFrom(record)));
    Endings.Builder endings = endings(RoaringBitmap.andNot(events, unsuccessful), unsuccessful);
    tell(partition, id, endings.setForgotten(record == null));
  }

  /** Some of the batch's jobs have ended. */
  void ended(Batch batch) {
    if (!batch.awaited.isEmpty()) {
      changed.put(batch.id, batch);
    }
  }

  /** Keeps which of its events were unsuccessful. Usually that is an empty value. */
  public void deleted(Batch batch) {
    if (now.format >= 3) {
      RoaringBitmap events = batch.all().clone();
      events.add(ALL_SUCCEED);
      store.put(Keys.deleted(batch.id), Codecs.encode(unsuccessful(batch, events)).toByteArray());
    }
  }

  /** Posts what has happened in this entry, in one notice for each batch and partition. */
  public void announce() {
    for (Batch batch : changed.values()) {
      batch.awaited.forEach((partition, events) -> announce(batch, partition, events));
      batch.awaited.values().removeIf(RoaringBitmap::isEmpty);
    }
    changed.clear();
  }

  private void announce(Batch batch, int partition, RoaringBitmap awaited) {
    RoaringBitmap unsuccessful = unsuccessful(batch, awaited);
    awaited.andNot(unsuccessful);
    RoaringBitmap succeeded =
        batch.hasEnded() ? awaited.clone() : RoaringBitmap.and(awaited, batch.succeeded);
    awaited.andNot(succeeded);
    if (!succeeded.isEmpty() || !unsuccessful.isEmpty()) {
      tell(partition, batch.id, endings(succeeded, unsuccessful));
    }
  }

  private static RoaringBitmap unsuccessful(Batch batch, RoaringBitmap events) {
    RoaringBitmap found = RoaringBitmap.and(events, batch.failed);
    found.or(RoaringBitmap.and(events, batch.cancelled()));
    if (events.contains(ALL_SUCCEED) && batch.ended > batch.succeeded.getCardinality()) {
      found.add(ALL_SUCCEED);
    }
    return found;
  }

  private static Endings.Builder endings(RoaringBitmap succeeded, RoaringBitmap unsuccessful) {
    return Endings.newBuilder()
        .setSucceeded(Codecs.encode(succeeded))
        .setUnsuccessful(Codecs.encode(unsuccessful));
  }

  private void tell(int partition, long batch, Endings.Builder endings) {
    outbox.post(Notice.newBuilder().setTo(partition).setSweep(batch).setEndings(endings));
  }
}
