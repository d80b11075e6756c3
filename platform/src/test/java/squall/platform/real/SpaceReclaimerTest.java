package squall.platform.real;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import squall.platform.real.SpaceReclaimer.BlobFile;

class SpaceReclaimerTest {
  private static final long MIB = 1 << 20;

  private final Random random = new Random(1);
  @TempDir Path folder;

  @Test
  void tinyNewFilesDoNotMakeAPassCopyMoreOfTheLargeOldOnes() throws Exception {
    try (Options options = RocksSettings.options().setCreateIfMissing(true);
        RocksDB db = RocksDB.open(options, folder.toString())) {
      for (int file = 0; file < 8; file++) {
        writeFile(db, file, 15 * 64);
      }
      List<Path> large = blobFiles();
      for (int file = 8; file < 48; file++) {
        writeFile(db, file, 1);
      }
      db.deleteRange(Ints.toByteArray(100 << 8), Ints.toByteArray(600 << 8));
      db.compactRange();
      SpaceReclaimer reclaimer = new SpaceReclaimer(db, folder, () -> true, () -> 0);
      reclaimer.close();

      reclaimer.reclaim();

      assertThat(large).hasSize(8).filteredOn(Files::exists).hasSizeBetween(4, 7);
    }
  }

  @Test
  void whenUrgedItGoesOnUntilEvenASmallShareOfDeadValuesIsGone() throws Exception {
    try (Options options = RocksSettings.options().setCreateIfMissing(true);
        RocksDB db = RocksDB.open(options, folder.toString());
        SpaceReclaimer reclaimer = new SpaceReclaimer(db, folder, () -> true, () -> 0)) {
      for (int file = 0; file < 6; file++) {
        writeFile(db, file, 40 * 64);
      }
      db.deleteRange(Ints.toByteArray(0), Ints.toByteArray(640 << 8));
      db.compactRange();
      reclaimer.reclaim();
      assertThat(db.getLongProperty("rocksdb.live-blob-file-size") / MIB).isGreaterThan(239);

      CompletableFuture<Boolean> done = new CompletableFuture<>();
      reclaimer.urge(() -> done.complete(true));
      done.join();

      assertThat(db.getLongProperty("rocksdb.live-blob-file-size") / MIB).isLessThan(180 + 16);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "40, 64, 0, 0, 100000, 10",
    "40, 64, 0, 0, 1024, 4",
    "10, 40, 19, 1, 169, 1",
    "20, 1, 10, 64, 169, 10",
    "3, 64, 0, 0, 10, 1",
    "5, 10, 0, 0, 1024, 5"
  })
  void aPassTakesWhatItHasRoomFor(
      int old, long oldMib, int young, long youngMib, long freeMib, int taken) {
    List<BlobFile> files =
        Stream.concat(nCopies(old, oldMib * MIB).stream(), nCopies(young, youngMib * MIB).stream())
            .map(bytes -> new BlobFile(bytes, bytes / 10))
            .toList();

    assertThat(SpaceReclaimer.filesInAPass(files, freeMib * MIB)).isEqualTo(taken);
  }

  @ParameterizedTest
  @CsvSource({
    "64, 40, 10, 0",
    "64, 40, 41, 0",
    "64, 40, 60, 1",
    "64, 0, 0, 1",
    "1, 1, 10, 0",
    "1, 1, 100, 1"
  })
  void andNoFileWhoseLiveValuesDoNotFit(long mib, long liveMib, long freeMib, int taken) {
    BlobFile full = new BlobFile(64 * MIB, 64 * MIB);
    List<BlobFile> files = List.of(new BlobFile(mib * MIB, liveMib * MIB), full, full);

    assertThat(SpaceReclaimer.filesInAPass(files, freeMib * MIB)).isEqualTo(taken);
  }

  @Test
  void theLiveValuesOfEachFileAreKnownOldestFirst() throws Exception {
    try (Options options = RocksSettings.options().setCreateIfMissing(true);
        RocksDB db = RocksDB.open(options, folder.toString());
        SpaceReclaimer reclaimer = new SpaceReclaimer(db, folder, () -> false, () -> 0)) {
      for (int file = 0; file < 3; file++) {
        writeFile(db, file, (4 - file) * 64);
      }
      db.deleteRange(Ints.toByteArray(0), Ints.toByteArray(64 << 8));
      db.compactRange();

      assertThat(reclaimer.blobFiles())
          .map(file -> new BlobFile(file.bytes() / MIB, file.liveBytes() / MIB))
          .containsExactly(new BlobFile(4, 3), new BlobFile(3, 2), new BlobFile(2, 1));
    }
  }

  /** A folder that does not exist has no free space. */
  @Test
  void withNoRoomItCopiesNoLiveKeys() throws Exception {
    try (Options options = RocksSettings.options().setCreateIfMissing(true);
        RocksDB db = RocksDB.open(options, folder.toString())) {
      SpaceReclaimer reclaimer =
          new SpaceReclaimer(db, folder.resolve("full"), () -> true, () -> 0);
      reclaimer.close();
      writeFile(db, 0, 20 * 64);
      writeFile(db, 1, 20 * 64);
      for (int i = 0; i < 20 * 64; i++) {
        db.delete(Ints.toByteArray(i << 8));
      }
      List<String> before = treeFiles(db);

      reclaimer.deleted(20 * MIB);
      reclaimer.reclaim();

      assertThat(treeFiles(db)).containsAll(before);
    }
  }

  private static List<String> treeFiles(RocksDB db) {
    return db.getLiveFilesMetaData().stream().map(LiveFileMetaData::fileName).toList();
  }

  private void writeFile(RocksDB db, int file, int values) throws RocksDBException {
    byte[] value = new byte[16 << 10];
    for (int i = 0; i < values; i++) {
      random.nextBytes(value);
      db.put(Ints.toByteArray(i << 8 | file), value);
    }
    try (FlushOptions wait = new FlushOptions().setWaitForFlush(true)) {
      db.flush(wait);
    }
  }

  private List<Path> blobFiles() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".blob")).toList();
    }
  }
}
