package squall.core.state.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CommandCacheTest {
  private static final int BYTES = 256 << 10;

  private final SplittableRandom random = new SplittableRandom(1);
  private final CommandCache cache = new CommandCache();
  private final List<byte[]> values = new ArrayList<>();
  private long loads;
  private int room = BYTES;

  CommandCacheTest() {
    cache.useRoom(() -> room);
  }

  @Test
  void aYoungValueIsReadWithoutTheStore() {
    for (int i = 0; i < 20_000; i++) {
      put(random.nextInt(200));

      assertReads(Math.max(0, i - random.nextInt(200)));
    }
    assertThat(loads).isZero();
  }

  @Test
  void everyValueIsRightWhateverHasBeenWrittenOver() {
    for (int i = 0; i < 20_000; i++) {
      put(random.nextInt(i % 50 == 0 ? 6_000 : 200));

      assertReads(Math.max(0, i - random.nextInt(4_000)));
    }
    assertThat(loads).isBetween(5_000L, 19_000L);
  }

  @Test
  void anOldValueIsLookedUpOnceForAllItsReaders() {
    for (int i = 0; i < 10_000; i++) {
      put(100);
    }

    assertReads(0);
    assertReads(0);

    assertThat(loads).isOne();
  }

  @Test
  void aValueThatIsReadNowAndThenStays() {
    for (int i = 0; i < 20_000; i++) {
      put(100);

      if (i % 200 == 0) {
        assertReads(0);
      }
    }
    assertThat(loads).isZero();
  }

  @Test
  void itGivesUpRoomThatOthersNowNeed() {
    room = 16 * BYTES;
    for (int i = 0; i < 20_000; i++) {
      put(100);
    }
    assertReads(10_000);
    assertThat(loads).isZero();

    room = BYTES;
    for (int i = 0; i < 2_000; i++) {
      put(100);
    }

    assertReads(17_000);
    assertThat(loads).isOne();
  }

  @Test
  void withNoRoomItKeepsNothing() {
    put(100);
    cache.useRoom(() -> 0);
    put(100);

    assertReads(0);
    assertReads(1);
    assertReads(1);

    assertThat(loads).isEqualTo(3);
  }

  private void put(int bytes) {
    byte[] value = new byte[bytes];
    random.nextBytes(value);
    cache.keep(values.size() % 7, values.size() / 7, value);
    values.add(value);
  }

  private void assertReads(int which) {
    assertThat(cache.get(which % 7, which / 7, () -> load(which))).isEqualTo(values.get(which));
  }

  private byte[] load(int which) {
    loads++;
    return values.get(which);
  }
}
