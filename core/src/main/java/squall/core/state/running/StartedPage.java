package squall.core.state.running;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.math.IntMath;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import squall.core.state.batch.Batch;

/**
 * The rows of up to 2,048 started jobs, and which of their fields have changed since the last save.
 * Deadlines lie apart, since a renewal changes nothing else. Pages are so large that they and the
 * heads of their arrays stay in the processor's caches.
 */
final class StartedPage {
  static final int ROWS = 2_048;

  /** Rows are marked and stored in groups, with a bit for each. */
  private static final int GROUP_ROWS = Long.SIZE;

  static final int GROUPS = ROWS / GROUP_ROWS;

  // A bit for each field of a row. These are stored.
  private static final int NEW_JOB = 1;
  private static final int WORKER = 2;
  private static final int ATTEMPTS = 4;
  private static final int FIRST_WORD = 8;

  /** Keeps one copy of a name for all the jobs of that worker. */
  private static final Interner<String> WORKERS = Interners.newWeakInterner();

  // By row. They grow as rows are taken.
  private long[] words = {};
  private long[] deadlinesMs = {};
  private @Nullable Batch[] batches = {};
  private @Nullable String[] workers = {};
  private byte[] @Nullable [] attempts = {};
  private int[] changedFields = {};

  // By group.
  private final long[] used = new long[GROUPS];
  private final long[] changed = new long[GROUPS];
  private final long[] renewed = new long[GROUPS];

  // At least the rows with a shipment, with a time that they ran, and that began after a time.
  private final long[] shipped = new long[GROUPS];
  private final long[] timed = new long[GROUPS];
  private final long[] young = new long[GROUPS];
  private long youngAfterMs;

  private int size;

  /** Keeps the compiler from leaving out reads that are made only to fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  int size() {
    return size;
  }

  int changedJobs() {
    return Arrays.stream(changed).mapToInt(Long::bitCount).sum();
  }

  boolean isFull() {
    return size == ROWS;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Returns the job's row, in which all else is 0. The page must not be full. */
  int add(Batch batch, int index) {
    int group = 0;
    while (used[group] == -1L) {
      group++;
    }
    int row = firstRow(group, ~used[group]);
    makeRoom(group);
    noteChange(row, NEW_JOB);
    used[group] |= bit(row);
    size++;
    batches[row] = batch;
    set(row, Column.BATCH, batch.id);
    set(row, Column.INDEX, index);
    return row;
  }

  private void makeRoom(int group) {
    if (group * GROUP_ROWS >= batches.length) {
      int rows = IntMath.ceilingPowerOfTwo(group + 1) * GROUP_ROWS;
      words = Arrays.copyOf(words, rows * Column.WORDS_IN_ROW);
      deadlinesMs = Arrays.copyOf(deadlinesMs, rows);
      batches = Arrays.copyOf(batches, rows);
      workers = Arrays.copyOf(workers, rows);
      attempts = Arrays.copyOf(attempts, rows);
      changedFields = Arrays.copyOf(changedFields, rows);
    }
  }

  void remove(int row) {
    int group = row / GROUP_ROWS;
    used[group] &= ~bit(row);
    changed[group] &= ~bit(row);
    renewed[group] &= ~bit(row);
    size--;
    clear(row);
  }

  private void clear(int row) {
    changedFields[row] = 0;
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
    forEachRow(used, row -> visitor.accept(job(row)));
  }

  /** Visits a group's jobs whose number in a column is from {@code least} to {@code most}. */
  void forEachWithin(int group, Column column, long least, long most, Consumer<Started> visitor) {
    for (long rows = used[group]; rows != 0; rows &= rows - 1) {
      int row = firstRow(group, rows);
      long value = get(row, column);
      if (value >= least && value <= most) {
        visitor.accept(job(row));
      }
    }
  }

  void forEachShippedIn(long shipment, Consumer<Started> visitor) {
    forEachAbove(
        shipped,
        Column.SHIPMENT,
        0,
        row -> {
          if (get(row, Column.SHIPMENT) == shipment) {
            visitor.accept(job(row));
          }
        });
  }

  void forEachWithRunTime(Consumer<Started> visitor) {
    forEachAbove(timed, Column.RAN_MS, 0, row -> visitor.accept(job(row)));
  }

  void forEachBegunAfter(long clockMs, Consumer<Started> visitor) {
    if (clockMs < 0) {
      forEach(visitor);
      return;
    }
    if (clockMs < youngAfterMs) {
      Arrays.fill(young, -1L);
    }
    youngAfterMs = clockMs;
    forEachAbove(young, Column.STARTED_CLOCK_MS, clockMs, row -> visitor.accept(job(row)));
  }

  /** Visits the marked rows whose number is above a floor, and unmarks the rest. */
  private void forEachAbove(long[] marked, Column column, long floor, IntConsumer visitor) {
    forEachRow(
        marked,
        row -> {
          if (isUsed(row) && Long.compareUnsigned(get(row, column), floor) > 0) {
            visitor.accept(row);
          } else {
            marked[row / GROUP_ROWS] &= ~bit(row);
          }
        });
  }

  void forEachDueBy(long clockMs, Consumer<Started> visitor) {
    for (int row = 0; row < deadlinesMs.length; row++) {
      if (deadlinesMs[row] <= clockMs && isUsed(row)) {
        visitor.accept(job(row));
      }
    }
  }

  private static void forEachRow(long[] marked, IntConsumer visitor) {
    for (int group = 0; group < GROUPS; group++) {
      for (long rows = marked[group]; rows != 0; rows &= rows - 1) {
        visitor.accept(firstRow(group, rows));
      }
    }
  }

  private boolean isUsed(int row) {
    return (used[row / GROUP_ROWS] & bit(row)) != 0;
  }

  private static int firstRow(int group, long rows) {
    return group * GROUP_ROWS + Long.numberOfTrailingZeros(rows);
  }

  /** In its group. */
  private static long bit(int row) {
    return 1L << (row % GROUP_ROWS);
  }

  /** Reads some of all that a renewal of that row would. */
  long touchLease(int row) {
    return get(row, Column.BATCH)
        + get(row, Column.SHIPMENT)
        + deadlinesMs[row]
        + (batches[row] == null ? 0 : 1);
  }

  /** The same for a change of any of its words. */
  long touchWords(int row) {
    return get(row, Column.BATCH)
        + get(row, Column.SHIPMENT)
        + get(row, Column.SLOT_PRICE)
        + changedFields[row]
        + (batches[row] == null ? 0 : 1);
  }

  long get(int row, Column column) {
    return column.read(words[row * Column.WORDS_IN_ROW + column.word()]);
  }

  void set(int row, Column column, long value) {
    int at = row * Column.WORDS_IN_ROW + column.word();
    long word = column.write(words[at], value);
    if (word != words[at]) {
      noteChange(row, FIRST_WORD << column.word());
      words[at] = word;
      long[] marked = marksFor(column);
      if (marked != null) {
        long others = marked[row / GROUP_ROWS] & ~bit(row);
        marked[row / GROUP_ROWS] = value == 0 ? others : others | bit(row);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each is a constant, so the compiler can choose.
  private long @Nullable [] marksFor(Column column) {
    if (column == Column.SHIPMENT) {
      return shipped;
    }
    return column == Column.RAN_MS ? timed : column == Column.STARTED_CLOCK_MS ? young : null;
  }

  long deadlineMs(int row) {
    return deadlinesMs[row];
  }

  void setDeadlineMs(int row, long deadlineMs) {
    renewed[row / GROUP_ROWS] |= bit(row);
    deadlinesMs[row] = deadlineMs;
  }

  String worker(int row) {
    return Objects.requireNonNullElse(workers[row], "");
  }

  void setWorker(int row, String worker) {
    noteChange(row, WORKER);
    workers[row] = WORKERS.intern(worker);
  }

  byte @Nullable [] attempts(int row) {
    return attempts[row];
  }

  void setAttempts(int row, byte @Nullable [] encoded) {
    noteChange(row, ATTEMPTS);
    attempts[row] = encoded;
  }

  private void noteChange(int row, int field) {
    changed[row / GROUP_ROWS] |= bit(row);
    changedFields[row] |= field;
  }

  /** Writes all its jobs, or what has changed since it was last written or read. */
  void write(CodedOutputStream out, boolean whole) throws IOException {
    for (int group = 0; group < GROUPS; group++) {
      long written = whole ? used[group] : changed[group];
      out.writeUInt64NoTag(used[group]);
      out.writeUInt64NoTag(written);
      fetch(group, written, whole);
      for (long rows = written; rows != 0; rows &= rows - 1) {
        int row = firstRow(group, rows);
        boolean anew = whole || (changedFields[row] & NEW_JOB) != 0;
        writeRow(out, row, anew ? NEW_JOB | filledFields(row) : changedFields[row]);
        changedFields[row] = 0;
      }
      writeDeadlines(out, group, whole ? used[group] : renewed[group]);
    }
    Arrays.fill(changed, 0);
    Arrays.fill(renewed, 0);
  }

  /** Has the processor fetch them side by side, and not each when its turn comes. */
  private void fetch(int group, long written, boolean withWorkers) {
    long sum = 0;
    for (long rows = written; rows != 0; rows &= rows - 1) {
      int row = firstRow(group, rows);
      sum +=
          withWorkers
              ? worker(row).length()
              : get(row, Column.PHASE) + get(row, Column.CHECKPOINT_ENTRY);
    }
    touched += sum;
  }

  private void writeDeadlines(CodedOutputStream out, int group, long written) throws IOException {
    long lastMs = 0;
    out.writeUInt64NoTag(written);
    for (long rows = written; rows != 0; rows &= rows - 1) {
      long deadlineMs = deadlinesMs[firstRow(group, rows)];
      out.writeSInt64NoTag(deadlineMs - lastMs);
      lastMs = deadlineMs;
    }
  }

  /** Takes what one {@link #write} wrote. After the last, the jobs need {@link #findBatches}. */
  void read(CodedInputStream in) throws IOException {
    for (int group = 0; group < GROUPS; group++) {
      long usedNow = in.readUInt64();
      if (usedNow != 0) {
        makeRoom(group);
      }
      for (long ended = used[group] & ~usedNow; ended != 0; ended &= ended - 1) {
        clear(firstRow(group, ended));
      }
      size += Long.bitCount(usedNow) - Long.bitCount(used[group]);
      used[group] = usedNow;
      for (long rows = in.readUInt64(); rows != 0; rows &= rows - 1) {
        readRow(in, firstRow(group, rows));
      }
      long lastMs = 0;
      for (long rows = in.readUInt64(); rows != 0; rows &= rows - 1) {
        lastMs += in.readSInt64();
        deadlinesMs[firstRow(group, rows)] = lastMs;
      }
    }
  }

  /** Tells {@code found} of each job's row. */
  void findBatches(LongFunction<Batch> byId, IntConsumer found) {
    forEachRow(
        used,
        row -> {
          batches[row] = byId.apply(get(row, Column.BATCH));
          found.accept(row);
        });
    for (long[] marked : List.of(shipped, timed, young)) {
      System.arraycopy(used, 0, marked, 0, GROUPS);
    }
  }

  private int filledFields(int row) {
    int fields = (workers[row] == null ? 0 : WORKER) | (attempts(row) == null ? 0 : ATTEMPTS);
    for (int word = 0; word < Column.WORDS_IN_ROW; word++) {
      fields |= words[row * Column.WORDS_IN_ROW + word] == 0 ? 0 : FIRST_WORD << word;
    }
    return fields;
  }

  private void writeRow(CodedOutputStream out, int row, int fields) throws IOException {
    out.writeUInt32NoTag(fields);
    if ((fields & WORKER) != 0) {
      out.writeStringNoTag(worker(row));
    }
    if ((fields & ATTEMPTS) != 0) {
      out.writeByteArrayNoTag(Objects.requireNonNullElse(attempts(row), new byte[0]));
    }
    for (int left = fields / FIRST_WORD; left != 0; left &= left - 1) {
      out.writeFixed64NoTag(words[row * Column.WORDS_IN_ROW + Integer.numberOfTrailingZeros(left)]);
    }
  }

  private void readRow(CodedInputStream in, int row) throws IOException {
    int fields = in.readUInt32();
    if ((fields & NEW_JOB) != 0) {
      clear(row);
    }
    if ((fields & WORKER) != 0) {
      workers[row] = WORKERS.intern(in.readString());
    }
    if ((fields & ATTEMPTS) != 0) {
      byte[] encoded = in.readByteArray();
      attempts[row] = encoded.length == 0 ? null : encoded;
    }
    for (int left = fields / FIRST_WORD; left != 0; left &= left - 1) {
      words[row * Column.WORDS_IN_ROW + Integer.numberOfTrailingZeros(left)] = in.readFixed64();
    }
  }
}
