package squall.core.state.files;

import org.jspecify.annotations.Nullable;
import squall.api.StoreNeeds;
import squall.api.Stored;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.Ended;
import squall.core.state.ApplyContext;
import squall.core.state.TableKeys;
import squall.core.state.running.Started;

/**
 * The files and the log of attempts that were cancelled. A worker hears of a cancel only after the
 * job has ended, so it may store them for a while longer, and name them once in its last words.
 * They are kept apart from results' files, which other jobs may take as inputs.
 */
public final class CancelledFiles {
  /** After this, what a worker that vanished had uploaded is garbage. */
  private static final long UPLOAD_MS = 3_600_000;

  private final Store store;
  private final ApplyContext now;
  private final ObjectRecords objects;

  public CancelledFiles(Store store, ApplyContext now, ObjectRecords objects) {
    this.store = store;
    this.now = now;
    this.objects = objects;
  }

  /** For the record of a running job that is being cancelled. */
  public static void expect(Started job, ApplyContext now, Ended.Builder record) {
    if (now.format >= 11 && StoreNeeds.forResult(job.batch.spec())) {
      record
          .setStoresUntilMs(now.clockMs + UPLOAD_MS)
          .setUploadsWithSecret(job.uploadsWithSecret());
    }
  }

  /** Whether the lease of this epoch may still store and name some. Once false, it stays so. */
  public boolean areAwaited(long batch, @Nullable Ended record, int epoch) {
    return record != null
        && record.getEpoch() == epoch
        && now.clockMs < record.getStoresUntilMs()
        && of(batch, record) == null;
  }

  public void keep(long batch, Ended record, Stored files) {
    if (areAwaited(batch, record, record.getEpoch())) {
      store.put(TableKeys.leftAtCancel(batch, record.getIndex()), files.toByteArray());
      objects.mayHaveLeftOutputs(batch, record.getIndex());
    }
  }

  /** Null unless its last words have come. */
  public @Nullable Stored of(long batch, Ended record) {
    byte[] kept =
        record.getStoresUntilMs() == 0
            ? null
            : store.get(TableKeys.leftAtCancel(batch, record.getIndex()));
    return kept == null ? null : Codecs.parse(Stored.parser(), kept);
  }
}
