package squall.replication.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import squall.platform.KeyValueStore;
import squall.platform.KeyValueStore.Change;
import squall.platform.KeyValueStore.Put;
import squall.replication.log.DamageException;
import squall.replication.wire.Directory;
import squall.replication.wire.Identity;

/** Makes a founder's replicas, at its first start. It may be done again if that is cut short. */
final class Founding {
  private Founding() {}

  /**
   * Every founder's replica of a partition starts from the same state, which is empty unless it was
   * restored. The directory group starts with the directory, so that has a second copy on the disk.
   */
  static void write(KeyValueStore store, Identity founder) throws IOException {
    Directory directory = founder.getDirectory();
    List<Change> changes = new ArrayList<>();
    for (int group = 0; group < directory.getPlacementsCount(); group++) {
      List<String> voters = directory.getPlacements(group).getServersList();
      if (!voters.contains(founder.getSelf()) || StoreKeys.readSaved(store, group).getSlot() != 0) {
        continue;
      }
      if (group == directory.getPartitions()) {
        byte[] key = new StoreKeys(group, StoreKeys.FIRST_SLOT).wrap(StoreKeys.directoryKey());
        changes.add(new Put(key, directory.toByteArray()));
      } else if (founder.getRestored()) {
        throw lacks("partition " + group);
      }
      changes.add(StoreKeys.writeFounded(group, 1, voters));
    }
    store.write(changes);
    store.flush();
  }

  static DamageException lacks(String what) {
    return new DamageException(
        "it lacks %s, which was restored from a backup (copy the whole data folder again)"
            .formatted(what));
  }
}
