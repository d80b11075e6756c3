package squall.replication.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import squall.platform.KeyValueStore;
import squall.platform.KeyValueStore.Change;
import squall.platform.KeyValueStore.Put;
import squall.platform.sim.World;

class BufferedKeyspaceTest {
  private static final byte[] DIGITS = {0, 1, 127, -128, -1};

  private final SplittableRandom random = new SplittableRandom(1);
  private final KeyValueStore store = new World(1).addHost("a").start().openStore();
  private final StoreKeys keys = new StoreKeys(255, 254);
  private final BufferedKeyspace keyspace = new BufferedKeyspace(store, keys);
  private final TreeMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);

  @Test
  void itReadsAsOneOrderedMapWhateverIsBufferedFrozenOrStored() {
    byte[] neighbour = new StoreKeys(256, 0).first();
    store.write(List.of(new Put(neighbour, neighbour)));
    Queue<Supplier<List<Change>>> frozen = new ArrayDeque<>();
    int written = 0;
    for (int step = 0; step < 20_000; step++) {
      write();
      switch (random.nextInt(30)) {
        case 0 -> frozen.add(keyspace.freeze());
        case 1, 2 -> {
          if (!frozen.isEmpty()) {
            store.write(frozen.remove().get());
            written++;
          }
        }
        case 3, 4 -> {
          if (written > 0) {
            keyspace.thaw();
            written--;
          }
        }
        default -> read();
      }
    }
    assertThat(store.get(neighbour)).isEqualTo(neighbour);
  }

  @Test
  void aLayerOfManyBlocksIsReadInOrderWhileItsRangesAreDeleted() {
    for (int step = 0; step < 60_000; step++) {
      int number = step % 2 == 0 ? step : random.nextInt(60_000);
      byte[] key = Ints.toByteArray(number);
      byte[] end = Ints.toByteArray(number + 20);
      if (step % 100 == 1) {
        keyspace.deleteRange(key, end);
        model.subMap(key, end).clear();
      } else {
        keyspace.put(key, end);
        model.put(key, end);
      }
      if (step % 20_000 == 19_999) {
        assertReads(new byte[0], new byte[] {1}, Integer.MAX_VALUE);
        store.write(keyspace.freeze().get());
        keyspace.thaw();
      }
    }
    assertReads(new byte[0], new byte[] {1}, Integer.MAX_VALUE);
  }

  @Test
  void aKeyMayBeLargerThanABlock() {
    byte[] large = new byte[3 * Arena.BLOCK_BYTES];
    keyspace.put(large, DIGITS);
    keyspace.put(DIGITS, large);

    assertThat(keyspace.get(large)).isEqualTo(DIGITS);
    assertThat(keyspace.get(DIGITS)).isEqualTo(large);
  }

  @Test
  void aFreedBlockIsPoisonedAndUsedAgain() {
    BlockPool pool = new BlockPool();
    Arena arena = new Arena(pool);
    int address = arena.allocate(Integer.BYTES);
    arena.setInt(address, 7);

    arena.free();

    assertThatThrownBy(() -> arena.getInt(address)).isInstanceOf(IndexOutOfBoundsException.class);
    assertThat(Ints.fromByteArray(pool.take())).isNegative();
  }

  @Test
  void aStoredLayerKeepsNoValueAlive() {
    keyspace.put(new byte[] {1}, new byte[] {2});
    Supplier<List<Change>> frozen = keyspace.freeze();
    store.write(frozen.get());

    keyspace.thaw();

    assertThat(frozen.get()).isEmpty();
    assertThat(keyspace.get(new byte[] {1})).containsExactly(2);
  }

  @Test
  void aVisitorMayDeleteTheKeysThatItIsGiven() {
    for (byte i = 0; i < 10; i++) {
      keyspace.put(new byte[] {i}, new byte[0]);
      if (i == 4) {
        store.write(keyspace.freeze().get());
        keyspace.thaw();
      }
    }
    List<Byte> visited = new ArrayList<>();

    keyspace.scan(
        new byte[0],
        new byte[] {10},
        (key, _) -> {
          keyspace.delete(key);
          return visited.add(key[0]);
        });

    assertThat(visited).hasSize(10).isSorted();
    assertThat(keyspace.get(new byte[] {7})).isNull();
  }

  private void write() {
    byte[] key = key();
    byte[] other = key();
    int kind = random.nextInt(20);
    if (kind < 14) {
      byte[] value = new byte[random.nextInt(kind == 0 ? 150_000 : 6)];
      random.nextBytes(value);
      if (kind == 1) {
        keyspace.putLater(key, () -> value);
      } else {
        keyspace.put(key, value);
      }
      model.put(key, value);
    } else if (kind < 19) {
      keyspace.delete(key);
      model.remove(key);
    } else {
      keyspace.deleteRange(key, other);
      model.tailMap(key).keySet().removeIf(k -> Arrays.compareUnsigned(k, other) < 0);
    }
  }

  private void read() {
    assertReads(key(), key(), 1 + random.nextInt(40));
  }

  private void assertReads(byte[] from, byte[] to, int limit) {
    List<String> seen = new ArrayList<>();
    keyspace.scan(from, to, (key, value) -> seen.add(show(key, value)) && seen.size() < limit);

    assertThat(keyspace.get(from)).isEqualTo(model.get(from));
    assertThat(seen)
        .isEqualTo(
            model.tailMap(from).entrySet().stream()
                .filter(entry -> Arrays.compareUnsigned(entry.getKey(), to) < 0)
                .limit(limit)
                .map(entry -> show(entry.getKey(), entry.getValue()))
                .toList());
  }

  private byte[] key() {
    byte[] key = new byte[random.nextInt(4)];
    for (int i = 0; i < key.length; i++) {
      key[i] = DIGITS[random.nextInt(DIGITS.length)];
    }
    return key;
  }

  private static String show(byte[] key, byte[] value) {
    return HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value);
  }
}
