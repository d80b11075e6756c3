package squall.core.state;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of up to 64 started jobs. A save {@linkplain #freeze freezes} a page, which is then
 * copied only when it next changes. Every change passes {@link #beforeChange}, but for deadlines:
 * renewals would soon have every page copied, so those lie apart and are copied by the save.
 */
final class StartedPage {
  static final int ROWS = Long.SIZE;

  private final long[] words;
  private final long[] deadlinesMs;
  private final @Nullable Batch[] batches;
  private final @Nullable String[] workers;
  private final byte[] @Nullable [] attempts;

  /** A bit for each row that holds a job. */
  private long used;

  /** Where to leave a copy before the next change, if it has been frozen since the last. */
  private @Nullable AtomicReference<StartedPage> frozen;

  StartedPage() {
    words = new long[ROWS * Column.WORDS_IN_ROW];
    deadlinesMs = new long[ROWS];
    batches = new Batch[ROWS];
    workers = new String[ROWS];
    attempts = new byte[ROWS][];
  }

  private StartedPage(StartedPage from, long[] deadlinesMs) {
    this.deadlinesMs = deadlinesMs;
    words = from.words.clone();
    batches = from.batches.clone();
    workers = from.workers.clone();
    attempts = from.attempts.clone();
    used = from.used;
  }

  /** Gives the page as it is now, later and to any thread. */
  Supplier<StartedPage> freeze() {
    AtomicReference<StartedPage> kept = frozen == null ? new AtomicReference<>() : frozen;
    frozen = kept;
    long[] deadlinesNow = deadlinesMs.clone();
    return () -> {
      // The owner may be changing the page, but then it has left a copy first.
      StartedPage seen = new StartedPage(this, deadlinesNow);
      VarHandle.acquireFence();
      StartedPage copy = kept.get();
      return copy == null ? seen : new StartedPage(copy, deadlinesNow);
    };
  }

  private void beforeChange() {
    if (frozen != null) {
      frozen.set(new StartedPage(this, deadlinesMs));
      frozen = null;
      VarHandle.storeStoreFence();
    }
  }

  boolean isFull() {
    return used == -1L;
  }

  boolean isEmpty() {
    return used == 0;
  }

  /** Returns the job's row, in which all else is 0. The page must not be full. */
  int add(Batch batch, int index) {
    beforeChange();
    int row = Long.numberOfTrailingZeros(~used);
    used |= 1L << row;
    batches[row] = batch;
    set(row, Column.BATCH, batch.id);
    set(row, Column.INDEX, index);
    return row;
  }

  void remove(int row) {
    beforeChange();
    used &= ~(1L << row);
    Arrays.fill(words, row * Column.WORDS_IN_ROW, (row + 1) * Column.WORDS_IN_ROW, 0);
    deadlinesMs[row] = 0;
    batches[row] = null;
    workers[row] = null;
    attempts[row] = null;
  }

  Started job(int row) {
    return new Started(
        this, row, Objects.requireNonNull(batches[row]), (int) get(row, Column.INDEX));
  }

  void forEach(Consumer<Started> visitor) {
    for (long rows = used; rows != 0; rows &= rows - 1) {
      visitor.accept(job(Long.numberOfTrailingZeros(rows)));
    }
  }

  /** Visits the jobs whose number in a column is from {@code least} to {@code most}. */
  void forEachWithin(Column column, long least, long most, Consumer<Started> visitor) {
    for (long rows = used; rows != 0; rows &= rows - 1) {
      int row = Long.numberOfTrailingZeros(rows);
      long value = get(row, column);
      if (value >= least && value <= most) {
        visitor.accept(job(row));
      }
    }
  }

  void forEachDueBy(long clockMs, Consumer<Started> visitor) {
    for (int row = 0; row < ROWS; row++) {
      if (deadlinesMs[row] <= clockMs && (used & 1L << row) != 0) {
        visitor.accept(job(row));
      }
    }
  }

  /** Reads some of all that a renewal or a checkpoint of that row would. */
  long touch(int row) {
    return get(row, Column.BATCH)
        + get(row, Column.HELD_BEFORE_MS)
        + get(row, Column.CHECKPOINT_OFFSET)
        + deadlinesMs[row]
        + (batches[row] == null ? 0 : 1);
  }

  long get(int row, Column column) {
    return column.read(words[row * Column.WORDS_IN_ROW + column.word()]);
  }

  void set(int row, Column column, long value) {
    int at = row * Column.WORDS_IN_ROW + column.word();
    long word = column.write(words[at], value);
    if (word != words[at]) {
      beforeChange();
      words[at] = word;
    }
  }

  long deadlineMs(int row) {
    return deadlinesMs[row];
  }

  void setDeadlineMs(int row, long deadlineMs) {
    deadlinesMs[row] = deadlineMs;
  }

  String worker(int row) {
    return Objects.requireNonNullElse(workers[row], "");
  }

  void setWorker(int row, String worker) {
    beforeChange();
    workers[row] = worker;
  }

  byte @Nullable [] attempts(int row) {
    return attempts[row];
  }

  void setAttempts(int row, byte @Nullable [] encoded) {
    beforeChange();
    attempts[row] = encoded;
  }
}
