package squall.core.state.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Objects;
import squall.core.model.BatchIds;
import squall.core.model.Store;
import squall.core.state.TableKeys;

/**
 * Lists the batches in which a job that succeeded may have skipped a failure. The {@link Tallies}
 * cannot say whether one has, since a waiver or a pass in another batch changes that. So a count of
 * a queue asks these few batches.
 */
public final class DoubtfulPasses {
  private DoubtfulPasses() {}

  public static boolean areIn(Batch batch) {
    return (batch.isRerun() && !batch.skipped().isEmpty()) || !batch.inDoubt().isEmpty();
  }

  static void add(Store store, Batch batch) {
    if (areIn(batch)) {
      store.put(TableKeys.doubtfulPasses(batch.id), batch.queue().getBytes(UTF_8));
    }
  }

  /** For a batch that is about to lose jobs or doubts. If any stay, {@link #add} it again. */
  static void remove(Store store, Batch batch) {
    if (areIn(batch)) {
      store.delete(TableKeys.doubtfulPasses(batch.id));
    }
  }

  /** Up to so many from an ID on: those of a queue, or with an empty name of all. */
  public static Batches.Slice slice(Store store, String queue, long from, int most) {
    LongList seen = new LongArrayList();
    LongList ids = new LongArrayList();
    store.scan(
        TableKeys.doubtfulPasses(from),
        TableKeys.after(TableKeys.DOUBTFUL_PASSES),
        (key, name) -> {
          seen.add(TableKeys.lastNumber(key));
          if (queue.isEmpty() || queue.equals(new String(name, UTF_8))) {
            ids.add(TableKeys.lastNumber(key));
          }
          return seen.size() < most;
        });
    return new Batches.Slice(ids, seen.size() < most ? 0 : seen.getLong(most - 1) + 1);
  }

  /** Images before format 13 had no such list. */
  public static void complete(Store store, Batches batches) {
    LongList sweeps = new LongArrayList();
    store.scan(
        TableKeys.BATCHES,
        TableKeys.after(TableKeys.BATCHES),
        (key, _) ->
            !BatchIds.isSweep(TableKeys.lastNumber(key)) || sweeps.add(TableKeys.lastNumber(key)));
    for (long id : sweeps.toLongArray()) {
      add(store, Objects.requireNonNull(batches.find(id)));
    }
  }
}
