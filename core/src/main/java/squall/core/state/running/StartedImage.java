package squall.core.state.running;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import squall.core.model.Store;
import squall.core.proto.Image;
import squall.core.replay.OldStartedImage;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;

/**
 * The started jobs as the store holds them. A page is stored as a list of parts: its whole rows,
 * and then what each later save found changed. So saves cost what the jobs did, however often they
 * come. Pages take turns to be written whole again. Those of a large table are written a few at a
 * time ahead of the save, which adds only what has changed since.
 */
public final class StartedImage {
  private static final int PAGES_IN_SLICE = 4;
  private static final int TURNS = 8;

  /** Its deadline, and its share of the pages whose turn it is. */
  private static final int LEAST_BYTES_FOR_A_JOB = 16;

  private final Store store;
  private final StartedJobs started;
  private final Checkpoints checkpoints;
  private final OldStartedImage old;
  private final FastByteArrayOutputStream scratch = new FastByteArrayOutputStream();

  /** By page. */
  private final IntArrayList partCounts;

  private int turn;

  /** So many pages have been written ahead of the next save. */
  private int pagesAhead;

  private boolean fromSnapshot;

  public StartedImage(Store store, StartedJobs started, Checkpoints checkpoints, Image image) {
    this.store = store;
    this.started = started;
    this.checkpoints = checkpoints;
    old = new OldStartedImage(store, image.getOldChunks());
    partCounts = new IntArrayList(image.getStartedPartsList());
  }

  public List<Integer> partCounts() {
    return partCounts;
  }

  /** About the least that a save takes. */
  public long bytes() {
    return (long) started.size() * LEAST_BYTES_FOR_A_JOB;
  }

  public void restore(LongFunction<Batch> batches, Consumer<Started> restored) {
    for (int number = 0; number < partCounts.size(); number++) {
      StartedPage page = read(number);
      started.append(page, batches);
      page.forEach(restored);
    }
    old.restore(started, batches, restored);
    fromSnapshot = store.get(TableKeys.CHECKPOINTS_COPIED) != null;
    if (fromSnapshot) {
      started.forEachWithin(
          Column.CHECKPOINT_ENTRY, 1, Long.MAX_VALUE, Started::noteCheckpointStored);
    }
  }

  /** Writes a slice, and returns whether no more than another is left for the save. */
  public boolean writeAhead() {
    if (started.pageCount() - pagesAhead <= PAGES_IN_SLICE) {
      return true;
    }
    savePages(pagesAhead, pagesAhead + PAGES_IN_SLICE, 2);
    pagesAhead += PAGES_IN_SLICE;
    return false;
  }

  public void save(long releaseThrough) {
    checkpoints.moveToStore(releaseThrough);
    old.delete();
    if (fromSnapshot) {
      store.delete(TableKeys.CHECKPOINTS_COPIED);
      fromSnapshot = false;
    }
    savePages(0, started.pageCount(), 1);
    pagesAhead = 0;
    turn = (turn + 1) % TURNS;
    while (!partCounts.isEmpty() && partCounts.topInt() == 0) {
      partCounts.popInt();
    }
  }

  /** See {@link Partition#supplement}. */
  public void supplement(BiConsumer<byte[], Supplier<byte[]>> put) {
    checkpoints.copyAll(put);
    put.accept(TableKeys.CHECKPOINTS_COPIED, () -> new byte[1]);
  }

  private void savePages(int from, int to, int partsInSave) {
    partCounts.size(started.pageCount());
    for (int number = from; number < to; number++) {
      partCounts.set(number, savePage(number, partsInSave));
    }
  }

  /** Returns how many parts the page then has. */
  private int savePage(int number, int partsInSave) {
    StartedPage page = started.page(number);
    int before = partCounts.getInt(number);
    boolean hasTurn = before >= TURNS * partsInSave || number % TURNS == turn;
    boolean whole = (hasTurn && number >= pagesAhead) || 2 * page.changedJobs() >= page.size();
    int parts = whole ? 0 : before;
    if (!page.isEmpty()) {
      store.put(TableKeys.startedPart(number, parts++), encode(page, whole));
    }
    for (int unused = parts; unused < before; unused++) {
      store.delete(TableKeys.startedPart(number, unused));
    }
    return parts;
  }

  private byte[] encode(StartedPage page, boolean whole) {
    scratch.reset();
    try {
      CodedOutputStream out = CodedOutputStream.newInstance(scratch);
      page.write(out, whole);
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Arrays.copyOf(scratch.array, scratch.length);
  }

  private StartedPage read(int number) {
    StartedPage page = new StartedPage();
    for (int part = 0; part < partCounts.getInt(number); part++) {
      byte[] bytes = Objects.requireNonNull(store.get(TableKeys.startedPart(number, part)));
      CodedInputStream in = CodedInputStream.newInstance(bytes);
      try {
        page.read(in);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return page;
  }
}
