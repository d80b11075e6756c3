package squall.core.compare;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import squall.api.Change;
import squall.api.ChangeCounts;
import squall.api.CompareReply;
import squall.api.CompareRequest;
import squall.api.Job;
import squall.api.Limits;
import squall.api.Sweep;
import squall.core.failures.Causes;
import squall.core.filter.Fold;

/**
 * What differs between two sweeps. It keeps 8 bytes for each difference, and reads their names
 * again page by page. Once made, any thread may use it.
 */
public final class Comparison {
  /** The lists that a reply has, each of which is paged by itself. */
  public static final int LISTS = ChangeKind.values().length;

  /** The memory that a comparison may take for each of its {@code mostTests}. */
  public static final int BYTES_FOR_TEST = 24;

  /** The rest of that is for the table to grow in. */
  private static final int WORDS_FOR_TEST = 2;

  private static final int LIST_BYTES = Limits.PAGE_BYTES / (LISTS + 2);

  /** A sweep has no verdict yet, or has changed since it was compared. */
  public static class Unsettled extends IllegalArgumentException {
    public Unsettled(String message) {
      super(message);
    }

    public Unsettled() {
      this("A sweep got a rerun or a waiver while it was compared. Compare them again.");
    }
  }

  private final CompareRequest request;
  private final Match match;
  private final ChangeCounts counts;
  private final boolean byCase;
  private final Namings namings = new Namings();
  private final Map<ChangeKind, long[]> lists = new EnumMap<>(ChangeKind.class);

  /**
   * Reads both sweeps, once for about every third of {@code mostTests} tests. Throws an
   * IllegalArgumentException, for the user to read, if they cannot be compared.
   *
   * @param beside reads the old sweep while this thread reads the new
   */
  public Comparison(CompareRequest request, Side old, Side now, int mostTests, Executor beside) {
    this.request = request;
    Sweep newer = now.sweep(request.getNew());
    Sweep older = old.sweep(request.getOld());
    match = Match.of(request, older, newer);
    // A lost rerun of the old sweep may have passed what now seems to have failed before.
    for (Sweep sweep : List.of(newer, older)) {
      if (sweep.getMayLackRuns()) {
        throw new Unsettled(Fold.whyNoPass(sweep.getId()));
      }
    }
    Tests.requireEnded(old, request.getOld());
    Tests.requireEnded(now, request.getNew());
    boolean asked = request.getCases() || request.getByName();
    checkArgument(!asked || !request.getByJob(), "Compare by job or by case, not both.");
    byCase = asked || (!request.getByJob() && hasReports(older) && hasReports(newer));
    Sorter sorter = sort(old, now, mostTests, beside);
    for (ChangeKind kind : ChangeKind.values()) {
      long[] pairs = sorter.list(kind).build().toArray();
      Arrays.sort(pairs);
      lists.put(kind, pairs);
      sorter.counts.setField(kind.fieldOf(sorter.counts), pairs.length);
    }
    counts = sorter.counts.build();
    namings.requireAlike(counts.getMissing() > 0);
  }

  private static boolean hasReports(Sweep sweep) {
    return sweep.getJob().getReportsCount() > 0;
  }

  private Sorter sort(Side old, Side now, int mostTests, Executor beside) {
    Sorter sorter = new Sorter(2L * mostTests);
    for (int bucket = 0; bucket < PairTable.BUCKETS; ) {
      PairTable table = new PairTable(bucket, (long) WORDS_FOR_TEST * mostTests);
      CompletableFuture<Void> marked =
          CompletableFuture.runAsync(() -> oldTests(old).mark(match, table::add, namings), beside);
      try {
        newTests(now).mark(match, table::add, namings);
      } finally {
        await(marked);
      }
      bucket = table.finish(sorter::add);
    }
    return sorter;
  }

  private static void await(CompletableFuture<Void> work) {
    try {
      work.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof IllegalArgumentException refusal ? refusal : e;
    }
  }

  /** The same for two comparisons whose pages may be mixed. It is not negative. */
  public long digest() {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    lists.values().forEach(pairs -> Arrays.stream(pairs).forEach(hasher::putLong));
    return hasher.hash().asLong() >>> 1;
  }

  /**
   * Describes up to {@code size} tests of each list.
   *
   * @param offsets where to begin in each list. They are moved past what the reply holds.
   */
  public CompareReply.Builder page(Side old, Side now, long[] offsets, int size) {
    CompareReply.Builder reply =
        CompareReply.newBuilder()
            .setPassed(counts.getMissing() == 0 && counts.getNewFailures() == counts.getWaived())
            .setCounts(counts)
            .setByCase(byCase)
            .addAllMatch(match.columns());
    int number = 0;
    for (var list : lists.entrySet()) {
      int from = (int) Math.min(list.getValue().length, offsets[number]);
      List<Pair> pairs =
          Arrays.stream(list.getValue(), from, list.getValue().length)
              .limit(size)
              .mapToObj(Pair::unpack)
              .toList();
      List<Change> changes = describe(old, now, pairs);
      reply.setField(list.getKey().fieldOf(reply), changes);
      offsets[number++] = (long) from + changes.size();
    }
    return reply;
  }

  public boolean hasMore(long[] offsets) {
    return Arrays.stream(offsets).sum() < lists.values().stream().mapToLong(it -> it.length).sum();
  }

  /** As many of the first as fit a list. */
  private List<Change> describe(Side old, Side now, List<Pair> pairs) {
    List<Change> changes = new ArrayList<>();
    int bytes = 0;
    for (List<Pair> some : Lists.partition(pairs, 500)) {
      Map<Pair, Change> found = new HashMap<>();
      var byAbsence =
          some.stream().collect(Collectors.partitioningBy(pair -> !pair.now().isListed()));
      byAbsence.forEach(
          (absent, part) -> find(absent ? oldTests(old) : newTests(now), part, found));
      for (Pair pair : some) {
        Change change = Optional.ofNullable(found.get(pair)).orElseThrow(Unsettled::new);
        changes.add(change);
        bytes += change.getSerializedSize();
        if (bytes >= LIST_BYTES) {
          return changes;
        }
      }
    }
    return changes;
  }

  private void find(Tests tests, List<Pair> pairs, Map<Pair, Change> found) {
    record Spot(int index, int place, Mark mark) {}
    Map<Spot, Pair> wanted =
        Maps.uniqueIndex(
            pairs,
            it -> new Spot(it.index(), it.place(), it.now().isListed() ? it.now() : it.old()));
    tests.visit(
        pairs.stream().mapToInt(Pair::index),
        test -> {
          Pair pair = wanted.get(new Spot(test.job().getIndex(), test.place(), test.mark()));
          if (pair != null) {
            found.put(pair, change(pair, test));
          }
        });
  }

  private Change change(Pair pair, Tests.Test test) {
    Job job = test.job();
    String message = test.name().isEmpty() ? messageOf(job, test.mark()) : test.message();
    return Change.newBuilder()
        .putAllParams(match.values(job))
        .setName(test.name())
        .setOld(pair.old().word())
        .setNew(pair.now().word())
        .setJob(job.getId())
        .setMessage(message)
        .build();
  }

  private static String messageOf(Job job, Mark mark) {
    if (mark == Mark.FAILED_LATE) {
      return job.getLateFailure();
    }
    return mark.isFailure() ? Causes.guess(job.getResult()) : job.getCancelReason();
  }

  private Tests oldTests(Side side) {
    return new Tests(side, request.getOld(), /* isNew= */ false, byCase, request.getByName());
  }

  private Tests newTests(Side side) {
    return new Tests(side, request.getNew(), /* isNew= */ true, byCase, request.getByName());
  }

  /** Puts each test in its list. */
  private static final class Sorter {
    final ChangeCounts.Builder counts = ChangeCounts.newBuilder();
    private final Map<ChangeKind, LongStream.Builder> lists = new EnumMap<>(ChangeKind.class);
    private final long most;
    private long listed;

    Sorter(long most) {
      this.most = most;
    }

    void add(Pair pair) {
      if (pair.old() == Mark.UNFINISHED || pair.now() == Mark.UNFINISHED) {
        throw new Unsettled();
      }
      ChangeKind kind = ChangeKind.of(pair.old(), pair.now());
      if (kind == null) {
        boolean isTest = !pair.old().isByCases() && !pair.now().isByCases();
        counts.setUnchanged(counts.getUnchanged() + (isTest ? 1 : 0));
        return;
      }
      checkArgument(
          ++listed <= most,
          "The sweeps differ in over %s tests. Match on the columns that name a test.",
          most);
      list(kind).add(pair.pack());
      if (kind == ChangeKind.NEW_FAILURES && pair.now() == Mark.WAIVED) {
        counts.setWaived(counts.getWaived() + 1);
      }
    }

    LongStream.Builder list(ChangeKind kind) {
      return lists.computeIfAbsent(kind, _ -> LongStream.builder());
    }
  }
}
