package squall.core.compare;

import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Joins tests by their keys, in 16 bytes each. They are dealt into buckets that fit a processor's
 * cache. If they are too many, the later buckets are left for another pass.
 */
final class PairTable {
  static final int BUCKETS = 1_024;

  private final int first;
  private final int mostTests;

  /** From {@code first} on. Each holds a key and a packed pair in turn. */
  private final List<ImmutableLongArray.Builder> buckets = new ArrayList<>();

  private long size;

  PairTable(int first, int mostTests) {
    this.first = first;
    this.mostTests = mostTests;
    IntStream.range(first, BUCKETS).forEach(_ -> buckets.add(ImmutableLongArray.builder()));
  }

  synchronized void add(long key, Pair pair) {
    int bucket = (int) (key & (BUCKETS - 1)) - first;
    if (bucket >= 0 && bucket < buckets.size()) {
      buckets.get(bucket).add(key).add(pair.pack());
      if (++size > mostTests) {
        shrink();
      }
    }
  }

  /** Visits each test's packed pair, and returns the first bucket that is left for another pass. */
  int finish(LongConsumer visitor) {
    buckets.forEach(bucket -> join(bucket).values().forEach(visitor::accept));
    return first + buckets.size();
  }

  private void shrink() {
    size = 0;
    int kept = 0;
    for (; kept < buckets.size() && size <= mostTests * 3L / 4; kept++) {
      Map<Long, Long> joined = join(buckets.get(kept));
      ImmutableLongArray.Builder bucket = ImmutableLongArray.builder(2 * joined.size());
      joined.forEach((key, pair) -> bucket.add(key).add(pair));
      buckets.set(kept, bucket);
      size += joined.size();
    }
    buckets.subList(kept, buckets.size()).clear();
  }

  private static Map<Long, Long> join(ImmutableLongArray.Builder bucket) {
    ImmutableLongArray entries = bucket.build();
    Map<Long, Long> pairs = HashMap.newHashMap(Math.min(entries.length() / 2, 1 << 14));
    for (int i = 0; i < entries.length(); i += 2) {
      pairs.merge(entries.get(i), entries.get(i + 1), Pair::merge);
    }
    return pairs;
  }
}
