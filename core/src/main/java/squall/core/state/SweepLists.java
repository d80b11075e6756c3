package squall.core.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Objects;
import squall.core.model.BatchIds;
import squall.core.model.Store;
import squall.core.proto.SweepsQuery;

/**
 * Lists the sweeps whose home this is, newest first: of each queue and of all, and again only those
 * that may be unfinished. No one partition knows that a spread sweep has ended, so it stays there.
 */
public final class SweepLists {
  private static final byte[] NOTHING = {};

  private SweepLists() {}

  public static void add(Store store, Batch sweep) {
    keys(sweep, false).forEach(key -> store.put(key, NOTHING));
    if (BatchIds.isSpread(sweep.id) || !sweep.hasEnded()) {
      keys(sweep, true).forEach(key -> store.put(key, NOTHING));
    }
  }

  /** Takes any batch whose jobs here have all ended. */
  static void ended(Store store, Batch batch) {
    if (BatchIds.isSweep(batch.id) && !BatchIds.isSpread(batch.id)) {
      keys(batch, true).forEach(store::delete);
    }
  }

  public static void remove(Store store, Batch sweep) {
    keys(sweep, false).forEach(store::delete);
    keys(sweep, true).forEach(store::delete);
  }

  /** Formats before 4 had only the list of all. */
  static void complete(Store store, Batches batches) {
    for (long id : read(store, SweepsQuery.getDefaultInstance(), 0, Integer.MAX_VALUE)) {
      add(store, Objects.requireNonNull(batches.find(id)));
    }
  }

  /** Sweeps from the list that a query asks for, with IDs below one, or with 0 from its start. */
  static LongList read(Store store, SweepsQuery query, long before, int limit) {
    byte[] list = Keys.sweeps(query.getQueueBytes(), query.getUnfinished());
    LongList ids = new LongArrayList();
    store.scan(
        before == 0 ? list : Keys.sweep(list, before - 1),
        Keys.after(list),
        (key, _) -> ids.add(~Keys.lastNumber(key)) && ids.size() < limit);
    return ids;
  }

  private static List<byte[]> keys(Batch sweep, boolean unfinished) {
    return List.of(
        Keys.sweep(Keys.sweeps(ByteString.EMPTY, unfinished), sweep.id),
        Keys.sweep(Keys.sweeps(ByteString.copyFromUtf8(sweep.queue()), unfinished), sweep.id));
  }
}
