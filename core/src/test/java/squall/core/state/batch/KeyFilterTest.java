package squall.core.state.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.core.MemoryStore;

class KeyFilterTest {
  private static final byte[] TABLE = {'K'};

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryStore store = new MemoryStore();
  private final List<byte[]> keys = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1000000, 300", "50000, 2000", "0, 10000"})
  void itNeverMissesAStoredKeyAndRulesOutWhatItsMemoryAllows(int bytes, int mostWrong) {
    while (keys.size() < 20_000) {
      store();
    }
    KeyFilter filter = new KeyFilter(store, TABLE, bytes);

    // New keys come on both sides of where it has read to.
    for (int i = 0; i < 10_000; i++) {
      filter.add(store());
      assertThat(filter.mayHave(keys.get(random.nextInt(keys.size())))).isTrue();
    }

    assertThat(keys).allMatch(filter::mayHave);
    assertThat(Stream.generate(this::key).limit(10_000).filter(filter::mayHave).count())
        .isLessThanOrEqualTo(mostWrong);
  }

  private byte[] store() {
    keys.add(key());
    store.put(keys.getLast(), new byte[0]);
    return keys.getLast();
  }

  private byte[] key() {
    byte[] key = new byte[17];
    random.nextBytes(key);
    key[0] = TABLE[0];
    return key;
  }
}
