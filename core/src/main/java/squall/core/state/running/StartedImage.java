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
import java.util.stream.Stream;
import squall.core.model.Store;
import squall.core.proto.Image;
import squall.core.replay.OldStartedImage;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;

/**
 * The started jobs as the store holds them. Their pages are grouped in chunks, and a chunk is
 * stored as a list of parts: its whole rows, and then what each later save found changed. So saves
 * cost what the jobs did, however often they come. Chunks take turns to be written whole again.
 * Those of a large table are written a few at a time ahead of the save, which adds only what has
 * changed since.
 */
public final class StartedImage {
  private static final int PAGES_IN_CHUNK = 32;
  private static final int CHUNKS_IN_SLICE = 4;
  private static final int TURNS = 8;

  /** Its deadline, and its share of the chunks whose turn it is. */
  private static final int LEAST_BYTES_FOR_A_JOB = 16;

  private final Store store;
  private final StartedJobs started;
  private final Checkpoints checkpoints;
  private final OldStartedImage old;
  private final FastByteArrayOutputStream scratch = new FastByteArrayOutputStream();

  /** By chunk. */
  private final IntArrayList partCounts;

  private int turn;

  /** So many chunks have been written ahead of the next save. */
  private int chunksAhead;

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
    for (int chunk = 0; chunk < partCounts.size(); chunk++) {
      for (StartedPage page : read(chunk)) {
        started.append(page, batches);
        page.forEach(restored);
      }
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
    if (chunks() - chunksAhead <= CHUNKS_IN_SLICE) {
      return true;
    }
    saveChunks(chunksAhead, chunksAhead + CHUNKS_IN_SLICE, 2);
    chunksAhead += CHUNKS_IN_SLICE;
    return false;
  }

  public void save(long releaseThrough) {
    checkpoints.moveToStore(releaseThrough);
    old.delete();
    if (fromSnapshot) {
      store.delete(TableKeys.CHECKPOINTS_COPIED);
      fromSnapshot = false;
    }
    saveChunks(0, chunks(), 1);
    chunksAhead = 0;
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

  private int chunks() {
    return Math.ceilDiv(started.pageCount(), PAGES_IN_CHUNK);
  }

  private void saveChunks(int from, int to, int partsInSave) {
    partCounts.size(chunks());
    for (int chunk = from; chunk < to; chunk++) {
      partCounts.set(chunk, saveChunk(chunk, partsInSave));
    }
  }

  /** Returns how many parts the chunk then has. */
  private int saveChunk(int chunk, int partsInSave) {
    StartedPage[] pages = new StartedPage[PAGES_IN_CHUNK];
    int jobs = 0;
    int changed = 0;
    for (int i = 0; i < pages.length; i++) {
      pages[i] = started.page(chunk * PAGES_IN_CHUNK + i);
      jobs += pages[i].size();
      changed += pages[i].changedJobs();
    }
    int before = partCounts.getInt(chunk);
    boolean hasTurn = before >= TURNS * partsInSave || chunk % TURNS == turn;
    boolean whole = (hasTurn && chunk >= chunksAhead) || 2 * changed >= jobs;
    int parts = whole ? 0 : before;
    if (jobs > 0) {
      store.put(TableKeys.startedPart(chunk, parts++), encode(pages, whole));
    }
    for (int unused = parts; unused < before; unused++) {
      store.delete(TableKeys.startedPart(chunk, unused));
    }
    return parts;
  }

  private byte[] encode(StartedPage[] pages, boolean whole) {
    scratch.reset();
    try {
      CodedOutputStream out = CodedOutputStream.newInstance(scratch);
      for (StartedPage page : pages) {
        page.write(out, whole);
      }
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Arrays.copyOf(scratch.array, scratch.length);
  }

  private List<StartedPage> read(int chunk) {
    List<StartedPage> pages = Stream.generate(StartedPage::new).limit(PAGES_IN_CHUNK).toList();
    for (int part = 0; part < partCounts.getInt(chunk); part++) {
      byte[] bytes = Objects.requireNonNull(store.get(TableKeys.startedPart(chunk, part)));
      CodedInputStream in = CodedInputStream.newInstance(bytes);
      try {
        for (StartedPage page : pages) {
          page.read(in);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return pages;
  }
}
