package squall.core.state;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.StartedChunk;
import squall.core.proto.StoredStarted;

/**
 * The started jobs as the store holds them, in chunks that each save writes anew. A save only
 * freezes their pages. Encoding them takes longer, so it is left to whoever writes the store.
 */
public final class StartedImage {
  private static final int PAGES_IN_CHUNK = 32;
  private static final int BYTES_FOR_A_JOB = 64;

  private final Store store;
  private final StartedJobs started;
  private final Checkpoints checkpoints;
  private int chunks;

  StartedImage(Store store, StartedJobs started, Checkpoints checkpoints, int chunks) {
    this.store = store;
    this.started = started;
    this.checkpoints = checkpoints;
    this.chunks = chunks;
  }

  int chunks() {
    return chunks;
  }

  /** About what a save takes. */
  long bytes() {
    return (long) started.size() * BYTES_FOR_A_JOB;
  }

  void restore(JobTransitions ledger) {
    for (int number = 0; number < chunks; number++) {
      byte[] chunk = Objects.requireNonNull(store.get(TableKeys.startedChunk(number)));
      Codecs.parse(StartedChunk.parser(), chunk).getJobsList().forEach(ledger::restore);
    }
  }

  void save(long releaseThrough) {
    checkpoints.moveToStore(releaseThrough);
    int chunksBefore = chunks;
    chunks = write(store::putLater, Started::encode);
    for (int unused = chunks; unused < chunksBefore; unused++) {
      store.delete(TableKeys.startedChunk(unused));
    }
  }

  /** See {@link Partition#supplement}. The jobs make as many chunks as in the save just made. */
  public void supplement(BiConsumer<byte[], Supplier<byte[]>> put) {
    checkpoints.copyAll(put);
    write(put, StartedImage::encodeWithoutLog);
  }

  private static StoredStarted.Builder encodeWithoutLog(Started job) {
    return job.encode()
        .clearCheckpointEntry()
        .clearCheckpointOffset()
        .setCheckpointStored(job.checkpointSequence() != 0);
  }

  private int write(
      BiConsumer<byte[], Supplier<byte[]>> put, Function<Started, StoredStarted.Builder> encoder) {
    int written = 0;
    for (List<Supplier<StartedPage>> pages : Lists.partition(started.freeze(), PAGES_IN_CHUNK)) {
      put.accept(TableKeys.startedChunk(written++), () -> encode(pages, encoder));
    }
    return written;
  }

  private static byte[] encode(
      List<Supplier<StartedPage>> pages, Function<Started, StoredStarted.Builder> encoder) {
    StartedChunk.Builder chunk = StartedChunk.newBuilder();
    pages.forEach(page -> page.get().forEach(job -> chunk.addJobs(encoder.apply(job))));
    return chunk.build().toByteArray();
  }
}
