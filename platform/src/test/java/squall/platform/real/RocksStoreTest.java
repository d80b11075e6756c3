package squall.platform.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.KeyValueStore.Change;
import squall.platform.KeyValueStore.DeleteRange;
import squall.platform.KeyValueStore.Put;
import squall.platform.StoreException;

class RocksStoreTest {
  private static final int VALUE_BYTES = 10_000;

  private final Path folder;

  RocksStoreTest(@TempDir Path parent) {
    folder = parent.resolve("store");
  }

  @Test
  void aLargeDeletedRangeGivesItsSpaceBack() {
    try (RocksStore store = filled(4_000)) {
      store.write(List.of(new DeleteRange(key(0), key(4_000))));
      store.reclaimSpace();

      Loopback.await(() -> store.diskBytes() < VALUE_BYTES);
    }
  }

  @Test
  void theSizeOfARangeCountsItsLargeValues() {
    try (RocksStore store = filled(4_000)) {
      assertThat(store.bytesIn(key(1_000), key(3_000)))
          .isBetween(1_500L * VALUE_BYTES, 2_500L * VALUE_BYTES);
    }
  }

  @Test
  void keysDeletedOneByOneGiveTheirSpaceBack() {
    try (RocksStore store = filled(4_000)) {
      store.write(
          IntStream.range(0, 4_000)
              .filter(i -> i % 4 != 0)
              .<Change>mapToObj(i -> new Put(key(i), null))
              .toList());
      store.reclaimSpace();

      Loopback.await(() -> store.diskBytes() < 1_100L * VALUE_BYTES);
      assertThat(store.get(key(3_500))).isEqualTo(value(3_500));
    }
  }

  @Test
  void aDeletedRangeOfAFewLargeValuesGivesItsSpaceBack() {
    try (RocksStore store = filled(100)) {
      byte[] large = new byte[4 << 20];
      new Random(1).nextBytes(large);
      store.write(IntStream.range(40, 48).<Change>mapToObj(i -> new Put(key(i), large)).toList());
      store.flush();

      store.write(List.of(new DeleteRange(key(40), key(48))));
      store.reclaimSpace();

      Loopback.await(() -> store.diskBytes() < 110L * VALUE_BYTES);
    }
  }

  @Test
  void deadValuesAmongLiveOnesGiveTheirSpaceBack() {
    try (RocksStore store = filled(4_000)) {
      store.write(List.of(new DeleteRange(key(0), key(3_000))));
      store.reclaimSpace();

      Loopback.await(() -> store.diskBytes() < 1_100L * VALUE_BYTES);
      assertThat(store.get(key(3_500))).isEqualTo(value(3_500));
    }
  }

  @Test
  void aSmallShareOfDeadValuesGivesItsSpaceBackOnlyBelowTheReserve() {
    filled(12_000).close();
    AtomicLong reserve = new AtomicLong();
    try (RocksStore store = RocksStore.open(folder, message -> message, reserve::get)) {
      store.write(List.of(new DeleteRange(key(4_000), key(6_000))));
      store.reclaimSpace();
      assertThat(store.diskBytes()).isGreaterThan(12_000L * VALUE_BYTES);

      reserve.set(Long.MAX_VALUE);
      store.reclaimSpace();

      Loopback.await(() -> store.diskBytes() < 10_500L * VALUE_BYTES);
      assertThat(store.get(key(6_000))).isEqualTo(value(6_000));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.blob", "*.sst", "CURRENT"})
  void aFlippedBitIsReportedAsDamage(String files) throws IOException {
    filled(100).close();
    Path file = only(files);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 4] ^= 1;
    Files.write(file, bytes);

    assertReadingFindsDamage();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.blob", "*.sst", "CURRENT", "MANIFEST-*"})
  void aMissingFileIsReportedAsDamage(String files) throws IOException {
    filled(100).close();
    Files.delete(only(files));

    assertReadingFindsDamage();
  }

  @Test
  void aManifestThatIsCutShortLosesNothing() throws IOException {
    assertNoEndLosesAFlush(Arrays::copyOf);
  }

  @Test
  void aManifestWhoseEndIsZeroedLosesNothing() throws IOException {
    assertNoEndLosesAFlush((all, kept) -> Arrays.copyOf(Arrays.copyOf(all, kept), all.length));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not a number", "a good deal longer than any mark"})
  void aBadFlushMarkIsNoDamage(String mark) throws IOException {
    filled(1).close();
    Files.writeString(only("FLUSHED"), mark);

    try (RocksStore store = RocksStore.open(folder)) {
      assertThat(store.get(key(0))).isEqualTo(value(0));
    }
  }

  @Test
  void aStoreWhoseKeysWereAllCompactedAwayOpens() {
    try (RocksStore store = filled(4_000)) {
      store.write(List.of(new DeleteRange(key(0), key(4_000))));
      store.reclaimSpace();
      Loopback.await(() -> store.diskBytes() == 0);
      store.flush();
    }
    for (int start = 0; start < 3; start++) {
      try (RocksStore store = RocksStore.open(folder)) {
        assertThat(store.get(key(0))).isNull();
      }
    }
  }

  @Test
  void aFileThatCannotBeReachedIsNoDamage() throws IOException {
    filled(100).close();
    Path table = only("*.sst");
    Files.delete(table);
    Files.createSymbolicLink(table, table);

    assertThatThrownBy(() -> RocksStore.open(folder))
        .isInstanceOfSatisfying(
            StoreException.class,
            e -> assertThat(e.kind()).as(e.getMessage()).isEqualTo(StoreException.Kind.OTHER));
  }

  @Test
  void aStoreThatTheDiskWasTooFullToMakeIsMadeAtTheNextTry() throws Exception {
    onSmallDisk(
        ballast -> {
          fill(ballast);
          assertThatThrownBy(() -> RocksStore.open(folder)).hasMessageContaining("No space");

          Files.delete(ballast);

          filled(1).close();
        });
  }

  @Test
  void aFlushThatMetAFullDiskWorksOnceThereIsRoomHoweverOftenItWasTried() throws Exception {
    onSmallDisk(
        ballast -> {
          try (RocksStore store = filled(1)) {
            store.write(List.of(new Put(key(1), value(1))));
            fill(ballast);
            for (int i = 0; i < 200; i++) {
              assertThat(flushes(store)).isFalse();
            }

            Files.delete(ballast);

            Loopback.await(() -> flushes(store));
          }
          try (RocksStore store = RocksStore.open(folder)) {
            assertThat(store.get(key(1))).isEqualTo(value(1));
          }
        });
  }

  @Test
  void useAfterClosingIsRefused() {
    RocksStore store = filled(1);
    var snapshot = store.snapshot();
    store.close();
    snapshot.close();

    assertThatThrownBy(() -> store.get(key(0))).hasMessage("the store is closed");
  }

  /** Gives the test a name for a file on the store's disk. */
  private void onSmallDisk(ThrowingConsumer<Path> test) throws Exception {
    String disk = folder.resolveSibling("").toString();
    String[] mount = {"mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", disk};
    assumeTrue(new ProcessBuilder(mount).start().waitFor() == 0, "Mounting needs root.");
    try {
      test.accept(folder.resolveSibling("ballast"));
    } finally {
      new ProcessBuilder("umount", "--lazy", disk).start().waitFor();
    }
  }

  private static void fill(Path ballast) {
    assertThatThrownBy(() -> Files.write(ballast, new byte[97 << 20]))
        .hasMessageContaining("No space");
  }

  private static boolean flushes(RocksStore store) {
    try {
      store.flush();
      return true;
    } catch (StoreException e) {
      assertThat(e.kind()).as(e.getMessage()).isEqualTo(StoreException.Kind.DISK_FULL);
      return false;
    }
  }

  /** Spoils ever less of the end, until the store opens. It must then be whole. */
  private void assertNoEndLosesAFlush(BiFunction<byte[], Integer, byte[]> spoil)
      throws IOException {
    try (RocksStore store = filled(1)) {
      store.write(List.of(new Put(key(1), value(1))));
      store.flush();
    }
    Path manifest = only("MANIFEST-*");
    byte[] whole = Files.readAllBytes(manifest);
    for (int kept = 0; kept <= whole.length; kept++) {
      Files.write(manifest, spoil.apply(whole, kept));
      try (RocksStore store = RocksStore.open(folder)) {
        assertThat(store.get(key(0))).as("with %d bytes", kept).isEqualTo(value(0));
        assertThat(store.get(key(1))).as("with %d bytes", kept).isEqualTo(value(1));
        return;
      } catch (StoreException e) {
        assertThat(e.kind()).as(e.getMessage()).isEqualTo(StoreException.Kind.DAMAGED);
      }
    }
    throw new AssertionError("The store does not open with its whole MANIFEST put back.");
  }

  private void assertReadingFindsDamage() {
    assertThatThrownBy(
            () -> {
              try (RocksStore store = RocksStore.open(folder)) {
                store.scan(key(0), key(100), (_, _) -> true);
              }
            })
        .isInstanceOfSatisfying(
            StoreException.class,
            e -> assertThat(e.kind()).as(e.getMessage()).isEqualTo(StoreException.Kind.DAMAGED));
  }

  private RocksStore filled(int count) {
    RocksStore store = RocksStore.open(folder);
    store.write(
        IntStream.range(0, count).<Change>mapToObj(i -> new Put(key(i), value(i))).toList());
    store.flush();
    return store;
  }

  private Path only(String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
      return files.iterator().next();
    }
  }

  private static byte[] key(int index) {
    return Ints.toByteArray(index);
  }

  private static byte[] value(int index) {
    byte[] value = new byte[VALUE_BYTES];
    new Random(index).nextBytes(value);
    return value;
  }
}
