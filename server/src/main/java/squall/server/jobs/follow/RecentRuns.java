package squall.server.jobs.follow;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.core.proto.JournalRun;
import squall.core.proto.PlacedRun;
import squall.core.proto.QueryReply;

/**
 * The end of one partition's completion log, by topic. It says which jobs ended, and not how.
 *
 * <p>Runs stay for seconds, so they are numbers in a ring, and not objects that each collection
 * would copy. A run's <em>address</em> counts the words before it, dropped ones too. Each run has
 * the address of the one before it in each of its topics.
 */
final class RecentRuns {
  // The words of a run. Its indexes follow, unless the partition must look them up.
  private static final int POSITION = 0;
  private static final int JOBS = 1;
  private static final int BATCH = 2;
  private static final int QUEUE = 3;
  private static final int ENDED_AT = 4;
  private static final int PREVIOUS = 5;
  private static final int PREVIOUS_OF_BATCH = 6;
  private static final int PREVIOUS_OF_QUEUE = 7;
  private static final int INDEX_COUNT = 8;
  private static final int INDEXES = 9;

  private static final int FIRST_WORDS = 64;
  private static final int LEAST_MOST_WORDS = 4_096;

  /** With more runs than this, a search of the log finds them about as cheaply. */
  private static final int MAX_RUNS_OF_TOPIC = 512;

  /** Some runs, whose list may be read only until the next {@link #add}, and their jobs' count. */
  record Runs(List<PlacedRun> list, long jobs) {}

  private final int mostWords;
  private final int branchTag;
  private long[] ring = new long[FIRST_WORDS];

  // The addresses of the oldest run and of the next. 0 is that of none.
  private long oldest = 1;
  private long next = 1;

  // The last run of each topic.
  private long last;
  private final Long2LongMap lastOfBatch = new Long2LongOpenHashMap();
  private final Long2LongMap lastOfQueue = new Long2LongOpenHashMap();

  private List<String> unlistedQueues = List.of();

  // It has all the runs between these positions.
  private long start;
  private long end;

  RecentRuns(int maxBytes, int branchTag, long position) {
    mostWords = Math.max(LEAST_MOST_WORDS, Integer.highestOneBit(maxBytes / Long.BYTES));
    this.branchTag = branchTag;
    start = position;
    end = position;
  }

  long end() {
    return end;
  }

  int branchTag() {
    return branchTag;
  }

  /** Whether it could hold this many more jobs, each in a run of its own. */
  boolean couldHold(long jobs) {
    return jobs < mostWords / (INDEXES + 1);
  }

  /** Takes the answer to a query from its end. */
  void add(QueryReply tail) {
    tail.getRunsList().forEach(this::add);
    end = tail.getPosition();
    unlistedQueues = List.copyOf(tail.getUnlistedQueuesList());
  }

  private void add(PlacedRun placed) {
    JournalRun run = placed.getRun();
    int indexes = run.getIndexesCount() < mostWords / 2 ? run.getIndexesCount() : 0;
    makeRoom(INDEXES + indexes);
    long queue = hash(placed.getQueue());
    set(next + POSITION, placed.getPosition());
    set(next + JOBS, placed.getJobs());
    set(next + BATCH, run.getBatch());
    set(next + QUEUE, queue);
    set(next + ENDED_AT, run.getEndedAt());
    set(next + PREVIOUS, last);
    set(next + PREVIOUS_OF_BATCH, lastOfBatch.put(run.getBatch(), next));
    set(next + PREVIOUS_OF_QUEUE, lastOfQueue.put(queue, next));
    set(next + INDEX_COUNT, indexes);
    for (int i = 0; i < indexes; i++) {
      set(next + INDEXES + i, run.getIndexes(i));
    }
    last = next;
    next += INDEXES + indexes;
  }

  /** A topic's runs after a place, or null if the log must be searched for them. */
  @Nullable Runs after(Topic topic, Place place) {
    if (place.branchTag != branchTag
        || place.position < start
        || place.position == Long.MAX_VALUE) {
      return null;
    }
    long run = last;
    int link = PREVIOUS;
    if (topic.batch() != 0) {
      run = lastOfBatch.get(topic.batch());
      link = PREVIOUS_OF_BATCH;
    } else if (!topic.queue().isEmpty()) {
      run = lastOfQueue.get(hash(topic.queue()));
      link = PREVIOUS_OF_QUEUE;
    }
    LongList found = new LongArrayList();
    long jobs = 0;
    for (; run >= oldest && endOf(run) > place.position; run = get(run + link)) {
      if (found.size() == MAX_RUNS_OF_TOPIC) {
        return null;
      }
      found.add(run);
      jobs += get(run + JOBS);
    }
    return new Runs(Lists.transform(Lists.reverse(found), this::read), jobs);
  }

  /** Whether jobs of a topic may have ended that the log has yet to list. */
  boolean mayLack(Topic topic) {
    return topic.queue().isEmpty()
        ? !unlistedQueues.isEmpty()
        : unlistedQueues.contains(topic.queue());
  }

  private PlacedRun read(long address) {
    JournalRun.Builder run =
        JournalRun.newBuilder().setBatch(get(address + BATCH)).setEndedAt(get(address + ENDED_AT));
    for (long i = 0; i < get(address + INDEX_COUNT); i++) {
      run.addIndexes((int) get(address + INDEXES + i));
    }
    return PlacedRun.newBuilder()
        .setPosition(get(address + POSITION))
        .setJobs((int) get(address + JOBS))
        .setRun(run)
        .build();
  }

  private void makeRoom(int words) {
    while (next + words - oldest > ring.length) {
      if (ring.length < mostWords) {
        grow();
      } else {
        dropOldest();
      }
    }
  }

  /** Each word is then at its address in one of the two copies. */
  private void grow() {
    long[] larger = new long[2 * ring.length];
    System.arraycopy(ring, 0, larger, 0, ring.length);
    System.arraycopy(ring, 0, larger, ring.length, ring.length);
    ring = larger;
  }

  private void dropOldest() {
    start = endOf(oldest);
    lastOfBatch.remove(get(oldest + BATCH), oldest);
    lastOfQueue.remove(get(oldest + QUEUE), oldest);
    oldest += INDEXES + get(oldest + INDEX_COUNT);
  }

  private long endOf(long run) {
    return get(run + POSITION) + get(run + JOBS);
  }

  private long get(long address) {
    return ring[(int) address & (ring.length - 1)];
  }

  private void set(long address, long word) {
    ring[(int) address & (ring.length - 1)] = word;
  }

  /** Queues with the same hash only get each other's runs, which the partition passes over. */
  private static long hash(String queue) {
    return queue.hashCode();
  }
}
