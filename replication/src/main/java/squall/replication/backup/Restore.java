package squall.replication.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import squall.platform.KeyValueStore;
import squall.platform.KeyValueStore.Change;
import squall.platform.KeyValueStore.Put;
import squall.replication.Keyspace;
import squall.replication.NodeConfig;
import squall.replication.directory.Directories;
import squall.replication.store.BufferedKeyspace;
import squall.replication.store.StoreKeys;
import squall.replication.wire.BackupKeys;
import squall.replication.wire.BackupPart;
import squall.replication.wire.Directory;

/**
 * Fills the empty store of a new cluster's founder from a backup. Its replicas then begin as if
 * they had just installed snapshots, and their logs go on from the entries of the cut.
 */
public final class Restore {
  private Restore() {}

  /** {@code adapt} changes each partition's state for the new cluster, alike on every founder. */
  public static void fill(
      KeyValueStore store, NodeConfig founder, BackupReader backup, ObjIntConsumer<Keyspace> adapt)
      throws IOException {
    Directory directory = Directories.first(founder, Map.of());
    for (BackupPart part = backup.next(); part != null; part = backup.next()) {
      int partition = part.getPartition();
      List<String> voters = directory.getPlacements(partition).getServersList();
      if (!voters.contains(founder.self())) {
        continue;
      }
      StoreKeys keys = new StoreKeys(partition, StoreKeys.FIRST_SLOT);
      store.write(puts(keys, BackupFormat.unpack(part.getKeys())));
      if (part.getIndex() > 0) {
        BufferedKeyspace state = new BufferedKeyspace(store, keys);
        adapt.accept(state, partition);
        List<Change> changes = state.freeze().get();
        changes.add(StoreKeys.writeFounded(partition, part.getIndex(), voters));
        store.write(changes);
      }
    }
    store.flush();
  }

  private static List<Change> puts(StoreKeys slot, BackupKeys pairs) {
    List<Change> puts = new ArrayList<>(pairs.getKeysCount());
    for (int i = 0; i < pairs.getKeysCount(); i++) {
      byte[] key = slot.wrap(pairs.getKeys(i).toByteArray());
      puts.add(new Put(key, pairs.getValues(i).toByteArray()));
    }
    return puts;
  }
}
