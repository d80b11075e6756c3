package squall.core.compare;

import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import squall.api.CaseId;

/**
 * What one sweep says of a test. Those with one key are joined by {@link Namesakes}.
 *
 * @param count for a stand-in, the cases that its scope must have. For a scope, those that ran
 * @param place among the tests at its index
 */
record Entry(
    Match.Key key,
    boolean isNew,
    Kind kind,
    CaseId id,
    int count,
    Mark mark,
    int index,
    int place) {
  /** Of a test that its key names in full. */
  static final CaseId PLAIN = new CaseId(0, 0, List.of());

  private static final Kind[] KINDS = Kind.values();
  private static final long FLAGS = 0xf;
  private static final long IS_NEW = 4;
  private static final long HAS_MORE = 8;

  private static final Comparator<Entry> BEST_FIRST =
      Comparator.comparing(Entry::mark)
          .thenComparing(Comparator.comparingLong(Entry::spot).reversed());

  enum Kind {
    TEST,
    /** Its key is that of its scope. */
    STAND_IN,
    /** No test, but word that a job has cases in this scope. */
    SCOPE,
    /** The same for invocations of this test. */
    INVOKED
  }

  /** The same whatever the order in which they come. */
  static Entry worse(Entry one, Entry other) {
    return BEST_FIRST.compare(one, other) >= 0 ? one : other;
  }

  /** For two that differ only in their marks, counts and jobs. */
  Entry merge(Entry other) {
    Entry worse = worse(this, other);
    int both = kind == Kind.SCOPE ? count + other.count : Math.max(count, other.count);
    return new Entry(key, isNew, kind, id, both, worse.mark, worse.index, worse.place);
  }

  Pair pair(Mark other) {
    return isNew ? new Pair(index, place, mark, other) : new Pair(index, place, other, mark);
  }

  private long spot() {
    return new Pair(index, place, mark, Mark.ABSENT).pack();
  }

  /** Returns how many words it took: three, unless it has namesakes or places. */
  @SuppressWarnings("EnumOrdinal")
  int writeTo(ImmutableLongArray.Builder words) {
    boolean hasMore = count != 0 || !id.equals(PLAIN);
    long flags = kind.ordinal() | (isNew ? IS_NEW : 0) | (hasMore ? HAS_MORE : 0);
    words.add(key.first()).add((key.second() & ~FLAGS) | flags).add(spot());
    if (!hasMore) {
      return 3;
    }
    words.add(id.stem()).add(two(id.number(), count));
    int size = id.places().size();
    for (int i = -1; i < size; i += 2) {
      words.add(two(i < 0 ? size : id.places().get(i), i + 1 < size ? id.places().get(i + 1) : 0));
    }
    return 6 + size / 2;
  }

  static List<Entry> read(ImmutableLongArray words) {
    List<Entry> entries = new ArrayList<>();
    for (int next = 0; next < words.length(); ) {
      long flags = words.get(next + 1) & FLAGS;
      Match.Key key = new Match.Key(words.get(next), words.get(next + 1) & ~FLAGS);
      Pair spot = Pair.unpack(words.get(next + 2));
      next += 3;
      CaseId id = PLAIN;
      int count = 0;
      if ((flags & HAS_MORE) != 0) {
        int size = half(words, next + 2, 0);
        List<Integer> places = new ArrayList<>();
        for (int i = 1; i <= size; i++) {
          places.add(half(words, next + 2, i));
        }
        id = new CaseId(words.get(next), half(words, next + 1, 0), places);
        count = half(words, next + 1, 1);
        next += 3 + size / 2;
      }
      Kind kind = KINDS[(int) (flags & (IS_NEW - 1))];
      boolean isNew = (flags & IS_NEW) != 0;
      entries.add(new Entry(key, isNew, kind, id, count, spot.now(), spot.index(), spot.place()));
    }
    return entries;
  }

  private static long two(int first, int second) {
    return ((long) second << Integer.SIZE) | Integer.toUnsignedLong(first);
  }

  private static int half(ImmutableLongArray words, int from, int number) {
    return (int) (words.get(from + number / 2) >>> (Integer.SIZE * (number % 2)));
  }
}
