package squall.core.state.running;

import static squall.core.state.running.SlotIndex.NONE;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.core.state.batch.Batch;

/**
 * A partition's started jobs, as rows in {@linkplain StartedPage pages}. A job keeps one slot,
 * which is a page and a row, until it ends. Slots differ between replicas, and so does the order of
 * any visit. A visitor must not add or remove jobs.
 */
public final class StartedJobs {
  private static final int ROWS = StartedPage.ROWS;
  private static final int FETCHED_AT_ONCE = 64;

  /** A page that falls empty is let go. The first free slot is always used first. */
  private final List<@Nullable StartedPage> pages = new ArrayList<>();

  private final StartedPage empty = new StartedPage();
  private final BitSet fullPages = new BitSet();
  private final SlotIndex slots = new SlotIndex();

  // By slot: each batch's jobs, as a list that starts at its `firstStarted`.
  private final IntArrayList next = new IntArrayList();
  private final IntArrayList previous = new IntArrayList();

  private final int[] fetching = new int[FETCHED_AT_ONCE];

  /** Keeps the compiler from leaving out reads that are made only to fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  public int size() {
    return slots.size();
  }

  /** Null unless that job has been granted and has not ended. */
  public @Nullable Started find(long batch, int index) {
    int slot = slotOf(batch, index);
    return slot == NONE ? null : job(slot);
  }

  /**
   * For finding a list of jobs in turn: tell the result each place in the list beforehand. Finding
   * one job waits for memory twice over, so this has the processor fetch many side by side.
   */
  public IntConsumer prefetcher(
      int count, IntToLongFunction batchAt, IntUnaryOperator indexAt, boolean onlyToRenew) {
    return place -> {
      if (place % FETCHED_AT_ONCE == 0) {
        int jobs = Math.min(FETCHED_AT_ONCE, count - place);
        for (int i = 0; i < jobs; i++) {
          fetching[i] = hash(batchAt.applyAsLong(place + i), indexAt.applyAsInt(place + i));
        }
        fetch(jobs, onlyToRenew);
      }
    };
  }

  /** Turns hashes into likely slots. Each step has its own loop, so that no read awaits another. */
  private void fetch(int jobs, boolean onlyToRenew) {
    long sum = 0;
    for (int i = 0; i < jobs; i++) {
      sum += slots.touch(fetching[i]);
    }
    int found = 0;
    for (int i = 0; i < jobs; i++) {
      fetching[found] = slots.find(fetching[i], 0);
      found += fetching[found] == NONE ? 0 : 1;
    }
    for (int i = 0; i < found; i++) {
      StartedPage page = pageOf(fetching[i]);
      int row = fetching[i] % ROWS;
      sum += onlyToRenew ? page.touchLease(row) : page.touchWords(row);
    }
    touched += sum;
  }

  /** The batch must stay in memory until the job is removed. */
  public Started add(Batch batch, int index) {
    int number = fullPages.nextClearBit(0);
    if (number == pages.size()) {
      pages.add(null);
    }
    StartedPage page = Objects.requireNonNullElseGet(pages.get(number), StartedPage::new);
    pages.set(number, page);
    Started job = list(number * ROWS + page.add(batch, index));
    fullPages.set(number, page.isFull());
    return job;
  }

  /**
   * Adds a page that was read from the store. Its jobs keep their slots, which later saves name.
   */
  void append(StartedPage page, LongFunction<Batch> batches) {
    int number = pages.size();
    pages.add(page.isEmpty() ? null : page);
    fullPages.set(number, page.isFull());
    page.findBatches(batches, row -> list(number * ROWS + row));
  }

  private Started list(int slot) {
    while (next.size() <= slot) {
      next.add(NONE);
      previous.add(NONE);
    }
    Started job = job(slot);
    slots.add(hash(job.batch.id, job.index), slot);
    link(job.batch, slot, job.batch.firstStarted);
    link(job.batch, NONE, slot);
    job.batch.startedCount++;
    return job;
  }

  public void remove(Started job) {
    int slot = slotOf(job.batch.id, job.index);
    slots.remove(hash(job.batch.id, job.index), slot);
    link(job.batch, previous.getInt(slot), next.getInt(slot));
    job.batch.startedCount--;
    StartedPage page = pageOf(slot);
    page.remove(slot % ROWS);
    fullPages.clear(slot / ROWS);
    // The first is kept, or a lone job would make a page each time.
    if (page.isEmpty() && slot >= ROWS) {
      pages.set(slot / ROWS, null);
    }
  }

  public List<Started> of(Batch batch) {
    List<Started> jobs = new ArrayList<>(batch.startedCount);
    for (int slot = batch.firstStarted; slot != NONE; slot = next.getInt(slot)) {
      jobs.add(job(slot));
    }
    return jobs;
  }

  /** One of a batch's jobs that passes a test, if any does. */
  public @Nullable Started anyOf(Batch batch, Predicate<Started> test) {
    for (int slot = batch.firstStarted; slot != NONE; slot = next.getInt(slot)) {
      Started job = job(slot);
      if (test.test(job)) {
        return job;
      }
    }
    return null;
  }

  /** Visits the jobs whose number in a column is from {@code least} to {@code most}. */
  public void forEachWithin(Column column, long least, long most, Consumer<Started> visitor) {
    for (int group = 0; group < groupCount(); group++) {
      forEachWithin(group, column, least, most, visitor);
    }
  }

  /** The same in one group of rows. */
  void forEachWithin(int group, Column column, long least, long most, Consumer<Started> visitor) {
    page(group / StartedPage.GROUPS)
        .forEachWithin(group % StartedPage.GROUPS, column, least, most, visitor);
  }

  /** The groups from 0 up to this hold all the jobs. */
  int groupCount() {
    return Math.ceilDiv(next.size(), ROWS / StartedPage.GROUPS);
  }

  /** Visits those whose attempt has freed its slots. It reads no others. */
  public void forEachWithRunTime(Consumer<Started> visitor) {
    forEachPage(page -> page.forEachWithRunTime(visitor));
  }

  /**
   * Visits those whose last attempt began later. It reads few others while that time only grows.
   */
  public void forEachBegunAfter(long clockMs, Consumer<Started> visitor) {
    forEachPage(page -> page.forEachBegunAfter(clockMs, visitor));
  }

  /** The pages from 0 up to this hold all the jobs. */
  int pageCount() {
    return pages.size();
  }

  /** Any number has one, to which no job may be added. */
  StartedPage page(int number) {
    return Objects.requireNonNullElse(number < pages.size() ? pages.get(number) : null, empty);
  }

  /** Visits those whose deadline is no later, whether or not it still counts. */
  public void forEachDueBy(long clockMs, Consumer<Started> visitor) {
    forEachPage(page -> page.forEachDueBy(clockMs, visitor));
  }

  private void forEachPage(Consumer<StartedPage> visitor) {
    for (StartedPage page : pages) {
      if (page != null && !page.isEmpty()) {
        visitor.accept(page);
      }
    }
  }

  private void link(Batch batch, int before, int after) {
    if (before == NONE) {
      batch.firstStarted = after;
    } else {
      next.set(before, after);
    }
    if (after != NONE) {
      previous.set(after, before);
    }
  }

  private int slotOf(long batch, int index) {
    int hash = hash(batch, index);
    for (int skipped = 0; ; skipped++) {
      int slot = slots.find(hash, skipped);
      if (slot == NONE
          || (pageOf(slot).get(slot % ROWS, Column.BATCH) == batch
              && (int) pageOf(slot).get(slot % ROWS, Column.INDEX) == index)) {
        return slot;
      }
    }
  }

  private Started job(int slot) {
    return pageOf(slot).job(slot % ROWS);
  }

  private StartedPage pageOf(int slot) {
    return Objects.requireNonNull(pages.get(slot / ROWS));
  }

  private static int hash(long batch, int index) {
    return (int) HashCommon.murmurHash3(HashCommon.mix(batch) + index);
  }

  /** Visits at least those that are running or backing off. */
  public void forEachWithDeadline(Consumer<Started> visitor) {
    forEachDueBy(Long.MAX_VALUE, visitor);
  }

  /** Visits those whose holder has not been heard from since this shipment granted them. */
  public void forEachShippedIn(long shipment, Consumer<Started> visitor) {
    forEachPage(page -> page.forEachShippedIn(shipment, visitor));
  }
}
