package squall.core.state.batch;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.model.Store;
import squall.core.proto.DeletedKeys;
import squall.core.state.TableKeys;

/**
 * Lets ticks clear away the keys of deleted single jobs. They lie all over the store, so that costs
 * many times what the delete does. {@link OrderKeys} sees without it that a key is free.
 */
public final class KeysOfDeletedJobs {
  private static final int KEYS_IN_TICK = 128;

  private final Store store;
  private final OrderKeys keys;
  private boolean behind;

  public KeysOfDeletedJobs(Store store, OrderKeys keys) {
    this.store = store;
    this.keys = keys;
    behind = !nextLists().isEmpty();
  }

  public void add(Batch batch, List<SingleJob> jobs) {
    for (List<SingleJob> some : Lists.partition(jobs, KEYS_IN_TICK)) {
      DeletedKeys.Builder list = DeletedKeys.newBuilder().setBatch(batch.id);
      for (SingleJob job : some) {
        list.setSubmittedMs(Math.max(list.getSubmittedMs(), job.submittedMs()));
        if (list.getKeysCount() == 0 || !list.getKeys(list.getKeysCount() - 1).equals(job.key())) {
          list.addIndexes(job.index).addKeys(job.key());
        }
      }
      store.put(TableKeys.deletedKeys(batch.id, list.getIndexes(0)), list.build().toByteArray());
      behind = true;
    }
  }

  /** Whether ticks have work to do here. */
  public boolean isBehind() {
    return behind;
  }

  public void clearSome() {
    List<DeletedKeys> lists = behind ? nextLists() : List.of();
    behind = !lists.isEmpty();
    if (behind) {
      keys.forgetSomeFreed(count(lists));
    }
    for (DeletedKeys list : lists) {
      for (int i = 0; i < list.getKeysCount(); i++) {
        JobId job = new JobId(list.getBatch(), list.getIndexes(i));
        keys.singleDeleted(list.getKeys(i), job, list.getSubmittedMs());
      }
      store.delete(TableKeys.deletedKeys(list.getBatch(), list.getIndexes(0)));
    }
  }

  private static int count(List<DeletedKeys> lists) {
    return lists.stream().mapToInt(DeletedKeys::getKeysCount).sum();
  }

  private List<DeletedKeys> nextLists() {
    List<DeletedKeys> lists = new ArrayList<>();
    store.scan(
        TableKeys.DELETED_KEYS,
        TableKeys.after(TableKeys.DELETED_KEYS),
        (_, list) -> {
          lists.add(Codecs.parse(DeletedKeys.parser(), list));
          return count(lists) < KEYS_IN_TICK;
        });
    return lists;
  }
}
