package squall.core;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import squall.core.proto.StartedChunk;
import squall.core.proto.StoredStarted;

/**
 * The started jobs as the store holds them, in chunks that each save writes anew. A save only
 * copies the jobs. Encoding them takes longer, so it is left to whoever writes the store.
 */
final class StartedImage {
  private static final int JOBS_IN_CHUNK = 2_048;
  private static final int BYTES_FOR_A_JOB = 80;

  private final Store store;
  private final Batches batches;
  private final Checkpoints checkpoints;
  private int chunks;
  private int jobs;

  StartedImage(Store store, Batches batches, Checkpoints checkpoints, int chunks) {
    this.store = store;
    this.batches = batches;
    this.checkpoints = checkpoints;
    this.chunks = chunks;
  }

  int chunks() {
    return chunks;
  }

  /** About what the last save took. */
  long bytes() {
    return (long) jobs * BYTES_FOR_A_JOB;
  }

  void restore(Ledger ledger) {

    for (int number = 0; number < chunks; number++) {
      byte[] chunk = Objects.requireNonNull(store.get(Keys.startedChunk(number)));
      for (StoredStarted job : Codecs.parse(StartedChunk.parser(), chunk).getJobsList()) {

        ledger.restore(new Started(batches.pin(job.getBatch()), job));
        jobs++;
      }
    }
  }

  void save(long releaseThrough) {
    List<Started> copies = new ArrayList<>(jobs);
    for (Started job : all()) {
      checkpoints.moveToStore(job, releaseThrough);
      copies.add(job.copy());
    }
    int chunksBefore = chunks;
    jobs = copies.size();
    chunks = write(copies, store::putLater);
    for (int unused = chunks; unused < chunksBefore; unused++) {
      store.delete(Keys.startedChunk(unused));
    }
  }

  /** See {@link Partition#supplement}. The jobs make as many chunks as in the save just made. */
  void supplement(BiConsumer<byte[], Supplier<byte[]>> put) {
    List<Started> copies = all();
    copies.replaceAll(Started::copy);
    copies.forEach(job -> checkpoints.move(job, put));
    write(copies, put);
  }

  /** Listed first, since a plain pass over a list lets the processor fetch many jobs at once. */
  private List<Started> all() {
    List<Started> all = new ArrayList<>(jobs);
    batches.forEachStarted(all::add);
    return all;
  }

  private static int write(List<Started> copies, BiConsumer<byte[], Supplier<byte[]>> put) {
    int chunks = 0;
    for (List<Started> chunk : Lists.partition(copies, JOBS_IN_CHUNK)) {
      put.accept(Keys.startedChunk(chunks++), () -> encode(chunk));
    }
    return chunks;
  }

  private static byte[] encode(List<Started> jobs) {
    StartedChunk.Builder chunk = StartedChunk.newBuilder();
    jobs.forEach(job -> chunk.addJobs(job.encode()));
    return chunk.build().toByteArray();
  }
}
