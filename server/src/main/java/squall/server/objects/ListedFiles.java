package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import squall.api.FileSet;
import squall.api.Job;
import squall.api.ObjectRef;
import squall.api.Result;
import squall.core.proto.EncodedJob;
import squall.platform.Bucket;
import squall.server.FrontParts;
import squall.server.jobs.read.Encoded;
import squall.server.store.ObjectStore;

/**
 * Adds to a job the files that its result lists in the store. Callers who ask at the same time
 * share one read and its bytes. The front's loop owns it.
 */
public final class ListedFiles {
  /** With the rest of the job, it fits a stock client's limit. */
  private static final int LIST_BYTES_IN_JOB = 3 << 20;

  private static final int PATIENCE_MS = 2_000;

  private final ObjectStore store;
  private final RelayRoom room;
  private final Map<ObjectRef, CompletableFuture<ByteString>> reading = new HashMap<>();

  public ListedFiles(FrontParts parts) {
    store = parts.store();
    room = new RelayRoom(parts.loop());
  }

  /** The job is left as it is if the store does not give the list soon. */
  public CompletableFuture<Job> addTo(Job job) {
    ObjectRef list = Encoded.fileListOf(job);
    if (!isWanted(list)) {
      return completedFuture(job);
    }
    CompletableFuture<ByteString> files = reading.get(list);
    if (files == null) {
      files = room.read(list.getBytes(), () -> read(list));
      reading.put(list, files);
      var _ = files.whenComplete((_, _) -> reading.remove(list));
    }
    return files.thenApply(more -> Encoded.withInResult(job, more));
  }

  /** Whether {@link #addTo} has anything to add. Any thread may ask. */
  public static boolean areMissingFrom(EncodedJob job) {
    return isWanted(Encoded.fileListOf(job));
  }

  private static boolean isWanted(ObjectRef list) {
    return list.getBytes() > 0 && list.getBytes() <= LIST_BYTES_IN_JOB;
  }

  private CompletableFuture<ByteString> read(ObjectRef list) {
    return store
        .locate(list.getName())
        .thenCompose(at -> store.link(at).send(PATIENCE_MS, bucket -> asResult(list, bucket)))
        .exceptionally(_ -> ByteString.EMPTY);
  }

  private static ByteString asResult(ObjectRef list, Bucket bucket) throws IOException {
    byte[] bytes = bucket.read(list.getName(), 0, (int) list.getBytes());
    if (!Hashing.sha256().hashBytes(bytes).toString().equals(list.getSha256())) {
      return ByteString.EMPTY;
    }
    return Result.newBuilder()
        .addAllFiles(FileSet.parseFrom(bytes).getFilesList())
        .build()
        .toByteString();
  }
}
