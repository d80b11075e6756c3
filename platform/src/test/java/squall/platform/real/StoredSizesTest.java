package squall.platform.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import squall.platform.KeyValueStore.DeleteRange;

class StoredSizesTest {
  private static final int MIB = 1 << 20;
  private static final int SECOND = 1 << 24;

  private final Random random = new Random(1);

  /** See journal/bugs/misjudged-replica-size.md. */
  @Test
  @Tag("known-issue")
  void aRangeOfSmallValuesIsNotChargedWithAnothersLargeOnes(@TempDir Path folder) throws Exception {
    try (Options options = RocksSettings.options().setCreateIfMissing(true);
        RocksDB db = RocksDB.open(options, folder.toString());
        SpaceReclaimer reclaimer = new SpaceReclaimer(db, folder, () -> false, () -> 0)) {
      write(db, 0, MIB, 256);
      write(db, SECOND, 16 * MIB, 64 << 10);
      db.compactRange();

      long size = reclaimer.bytesIn(new DeleteRange(Ints.toByteArray(0), Ints.toByteArray(SECOND)));

      assertThatThrownBy(() -> assertThat(size).as("the size").isLessThan(4 * MIB))
          .hasMessageContaining("the size");
    }
  }

  private void write(RocksDB db, int firstKey, int bytes, int each) throws RocksDBException {
    byte[] value = new byte[each];
    for (int i = 0; i < bytes / each; i++) {
      random.nextBytes(value);
      db.put(Ints.toByteArray(firstKey + i), value);
    }
  }
}
