package squall.core.compare;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Joins the two sweeps' entries by their keys. They are dealt into buckets that fit a processor's
 * cache. If they are too many, the later buckets are left for another pass.
 */
final class PairTable {
  static final int BUCKETS = 1_024;

  private final int first;
  private final long mostWords;

  /** From {@code first} on. */
  private final List<ImmutableLongArray.Builder> buckets = new ArrayList<>();

  private long words;

  PairTable(int first, long mostWords) {
    this.first = first;
    this.mostWords = mostWords;
    IntStream.range(first, BUCKETS).forEach(_ -> buckets.add(ImmutableLongArray.builder()));
  }

  synchronized void add(Entry entry) {
    int bucket = (int) (entry.key().first() & (BUCKETS - 1)) - first;
    if (bucket >= 0 && bucket < buckets.size()) {
      words += entry.writeTo(buckets.get(bucket));
      if (words > mostWords) {
        shrink();
      }
    }
  }

  /** Visits each test's pair, and returns the first bucket that is left for another pass. */
  int finish(Consumer<Pair> visitor) {
    for (ImmutableLongArray.Builder bucket : buckets) {
      Entry.read(bucket.build()).stream()
          .collect(Collectors.groupingBy(Entry::key))
          .values()
          .forEach(entries -> Namesakes.pair(entries, visitor));
    }
    return first + buckets.size();
  }

  private void shrink() {
    words = 0;
    int kept = 0;
    for (; kept < buckets.size(); kept++) {
      Map<List<Object>, Entry> merged = new HashMap<>();
      for (Entry one : Entry.read(buckets.get(kept).build())) {
        merged.merge(List.of(one.key(), one.isNew(), one.kind(), one.id()), one, Entry::merge);
      }
      ImmutableLongArray.Builder bucket = ImmutableLongArray.builder();
      long size = merged.values().stream().mapToLong(it -> it.writeTo(bucket)).sum();
      if (words + size > mostWords * 3 / 4) {
        break;
      }
      buckets.set(kept, bucket);
      words += size;
    }
    checkArgument(kept > 0, "Too many tests share a name. Match on the columns that name a test.");
    buckets.subList(kept, buckets.size()).clear();
  }
}
