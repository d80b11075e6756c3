package squall.core.state.files;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import squall.api.FileTimes;
import squall.api.JobSpec;
import squall.core.model.Store;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;

/** The files shipped with submissions: one copy in a partition, while any batch there uses them. */
public final class StoredFiles {
  private final Store store;

  public StoredFiles(Store store) {
    this.store = store;
  }

  public void claim(Batch batch, ByteString files) {
    ByteString digest = key(batch.spec());
    if (!digest.isEmpty() && addUsers(digest, 1) == 1) {
      store.put(TableKeys.files(digest), files.toByteArray());
    }
  }

  /** Whether these settings name files that are not here. */
  public boolean lacks(JobSpec spec) {
    ByteString digest = key(spec);
    return !digest.isEmpty() && store.get(TableKeys.filesUsers(digest)) == null;
  }

  /** Claims the copy of another batch, unless there is none. */
  public void share(Batch batch) {
    if (!batch.header().getFilesLost()) {
      claim(batch, ByteString.EMPTY);
    }
  }

  public void release(Batch batch) {
    ByteString digest = key(batch.spec());
    if (!digest.isEmpty() && !batch.header().getFilesLost() && addUsers(digest, -1) == 0) {
      store.delete(TableKeys.files(digest));
      store.delete(TableKeys.filesUsers(digest));
    }
  }

  public ByteString of(Batch batch) {
    byte[] files = store.get(TableKeys.files(key(batch.spec())));
    return files == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(files);
  }

  private static ByteString key(JobSpec spec) {
    return ByteString.copyFromUtf8(FileTimes.keyOf(spec));
  }

  private long addUsers(ByteString digest, int more) {
    byte[] stored = store.get(TableKeys.filesUsers(digest));
    long users = (stored == null ? 0 : Longs.fromByteArray(stored)) + more;
    store.put(TableKeys.filesUsers(digest), Longs.toByteArray(users));
    return users;
  }
}
