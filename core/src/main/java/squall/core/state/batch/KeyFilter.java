package squall.core.state.batch;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.core.model.Store;
import squall.core.state.TableKeys;

/**
 * Tells that a key of one table is not in the store, which would have to try each of its files. It
 * is a list of Bloom filters, each larger than the last. It may take an absent key for present, as
 * it does a deleted one, and more often once it has all the memory that it may take.
 *
 * <p>It is not saved. A partition that opens reads its keys again, a few for each that it is asked
 * about, and until then can tell only of those below where it has got to.
 */
final class KeyFilter {
  // With these, each filter is wrong about one absent key in 200.
  private static final int KEYS_IN_WORD = 4;
  private static final int BITS_FOR_A_KEY = 5;

  private static final int BIT_NUMBER_BITS = 6;
  private static final int FIRST_WORDS = 2_048;
  private static final int GROWTH = 8;

  // Reading so many keys in order costs about half of what those look-ups do.
  private static final int KEYS_IN_SLICE = 512;
  private static final int QUESTIONS_FOR_A_SLICE = 64;

  private final Store store;
  private final byte[] end;
  private final List<long[]> filters = new ArrayList<>();
  private long wordsLeft;

  /** How many more keys the last filter is for. */
  private long room;

  /** Stored keys from this one on may be missing here. Null if none is. */
  private byte @Nullable [] unreadFrom;

  private int questions;

  KeyFilter(Store store, byte[] table, long mostBytes) {
    this.store = store;
    unreadFrom = table;
    end = TableKeys.after(table);
    wordsLeft = Math.max(FIRST_WORDS, mostBytes / Long.BYTES);
  }

  /** It must be told of each key that is put into its table. */
  void add(byte[] key) {
    if (room-- == 0 && wordsLeft >= FIRST_WORDS) {
      long wanted = filters.isEmpty() ? FIRST_WORDS : (long) GROWTH * filters.getLast().length;
      int words = (int) (wordsLeft < 2 * wanted ? wordsLeft : wanted);
      filters.add(new long[words]);
      wordsLeft -= words;
      room = (long) KEYS_IN_WORD * words - 1;
    }
    long hash = hash(key);
    long[] last = filters.getLast();
    last[word(hash, last)] |= bits(hash);
  }

  boolean mayHave(byte[] key) {
    if (unreadFrom != null && questions++ % QUESTIONS_FOR_A_SLICE == 0) {
      readSlice(unreadFrom);
    }
    if (unreadFrom != null && Arrays.compareUnsigned(key, unreadFrom) >= 0) {
      return true;
    }
    long hash = hash(key);
    long bits = bits(hash);
    for (long[] filter : filters) {
      if ((filter[word(hash, filter)] & bits) == bits) {
        return true;
      }
    }
    return false;
  }

  private void readSlice(byte[] from) {
    List<byte[]> keys = new ArrayList<>();
    store.scan(from, end, (key, _) -> keys.add(key) && keys.size() <= KEYS_IN_SLICE);
    unreadFrom = keys.size() > KEYS_IN_SLICE ? keys.removeLast() : null;
    keys.forEach(this::add);
  }

  private static int word(long hash, long[] filter) {
    return (int) (((hash >>> Integer.SIZE) * filter.length) >>> Integer.SIZE);
  }

  private static long bits(long hash) {
    long bits = 0;
    for (int i = 0; i < BITS_FOR_A_KEY; i++) {
      bits |= 1L << (hash >>> (i * BIT_NUMBER_BITS));
    }
    return bits;
  }

  private static long hash(byte[] key) {
    long hash = 0;
    for (byte next : key) {
      hash = hash * 0x9e3779b97f4a7c15L + next;
    }
    return HashCommon.murmurHash3(hash);
  }
}
